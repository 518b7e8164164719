package io.qjfs.common.memory;

/**
 * The division of a namespace server's Java heap (docs/manual/sizing.md). Each share is linear in
 * the maximum heap, and is given in MiB for a small one of 256 MiB and for the default. Below the
 * small one, all but the fixed share shrink in proportion. With all of them full, a sixth of the
 * heap remains for the garbage collector.
 */
public enum HeapShare {
  /** An idle server, and the structures whose bound does not depend on the heap. */
  FIXED(56, 224, 1),

  /** A checkpoint and a replay can each retain half the charge of files that have been closed. */
  OPEN_FILES(48, 4096, 2),

  DICTIONARIES(12, 256, 1),

  /** The compacted form of unapplied edits is several times their size. */
  REPLAY(12, 256, 4),

  /** A queued change holds its request and the parsed form. */
  CLIENT_BUFFERS(8, 256, 2),

  CLIENT_LARGE_FRAMES(16, 128, 2),
  STORAGE_BUFFERS(4, 384, 1),

  /** A reused array has up to twice the length of its frame, and idle arrays are pooled. */
  STORAGE_LARGE_FRAMES(12, 512, 3),

  PARSED_REQUESTS(12, 192, 1),

  /** Encrypting or forwarding a reply copies it. */
  REPLIES(9, 128, 4),

  DELAYED_CALLS(2, 64, 1),
  ABANDONED_CALLS(2, 32, 1),
  FORWARDED_CALLS(2, 64, 1),
  CONNECTIONS(2, 128, 1),
  HANDSHAKES(2, 64, 1),

  /** First lookups and refreshes have separate queues. */
  GROUP_LOOKUPS(2, 32, 2),

  GROUP_CACHE(3, 96, 1),
  AUDIT_RECORDS(2, 128, 1),
  DEFERRED_REPLICAS(2, 256, 1),
  QUEUED_DELETIONS(2, 220, 1),
  TRACKED_DELETIONS(1, 64, 1),
  STORAGE_REPORTS(2, 96, 1);

  public static final long MIN_HEAP_BYTES = 128L << 20;
  public static final long SMALL_HEAP_BYTES = 256L << 20;
  public static final long MAX_HEAP_BYTES = Runtime.getRuntime().maxMemory();
  private static final long DEFAULT_HEAP_BYTES = 9L << 30;

  /** At least the default number of client and storage event loops together. */
  private static final int EVENT_LOOP_COUNT =
      Math.clamp(Math.ceilDiv(Runtime.getRuntime().availableProcessors() * 5, 8) + 1, 2, 32);

  private final long smallBytes;
  private final long defaultBytes;
  private final int expansionFactor;

  /** The structure uses up to {@code expansionFactor} times the bytes that it counts. */
  HeapShare(long smallMib, long defaultMib, int expansionFactor) {
    smallBytes = smallMib << 20;
    defaultBytes = defaultMib << 20;
    this.expansionFactor = expansionFactor;
  }

  /** Returns the heap that the full structure uses. */
  long getReservedBytes(long heapBytes) {
    if (heapBytes < SMALL_HEAP_BYTES) {
      return this == FIXED
          ? smallBytes
          : (long)
              ((double) smallBytes
                  * getVariableBytes(heapBytes)
                  / getVariableBytes(SMALL_HEAP_BYTES));
    }
    double scale =
        (double) (heapBytes - SMALL_HEAP_BYTES) / (DEFAULT_HEAP_BYTES - SMALL_HEAP_BYTES);
    return smallBytes + (long) (scale * (defaultBytes - smallBytes));
  }

  private static long getVariableBytes(long heapBytes) {
    return Math.max(MIN_HEAP_BYTES, heapBytes) / 6 * 5 - FIXED.smallBytes;
  }

  /** Returns the limit, in this process, of the bytes that the structure counts. */
  public long getLimitBytes() {
    return getReservedBytes(MAX_HEAP_BYTES) / expansionFactor;
  }

  /** Returns the limit of a structure that each event loop has. */
  public long getLimitBytesPerEventLoop() {
    return getLimitBytes() / EVENT_LOOP_COUNT;
  }

  /** Returns how many entries of {@code entryBytes} fit, but at most {@code maxCount}. */
  public int getEntryLimit(int entryBytes, int maxCount) {
    return (int) Math.min(maxCount, getLimitBytes() / entryBytes);
  }
}
