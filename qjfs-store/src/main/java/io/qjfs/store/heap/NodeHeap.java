package io.qjfs.store.heap;

import static io.qjfs.store.heap.NodeReferences.GRANULE_SHIFT;
import static io.qjfs.store.heap.NodeReferences.MAX_CAPACITY_BYTES;
import static io.qjfs.store.heap.NodeReferences.TIER_GRANULES;
import static io.qjfs.store.heap.NodeReferences.getAllocatedGranules;
import static io.qjfs.store.heap.NodeReferences.getTierEnd;
import static io.qjfs.store.heap.NodeReferences.toGranule;
import static io.qjfs.store.heap.NodeReferences.toGranules;
import static io.qjfs.store.heap.NodeReferences.toNode;

import io.qjfs.common.memory.NativeMemory;
import io.qjfs.common.memory.NativeRegion;
import io.qjfs.common.memory.RegionSource;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/**
 * Off-heap allocator for tree nodes. No node or free extent spans two {@link NodeReferences tiers}.
 *
 * <p>Most allocations and frees only touch a small on-heap stack per size. Behind the stacks is a
 * best-fit allocator that coalesces neighbors, so memory moves between sizes as the workload
 * changes. A free extent holds its size and list links at its start and its size again at its end;
 * a side bitmap marks its first and last granule, so allocated nodes need no allocator header.
 *
 * <p>{@link #getAddress} is thread-safe; the other methods are not.
 */
public final class NodeHeap implements AutoCloseable {
  public static final int NULL = 0;

  private static final int EXACT_BIN_COUNT = 128;
  private static final int MAX_CACHED_NODES_PER_SIZE = 1024;

  /**
   * In a fragmented heap, one free in this many bypasses the stacks. Otherwise the neighbors of a
   * free extent would be reused in place for ever, and it could never grow. Prime, because the
   * frees of an edit repeat in a short cycle.
   */
  private static final int COALESCING_INTERVAL = 13;

  /** The heap is fragmented if more than one granule in this many is free. */
  private static final int FRAGMENTATION_DIVISOR = 50;

  /**
   * When a fragmented heap has to grow, this many frees bypass the stacks. That happens while all
   * full leaves grow with their access times, so that none fits the extent of another.
   */
  private static final int BYPASSES_PER_GROWTH = 4096;

  /** Readers load whole words and prefetch beyond the end of a node. */
  private static final int GUARD_BYTES = 4096;

  /** A few microseconds. */
  private static final int GAP_STEP_BUDGET = 2048;

  private static final int NEXT_OFFSET = 4;
  private static final int PREVIOUS_OFFSET = 8;
  private static final int[] NO_NODES = new int[0];

  /** Each reader has its own copy, because the sequencer writes the heap's cache line. */
  public record Addresses(long baseAddress) {
    public long getAddress(int node) {
      return baseAddress + (toGranule(node) << GRANULE_SHIFT);
    }
  }

  private final NativeRegion region;
  private final NativeRegion boundaryBitmap;
  private final Addresses addresses;

  private final long granuleLimit;
  private final int[][] cachedNodes = new int[EXACT_BIN_COUNT][];
  private final int[] cachedNodeCounts = new int[EXACT_BIN_COUNT];
  private final int[] binHeads = new int[EXACT_BIN_COUNT + Long.SIZE];
  private final BitSet nonEmptyBins = new BitSet(binHeads.length);
  private long topGranule = 1;
  private long usedGranules;
  private int freeCount;
  private int pendingBypassCount;

  /** The end of the nodes of an earlier process, until the gaps between them are free; or 0. */
  private long retainedEndGranule;

  /** What {@link #usedGranules} contains in place of the size of those nodes. */
  private long estimatedGranules;

  private final AtomicReference<@Nullable UsedGranules> retainedNodes = new AtomicReference<>();

  public NodeHeap(long capacityBytes) {
    this(capacityBytes, RegionSource.PRIVATE);
  }

  public NodeHeap(long capacityBytes, RegionSource regions) {
    granuleLimit = Math.min(capacityBytes, MAX_CAPACITY_BYTES) >>> GRANULE_SHIFT;
    region = regions.openRegion("nodes", (granuleLimit << GRANULE_SHIFT) + GUARD_BYTES);
    boundaryBitmap = NativeRegion.reserve(granuleLimit / Byte.SIZE + Long.BYTES);
    addresses = newAddresses();
    Arrays.fill(cachedNodes, NO_NODES);
  }

  public long getAddress(int node) {
    return addresses.getAddress(node);
  }

  public Addresses newAddresses() {
    return new Addresses(region.getAddress());
  }

  public long getUsedBytes() {
    return usedGranules << GRANULE_SHIFT;
  }

  /** Returns a bound above every node that was ever allocated. */
  public long getTopGranule() {
    return topGranule;
  }

  public long getGranuleLimit() {
    return granuleLimit;
  }

  public long getResidentBytes() {
    return (topGranule << GRANULE_SHIFT) + topGranule / Byte.SIZE;
  }

  /** Leaves all addresses below {@code granule} unused, so that a test reaches the next tier. */
  public void skipTo(long granule) {
    topGranule = granule;
  }

  public int allocateBytes(int sizeBytes) {
    int granules = toGranules(sizeBytes);
    int node =
        granules < EXACT_BIN_COUNT && cachedNodeCounts[granules] > 0
            ? cachedNodes[granules][--cachedNodeCounts[granules]]
            : toNode(allocateExtent(sizeBytes));
    usedGranules += getAllocatedGranules(toGranule(node), sizeBytes);
    return node;
  }

  /** Frees an allocation, or an aligned part of one. */
  void freeBytes(int node, int sizeBytes) {
    int granules = toGranules(sizeBytes);
    long start = toGranule(node);
    usedGranules -= getAllocatedGranules(start, sizeBytes);
    if (granules >= EXACT_BIN_COUNT
        || cachedNodeCounts[granules] == MAX_CACHED_NODES_PER_SIZE
        || pendingBypassCount > 0
        || (++freeCount % COALESCING_INTERVAL == 0 && isFragmented())) {
      pendingBypassCount = Math.max(0, pendingBypassCount - 1);
      freeExtent(start, getAllocatedGranules(start, sizeBytes));
      return;
    }
    int index = cachedNodeCounts[granules]++;
    if (index == cachedNodes[granules].length) {
      cachedNodes[granules] = Arrays.copyOf(cachedNodes[granules], Math.max(4, 2 * index));
    }
    cachedNodes[granules][index] = node;
  }

  /** Copies adjacent nodes of another heap, and returns their end granule. Thread-safe. */
  public long importNodes(
      UsedGranules used, int firstNode, byte[] source, int offset, int sizeBytes) {
    long endGranule = toGranule(firstNode) + toGranules(sizeBytes);
    used.markGranules(toGranule(firstNode), endGranule);
    preparePages(firstNode, sizeBytes);
    NativeMemory.putBytes(getAddress(firstNode), source, offset, sizeBytes);
    return endGranule;
  }

  /** Precedes the first write to new nodes during a load. Thread-safe. */
  void preparePages(int firstNode, int sizeBytes) {
    region.preparePages(getAddress(firstNode) - region.getAddress(), sizeBytes);
  }

  /** Frees the gaps between the imported nodes, the last of which ends at {@code endGranule}. */
  public void finishImport(UsedGranules used, long endGranule) {
    topGranule = Math.max(topGranule, endGranule);
    usedGranules = used.getUsedCount();
    boolean _ = used.visitGaps(topGranule, Long.MAX_VALUE, this::freeGap);
  }

  /** Takes over the nodes of an earlier process in this unused heap, and allocates above them. */
  public void adoptNodes(long endGranule, long estimatedBytes) {
    topGranule = endGranule;
    retainedEndGranule = endGranule;
    estimatedGranules = estimatedBytes >>> GRANULE_SHIFT;
    usedGranules = estimatedGranules;
    region.pretouchAfter(topGranule << GRANULE_SHIFT);
  }

  /** Returns whether the gaps between adopted nodes are not all free yet. */
  public boolean hasRetainedGaps() {
    return retainedEndGranule != 0;
  }

  /** States which nodes were in use at {@link #adoptNodes}, and owns the argument. Any thread. */
  public void setRetainedNodes(UsedGranules used) {
    retainedNodes.set(used);
  }

  /** Frees a few gaps between adopted nodes, if they are known. */
  public void freeRetainedGaps() {
    UsedGranules used = retainedNodes.get();
    if (used == null) {
      return;
    }
    long count = used.getUsedCount();
    usedGranules += count - estimatedGranules;
    estimatedGranules = count;
    if (!used.visitGaps(retainedEndGranule, GAP_STEP_BUDGET, this::freeGap)) {
      retainedEndGranule = 0;
      retainedNodes.set(null);
      used.close();
    }
  }

  private void freeGap(long firstGranule, long endGranule) {
    for (long start = firstGranule; start < endGranule; start = getTierEnd(start)) {
      freeExtent(start, Math.min(endGranule, getTierEnd(start)) - start);
    }
  }

  private boolean isFragmented() {
    return topGranule - usedGranules > topGranule / FRAGMENTATION_DIVISOR;
  }

  private long allocateExtent(int sizeBytes) {
    // Every extent in the bin after that of one granule less is large enough, in any tier.
    int bin = nonEmptyBins.nextSetBit(getBin(toGranules(sizeBytes) - 1) + 1);
    if (bin < 0) {
      return allocateAtTop(sizeBytes);
    }
    long start = toGranule(binHeads[bin]);
    int granules = getAllocatedGranules(start, sizeBytes);
    long extentGranules = unlinkExtent(start);
    if (extentGranules > granules) {
      linkExtent(start + granules, extentGranules - granules);
    }
    return start;
  }

  private long allocateAtTop(int sizeBytes) {
    long tierEnd = getTierEnd(topGranule);
    long start =
        topGranule + getAllocatedGranules(topGranule, sizeBytes) > tierEnd ? tierEnd : topGranule;
    long end = start + getAllocatedGranules(start, sizeBytes);
    if (end > granuleLimit) {
      throw new IllegalStateException(
          "Namespace address space is exhausted; raise the memory limit: capacityBytes=%d"
              .formatted(granuleLimit << GRANULE_SHIFT));
    }
    if (isFragmented()) {
      pendingBypassCount = BYPASSES_PER_GROWTH;
    }
    if (start > topGranule) {
      freeExtent(topGranule, start - topGranule);
    }
    topGranule = end;
    region.pretouchAfter(topGranule << GRANULE_SHIFT);
    boundaryBitmap.pretouchAfter(topGranule / Byte.SIZE);
    return start;
  }

  private void freeExtent(long firstGranule, long granules) {
    long start = firstGranule;
    long end = firstGranule + granules;
    if (start % TIER_GRANULES != 0 && isBoundary(start - 1)) {
      start -=
          Integer.toUnsignedLong(NativeMemory.getInt(getGranuleAddress(start) - Integer.BYTES));
      unlinkExtent(start);
    }
    if (end % TIER_GRANULES != 0 && isBoundary(end)) {
      end += unlinkExtent(end);
    }
    linkExtent(start, end - start);
  }

  private void linkExtent(long start, long granules) {
    int bin = getBin(granules);
    int next = binHeads[bin];
    long address = getGranuleAddress(start);
    NativeMemory.putInt(address, (int) granules);
    NativeMemory.putInt(address + NEXT_OFFSET, next);
    NativeMemory.putInt(address + PREVIOUS_OFFSET, NULL);
    NativeMemory.putInt(address + (granules << GRANULE_SHIFT) - Integer.BYTES, (int) granules);
    if (next != NULL) {
      NativeMemory.putInt(getAddress(next) + PREVIOUS_OFFSET, toNode(start));
    }
    binHeads[bin] = toNode(start);
    nonEmptyBins.set(bin);
    toggleBoundaries(start, granules);
  }

  /** Removes a free extent from its bin and returns its size in granules. */
  private long unlinkExtent(long start) {
    long address = getGranuleAddress(start);
    long granules = Integer.toUnsignedLong(NativeMemory.getInt(address));
    int next = NativeMemory.getInt(address + NEXT_OFFSET);
    int previous = NativeMemory.getInt(address + PREVIOUS_OFFSET);
    int bin = getBin(granules);
    // The previous link of a bin's first extent is never read, which saves a cache miss here.
    if (binHeads[bin] == toNode(start)) {
      binHeads[bin] = next;
      nonEmptyBins.set(bin, next != NULL);
    } else {
      NativeMemory.putInt(getAddress(previous) + NEXT_OFFSET, next);
      if (next != NULL) {
        NativeMemory.putInt(getAddress(next) + PREVIOUS_OFFSET, previous);
      }
    }
    toggleBoundaries(start, granules);
    return granules;
  }

  private long getGranuleAddress(long granule) {
    return addresses.baseAddress() + (granule << GRANULE_SHIFT);
  }

  private boolean isBoundary(long granule) {
    int bits = NativeMemory.getUnsignedByte(boundaryBitmap.getAddress() + (granule >>> 3));
    return ((bits >>> (granule & 7)) & 1) != 0;
  }

  private void toggleBoundaries(long start, long granules) {
    toggleBoundary(start);
    if (granules > 1) {
      toggleBoundary(start + granules - 1);
    }
  }

  private void toggleBoundary(long granule) {
    long address = boundaryBitmap.getAddress() + (granule >>> 3);
    NativeMemory.putByte(address, NativeMemory.getUnsignedByte(address) ^ (1 << (granule & 7)));
  }

  private static int getBin(long granules) {
    return granules < EXACT_BIN_COUNT
        ? (int) granules
        : EXACT_BIN_COUNT + Long.SIZE - Long.numberOfLeadingZeros(granules);
  }

  @Override
  public void close() {
    region.close();
    boundaryBitmap.close();
    Optional.ofNullable(retainedNodes.get()).ifPresent(UsedGranules::close);
  }
}
