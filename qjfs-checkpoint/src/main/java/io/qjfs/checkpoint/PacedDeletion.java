package io.qjfs.checkpoint;

import io.qjfs.common.Libc;
import java.io.IOException;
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
public final class PacedDeletion {
  static final long STEP_BYTES = 32 << 20;
  private static final Duration STEP_DELAY = Duration.ofMillis(5);

  private static final int O_RDWR_CLOEXEC = 0x80002;
  private static final int F_SETSIG = 10;
  private static final int F_SETLEASE = 1024;
  private static final int F_WRLCK = 1;
  private static final int F_UNLCK = 2;
  private static final int SIGURG = 23;

  private PacedDeletion() {}

  /** Deletes {@code file} if it exists. */
  public static void deleteFile(Path file) throws IOException {
    int descriptor = file.toFile().length() > STEP_BYTES ? Libc.open(file, O_RDWR_CLOEXEC) : -1;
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
        Libc.close(descriptor);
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
    return Libc.fcntl(descriptor, F_SETSIG, SIGURG) == 0
        && Libc.fcntl(descriptor, F_SETLEASE, F_WRLCK) == 0
        && Libc.fcntl(descriptor, F_SETLEASE, F_UNLCK) == 0;
  }
}
