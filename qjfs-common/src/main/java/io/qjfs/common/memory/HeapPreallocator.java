package io.qjfs.common.memory;

import io.qjfs.common.Libc;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.OptionalInt;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;

/**
 * Allocates the memory of ZGC's heap file ahead of the heap's growth. ZGC holds that file's lock
 * while the kernel clears up to 32 MiB, and every thread that needs a new page waits for it. See
 * journal/false-failovers.md.
 */
public final class HeapPreallocator {
  private static final long RESERVE_BYTES = 256 << 20;

  /** Each step holds the file's lock too. */
  private static final long STEP_BYTES = 256 << 10;

  private static final Duration POLL_INTERVAL = Duration.ofMillis(50);

  /** The JVM creates the file before it opens any jar. */
  private static final int MAX_DESCRIPTOR = 64;

  private HeapPreallocator() {}

  /** Blocks until the maximum heap is allocated. Returns at once with another collector. */
  public static void maintainReserve() {
    findHeapDescriptor().ifPresent(HeapPreallocator::allocateAhead);
  }

  private static void allocateAhead(int descriptor) {
    Runtime runtime = Runtime.getRuntime();
    long offset = 0;
    while (offset < runtime.maxMemory()) {
      long committedBytes = runtime.totalMemory();
      long endOffset = committedBytes + Math.min(RESERVE_BYTES, committedBytes / 4);
      if (offset < committedBytes) {
        offset = committedBytes;
      } else if (offset < endOffset && Libc.fallocate(descriptor, 0, offset, STEP_BYTES) == 0) {
        offset += STEP_BYTES;
      } else {
        LockSupport.parkNanos(POLL_INTERVAL.toNanos());
      }
    }
  }

  static OptionalInt findHeapDescriptor() {
    return IntStream.range(0, MAX_DESCRIPTOR).filter(HeapPreallocator::isHeapFile).findFirst();
  }

  private static boolean isHeapFile(int descriptor) {
    try {
      Path target = Files.readSymbolicLink(Path.of("/proc/self/fd/" + descriptor));
      return target.toString().startsWith("/memfd:java_heap");
    } catch (IOException _) {
      // The descriptor is not open.
      return false;
    }
  }
}
