package io.qjfs.namespace.storage;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.qjfs.namespace.call.CallContext;
import io.qjfs.namespace.call.Change;
import io.qjfs.namespace.request.ChangeDescription;
import io.qjfs.namespace.request.Outcomes;
import io.qjfs.store.chunk.StoredRecord;
import io.qjfs.store.edit.EditBuilder;
import io.qjfs.store.inode.NamespaceView;
import io.qjfs.store.inode.RecordType;
import java.nio.ByteBuffer;

/**
 * The record of an import from HDFS. Until it is finalized, no replica of an imported block is
 * deleted, so that the old NameNode can be started again.
 *
 * @param lastBlockId the last block ID that HDFS had allocated, or 0 if nothing was imported
 */
public record HdfsImport(long lastBlockId, boolean isPending) {
  private static final RecordType RECORD_TYPE = RecordType.SETTING;
  private static final byte[] RECORD_KEY = "import".getBytes(UTF_8);

  public static HdfsImport readFrom(NamespaceView view) {
    byte[] value = view.getRecord(RECORD_TYPE, RECORD_KEY);
    return value == null
        ? new HdfsImport(0, false)
        : new HdfsImport(ByteBuffer.wrap(value).getLong(), value[Long.BYTES] != 0);
  }

  /** Returns whether {@code view} is an import that has had no edit, not even its ID floors. */
  public static boolean isUnmodifiedIn(NamespaceView view) {
    HdfsImport state = readFrom(view);
    return state.isPending && state.lastBlockId == view.getLastBlockId();
  }

  public StoredRecord toRecord() {
    ByteBuffer value = ByteBuffer.allocate(Long.BYTES + 1).putLong(lastBlockId);
    return new StoredRecord(RECORD_TYPE, RECORD_KEY, value.put((byte) (isPending ? 1 : 0)).array());
  }

  /** Ends a pending import. */
  public record Finalization() implements Change {
    @Override
    public byte[] plan(CallContext context, long timeMillis, EditBuilder edit) {
      var finalized = new HdfsImport(readFrom(context.getView()).lastBlockId(), false);
      edit.putRecord(RECORD_TYPE, RECORD_KEY, finalized.toRecord().value());
      return Outcomes.EMPTY;
    }

    @Override
    public ChangeDescription getDescription() {
      return new ChangeDescription("finalize import");
    }
  }
}
