package io.qjfs.checkpoint;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.invoke.MethodHandle;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.concurrent.locks.LockSupport;

/**
 * Deletes a large file in steps. Freeing all blocks at once stalls every sync on a file system that
 * is mounted with the discard option (journal/checkpoint-io.md). A file that has another link, or
 * that any process has open, is only unlinked, so that a backup in progress stays intact.
 */
@SuppressWarnings("restricted")
final class PacedDeletion {
  static final long STEP_BYTES = 32 << 20;
  private static final Duration STEP_DELAY = Duration.ofMillis(5);

  private static final int O_RDWR_CLOEXEC = 0x80002;
  private static final int F_SETSIG = 10;
  private static final int F_SETLEASE = 1024;
  private static final int F_WRLCK = 1;
  private static final int F_UNLCK = 2;
  private static final int SIGURG = 23;

  private static final Linker.Option VARIADIC = Linker.Option.firstVariadicArg(2);
  private static final MethodHandle OPEN =
      linkFunction("open", FunctionDescriptor.of(JAVA_INT, ADDRESS, JAVA_INT), VARIADIC);
  private static final MethodHandle FCNTL =
      linkFunction(
          "fcntl", FunctionDescriptor.of(JAVA_INT, JAVA_INT, JAVA_INT, JAVA_INT), VARIADIC);
  private static final MethodHandle CLOSE =
      linkFunction("close", FunctionDescriptor.of(JAVA_INT, JAVA_INT));

  private PacedDeletion() {}

  /** Deletes {@code file} if it exists. */
  static void deleteFile(Path file) throws IOException {
    int descriptor = file.toFile().length() > STEP_BYTES ? openFile(file) : -1;
    try {
      Files.deleteIfExists(file);
      Path unlinkedFile = Path.of("/proc/self/fd/" + descriptor);
      if (descriptor >= 0
          && Integer.valueOf(0).equals(Files.getAttribute(unlinkedFile, "unix:nlink"))
          && isOnlyDescriptor(descriptor)) {
        truncateInSteps(unlinkedFile);
      }
    } finally {
      if (descriptor >= 0) {
        invokeFunction(CLOSE, descriptor);
      }
    }
  }

  private static void truncateInSteps(Path file) throws IOException {
    try (FileChannel channel = FileChannel.open(file, StandardOpenOption.WRITE)) {
      for (long size = channel.size() - STEP_BYTES; size > 0; size -= STEP_BYTES) {
        channel.truncate(size).force(true);
        LockSupport.parkNanos(STEP_DELAY.toNanos());
      }
    }
  }

  /** Linux grants a write lease only if the file is open nowhere else. */
  private static boolean isOnlyDescriptor(int descriptor) {
    // A concurrent open signals the lease holder. SIGURG is ignored; the default, SIGIO, is fatal.
    return invokeFunction(FCNTL, descriptor, F_SETSIG, SIGURG) == 0
        && invokeFunction(FCNTL, descriptor, F_SETLEASE, F_WRLCK) == 0
        && invokeFunction(FCNTL, descriptor, F_SETLEASE, F_UNLCK) == 0;
  }

  private static int openFile(Path file) {
    try (Arena arena = Arena.ofConfined()) {
      return invokeFunction(OPEN, arena.allocateFrom(file.toString()), O_RDWR_CLOEXEC);
    }
  }

  private static MethodHandle linkFunction(
      String name, FunctionDescriptor signature, Linker.Option... options) {
    Linker linker = Linker.nativeLinker();
    return linker.downcallHandle(linker.defaultLookup().findOrThrow(name), signature, options);
  }

  private static int invokeFunction(MethodHandle function, Object... arguments) {
    try {
      return (int) function.invokeWithArguments(arguments);
    } catch (Throwable e) {
      throw new IllegalStateException("Native call failed: " + function, e);
    }
  }
}
