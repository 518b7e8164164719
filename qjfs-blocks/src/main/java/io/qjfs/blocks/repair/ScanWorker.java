package io.qjfs.blocks.repair;

import static io.qjfs.blocks.repair.ReplicaWeights.ANY;
import static io.qjfs.blocks.repair.ReplicaWeights.DEAD;
import static io.qjfs.blocks.repair.ReplicaWeights.DECOMMISSIONING;
import static io.qjfs.blocks.repair.ReplicaWeights.IN_SERVICE;
import static io.qjfs.blocks.repair.ReplicaWeights.IRREGULAR;
import static io.qjfs.blocks.repair.ReplicaWeights.MAINTENANCE;
import static io.qjfs.blocks.repair.ReplicaWeights.OMITTED;
import static io.qjfs.blocks.repair.ReplicaWeights.PRESENT;
import static io.qjfs.blocks.repair.ReplicaWeights.RESPONSIVE;
import static io.qjfs.blocks.repair.ReplicaWeights.SURVIVING;
import static io.qjfs.blocks.repair.ReplicaWeights.getCount;

import io.qjfs.blocks.format.BlockRecord;
import io.qjfs.blocks.format.Row;
import io.qjfs.blocks.format.RowFormat;
import io.qjfs.blocks.health.UnhealthyBlockCounts;
import io.qjfs.blocks.index.BlockIndex;
import io.qjfs.blocks.index.IndexChunks;
import io.qjfs.blocks.index.IndexCursor;
import io.qjfs.blocks.policy.GroupSpread;
import io.qjfs.common.StripeLayout;
import io.qjfs.common.ThreadScheduling;
import java.util.function.LongSupplier;
import org.agrona.collections.LongArrayList;
import org.jspecify.annotations.Nullable;

/**
 * One thread's part of a round of the {@link IndexScanner}. It counts blocks from their replica
 * codes, removes omitted replicas, and selects the few blocks that must be decoded. It takes no
 * lock other than those of rows.
 */
final class ScanWorker {
  static final long NO_CHUNK = -1;

  /** In units of one row of the block table. */
  private static final int ROUND_BUDGET = 1 << 22;

  private static final int DECODED_BLOCK_COST = 64;
  private static final int MAX_SELECTED_COUNT = 4096;

  // The state of an inline row, from the lowest bit: present replicas (2), responsive ones (2),
  // replication (2), under construction (1), several domains (1).
  private static final int STATE_COUNT = 256;
  private static final int FIELD_MASK = 3;
  private static final int RESPONSIVE_SHIFT = 2;
  private static final int REPLICATION_SHIFT = 4;
  private static final int CONSTRUCTION_FLAG = 1 << 6;
  private static final int SPREAD_SHIFT = 7;

  /**
   * What all workers of a round share.
   *
   * @param isCounting false if the round only removes replicas
   * @param mayCountUnhealthyBlocks false if such a block must be counted under its lock
   * @param checksSpread whether a block in one zone or rack needs a copy
   * @param groupSpread null if no group is selected for its placement
   * @param selectsExcess whether blocks with excess replicas are selected
   * @param samplesDrains whether blocks of a node that is already known to be undrained are
   *     selected
   */
  record Round(
      ReplicaWeights weights,
      boolean isCounting,
      boolean mayCountUnhealthyBlocks,
      boolean checksSpread,
      @Nullable GroupSpread groupSpread,
      boolean selectsExcess,
      boolean samplesDrains) {}

  /** The blocks whose rows do not suffice to count them. */
  final LongArrayList uncountedIds = new LongArrayList();

  // Blocks that this worker has counted.
  final LongArrayList transferIds = new LongArrayList();
  final LongArrayList drainIds = new LongArrayList();
  final LongArrayList excessIds = new LongArrayList();

  final UnhealthyBlockCounts.ClassCounts blockCounts = new UnhealthyBlockCounts.ClassCounts();
  final UnhealthyBlockCounts.ClassCounts groupCounts = new UnhealthyBlockCounts.ClassCounts();

  /** Whether a block that needs a command was not selected. */
  boolean hasSkippedRepair;

  /** Whether a counted block has fewer replicas in service than its replication. */
  boolean hasUnderReplicatedBlock;

  private final BlockIndex index;
  private final UnhealthyBlockCounts counts;
  private final DrainMonitor drainMonitor;
  private final Round round;
  private final ReplicaWeights weights;

  /** For each state, the flags with which a row needs more than an entry in the histogram. */
  private final long[] flagsByState = new long[STATE_COUNT];

  private final int[] histogram = new int[STATE_COUNT];
  private final int[] nodeIndexes = new int[StripeLayout.MAX_TOTAL_UNITS];
  private final Row row = new Row();
  private final BlockRecord block = new BlockRecord();
  private int remainingBudget = ROUND_BUDGET;

  ScanWorker(
      BlockIndex index, UnhealthyBlockCounts counts, DrainMonitor drainMonitor, Round round) {
    this.index = index;
    this.counts = counts;
    this.drainMonitor = drainMonitor;
    this.round = round;
    weights = round.weights();
    for (int state = 0; state < STATE_COUNT; state++) {
      flagsByState[state] = computeFlags(state);
    }
  }

  private long computeFlags(int state) {
    int presentCount = state & FIELD_MASK;
    int replication = (state >>> REPLICATION_SHIFT) & FIELD_MASK;
    if (replication == 0) {
      // The row has a record.
      return ANY;
    }
    if (!round.isCounting()) {
      return OMITTED;
    }
    long flags = IRREGULAR | OMITTED | DECOMMISSIONING | MAINTENANCE;
    if ((state & CONSTRUCTION_FLAG) != 0 || presentCount > replication) {
      return ANY;
    }
    if (presentCount < replication) {
      return round.mayCountUnhealthyBlocks()
          ? flags | ReplicaWeights.getSourceFlag(presentCount)
          : ANY;
    }
    boolean lacksSpread = round.checksSpread() && replication > 1 && state >>> SPREAD_SHIFT == 0;
    return lacksSpread ? ANY : flags | DEAD;
  }

  /** Scans chunks until the round's budget is spent or {@code nextChunk} returns NO_CHUNK. */
  void scanChunks(IndexChunks chunks, LongSupplier nextChunk) {
    var cursor = new IndexCursor(index);
    var blockIds = new LongArrayList();
    for (long chunk; hasBudget() && (chunk = nextChunk.getAsLong()) != NO_CHUNK; ) {
      int cost = cursor.selectChunk(chunks, chunk, this::countWords, this::countRecord, blockIds);
      remainingBudget -= cost + blockIds.size();
      blockIds.forEachOrderedLong(blockId -> examineBlock(blockId, false));
      ThreadScheduling.yieldPeriodically();
    }
    countHistogram();
  }

  private boolean hasBudget() {
    int selectedCount =
        uncountedIds.size() + transferIds.size() + drainIds.size() + excessIds.size();
    return remainingBudget > 0 && selectedCount < MAX_SELECTED_COUNT;
  }

  /** Selects the rows that need more than a count. It has no branch, which a loss would defeat. */
  private int countWords(long[] words, int wordCount, int[] indexes) {
    long[] codeWeights = weights.getWeights();
    long[] stateFlags = flagsByState;
    int[] stateCounts = histogram;
    int maxCode = codeWeights.length - 1;
    int selectedCount = 0;
    for (int i = 0; i < wordCount; i++) {
      long word = words[i];
      long first = codeWeights[Math.min(RowFormat.getCode(word, 0), maxCode)];
      long second = codeWeights[Math.min(RowFormat.getCode(word, 1), maxCode)];
      long third = codeWeights[Math.min(RowFormat.getCode(word, 2), maxCode)];
      long sum = first + second + third;
      long union = first | second | third;
      int state =
          getCount(sum, PRESENT)
              | getCount(sum, RESPONSIVE) << RESPONSIVE_SHIFT
              | RowFormat.getReplicationAndConstruction(word) << REPLICATION_SHIFT
              | getNonZeroBit(ReplicaWeights.getDomainDifference(union)) << SPREAD_SHIFT;
      int selectedBit = getNonZeroBit(union & stateFlags[state]) & getNonZeroBit(word);
      stateCounts[state] += 1 - selectedBit;
      indexes[selectedCount] = i;
      selectedCount += selectedBit;
    }
    return selectedCount;
  }

  private static int getNonZeroBit(long value) {
    return (int) ((value | -value) >>> (Long.SIZE - 1));
  }

  private void countHistogram() {
    for (int state = 0; state < STATE_COUNT && round.isCounting(); state++) {
      int presentCount = state & FIELD_MASK;
      int replication = (state >>> REPLICATION_SHIFT) & FIELD_MASK;
      int responsiveCount = (state >>> RESPONSIVE_SHIFT) & FIELD_MASK;
      if (histogram[state] > 0 && replication > 0) {
        blockCounts.addBlocks(histogram[state], replication, 1, presentCount, responsiveCount);
        hasUnderReplicatedBlock |= presentCount < replication;
        hasSkippedRepair |= presentCount < replication && presentCount > 0;
      }
    }
  }

  /** Selects no block. */
  private boolean countRecord(Row recordRow) {
    examineRow(recordRow, false);
    return false;
  }

  private void examineBlock(long blockId, boolean isPurged) {
    if (index.readRow(blockId, row)) {
      examineRow(row, isPurged);
    }
  }

  private void examineRow(Row current, boolean isPurged) {
    long sum = 0;
    boolean hasCodes = current.isPlain() || current.isCompactGroup();
    long union = hasCodes ? 0 : IRREGULAR;
    int codeCount = hasCodes ? current.countPositions() : 0;
    for (int position = 0; position < codeCount; position++) {
      int code = current.getCode(position);
      sum += weights.getWeight(code);
      union |= weights.getWeight(code);
    }
    if ((union & IRREGULAR) != 0 || codeCount > ReplicaWeights.MAX_REPLICA_COUNT) {
      uncountedIds.addLong(current.blockId);
      return;
    }
    // A dead node's entry stays until another replica needs its position.
    if ((union & OMITTED) != 0 || ((union & DEAD) != 0 && codeCount > current.getReplication())) {
      if (isPurged) {
        uncountedIds.addLong(current.blockId);
      } else {
        purgeBlock(current.blockId);
        examineBlock(current.blockId, true);
      }
    } else if (round.isCounting()) {
      countRow(current, sum, union);
    }
  }

  private void purgeBlock(long blockId) {
    remainingBudget -= DECODED_BLOCK_COST;
    try {
      if (index.lockBlock(blockId, block)) {
        counts.previewBlock(block);
        block.purgeReplicas();
        index.storeAndUnlock(block);
      }
    } finally {
      index.unlockBlock(block);
    }
    ThreadScheduling.yieldPeriodically();
  }

  private void countRow(Row current, long sum, long union) {
    int replication = current.getReplication();
    int minCount = current.getMinUnitCount();
    int presentCount = getCount(sum, PRESENT);
    int inServiceCount = getCount(sum, IN_SERVICE);
    if (presentCount < replication && !round.mayCountUnhealthyBlocks()) {
      uncountedIds.addLong(current.blockId);
      return;
    }
    (current.isCompactGroup() ? groupCounts : blockCounts)
        .addBlocks(1, replication, minCount, presentCount, getCount(sum, RESPONSIVE));
    hasUnderReplicatedBlock |= inServiceCount < replication;
    boolean mayNeedCopy =
        current.isCompactGroup()
            ? mayNeedGroupRepair(current, sum, union)
            : mayNeedCopy(replication, sum, union);
    // Even an unreadable group must leave a node that is being decommissioned.
    if (mayNeedCopy && (presentCount >= minCount || inServiceCount < presentCount)) {
      long sourceFlag = ReplicaWeights.getSourceFlag(presentCount - minCount + 1);
      selectRepair(transferIds, current, (union & sourceFlag) != 0);
    } else if (inServiceCount > replication) {
      selectRepair(excessIds, current, round.selectsExcess());
    }
    // Enough replicas that may need a copy lack a second zone or rack.
    int survivorCount = mayNeedCopy && inServiceCount >= replication ? 0 : getCount(sum, SURVIVING);
    if (inServiceCount < presentCount
        && drainMonitor.needsCheck(current, inServiceCount, survivorCount, round.samplesDrains())) {
      drainIds.addLong(current.blockId);
    }
  }

  /** True for every block without journaled exclusions that {@link RepairScheduler} would copy. */
  private boolean mayNeedCopy(int replication, long sum, long union) {
    boolean countsMaintenance = getCount(sum, IN_SERVICE) > 0 && (union & DECOMMISSIONING) == 0;
    boolean hasUncountedDomain = !countsMaintenance && (union & MAINTENANCE) != 0;
    return getCount(sum, countsMaintenance ? PRESENT : IN_SERVICE) < replication
        || (round.checksSpread()
            && replication > 1
            && (hasUncountedDomain || ReplicaWeights.getDomainDifference(union) == 0));
  }

  /** True for every compact group that {@link GroupRepairs} would change. */
  private boolean mayNeedGroupRepair(Row group, long sum, long union) {
    int unitCount = group.getReplication();
    if (getCount(sum, PRESENT) < unitCount
        || (union & DECOMMISSIONING) != 0
        || getCount(sum, IN_SERVICE) < group.getMinUnitCount()) {
      return true;
    }
    GroupSpread spread = round.groupSpread();
    for (int position = 0; position < unitCount; position++) {
      nodeIndexes[position] = RowFormat.getNodeIndex(group.getCode(position));
    }
    return spread != null && spread.hasExcess(group.getLayout(), unitCount, nodeIndexes);
  }

  private void selectRepair(LongArrayList blockIds, Row current, boolean isAccepted) {
    if (isAccepted) {
      blockIds.addLong(current.blockId);
    } else {
      hasSkippedRepair = true;
    }
  }
}
