package io.qjfs.blocks.report;

import io.qjfs.blocks.format.BlockIds;
import io.qjfs.blocks.format.GenerationStamps;
import io.qjfs.blocks.node.NodeRegistry;
import io.qjfs.blocks.node.StorageNode;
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

  /**
   * An earlier restore of the same backup may have drawn the same incarnation, and only the storage
   * nodes remember it. The first block of an incarnation therefore needs the reports of half of the
   * responsive nodes. If one lists a later ID, the active is about to start a higher incarnation.
   */
  public boolean areNextIdsUnused(long lastBlockId, long incarnation, NodeRegistry registry) {
    if (incarnation == 0 || lastBlockId != BlockIds.composeId(incarnation, 0)) {
      return true;
    }
    // A report records its IDs before the node has locations.
    int balance =
        registry.getNodes().stream()
            .filter(StorageNode::isResponsive)
            .mapToInt(node -> node.getReports().hasLocations() ? 1 : -1)
            .reduce(0, Integer::sum);
    return balance >= 0 && getBlockId() <= lastBlockId;
  }

  public long getBlockId() {
    return blockId.get();
  }

  public long getGenerationStamp() {
    return generationStamp.get();
  }
}
