package io.qjfs.blocks.health;

import io.qjfs.blocks.config.ServiceClock;
import io.qjfs.blocks.format.BlockRecord;
import io.qjfs.blocks.format.RecordFormat;
import io.qjfs.blocks.format.Row;
import io.qjfs.blocks.format.RowFormat;
import io.qjfs.blocks.index.BlockIndex;
import io.qjfs.blocks.index.IndexCursor;
import io.qjfs.blocks.node.NodeRegistry;
import io.qjfs.blocks.node.StorageNode;
import java.util.List;
import org.agrona.collections.LongArrayList;

/**
 * Counts the blocks that absent nodes have left without enough replicas. It reads only the replica
 * codes, so a pass takes as long after a large loss as the repair scan does for healthy blocks.
 * Maintenance thread only.
 */
public final class LossCounter {
  /** Work per step, in units of one row. */
  private static final int STEP_BUDGET = 1 << 21;

  private static final int DECODED_BLOCK_COST = 64;

  /** The time between two passes while a count is positive. */
  private static final int REPEAT_HEARTBEATS = 3;

  // The weights of a block's replicas add up to both of its counts.
  private static final int LIVE_WEIGHT = 1;
  private static final int RESPONSIVE_WEIGHT = 1 << 16;

  private final ServiceClock clock;
  private final long heartbeatIntervalMillis;
  private final NodeRegistry registry;
  private final BlockIndex index;
  private final UnhealthyBlockCounts counts;
  private final IndexCursor cursor;
  private final LongArrayList selectedBlockIds = new LongArrayList();
  private final BlockRecord block = new BlockRecord();
  private int[] weights = new int[0];
  private boolean isCounting;
  private long repeatMillis = Long.MAX_VALUE;

  // The running or last pass.
  private long passNumber;
  private long declaredDeadCount;
  private long declaredStaleCount;
  private long missingCount;
  private long underReplicatedCount;
  private long unreachableCount;

  public LossCounter(
      ServiceClock clock,
      long heartbeatIntervalMillis,
      NodeRegistry registry,
      BlockIndex index,
      UnhealthyBlockCounts counts) {
    this.clock = clock;
    this.heartbeatIntervalMillis = heartbeatIntervalMillis;
    this.registry = registry;
    this.index = index;
    this.counts = counts;
    cursor = new IndexCursor(index);
  }

  /** Call it only once the initial reports have been applied. */
  public void runStep() {
    if (!isCounting && !tryBeginPass()) {
      return;
    }
    updateWeights();
    for (int budget = STEP_BUDGET; budget > 0 && cursor.hasNextRows(); ) {
      budget -= cursor.selectBlocks(this::countWord, this::countRecord, selectedBlockIds);
      budget -= DECODED_BLOCK_COST * selectedBlockIds.size();
      selectedBlockIds.forEachOrderedLong(this::countDetailedBlock);
    }
    if (!cursor.hasNextRows()) {
      isCounting = false;
      repeatMillis =
          underReplicatedCount + unreachableCount > 0
              ? clock.getTimeMillis() + REPEAT_HEARTBEATS * heartbeatIntervalMillis
              : Long.MAX_VALUE;
      counts.setLosses(
          new UnhealthyBlockCounts.Losses(
              passNumber,
              missingCount,
              underReplicatedCount,
              unreachableCount,
              declaredDeadCount,
              declaredStaleCount));
    }
  }

  private boolean tryBeginPass() {
    boolean hasNewAbsence =
        declaredDeadCount != registry.getDeclaredDeadCount()
            || declaredStaleCount != registry.getDeclaredStaleCount();
    // The repair scan keeps the other counts current, unless it is slow.
    boolean isRepetitionDue =
        clock.getTimeMillis() >= repeatMillis
            && (unreachableCount > 0 || counts.hasRunningPassSince(passNumber));
    if (!hasNewAbsence && !isRepetitionDue) {
      return false;
    }
    isCounting = true;
    cursor.restartPass();
    passNumber = counts.allocatePassNumber();
    declaredDeadCount = registry.getDeclaredDeadCount();
    declaredStaleCount = registry.getDeclaredStaleCount();
    missingCount = 0;
    underReplicatedCount = 0;
    unreachableCount = 0;
    return true;
  }

  /** Sets the weight of each replica code. The last element stands for nodes added later. */
  private void updateWeights() {
    List<StorageNode> nodes = registry.getNodes();
    weights = new int[RowFormat.encodeReplica(nodes.size() + 1, 0, true)];
    weights[weights.length - 1] = LIVE_WEIGHT + RESPONSIVE_WEIGHT;
    for (StorageNode node : nodes) {
      for (int parity = 0; parity <= 1; parity++) {
        // Without omitted entries, a report may reuse the parity during this step.
        if (!node.isOmittedParity(parity) || node.getOmittedReplicaCount() == 0) {
          weights[RowFormat.encodeReplica(node.getIndex(), parity, true)] = getWeight(node);
          weights[RowFormat.encodeReplica(node.getIndex(), parity, false)] = getWeight(node);
        }
      }
    }
  }

  private static int getWeight(StorageNode node) {
    return (node.isLive() ? LIVE_WEIGHT : 0) + (node.isResponsive() ? RESPONSIVE_WEIGHT : 0);
  }

  private int getWeight(int code) {
    return weights[Math.min(code, weights.length - 1)];
  }

  /** Selects no block. */
  private boolean countWord(long word) {
    if (RowFormat.isCompleteRow(word)) {
      int weight = 0;
      for (int position = 0; position < BlockRecord.INLINE_REPLICA_COUNT; position++) {
        weight += getWeight(RowFormat.getCode(word, position));
      }
      countBlock(weight, RowFormat.getReplication(word));
    }
    return false;
  }

  /** Selects no block. */
  private boolean countRecord(Row row) {
    if (!RecordFormat.hasRecord(row.word)) {
      return countWord(row.word);
    }
    int weight = 0;
    for (int position = 0, code; (code = row.getCode(position)) != 0; position++) {
      weight += getWeight(code);
    }
    countBlock(weight, row.getReplication());
    return false;
  }

  private void countDetailedBlock(long blockId) {
    if (!index.lockBlock(blockId, block)) {
      return;
    }
    try {
      if (block.isComplete()) {
        countBlock(
            block.selectNodes(block::isReadable).stream().mapToInt(LossCounter::getWeight).sum(),
            block.replication);
      }
    } finally {
      index.unlockBlock(block);
    }
  }

  private void countBlock(int weight, int replication) {
    missingCount += weight == 0 ? 1 : 0;
    underReplicatedCount += (weight & (RESPONSIVE_WEIGHT - 1)) < replication ? 1 : 0;
    unreachableCount += weight > 0 && weight < RESPONSIVE_WEIGHT ? 1 : 0;
  }
}
