package io.qjfs.blocks.report;

import io.qjfs.blocks.format.BlockIds;
import io.qjfs.blocks.format.GenerationStamps;
import io.qjfs.common.Epochs;
import java.util.concurrent.atomic.LongAccumulator;

/** The highest block ID and stamp among the reported replicas that the index did not expect. */
public final class ReportedIds {
  /** Higher values are ignored, so that no report can exhaust the incarnations. */
  private static final long MAX_INCARNATION = Epochs.MAX_INCARNATION / 2;

  private final LongAccumulator blockId = new LongAccumulator(Math::max, 0);
  private final LongAccumulator generationStamp = new LongAccumulator(Math::max, 0);

  void recordReplica(long reportedId, long reportedStamp) {
    if (BlockIds.getWrapCount(reportedId) < MAX_INCARNATION
        && GenerationStamps.findIncarnation(reportedStamp) < MAX_INCARNATION) {
      blockId.accumulate(reportedId);
      generationStamp.accumulate(reportedStamp);
    }
  }

  public long getBlockId() {
    return blockId.get();
  }

  public long getGenerationStamp() {
    return generationStamp.get();
  }
}
