package io.qjfs.harness;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.apache.hadoop.fs.FileUtil;

/**
 * Delays or fails the disk calls of other processes, through an LD_PRELOAD library that is compiled
 * with {@code cc} on demand. A fault applies to one PID, so a restart clears it.
 */
public final class DiskFaults implements AutoCloseable {
  public static final int NO_ERROR = 0;
  public static final int EIO = 5;
  public static final int ENOSPC = 28;

  // Offsets in struct faults of disk_faults.c.
  private static final int SYNC_DELAY_OFFSET = 0;
  private static final int SYNC_ERRNO_OFFSET = 4;
  private static final int WRITE_ERRNO_OFFSET = 8;
  private static final int UNREADABLE_INODE_OFFSET = 12;

  private final Path directory;

  private DiskFaults(Path directory) {
    this.directory = directory;
  }

  /** Returns whether a C compiler is installed. Tests that need one are skipped without it. */
  public static boolean isSupported() {
    try {
      return Commands.runCommand(List.of("cc", "--version"), Map.of()).exitCode() == 0;
    } catch (UncheckedIOException e) {
      return false;
    }
  }

  static DiskFaults compileLibrary() {
    try (InputStream source = DiskFaults.class.getResourceAsStream("disk_faults.c")) {
      DiskFaults faults = new DiskFaults(Files.createTempDirectory("qjfs-disk-faults"));
      Path sourceFile = faults.directory.resolve("disk_faults.c");
      Files.copy(Objects.requireNonNull(source), sourceFile);
      List<String> command =
          List.of(
              "cc",
              "-O2",
              "-shared",
              "-fPIC",
              "-o",
              faults.getLibraryPath(),
              sourceFile.toString(),
              "-ldl",
              "-lpthread");
      Commands.runCommand(command, Map.of()).getOutputOrThrow();
      return faults;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private String getLibraryPath() {
    return directory.resolve("disk_faults.so").toString();
  }

  Map<String, String> getEnvironment() {
    return Map.of("LD_PRELOAD", getLibraryPath(), "DISK_FAULTS_DIRECTORY", directory.toString());
  }

  /** Delays every fsync and fdatasync of process {@code pid}. Zero removes the delay. */
  public void setSyncDelay(long pid, Duration delay) {
    writeField(pid, SYNC_DELAY_OFFSET, Math.toIntExact(delay.toNanos() / 1000));
  }

  /** Blocks every fsync and fdatasync of process {@code pid} until {@link #setSyncDelay}. */
  public void blockSyncs(long pid) {
    writeField(pid, SYNC_DELAY_OFFSET, -1);
  }

  /** Fails every fsync and fdatasync with {@code errno}, until it is {@link #NO_ERROR}. */
  public void setSyncError(long pid, int errno) {
    writeField(pid, SYNC_ERRNO_OFFSET, errno);
  }

  /** Fails every write to a regular file, except standard output and error, with {@code errno}. */
  public void setWriteError(long pid, int errno) {
    writeField(pid, WRITE_ERRNO_OFFSET, errno);
  }

  /** Fails the reads of {@code file} beyond its first 4 KiB with EIO. */
  public void setUnreadableFile(long pid, Path file) throws IOException {
    writeField(
        pid, UNREADABLE_INODE_OFFSET, ((Long) Files.getAttribute(file, "unix:ino")).intValue());
  }

  private void writeField(long pid, int offset, int value) {
    try (FileChannel file =
        FileChannel.open(directory.resolve(Long.toString(pid)), CREATE, WRITE)) {
      file.write(ByteBuffer.allocate(4).order(ByteOrder.nativeOrder()).putInt(0, value), offset);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  @Override
  public void close() {
    FileUtil.fullyDelete(directory.toFile());
  }
}
