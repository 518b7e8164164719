package io.qjfs.storagesim.site;

import static io.qjfs.storagesim.site.PseudoRandom.computeHash;

import java.util.Arrays;
import java.util.BitSet;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.stream.IntStream;

/**
 * The blocks that six years of allocation and deletion leave.
 *
 * <p>An ID is {@code wrap count << 34 | slot}. The allocator wraps around when 1 slot in 32 is
 * free, so blocks with consecutive ranks are in consecutive groups of 32 slots, and each group has
 * one free slot. The wrap count follows from the file's time, so neighboring slots have unrelated
 * wrap counts.
 *
 * <p>On the imported site, IDs are sequential. A block gets the ID whose remainder modulo the slot
 * count is its slot, among those that HDFS assigned around the file's time.
 *
 * <p>The replicas of one {@link FileTable} period have random positions on a {@link NodeRing},
 * which each period rotates. They are also listed by position and storage, in random order, so a
 * full report reads memory sequentially. A block's <em>offset</em> is its rank in the period.
 */
final class AgedBlocks implements SiteBlocks {
  private static final int SLOT_BITS = 34;
  private static final int GROUP_SLOT_COUNT = 32;
  private static final long FIRST_HDFS_BLOCK_ID = (1L << 30) + 1;
  private static final int STORAGE_COUNT = SiteAge.AGED.getStorageCount();

  /** One block in this many was appended to or recovered. */
  private static final int RAISED_STAMP_INTERVAL = 33;

  // An entry has, from the lowest bit: length (28), offset (19), wrap offset of the file (17).
  private static final int LENGTH_BITS = 28;
  private static final int OFFSET_BITS = 19;

  private static final int PREFETCHED_SEGMENT_COUNT = 32;
  private static final int PREFETCHED_ENTRY_COUNT = 24;

  private final FileTable files;
  private final SiteHistory history;
  private final boolean isImported;
  private final NodeRing ring;
  private final long seed;
  private final long blockCount;
  private final long groupCount;

  /** 2^64 / groupCount, rounded up. The quotient of every rank is exact. */
  private final long groupCountReciprocal;

  private final int[] rotationsByPeriod;
  private final long[] entriesByOffset;
  private final int[] firstReplicasByOffset;
  private final int[] positionsByReplica;
  private final int[] listIndexesByReplica;

  /** Indexes in {@code listedEntries}, by position and then storage. */
  private final int[] listStarts;

  private final long[] listedEntries;

  /**
   * The offsets of the block groups. Their replicas are internal blocks, in the order of the index.
   */
  private final BitSet groupOffsets = new BitSet();

  /** Like {@code listedEntries}: the index of an internal block plus 1, or 0. */
  private final byte[] listedIndexCodes;

  private final int maximumEntriesPerPosition;

  AgedBlocks(
      FileTable files,
      SiteHistory history,
      NodeTopology topology,
      SiteAge age,
      SplittableRandom random) {
    isImported = age == SiteAge.IMPORTED;
    this.history = history;
    this.files = files;
    ring = new NodeRing(topology);
    seed = random.nextLong();
    blockCount = files.getTotalBlockCount();
    groupCount = blockCount / (GROUP_SLOT_COUNT - 1) + 1;
    groupCountReciprocal = Long.divideUnsigned(-1, groupCount) + 1;
    rotationsByPeriod =
        blockCount == 0
            ? new int[0]
            : random.ints(files.getPeriodCount(), 0, ring.getSize()).toArray();
    entriesByOffset = new long[Objects.checkIndex(files.getPeriodBlockCount(), 1 << OFFSET_BITS)];
    firstReplicasByOffset = new int[entriesByOffset.length + 1];
    readBlocks();

    positionsByReplica = new int[firstReplicasByOffset[entriesByOffset.length]];
    listIndexesByReplica = new int[positionsByReplica.length];
    listedEntries = new long[positionsByReplica.length + PREFETCHED_ENTRY_COUNT + 1];
    listedIndexCodes = new byte[groupOffsets.isEmpty() ? 0 : listedEntries.length];
    listStarts = new int[ring.getSize() * STORAGE_COUNT + 1];
    placeReplicas(random);
    maximumEntriesPerPosition =
        IntStream.range(0, ring.getSize()).map(this::getEntryCount).max().orElse(0);
  }

  private void readBlocks() {
    FileTable.Row file = files.new Row();
    for (int fileIndex = 0; fileIndex < files.getPeriodFileCount(); fileIndex++) {
      file.selectFile(fileIndex);
      long wrapOffset = history.getFileWrapOffset(fileIndex);
      for (int blockIndex = 0; blockIndex < file.getBlockCount(); blockIndex++) {
        int offset = (int) file.getBlockRank(blockIndex);
        entriesByOffset[offset] = (wrapOffset << OFFSET_BITS | offset) << LENGTH_BITS;
        groupOffsets.set(offset, file.isStriped());
        firstReplicasByOffset[offset + 1] =
            file.isStriped()
                ? InternalBlocks.countBlocks(files.getBlockLength(offset))
                : file.getReplication();
      }
    }
    Arrays.parallelPrefix(firstReplicasByOffset, Integer::sum);
  }

  private void placeReplicas(SplittableRandom random) {
    for (int offset = 0; offset < entriesByOffset.length; offset++) {
      int end = firstReplicasByOffset[offset + 1];
      if (groupOffsets.get(offset)) {
        ring.chooseGroupPositions(positionsByReplica, firstReplicasByOffset[offset], end, random);
      } else {
        ring.choosePositions(positionsByReplica, firstReplicasByOffset[offset], end, random);
      }
      for (int replica = firstReplicasByOffset[offset]; replica < end; replica++) {
        listStarts[positionsByReplica[replica] * STORAGE_COUNT + getStorageIndex(offset)]++;
      }
    }
    // Each list is filled from its end, which leaves its start in listStarts.
    Arrays.parallelPrefix(listStarts, Integer::sum);
    for (int offset : PseudoRandom.createPermutation(entriesByOffset.length, random)) {
      int end = firstReplicasByOffset[offset + 1];
      for (int replica = firstReplicasByOffset[offset]; replica < end; replica++) {
        int index =
            --listStarts[positionsByReplica[replica] * STORAGE_COUNT + getStorageIndex(offset)];
        listIndexesByReplica[replica] = index;
        int length = files.getBlockLength(offset);
        if (groupOffsets.get(offset)) {
          int blockIndex =
              InternalBlocks.getBlockIndex(length, replica - firstReplicasByOffset[offset]);
          listedIndexCodes[index] = (byte) (blockIndex + 1);
          length = InternalBlocks.getLength(length, blockIndex);
        }
        listedEntries[index] = entriesByOffset[offset] | length;
      }
    }
  }

  @Override
  public long getBlockId(long rank) {
    int periodWrapOffset = history.getPeriodWrapOffset(getPeriod(rank));
    return computeBlockId(rank, periodWrapOffset, entriesByOffset[getOffset(rank)]);
  }

  @Override
  public long findRank(long replicaId) {
    long blockId = InternalBlocks.getStoredId(replicaId);
    long slot =
        isImported
            ? Math.floorMod(blockId - FIRST_HDFS_BLOCK_ID, groupCount * GROUP_SLOT_COUNT)
            : blockId & ((1L << SLOT_BITS) - 1);
    long group = slot / GROUP_SLOT_COUNT;
    long rank = ((slot - getGroupRotation(group)) & (GROUP_SLOT_COUNT - 1)) * groupCount + group;
    return rank < blockCount && getBlockId(rank) == blockId ? rank : -1;
  }

  @Override
  public int getLength(long rank) {
    return files.getBlockLength(rank);
  }

  @Override
  public long getReplicaId(int nodeIndex, long rank) {
    if (!groupOffsets.get(getOffset(rank))) {
      return getBlockId(rank);
    }
    int[] nodeIndexes = new int[SiteModel.MAXIMUM_REPLICATION];
    int replica =
        IntStream.range(0, getReplicaNodes(rank, nodeIndexes))
            .filter(index -> nodeIndexes[index] == nodeIndex)
            .findFirst()
            .orElseThrow();
    return InternalBlocks.composeId(
        getBlockId(rank), InternalBlocks.getBlockIndex(getLength(rank), replica));
  }

  @Override
  public int getReplicaLength(long replicaId) {
    int length = getLength(findRank(replicaId));
    return replicaId < 0
        ? InternalBlocks.getLength(length, InternalBlocks.extractIndex(replicaId))
        : length;
  }

  @Override
  public long getGenerationStamp(long rank) {
    int offset = getOffset(rank);
    return hasOwnStamp(offset)
        ? computeOwnStamp(getBlockId(rank), offset)
        : SiteModel.GENERATION_STAMP;
  }

  @Override
  public int getReplicaNodes(long rank, int[] nodeIndexes) {
    int offset = getOffset(rank);
    int rotation = rotationsByPeriod[getPeriod(rank)];
    int firstReplica = firstReplicasByOffset[offset];
    int count = firstReplicasByOffset[offset + 1] - firstReplica;
    for (int index = 0; index < count; index++) {
      nodeIndexes[index] =
          ring.getNodeIndex(
              Math.floorMod(positionsByReplica[firstReplica + index] - rotation, ring.getSize()));
    }
    return count;
  }

  @Override
  public int getStorageIndex(long rank) {
    return PseudoRandom.reduceHash(computeHash(seed, getOffset(rank)), STORAGE_COUNT);
  }

  @Override
  public int findReplicaPosition(int nodeIndex, long rank) {
    int offset = getOffset(rank);
    int positionCount = ring.getPositionCount(nodeIndex);
    int firstSegment = getPeriod(rank) * positionCount;
    for (int segment = firstSegment; segment < firstSegment + positionCount; segment++) {
      int position = getRingPosition(nodeIndex, segment);
      for (int replica = firstReplicasByOffset[offset];
          replica < firstReplicasByOffset[offset + 1];
          replica++) {
        if (positionsByReplica[replica] == position) {
          return getReplicaPosition(segment, position, listIndexesByReplica[replica]);
        }
      }
    }
    return -1;
  }

  @Override
  public long getReplicaCount(int nodeIndex) {
    return IntStream.range(0, getSegmentCount(nodeIndex))
        .mapToLong(segment -> getEntryCount(getRingPosition(nodeIndex, segment)))
        .sum();
  }

  @Override
  public ReplicaCursor newReplicaCursor(int nodeIndex, int storageIndex, BitSet removedPositions) {
    return new Cursor(nodeIndex, storageIndex, removedPositions);
  }

  /** A segment is what one of the node's ring positions holds in one period. */
  private int getSegmentCount(int nodeIndex) {
    return rotationsByPeriod.length * ring.getPositionCount(nodeIndex);
  }

  private int getRingPosition(int nodeIndex, int segment) {
    int positionCount = ring.getPositionCount(nodeIndex);
    int rotation = rotationsByPeriod[segment / positionCount];
    return (ring.getFirstPosition(nodeIndex) + segment % positionCount + rotation) % ring.getSize();
  }

  private int getReplicaPosition(int segment, int ringPosition, int listIndex) {
    return Math.toIntExact(
        (long) segment * maximumEntriesPerPosition
            + listIndex
            - listStarts[ringPosition * STORAGE_COUNT]);
  }

  private int getEntryCount(int ringPosition) {
    return listStarts[(ringPosition + 1) * STORAGE_COUNT]
        - listStarts[ringPosition * STORAGE_COUNT];
  }

  private int getPeriod(long rank) {
    return (int) (rank / entriesByOffset.length);
  }

  private int getOffset(long rank) {
    return (int) (rank % entriesByOffset.length);
  }

  private long computeBlockId(long rank, int periodWrapOffset, long entry) {
    long wrapCount =
        SiteHistory.getWrapCount(periodWrapOffset, (int) (entry >>> (LENGTH_BITS + OFFSET_BITS)));
    long indexInGroup = Math.multiplyHigh(rank, groupCountReciprocal);
    long group = rank - indexInGroup * groupCount;
    long slot =
        group * GROUP_SLOT_COUNT
            | ((indexInGroup + getGroupRotation(group)) & (GROUP_SLOT_COUNT - 1));
    if (!isImported) {
      return wrapCount << SLOT_BITS | slot;
    }
    long earlierGroupCount = wrapCount * (SiteHistory.BLOCKS_PER_WRAP / GROUP_SLOT_COUNT);
    long quotient = Math.multiplyHigh(earlierGroupCount, groupCountReciprocal);
    return FIRST_HDFS_BLOCK_ID + quotient * groupCount * GROUP_SLOT_COUNT + slot;
  }

  /** Varies the free slot of a group, with a hash that is cheap enough for every replica. */
  private static int getGroupRotation(long group) {
    return (int) (group * group * PseudoRandom.LARGE_PRIME) >>> 27;
  }

  private static boolean hasRaisedStamp(int offset) {
    return offset % RAISED_STAMP_INTERVAL == 0;
  }

  private boolean hasOwnStamp(int offset) {
    return isImported || hasRaisedStamp(offset);
  }

  private long computeOwnStamp(long blockId, int offset) {
    if (!isImported) {
      return SiteHistory.getRaisedStamp(blockId >>> SLOT_BITS, computeHash(seed, blockId));
    }
    // HDFS increments the stamp for each new block, append and recovery.
    long earlierBlockCount = blockId - FIRST_HDFS_BLOCK_ID;
    if (hasRaisedStamp(offset)) {
      earlierBlockCount +=
          PseudoRandom.reduceHash(computeHash(seed, blockId), (int) SiteHistory.BLOCKS_PER_WRAP);
    }
    return SiteModel.GENERATION_STAMP
        + earlierBlockCount
        + earlierBlockCount / RAISED_STAMP_INTERVAL;
  }

  private static int decodeLength(long entry) {
    return (int) entry & ((1 << LENGTH_BITS) - 1);
  }

  private final class Cursor implements ReplicaCursor {
    private final int nodeIndex;
    private final int storageIndex;
    private final BitSet removedPositions;
    private final int segmentCount;
    private final int[] ringPositions = new int[PREFETCHED_SEGMENT_COUNT];

    /** The last element keeps the prefetching loads from being optimized away. */
    private final int[] starts = new int[PREFETCHED_SEGMENT_COUNT + 1];

    private int segment = -1;
    private int nextRemovedPosition = -1;
    private int period;
    private int listIndex;
    private int listEnd;

    /** A replica's position minus its list index. */
    private int positionBase;

    Cursor(int nodeIndex, int storageIndex, BitSet removedPositions) {
      this.nodeIndex = nodeIndex;
      this.storageIndex = storageIndex;
      this.removedPositions = removedPositions;
      segmentCount = getSegmentCount(nodeIndex);
    }

    @Override
    public int readReplicas(long[] blockIds, int[] lengths, long[] stamps) {
      int count = 0;
      while (count < blockIds.length && (listIndex < listEnd || advanceSegment())) {
        int position = positionBase + listIndex;
        if (nextRemovedPosition < position) {
          nextRemovedPosition = removedPositions.nextSetBit(position) & Integer.MAX_VALUE;
        }
        int runLength =
            Math.min(
                Math.min(listEnd - listIndex, blockIds.length - count),
                nextRemovedPosition - position);
        readRun(blockIds, lengths, stamps, count, runLength);
        count += runLength;
        listIndex += Math.max(1, runLength);
      }
      return count;
    }

    private void readRun(long[] blockIds, int[] lengths, long[] stamps, int start, int runLength) {
      long firstRank = (long) period * entriesByOffset.length;
      int periodWrapOffset = history.getPeriodWrapOffset(period);
      System.arraycopy(listedEntries, listIndex, blockIds, start, runLength);
      for (int index = start; index < start + runLength; index++) {
        long entry = blockIds[index];
        int offset = (int) (entry >>> LENGTH_BITS) & ((1 << OFFSET_BITS) - 1);
        long blockId = computeBlockId(firstRank + offset, periodWrapOffset, entry);
        blockIds[index] = blockId;
        lengths[index] = decodeLength(entry);
        stamps[index] =
            hasOwnStamp(offset) ? computeOwnStamp(blockId, offset) : SiteModel.GENERATION_STAMP;
      }
      for (int index = 0; listedIndexCodes.length > 0 && index < runLength; index++) {
        int indexCode = listedIndexCodes[listIndex + index];
        if (indexCode != 0) {
          blockIds[start + index] =
              InternalBlocks.composeId(blockIds[start + index], indexCode - 1);
        }
      }
    }

    /** A list has about 20 entries, so its cache misses must overlap with those of others. */
    private void prefetchSegments() {
      int count = Math.min(PREFETCHED_SEGMENT_COUNT, segmentCount - segment);
      for (int index = 0; index < count; index++) {
        ringPositions[index] = getRingPosition(nodeIndex, segment + index);
        starts[index] = listStarts[ringPositions[index] * STORAGE_COUNT + storageIndex];
      }
      long sum = 0;
      for (int offset = 0; offset <= PREFETCHED_ENTRY_COUNT; offset += Long.BYTES) {
        for (int index = 0; index < count; index++) {
          sum += listedEntries[starts[index] + offset];
        }
      }
      starts[PREFETCHED_SEGMENT_COUNT] = (int) sum;
    }

    private boolean advanceSegment() {
      if (segment + 1 == segmentCount) {
        return false;
      }
      int index = ++segment % PREFETCHED_SEGMENT_COUNT;
      if (index == 0) {
        prefetchSegments();
      }
      int ringPosition = ringPositions[index];
      period = segment / ring.getPositionCount(nodeIndex);
      listIndex = starts[index];
      listEnd = listStarts[ringPosition * STORAGE_COUNT + storageIndex + 1];
      positionBase = getReplicaPosition(segment, ringPosition, 0);
      return true;
    }
  }
}
