package io.qjfs.server.audit;

import io.qjfs.checkpoint.PacedDeletion;
import io.qjfs.common.PrivateFiles;
import io.qjfs.common.config.AuditConfig;
import java.io.ByteArrayOutputStream;
import java.io.Closeable;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.FileStore;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.BasicFileAttributes;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tools.jackson.core.JsonGenerator;
import tools.jackson.core.ObjectWriteContext;
import tools.jackson.core.json.JsonFactory;

/**
 * Copies the records of an {@link AuditBuffer} to one file {@code audit-ID-NUMBER.jsonl}. After a
 * kill or a disk error, the records that were not released are written again at the same offset.
 * They have the same text, so this completes a partial line and duplicates none. Not thread-safe.
 */
final class AuditFile implements Closeable {
  private static final Logger LOGGER = LoggerFactory.getLogger(AuditFile.class);
  private static final JsonFactory JSON_FACTORY =
      JsonFactory.builder().rootValueSeparator("").build();
  private static final int WRITE_BYTES = 128 << 10;

  private final AuditRecords records = new AuditRecords();
  private final ByteArrayOutputStream text = new ByteArrayOutputStream(2 * WRITE_BYTES);
  private final JsonGenerator json = JSON_FACTORY.createGenerator(ObjectWriteContext.empty(), text);
  private final AuditBuffer buffer;
  private final Path directory;
  private final long number;
  private final long maxBytes;
  private final Path path;
  private final Object fileKey;
  private final FileChannel channel;
  private long writtenBytes;
  private long syncedBytes;

  /** Continues the file that {@code buffer} names, or creates the next if it is full or gone. */
  AuditFile(AuditBuffer buffer, Path directory, String serverId, AuditConfig config)
      throws IOException {
    this.buffer = buffer;
    this.directory = directory;
    AuditBuffer.Progress progress = buffer.getProgress();
    long sizeBytes = getSizeBytes(getPath(directory, serverId, progress.fileNumber()));
    if (progress.directoryHash() == hashDirectory(directory)
        && progress.fileOffset() <= sizeBytes
        && progress.fileOffset() < Math.max(sizeBytes, config.maxFileBytes())) {
      number = progress.fileNumber();
      maxBytes = Math.max(sizeBytes, config.maxFileBytes());
      writtenBytes = progress.fileOffset();
      syncedBytes = writtenBytes;
    } else {
      number = createNextFile(directory, serverId, config, progress);
      maxBytes = config.maxFileBytes();
      buffer.releaseRecords(hashDirectory(directory), number, 0);
    }
    path = getPath(directory, serverId, number);
    fileKey = Files.readAttributes(path, BasicFileAttributes.class).fileKey();
    channel = FileChannel.open(path, StandardOpenOption.WRITE);
    channel.position(writtenBytes);
  }

  private static int hashDirectory(Path directory) {
    return directory.toAbsolutePath().normalize().toString().hashCode();
  }

  private static Path getPath(Path directory, String serverId, long number) {
    return directory.resolve("audit-%s-%010d.jsonl".formatted(serverId, number));
  }

  private static long getSizeBytes(Path file) throws IOException {
    try {
      return Files.size(file);
    } catch (NoSuchFileException _) {
      return -1;
    }
  }

  /**
   * Returns the number of an empty file. Deletes the oldest files only to make space for it, so
   * that restarts and failed attempts, which leave short files, displace no history.
   */
  private static long createNextFile(
      Path directory, String serverId, AuditConfig config, AuditBuffer.Progress progress)
      throws IOException {
    Pattern pattern = Pattern.compile("audit-" + serverId + "-([0-9]{10})\\.jsonl");
    List<Matcher> names;
    try (Stream<Path> files = Files.list(Files.createDirectories(directory))) {
      names =
          files
              .sorted()
              .map(file -> pattern.matcher(file.getFileName().toString()))
              .filter(Matcher::matches)
              .toList();
    }
    long lastNumber = names.isEmpty() ? 0 : Long.parseLong(names.getLast().group(1));
    // The name of a file that was moved away must not recur.
    long number =
        Math.max(
            getSizeBytes(getPath(directory, serverId, lastNumber)) == 0
                ? lastNumber
                : lastNumber + 1,
            progress.fileNumber() + 1);
    FileStore fileSystem = Files.getFileStore(directory);
    long logBytes =
        names.stream().mapToLong(name -> directory.resolve(name.group()).toFile().length()).sum();
    long totalBytes = fileSystem.getTotalSpace();
    long availableBytes = fileSystem.getUsableSpace() + logBytes;
    double fullFileCount = 1;
    for (Matcher name : names.reversed()) {
      Path file = directory.resolve(name.group());
      fullFileCount += Math.min(1, (double) Files.size(file) / config.maxFileBytes());
      Duration age = Duration.between(Files.getLastModifiedTime(file).toInstant(), Instant.now());
      if (fullFileCount > config.getRetainedFiles(totalBytes, availableBytes, age)) {
        if (config.maxFiles().isEmpty() && age.compareTo(config.retention()) < 0) {
          LOGGER.warn(
              "Deleting an audit file within audit.retention, because less than half of its file"
                  + " system would be free; ship the files or enlarge it: file={}, ageMinutes={}",
              file,
              age.toMinutes());
        }
        PacedDeletion.deleteFile(file);
      }
    }
    PrivateFiles.openFile(
            getPath(directory, serverId, number),
            StandardOpenOption.CREATE,
            StandardOpenOption.WRITE)
        .close();
    PrivateFiles.syncDirectory(directory);
    return number;
  }

  /** Writes some unread records with one system call. Returns whether more can be written now. */
  boolean writeRecords() throws IOException {
    long limitBytes = Math.min(WRITE_BYTES, maxBytes - writtenBytes);
    byte[] record;
    while (text.size() + json.streamWriteOutputBuffered() < limitBytes
        && (record = buffer.readRecord()) != null) {
      records.formatRecord(record, json);
    }
    json.flush();
    if (text.size() > 0) {
      checkUnchanged();
      text.writeTo(Channels.newOutputStream(channel));
    }
    int textBytes = text.size();
    writtenBytes += textBytes;
    text.reset();
    return textBytes >= WRITE_BYTES;
  }

  /** Formats the unread records, and releases them without writing the text. */
  static void discardRecords(AuditBuffer buffer) {
    var records = new AuditRecords();
    try (JsonGenerator json =
        JSON_FACTORY.createGenerator(ObjectWriteContext.empty(), OutputStream.nullOutputStream())) {
      for (byte[] record = buffer.readRecord(); record != null; record = buffer.readRecord()) {
        records.formatRecord(record, json);
      }
    }
    buffer.releaseRecords(0, 0, 0);
  }

  /** Syncs the written lines, and then releases their records. */
  void syncRecords() throws IOException {
    if (getUnsyncedBytes() > 0) {
      channel.force(false);
      checkUnchanged();
      syncedBytes = writtenBytes;
      buffer.releaseRecords(hashDirectory(directory), number, syncedBytes);
    }
  }

  private void checkUnchanged() throws IOException {
    BasicFileAttributes attributes = Files.readAttributes(path, BasicFileAttributes.class);
    if (!fileKey.equals(attributes.fileKey()) || attributes.size() < writtenBytes) {
      throw new IOException("Another process has replaced or truncated " + path);
    }
  }

  long getUnsyncedBytes() {
    return writtenBytes - syncedBytes;
  }

  boolean isFull() {
    return writtenBytes >= maxBytes;
  }

  @Override
  public void close() throws IOException {
    buffer.rewindReader();
    channel.close();
  }
}
