package io.qjfs.journal.runtime;

import io.qjfs.common.PrivateFiles;
import io.qjfs.journal.io.Disk;
import io.qjfs.journal.io.DiskFile;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.stream.Stream;

/** A {@link Disk} on a real directory. Files are readable by their owner only. */
record DirectoryDisk(Path directory) implements Disk {

  /** Creates {@code directory} durably if it is missing. */
  static DirectoryDisk create(Path directory) throws IOException {
    if (!Files.isDirectory(directory)) {
      PrivateFiles.createDirectory(directory);
      PrivateFiles.syncDirectory(directory.resolve(".."));
    }
    return new DirectoryDisk(directory);
  }

  @Override
  public List<String> listFiles() throws IOException {
    try (Stream<Path> paths = Files.list(directory)) {
      return paths.map(path -> path.getFileName().toString()).toList();
    } catch (UncheckedIOException e) {
      throw new IOException("Cannot list " + directory, e);
    }
  }

  @Override
  public DiskFile openForReading(String name) throws IOException {
    return new ChannelFile(FileChannel.open(directory.resolve(name)));
  }

  @Override
  public DiskFile openForWriting(String name) throws IOException {
    return new ChannelFile(
        PrivateFiles.openFile(
            directory.resolve(name),
            StandardOpenOption.CREATE,
            StandardOpenOption.READ,
            StandardOpenOption.WRITE));
  }

  @Override
  public void renameFile(String sourceName, String targetName) throws IOException {
    Files.move(
        directory.resolve(sourceName),
        directory.resolve(targetName),
        StandardCopyOption.ATOMIC_MOVE);
  }

  @Override
  public void linkFile(String name, String linkName) throws IOException {
    Files.createLink(directory.resolve(linkName), directory.resolve(name));
  }

  @Override
  public void deleteFile(String name) throws IOException {
    Files.deleteIfExists(directory.resolve(name));
  }

  @Override
  public void syncDirectory() throws IOException {
    PrivateFiles.syncDirectory(directory);
  }

  @Override
  public String toString() {
    return directory.toString();
  }

  private record ChannelFile(FileChannel channel) implements DiskFile {
    @Override
    public long getSize() throws IOException {
      return channel.size();
    }

    @Override
    public void read(ByteBuffer target, long offset) throws IOException {
      long baseOffset = offset - target.position();
      int readCount = 0;
      while (readCount >= 0 && target.hasRemaining()) {
        readCount = channel.read(target, baseOffset + target.position());
      }
    }

    @Override
    public void write(ByteBuffer source, long offset) throws IOException {
      long baseOffset = offset - source.position();
      while (source.hasRemaining()) {
        channel.write(source, baseOffset + source.position());
      }
    }

    @Override
    public void truncate(long sizeBytes) throws IOException {
      channel.truncate(sizeBytes);
    }

    @Override
    public void sync() throws IOException {
      channel.force(false);
    }

    @Override
    public void close() throws IOException {
      channel.close();
    }
  }
}
