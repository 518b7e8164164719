package io.qjfs.namespace.file;

import io.qjfs.blocks.BlockService;
import io.qjfs.namespace.call.CallContext;
import io.qjfs.namespace.request.MessageFields;
import io.qjfs.namespace.request.NotReadyException;
import io.qjfs.protocol.auth.Caller;
import io.qjfs.protocol.wire.RemoteError;
import io.qjfs.store.tree.NamespacePrefetcher;
import org.apache.hadoop.hdfs.protocol.proto.ClientNamenodeProtocolProtos.CompleteRequestProto;
import org.jspecify.annotations.Nullable;

/**
 * A change that names the writer's finished block. These are most of all changes, so they leave the
 * sequencer few objects to load.
 */
abstract class BlockCommitChange extends LeasedFileChange {
  final BlockService blocks;
  final @Nullable ClientBlock finishedBlock;
  private final boolean closesFile;
  private boolean isPoolValid;

  /**
   * {@code AddBlockRequestProto} and {@code CompleteRequestProto} share their first three fields.
   */
  BlockCommitChange(
      BlockService blocks,
      Caller caller,
      byte[] bytes,
      MessageFields request,
      int fileIdField,
      boolean closesFile)
      throws RemoteError {
    super(
        new LeasedFile(
            caller,
            bytes,
            CompleteRequestProto.SRC_FIELD_NUMBER,
            request.getLongOrZero(fileIdField),
            request.getBytes(CompleteRequestProto.CLIENTNAME_FIELD_NUMBER)));
    this.blocks = blocks;
    finishedBlock = ClientBlock.fromField(request, CompleteRequestProto.LAST_FIELD_NUMBER);
    this.closesFile = closesFile;
  }

  @Override
  public void prepareChange(CallContext context) throws NotReadyException {
    isPoolValid = finishedBlock == null || finishedBlock.isInPool(blocks);
  }

  @Override
  public void addPrefetchHints(NamespacePrefetcher prefetcher) {
    prefetcher.addOpenFile(leasedFile.getFileId(), closesFile);
    if (finishedBlock != null) {
      prefetcher.addLoadedValue(finishedBlock.blockId() + finishedBlock.length());
    }
  }

  final void checkPool() throws RemoteError {
    if (!isPoolValid && finishedBlock != null) {
      finishedBlock.checkPool(blocks);
    }
  }
}
