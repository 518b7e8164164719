package io.qjfs.common.memory;

import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import io.qjfs.common.Libc;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.MemoryLayout;
import java.lang.invoke.MethodHandle;

/** Downcalls to {@code mmap}, {@code munmap} and {@code madvise}. */
final class MemorySyscalls {
  static final int MADV_DONTNEED = 4;
  static final int MADV_HUGEPAGE = 14;
  static final int MADV_NOHUGEPAGE = 15;
  static final int MADV_POPULATE_WRITE = 23;
  static final int MADV_COLLAPSE = 25;

  private static final boolean IS_LINUX = "Linux".equals(System.getProperty("os.name"));
  private static final int PROT_READ_WRITE = 0x3;
  private static final int MAP_SHARED = 0x1;
  private static final int MAP_PRIVATE = 0x2;
  private static final int MAP_FIXED = 0x10;
  private static final int MAP_ANONYMOUS = IS_LINUX ? 0x20 : 0x1000;
  private static final int MAP_NORESERVE = IS_LINUX ? 0x4000 : 0;
  private static final long MAP_FAILED = -1;

  private static final MethodHandle MMAP =
      linkFunction(
          "mmap", JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_INT, JAVA_INT, JAVA_INT, JAVA_LONG);
  private static final MethodHandle MUNMAP = linkFunction("munmap", JAVA_INT, JAVA_LONG, JAVA_LONG);
  private static final MethodHandle MADVISE =
      linkFunction("madvise", JAVA_INT, JAVA_LONG, JAVA_LONG, JAVA_INT);

  private MemorySyscalls() {}

  static long mapMemory(long sizeBytes) {
    return invokeMmap(0, sizeBytes, MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE, -1, 0);
  }

  /** Replaces a part of a mapping by a shared mapping of a file. */
  static void mapFileAt(long address, long sizeBytes, int descriptor, long fileOffset) {
    invokeMmap(address, sizeBytes, MAP_SHARED | MAP_FIXED, descriptor, fileOffset);
  }

  private static long invokeMmap(
      long requestedAddress, long sizeBytes, int flags, int descriptor, long fileOffset) {
    long address;
    try {
      address =
          (long)
              MMAP.invokeExact(
                  requestedAddress, sizeBytes, PROT_READ_WRITE, flags, descriptor, fileOffset);
    } catch (Throwable e) {
      throw new IllegalStateException("mmap downcall failed: sizeBytes=" + sizeBytes, e);
    }
    if (address == MAP_FAILED) {
      throw new IllegalStateException(
          "Cannot reserve address space: sizeBytes=%d. Check ulimit -v and vm.overcommit_memory."
              .formatted(sizeBytes));
    }
    return address;
  }

  static void unmapMemory(long address, long sizeBytes) {
    int result;
    try {
      result = (int) MUNMAP.invokeExact(address, sizeBytes);
    } catch (Throwable e) {
      throw new IllegalStateException("munmap downcall failed: sizeBytes=" + sizeBytes, e);
    }
    if (result != 0) {
      throw new IllegalStateException("munmap failed: sizeBytes=" + sizeBytes);
    }
  }

  /** Returns whether the kernel accepted the advice. Advice affects speed only. */
  static boolean adviseMemory(long address, long sizeBytes, int advice) {
    try {
      return IS_LINUX && (int) MADVISE.invokeExact(address, sizeBytes, advice) == 0;
    } catch (Throwable e) {
      throw new IllegalStateException("madvise downcall failed: advice=" + advice, e);
    }
  }

  private static MethodHandle linkFunction(
      String name, MemoryLayout result, MemoryLayout... parameters) {
    return Libc.linkFunction(name, FunctionDescriptor.of(result, parameters));
  }
}
