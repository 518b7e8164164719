package io.qjfs.server.monitor;

import io.qjfs.checkpoint.PacedDeletion;
import io.qjfs.common.PrivateFiles;
import io.qjfs.namespace.ChangeDescription;
import io.qjfs.protocol.Caller;
import io.qjfs.protocol.RemoteError;
import java.io.ByteArrayOutputStream;
import java.io.Closeable;
import java.io.IOException;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Instant;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JsonGenerator;
import tools.jackson.core.ObjectWriteContext;
import tools.jackson.core.io.SerializedString;
import tools.jackson.core.json.JsonFactory;

/** One file {@code audit-ID-NUMBER.jsonl}, with a JSON object per line. Not thread-safe. */
final class AuditFile implements Closeable {
  private static final JsonFactory JSON_FACTORY =
      JsonFactory.builder().rootValueSeparator("").build();
  private static final int BUFFER_BYTES = 128 << 10;

  /** Small syncs prevent a burst of write-back from delaying journal syncs on the same disk. */
  private static final int SYNC_INTERVAL_BYTES = 128 << 10;

  private final ByteArrayOutputStream buffer = new ByteArrayOutputStream(2 * BUFFER_BYTES);
  private final JsonGenerator json =
      JSON_FACTORY.createGenerator(ObjectWriteContext.empty(), buffer);
  private final FileChannel channel;
  private long writtenBytes;
  private long syncedBytes;
  private int bufferedEntryCount;
  private long formattedTimeMillis;
  private SerializedString formattedTime = new SerializedString("");

  private AuditFile(FileChannel channel) {
    this.channel = channel;
  }

  /** Creates the file with the next number, and deletes the oldest beyond {@code maxFileCount}. */
  static AuditFile createNext(Path directory, String serverId, int maxFileCount)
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
    for (int index = 0; index <= names.size() - maxFileCount; index++) {
      PacedDeletion.deleteFile(directory.resolve(names.get(index).group()));
    }
    long number = names.isEmpty() ? 1 : Long.parseLong(names.getLast().group(1)) + 1;
    return new AuditFile(
        PrivateFiles.openFile(
            directory.resolve("audit-%s-%010d.jsonl".formatted(serverId, number)),
            StandardOpenOption.CREATE_NEW,
            StandardOpenOption.WRITE));
  }

  /** Appends {@code entry}; {@code droppedCount} entries were lost since the previous line. */
  void writeEntry(AuditEntry entry, long droppedCount) throws IOException {
    bufferedEntryCount++;
    if (entry.timeMillis() != formattedTimeMillis) {
      formattedTimeMillis = entry.timeMillis();
      formattedTime = new SerializedString(Instant.ofEpochMilli(formattedTimeMillis).toString());
    }
    Caller caller = entry.caller();
    ChangeDescription description = entry.description().get();
    json.writeStartObject().writeName("time").writeString(formattedTime);
    writeProperty("user", caller.user());
    writeProperty("realUser", caller.realUser());
    writeProperty("auth", caller.authenticationMethod().name());
    writeProperty("ip", caller.remoteAddress().getHostAddress());
    writeProperty("method", entry.method());
    writeProperty("source", description.source());
    writeProperty("destination", description.destination());
    writeProperty("detail", description.detail());
    RemoteError error = entry.error();
    if (error != null) {
      writeProperty(
          "error", error.getClassName().substring(error.getClassName().lastIndexOf('.') + 1));
      writeProperty("message", error.getMessage());
    }
    if (droppedCount > 0) {
      json.writeNumberProperty("droppedEntries", droppedCount);
    }
    json.writeEndObject().writeRaw('\n');
    if (buffer.size() >= BUFFER_BYTES) {
      flush();
    }
  }

  private void writeProperty(String name, @Nullable String value) {
    if (value != null && !value.isEmpty()) {
      json.writeStringProperty(name, value);
    }
  }

  void flush() throws IOException {
    json.flush();
    buffer.writeTo(Channels.newOutputStream(channel));
    writtenBytes += buffer.size();
    buffer.reset();
    bufferedEntryCount = 0;
    if (writtenBytes - syncedBytes >= SYNC_INTERVAL_BYTES) {
      channel.force(false);
      syncedBytes = writtenBytes;
    }
  }

  long getSizeBytes() {
    return writtenBytes + buffer.size() + json.streamWriteOutputBuffered();
  }

  int getBufferedEntryCount() {
    return bufferedEntryCount;
  }

  @Override
  public void close() throws IOException {
    try (channel) {
      channel.force(false);
    }
  }
}
