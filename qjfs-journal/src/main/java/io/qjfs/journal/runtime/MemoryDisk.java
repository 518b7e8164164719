package io.qjfs.journal.runtime;

import io.qjfs.journal.io.Disk;
import io.qjfs.journal.io.DiskFile;
import io.qjfs.journal.io.DurabilityStore;
import java.nio.ByteBuffer;
import java.nio.file.NoSuchFileException;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The files and the durability record of an {@link InProcessJournal}, on the heap. Not thread-safe.
 */
final class MemoryDisk implements Disk, DurabilityStore {
  private final Map<String, DiskFile> files = new HashMap<>();
  private @Nullable DurabilityRecord record;

  @Override
  public List<String> listFiles() {
    return List.copyOf(files.keySet());
  }

  @Override
  public DiskFile openForReading(String name) throws NoSuchFileException {
    DiskFile file = files.get(name);
    if (file == null) {
      throw new NoSuchFileException(name);
    }
    return file;
  }

  @Override
  public DiskFile openForWriting(String name) {
    return files.computeIfAbsent(name, _ -> new MemoryFile());
  }

  @Override
  public void renameFile(String sourceName, String targetName) throws NoSuchFileException {
    linkFile(sourceName, targetName);
    deleteFile(sourceName);
  }

  @Override
  public void linkFile(String name, String linkName) throws NoSuchFileException {
    files.put(linkName, openForReading(name));
  }

  @Override
  public void deleteFile(String name) {
    files.remove(name);
  }

  @Override
  public void syncDirectory() {}

  @Override
  public @Nullable DurabilityRecord readRecord() {
    return record;
  }

  @Override
  public void writeRecord(DurabilityRecord record) {
    this.record = record;
  }

  @Override
  public void deleteRecord() {
    record = null;
  }

  private static final class MemoryFile implements DiskFile {
    private byte[] content = {};

    @Override
    public long getSize() {
      return content.length;
    }

    @Override
    public void read(ByteBuffer target, long offset) {
      int start = (int) Math.min(offset, content.length);
      target.put(content, start, Math.min(target.remaining(), content.length - start));
    }

    @Override
    public void write(ByteBuffer source, long offset) {
      int end = Math.toIntExact(offset + source.remaining());
      if (end > content.length) {
        content = Arrays.copyOf(content, end);
      }
      source.get(content, (int) offset, source.remaining());
    }

    @Override
    public void truncate(long sizeBytes) {
      content = Arrays.copyOf(content, (int) Math.min(sizeBytes, content.length));
    }

    @Override
    public void sync() {}

    @Override
    public void close() {}
  }
}
