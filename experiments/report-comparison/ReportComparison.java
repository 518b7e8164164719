package io.qjfs.blocks;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.BitSet;

/**
 * Applies one full report by comparing it with the node's {@link ReplicaChecksums}. It touches only
 * the rows in ranges that differ, and changes no mark. The entries may be in any order. The caller
 * holds the node's exclusive right.
 */
final class ReportComparison {
  /** A block that is removed during a pass makes its range differ again. */
  private static final int MAX_PASS_COUNT = 3;

  /** More ranges than this that still differ after a pass indicate omitted replicas. */
  private static final int MAX_RETRIED_RANGE_COUNT = 16;

  private static final int RANGE_COUNT = ReplicaChecksums.RANGE_COUNT;

  private final ReplicaChecksums checksums;
  private final ReplicaUpdater updater;
  private final StorageNode node;
  private final ByteBuffer request;
  private final ThreadBuffers buffers = ThreadBuffers.getBuffers();
  private final long[] reportedSums = new long[RANGE_COUNT];
  private final BitSet differingRanges = new BitSet(RANGE_COUNT);

  // The bounds of the range numbers in each decoder window.
  private final int[] minRangeNumbers;
  private final int[] maxRangeNumbers;

  ReportComparison(
      ReplicaChecksums checksums, ReplicaUpdater updater, StorageNode node, ByteBuffer request) {
    this.checksums = checksums;
    this.updater = updater;
    this.node = node;
    this.request = request;
    minRangeNumbers = new int[ReportDecoder.getMaxWindowCount(request)];
    maxRangeNumbers = new int[minRangeNumbers.length];
    Arrays.fill(minRangeNumbers, Integer.MAX_VALUE);
  }

  /**
   * Returns true if the index now has no entry of the node other than reported replicas and valid
   * pipeline targets. Otherwise the caller must find the omitted replicas through marks.
   */
  boolean tryApplyReport() {
    buffers
        .decoder()
        .decodeFullReport(
            request,
            batch -> {
              node.getReports().getProcess().recordReplicas(batch, true);
              batch.computeHashes();
              addHashes(batch);
            });
    differingRanges.set(0, RANGE_COUNT);
    compareChecksums();
    for (int pass = 0; pass < MAX_PASS_COUNT && !differingRanges.isEmpty(); pass++) {
      Arrays.fill(reportedSums, 0);
      buffers
          .decoder()
          .decodeWindows(request, this::hasDifferingRange, this::applyDifferingEntries);
      compareChecksums();
      if (differingRanges.cardinality() > MAX_RETRIED_RANGE_COUNT) {
        break;
      }
    }
    return differingRanges.isEmpty();
  }

  private void addHashes(ReplicaBatch batch) {
    long[] blockIds = batch.blockIds;
    long[] hashes = batch.hashes;
    int count = batch.count;
    int windowIndex = batch.windowIndex;
    for (int i = 0; i < count; ) {
      int rangeNumber = ReplicaChecksums.getRangeNumber(blockIds[i]);
      long sum = 0;
      do {
        sum += hashes[i++];
      } while (i < count && ReplicaChecksums.getRangeNumber(blockIds[i]) == rangeNumber);
      reportedSums[rangeNumber % RANGE_COUNT] += sum;
      minRangeNumbers[windowIndex] = Math.min(minRangeNumbers[windowIndex], rangeNumber);
      maxRangeNumbers[windowIndex] = Math.max(maxRangeNumbers[windowIndex], rangeNumber);
    }
  }

  private void compareChecksums() {
    for (int rangeIndex = differingRanges.nextSetBit(0);
        rangeIndex >= 0;
        rangeIndex = differingRanges.nextSetBit(rangeIndex + 1)) {
      if (reportedSums[rangeIndex] == checksums.getChecksum(node.getIndex(), rangeIndex)) {
        differingRanges.clear(rangeIndex);
      }
    }
  }

  private boolean hasDifferingRange(int windowIndex) {
    for (int number = minRangeNumbers[windowIndex];
        number <= maxRangeNumbers[windowIndex];
        number++) {
      if (differingRanges.get(number % RANGE_COUNT)) {
        return true;
      }
    }
    return false;
  }

  private void applyDifferingEntries(ReplicaBatch batch) {
    batch.retainBlocks(blockId -> differingRanges.get(ReplicaChecksums.getRangeIndex(blockId)));
    updater.applyBatch(node, batch, true, buffers.block());
    addHashes(batch);
  }
}
