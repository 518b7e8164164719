package io.qjfs.blocks.report;

import static io.qjfs.blocks.index.ReplicaChecksums.RANGE_COUNT;
import static io.qjfs.store.inode.NamespaceView.INITIAL_GENERATION_STAMP;

import io.qjfs.blocks.index.ReplicaChecksums;
import io.qjfs.blocks.wire.ReplicaBatch;
import io.qjfs.common.memory.NativeMemory;
import io.qjfs.common.memory.NativeRegion;
import java.util.Arrays;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;

/**
 * The entries of a full report, off the heap, grouped and summed by the ranges of {@link
 * ReplicaChecksums}. A DataNode sends them in hash order. Reusable, not thread-safe.
 *
 * <p>Each range fills a chunk that stays in the cache and is then appended to a log. Writing to
 * 1,024 positions of uncached memory instead takes longer than decoding the report.
 *
 * <pre>
 * entry: | block ID | length (60), state (3), stamp flag (1) | stamp, unless it is the initial one |
 * </pre>
 */
final class SortedReport implements AutoCloseable {
  private static final long MAX_BYTES = 256L << 20;
  private static final int CHUNK_BYTES = 512;
  private static final long LINKS_BYTES = MAX_BYTES / CHUNK_BYTES * Integer.BYTES;
  private static final int MAX_ENTRY_OFFSET = CHUNK_BYTES - 4 * Long.BYTES;
  private static final int LENGTH_SHIFT = 4;
  private static final int STATE_MASK = 7;

  /** The size of the open chunks, which exceeds what one batch can add to the log. */
  private static final int GROWTH_BYTES = RANGE_COUNT * CHUNK_BYTES;

  /** The links, the open chunks and the log. A link is the next chunk's offset plus a size. */
  private final NativeRegion region = NativeRegion.reserve(LINKS_BYTES + MAX_BYTES);

  private final long baseAddress = region.getAddress() + LINKS_BYTES;
  private final AtomicLong freeBytes;
  private final long[] sums = new long[RANGE_COUNT];
  private final int[] firstChunks = new int[RANGE_COUNT];
  private final int[] lastChunks = new int[RANGE_COUNT];
  private final int[] openSizes = new int[RANGE_COUNT];
  private int usedBytes = GROWTH_BYTES;
  private long reservedBytes;

  /** All reports of a server take their memory from {@code freeBytes}. */
  SortedReport(AtomicLong freeBytes) {
    this.freeBytes = freeBytes;
  }

  /** Returns false, and adds nothing, if the memory is exhausted. */
  boolean tryAddBatch(ReplicaBatch batch) {
    while (usedBytes + GROWTH_BYTES > reservedBytes) {
      if (reservedBytes == MAX_BYTES
          || freeBytes.getAndUpdate(bytes -> bytes < GROWTH_BYTES ? bytes : bytes - GROWTH_BYTES)
              < GROWTH_BYTES) {
        return false;
      }
      reservedBytes += GROWTH_BYTES;
    }
    addEntries(batch);
    return true;
  }

  private void addEntries(ReplicaBatch batch) {
    long[] blockIds = batch.blockIds;
    long[] lengths = batch.lengths;
    long[] stamps = batch.generationStamps;
    byte[] states = batch.states;
    long[] rangeSums = sums;
    int[] sizes = openSizes;
    long openAddress = baseAddress;
    int count = batch.count;
    for (int i = 0; i < count; i++) {
      long blockId = blockIds[i];
      long length = lengths[i];
      long stamp = stamps[i];
      int state = states[i];
      int rangeIndex = ReplicaChecksums.getRangeIndex(blockId);
      rangeSums[rangeIndex] += ReplicaChecksums.hashReplica(blockId, stamp, length, state);
      if (sizes[rangeIndex] > MAX_ENTRY_OFFSET) {
        appendChunk(rangeIndex);
      }
      int size = sizes[rangeIndex];
      long address = openAddress + (long) rangeIndex * CHUNK_BYTES + size;
      int stampFlag = Long.signum(stamp ^ INITIAL_GENERATION_STAMP) & 1;
      NativeMemory.putLong(address, blockId);
      NativeMemory.putLong(
          address + Long.BYTES, (length << LENGTH_SHIFT) | (state << 1) | stampFlag);
      NativeMemory.putLong(address + 2 * Long.BYTES, stamp);
      sizes[rangeIndex] = size + (2 + stampFlag) * Long.BYTES;
    }
  }

  private void appendChunk(int rangeIndex) {
    int chunk = usedBytes;
    usedBytes += CHUNK_BYTES;
    NativeMemory.copyBytes(
        baseAddress + (long) rangeIndex * CHUNK_BYTES, baseAddress + chunk, CHUNK_BYTES);
    NativeMemory.putInt(getLinkAddress(chunk), openSizes[rangeIndex]);
    if (firstChunks[rangeIndex] == 0) {
      firstChunks[rangeIndex] = chunk;
    } else {
      long linkAddress = getLinkAddress(lastChunks[rangeIndex]);
      NativeMemory.putInt(linkAddress, chunk + NativeMemory.getInt(linkAddress));
    }
    lastChunks[rangeIndex] = chunk;
    openSizes[rangeIndex] = 0;
  }

  private long getLinkAddress(int chunk) {
    return region.getAddress() + (long) chunk / CHUNK_BYTES * Integer.BYTES;
  }

  long getChecksum(int rangeIndex) {
    return sums[rangeIndex];
  }

  /** Passes the entries of one range to {@code sink}, in the order of the report. */
  void readRange(int rangeIndex, ReplicaBatch batch, Consumer<ReplicaBatch> sink) {
    batch.clear();
    for (int chunk = firstChunks[rangeIndex]; chunk != 0; ) {
      int link = NativeMemory.getInt(getLinkAddress(chunk));
      readEntries(chunk, link & (CHUNK_BYTES - 1), batch, sink);
      chunk = link & -CHUNK_BYTES;
    }
    readEntries(rangeIndex * CHUNK_BYTES, openSizes[rangeIndex], batch, sink);
    batch.flushTo(sink);
  }

  private void readEntries(
      int chunk, int sizeBytes, ReplicaBatch batch, Consumer<ReplicaBatch> sink) {
    if (batch.count + CHUNK_BYTES / (2 * Long.BYTES) > ReplicaBatch.CAPACITY) {
      batch.flushTo(sink);
    }
    long[] blockIds = batch.blockIds;
    long[] lengths = batch.lengths;
    long[] stamps = batch.generationStamps;
    byte[] states = batch.states;
    int count = batch.count;
    long endAddress = baseAddress + chunk + sizeBytes;
    for (long address = baseAddress + chunk; address < endAddress; count++) {
      long fields = NativeMemory.getLong(address + Long.BYTES);
      blockIds[count] = NativeMemory.getLong(address);
      lengths[count] = fields >>> LENGTH_SHIFT;
      states[count] = (byte) ((fields >>> 1) & STATE_MASK);
      stamps[count] = INITIAL_GENERATION_STAMP;
      address += 2 * Long.BYTES;
      if ((fields & 1) != 0) {
        stamps[count] = NativeMemory.getLong(address);
        address += Long.BYTES;
      }
    }
    batch.count = count;
  }

  void clear() {
    usedBytes = GROWTH_BYTES;
    Arrays.fill(sums, 0);
    Arrays.fill(firstChunks, 0);
    Arrays.fill(openSizes, 0);
  }

  @Override
  public void close() {
    region.closeInBackground();
    freeBytes.addAndGet(reservedBytes);
  }
}
