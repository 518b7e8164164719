package io.qjfs.journal.storage;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.qjfs.journal.io.Disk;
import io.qjfs.journal.io.DiskFile;
import io.qjfs.journal.protocol.EpochHistory;
import io.qjfs.journal.protocol.JournalFormatException;
import io.qjfs.journal.protocol.JournalIdentity;
import io.qjfs.journal.protocol.MessageCodec;
import io.qjfs.journal.protocol.Supersessions;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * Stores the {@link PersistentState} in two files that are overwritten alternately. An update costs
 * one {@code fdatasync} without a metadata change, and needs no free space. If the newer file is
 * damaged the older one is used, which the rejoin rules treat like any old copy of the disk.
 *
 * <p>Layout: CRC32C of the body, body length, then the body: format version, cluster ID, sequence
 * number and the state's fields. Zeros pad the file to a multiple of 4 KiB.
 */
public final class StateFile {
  /** Releases 0.1.0 and 0.2.0 stored no identity. */
  private static final int LEGACY_FORMAT_VERSION = 1;

  /** Version 2 ends before the supersessions. */
  private static final int PLAIN_FORMAT_VERSION = 3;

  /** Has a member list, which release 0.3.0 must not ignore. */
  private static final int FORMAT_VERSION = 4;

  private static final int PREFIX_BYTES = 8;
  private static final int PAGE_BYTES = 4096;
  private static final int MAX_FILE_BYTES = 16 << 20;

  private record Version(String clusterId, long sequence, PersistentState state) {}

  private final Disk disk;
  private final String clusterId;
  private long sequence;

  StateFile(Disk disk, String clusterId) {
    this.disk = disk;
    this.clusterId = clusterId;
  }

  /** Creates the empty log of a new cluster: the only empty log that has not lost data. */
  public static void formatDisk(Disk disk, String clusterId, PersistentState state)
      throws IOException {
    if (readNewestVersion(disk) != null || !SegmentFormat.listSegments(disk).isEmpty()) {
      throw new IOException("Refusing to format: a journal already exists in " + disk);
    }
    new StateFile(disk, clusterId).createFiles(state);
  }

  /** Returns the stored state without modifying the disk, or null if there is no valid one. */
  public static @Nullable PersistentState readState(Disk disk) throws IOException {
    Version newest = readNewestVersion(disk);
    return newest == null ? null : newest.state();
  }

  /** Returns the names of the state files that are missing or fail their checksum. */
  public static List<String> listDamagedFiles(Disk disk) throws IOException {
    List<String> names = disk.listFiles();
    List<String> damagedNames = new ArrayList<>();
    for (String name : List.of(getFileName(0), getFileName(1))) {
      if (!names.contains(name) || readVersion(disk, name) == null) {
        damagedNames.add(name);
      }
    }
    return damagedNames;
  }

  /** Returns the state and makes it durable. Without a valid file, the server has lost its data. */
  PersistentState recoverState() throws IOException {
    Version newest = readNewestVersion(disk);
    if (newest == null) {
      PersistentState state = PersistentState.createEmpty(0, true);
      createFiles(state);
      return state;
    }
    if (!newest.clusterId().equals(clusterId)) {
      throw new JournalFormatException(
          "The journal in %s belongs to another cluster: clusterId=%s, expectedClusterId=%s"
              .formatted(disk, newest.clusterId(), clusterId));
    }
    // After a failed sync this version may exist in the page cache only, so write it again.
    // The other file may lack the identity, after a crash between the two writes that store it.
    sequence = newest.sequence() - 1;
    writeState(newest.state());
    writeState(newest.state());
    return newest.state();
  }

  private void createFiles(PersistentState state) throws IOException {
    writeState(state);
    writeState(state);
    disk.syncDirectory();
  }

  /** Writes and syncs {@code state} over the older file. */
  void writeState(PersistentState state) throws IOException {
    sequence++;
    boolean hasMembership = state.supersessions().membership().isJournaled();
    ByteBuf content = Unpooled.buffer(PAGE_BYTES).writeZero(PREFIX_BYTES);
    content.writeInt(hasMembership ? FORMAT_VERSION : PLAIN_FORMAT_VERSION);
    MessageCodec.writeString(content, clusterId);
    JournalIdentity identity = state.identity();
    content.writeLong(sequence).writeBoolean(identity != null);
    if (identity != null) {
      identity.encode(content);
    }
    content.writeLong(state.promisedEpoch()).writeBoolean(state.dataLost());
    content.writeLong(state.purgedTxid()).writeLong(state.finalTxid());
    state.history().encode(content);
    state.supersessions().encode(content);
    int bodyBytes = content.writerIndex() - PREFIX_BYTES;
    content.setInt(0, computeChecksum(content, bodyBytes)).setInt(Integer.BYTES, bodyBytes);
    content.writeZero(Math.floorMod(-content.writerIndex(), PAGE_BYTES));
    try (DiskFile file = disk.openForWriting(getFileName(sequence))) {
      boolean created = file.getSize() == 0;
      file.write(content.nioBuffer(), 0);
      file.sync();
      if (created) {
        disk.syncDirectory();
      }
    }
  }

  private static @Nullable Version readNewestVersion(Disk disk) throws IOException {
    List<String> names = disk.listFiles();
    Version newest = null;
    for (String name : List.of(getFileName(0), getFileName(1))) {
      Version version = names.contains(name) ? readVersion(disk, name) : null;
      if (version != null && (newest == null || version.sequence() > newest.sequence())) {
        newest = version;
      }
    }
    return newest;
  }

  private static @Nullable Version readVersion(Disk disk, String name) throws IOException {
    byte[] bytes;
    try (DiskFile file = disk.openForReading(name)) {
      bytes = new byte[Math.clamp(file.getSize(), PREFIX_BYTES, MAX_FILE_BYTES)];
      file.read(ByteBuffer.wrap(bytes), 0);
    }
    ByteBuf content = Unpooled.wrappedBuffer(bytes);
    int checksum = content.readInt();
    int bodyBytes = content.readInt();
    if (bodyBytes < Integer.BYTES
        || bodyBytes > content.readableBytes()
        || checksum != computeChecksum(content, bodyBytes)) {
      return null;
    }
    content.writerIndex(PREFIX_BYTES + bodyBytes);
    int formatVersion = content.readInt();
    if (formatVersion < LEGACY_FORMAT_VERSION || formatVersion > FORMAT_VERSION) {
      throw new JournalFormatException(
          "Unsupported journal format in %s: version=%d, expectedVersion=%d"
              .formatted(disk, formatVersion, FORMAT_VERSION));
    }
    return new Version(
        MessageCodec.readString(content),
        content.readLong(),
        new PersistentState(
            readIdentity(content, formatVersion),
            content.readLong(),
            content.readBoolean(),
            content.readLong(),
            content.readLong(),
            EpochHistory.decode(content),
            Supersessions.decode(content)));
  }

  private static @Nullable JournalIdentity readIdentity(ByteBuf content, int formatVersion) {
    if (formatVersion == LEGACY_FORMAT_VERSION) {
      return JournalIdentity.LEGACY;
    }
    return content.readBoolean() ? JournalIdentity.decode(content) : null;
  }

  private static int computeChecksum(ByteBuf content, int bodyBytes) {
    CRC32C checksum = new CRC32C();
    checksum.update(content.nioBuffer(PREFIX_BYTES, bodyBytes));
    return (int) checksum.getValue();
  }

  private static String getFileName(long sequence) {
    return sequence % 2 == 0 ? "state-0" : "state-1";
  }
}
