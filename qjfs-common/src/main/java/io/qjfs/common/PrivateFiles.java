package io.qjfs.common;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.io.SyncFailedException;
import java.nio.ByteBuffer;
import java.nio.MappedByteBuffer;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.OpenOption;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Set;
import java.util.stream.Stream;

/** Creates files and directories that only their owner can access. */
public final class PrivateFiles {
  private PrivateFiles() {}

  /** Creates {@code directory} if it is missing, and restricts it to its owner in either case. */
  public static void createDirectory(Path directory) throws IOException {
    Files.createDirectories(directory);
    Files.setPosixFilePermissions(directory, PosixFilePermissions.fromString("rwx------"));
  }

  /** Opens {@code file}; if the call creates it, only its owner can access it. */
  public static FileChannel openFile(Path file, OpenOption... options) throws IOException {
    return FileChannel.open(
        file,
        Set.of(options),
        PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rw-------")));
  }

  /**
   * Maps {@code file}, which must be on tmpfs. A missing or shorter file is extended with zeros.
   */
  public static MappedByteBuffer mapTmpfsFile(Path file, int sizeBytes) throws IOException {
    Path directory = Files.createDirectories(requireNonNull(file.toAbsolutePath().getParent()));
    String fileSystemType = Files.getFileStore(directory).type();
    if (!fileSystemType.equals("tmpfs")) {
      throw new IOException("%s is on %s, not on tmpfs".formatted(directory, fileSystemType));
    }
    try (FileChannel channel =
        openFile(
            file,
            StandardOpenOption.CREATE,
            StandardOpenOption.READ,
            StandardOpenOption.WRITE,
            LinkOption.NOFOLLOW_LINKS)) {
      if (!Files.getOwner(file).equals(Files.getOwner(Path.of("/proc/self")))) {
        throw new IOException(file + " belongs to another user");
      }
      // Allocates the pages now: on a full tmpfs a later store would raise SIGBUS.
      ByteBuffer zeros = ByteBuffer.allocateDirect(Math.min(sizeBytes, 256 << 10));
      for (long offset = channel.size(); offset < sizeBytes; ) {
        offset +=
            channel.write(
                zeros.slice(0, (int) Math.min(zeros.capacity(), sizeBytes - offset)), offset);
      }
      return channel.map(FileChannel.MapMode.READ_WRITE, 0, sizeBytes);
    }
  }

  /** Replaces {@code file} atomically and durably. */
  public static void writeFile(Path file, String content) throws IOException {
    Path directory = requireNonNull(file.toAbsolutePath().getParent());
    Path temporaryFile = directory.resolve(file.getFileName() + ".tmp");
    try (FileChannel channel =
        openFile(
            temporaryFile,
            StandardOpenOption.CREATE,
            StandardOpenOption.TRUNCATE_EXISTING,
            StandardOpenOption.WRITE)) {
      writeAndSync(channel, content, temporaryFile);
    }
    Files.move(temporaryFile, file, StandardCopyOption.ATOMIC_MOVE);
    syncDirectory(directory);
  }

  /** Makes the creation, renaming and deletion of entries in {@code directory} durable. */
  public static void syncDirectory(Path directory) throws IOException {
    try (FileChannel channel = FileChannel.open(directory)) {
      writeAndSync(channel, "", directory);
    }
  }

  /** Reports a full or failing disk as {@link SyncFailedException}. */
  private static void writeAndSync(FileChannel channel, String content, Path path)
      throws SyncFailedException {
    try {
      Channels.newOutputStream(channel).write(content.getBytes(UTF_8));
      channel.force(true);
    } catch (IOException e) {
      var failure = new SyncFailedException(path + ": " + Failures.describeFailure(e));
      failure.initCause(e);
      throw failure;
    }
  }

  /** Deletes {@code directory} and everything in it, if it exists. Does not follow links. */
  public static void deleteTree(Path directory) throws IOException {
    if (Files.exists(directory)) {
      try (Stream<Path> paths = Files.walk(directory)) {
        for (Path path : paths.toList().reversed()) {
          Files.delete(path);
        }
      }
    }
  }
}
