package io.qjfs.namespace.storage;

import io.qjfs.blocks.BlockService;
import io.qjfs.blocks.policy.ReplicaExclusion;
import io.qjfs.blocks.policy.ReplicaExclusion.Reason;
import io.qjfs.namespace.call.BackgroundTask;
import io.qjfs.namespace.call.CallContext;
import io.qjfs.namespace.call.Change;
import io.qjfs.namespace.request.ChangeDescription;
import io.qjfs.namespace.request.Outcomes;
import io.qjfs.store.edit.EditBuilder;
import io.qjfs.store.inode.NamespaceView;
import io.qjfs.store.inode.RecordType;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Gatherers;

/**
 * The store records of {@link ReplicaExclusion}s. The key has the block ID, the generation stamp
 * and the node key, and the value is empty. The block manager bounds their number.
 */
public final class ExclusionRecords implements BackgroundTask {
  private static final RecordType CORRUPT_RECORD_TYPE = RecordType.CORRUPT_REPLICA;
  private static final RecordType DELETION_RECORD_TYPE = RecordType.DELETED_REPLICA;
  private static final int MAX_RECORDS_PER_EDIT = 64;
  private static final int MAX_RECORDS_PER_CALL = 1024;

  private final BlockService blocks;

  public ExclusionRecords(BlockService blocks) {
    this.blocks = blocks;
  }

  public static List<ReplicaExclusion> readExclusions(NamespaceView view) {
    List<ReplicaExclusion> exclusions = new ArrayList<>();
    for (Reason reason : Reason.values()) {
      view.forEachRecord(
          getRecordType(reason),
          (key, _) -> {
            ByteBuffer fields = ByteBuffer.wrap(key);
            exclusions.add(
                new ReplicaExclusion(reason, fields.getLong(), fields.getLong(), fields.getLong()));
          });
    }
    return exclusions;
  }

  /** Returns the changes that the block manager waits for. */
  @Override
  public List<? extends Change> collectChanges(CallContext context, long elapsedMillis) {
    NamespaceView view = context.getView();
    return blocks
        .getExclusions()
        .collectUncommitted(exclusion -> hasRecord(view, exclusion), MAX_RECORDS_PER_CALL)
        .stream()
        .gather(Gatherers.windowFixed(MAX_RECORDS_PER_EDIT))
        .map(UpdateChange::new)
        .toList();
  }

  /** Decides on the sequencer, so that a repeated or delayed change cannot undo a later one. */
  void updateRecords(CallContext context, List<ReplicaExclusion> exclusions, EditBuilder edit) {
    for (ReplicaExclusion exclusion : exclusions) {
      boolean isRequired = blocks.getExclusions().isRecordRequired(exclusion);
      if (isRequired == hasRecord(context.getView(), exclusion)) {
        continue;
      }
      if (isRequired) {
        edit.putRecord(getRecordType(exclusion.reason()), encodeKey(exclusion), new byte[0]);
      } else {
        edit.removeRecord(getRecordType(exclusion.reason()), encodeKey(exclusion));
      }
    }
  }

  public static boolean hasRecord(NamespaceView view, ReplicaExclusion exclusion) {
    return view.getRecord(getRecordType(exclusion.reason()), encodeKey(exclusion)) != null;
  }

  private static RecordType getRecordType(Reason reason) {
    return switch (reason) {
      case CORRUPT -> CORRUPT_RECORD_TYPE;
      case DELETION -> DELETION_RECORD_TYPE;
      case REPEATED_DELETION -> RecordType.REPEATED_DELETION;
    };
  }

  private static byte[] encodeKey(ReplicaExclusion exclusion) {
    return ByteBuffer.allocate(3 * Long.BYTES)
        .putLong(exclusion.blockId())
        .putLong(exclusion.generationStamp())
        .putLong(exclusion.nodeKey())
        .array();
  }

  private final class UpdateChange implements Change {
    private final List<ReplicaExclusion> exclusions;

    UpdateChange(List<ReplicaExclusion> exclusions) {
      this.exclusions = exclusions;
    }

    @Override
    public byte[] plan(CallContext context, long timeMillis, EditBuilder edit) {
      updateRecords(context, exclusions, edit);
      return Outcomes.EMPTY;
    }

    @Override
    public ChangeDescription getDescription() {
      return new ChangeDescription("excluded replicas");
    }
  }
}
