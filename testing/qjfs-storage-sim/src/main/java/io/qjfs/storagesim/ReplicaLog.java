package io.qjfs.storagesim;

import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.qjfs.protocol.wire.ProtoReader;
import io.qjfs.protocol.wire.ProtoWriter;
import java.io.BufferedInputStream;
import java.io.Closeable;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.BitSet;
import java.util.Map;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Append-only record of replica changes of a group of nodes. It is not synced, so it survives a
 * process crash but not a power loss. Not thread-safe.
 *
 * <p>The file is a sequence of frames: length, CRC32C, records. Zeros may follow. Each record
 * starts with a protobuf tag. The first record is a string with the format version and the
 * parameters that the other records depend on.
 */
final class ReplicaLog implements Closeable {
  private static final Logger LOG = LoggerFactory.getLogger(ReplicaLog.class);
  private static final int FORMAT_VERSION = 1;
  private static final int FRAME_HEADER_BYTES = 2 * Integer.BYTES;
  private static final long MINIMUM_COMPACTION_BYTES = 32 << 20;

  private static final int HEADER_RECORD = 1;

  /** Node index, block ID, stamp, length, state. */
  private static final int PUT_RECORD = 2;

  /** Node index, block ID. */
  private static final int REMOVE_RECORD = 3;

  /** Node index, length-prefixed bitmap of removed generated replicas. */
  private static final int BITMAP_RECORD = 4;

  private final Path path;
  private final String header;
  private final Map<Integer, NodeReplicas> replicasByNode;
  private final ByteBuf frame = Unpooled.buffer().writerIndex(FRAME_HEADER_BYTES);
  private OutputStream output = OutputStream.nullOutputStream();
  private long fileBytes;
  private long compactionThresholdBytes;

  /** Replays the file, if it exists, into {@code replicasByNode}, and compacts it. */
  ReplicaLog(Path path, String parameters, Map<Integer, NodeReplicas> replicasByNode)
      throws IOException {
    this.path = path;
    this.header = "formatVersion=" + FORMAT_VERSION + ", " + parameters;
    this.replicasByNode = replicasByNode;
    if (Files.exists(path)) {
      try (InputStream input = new BufferedInputStream(Files.newInputStream(path))) {
        for (byte[] records = readFrame(input); records != null; records = readFrame(input)) {
          replayRecords(new ProtoReader(records));
        }
      }
    }
    compactFile();
  }

  void appendPut(int nodeIndex, Replica replica) {
    ProtoWriter.writeVarintField(frame, PUT_RECORD, nodeIndex);
    replica.writeReplica(frame);
  }

  void appendRemove(int nodeIndex, long blockId) {
    ProtoWriter.writeVarintField(frame, REMOVE_RECORD, nodeIndex);
    ProtoWriter.writeVarint(frame, blockId);
  }

  /** Passes the appended records to the operating system. */
  void flushRecords() throws IOException {
    writeFrame();
    if (fileBytes > compactionThresholdBytes) {
      compactFile();
    }
  }

  @Override
  public void close() throws IOException {
    output.close();
  }

  private void compactFile() throws IOException {
    Path temporaryPath = path.resolveSibling(path.getFileName() + ".tmp");
    output.close();
    output = new MappedAppender(temporaryPath);
    fileBytes = 0;
    ProtoWriter.writeStringField(frame, HEADER_RECORD, header);
    writeFrame();
    for (Map.Entry<Integer, NodeReplicas> entry : replicasByNode.entrySet()) {
      appendSnapshot(entry.getKey(), entry.getValue().createSnapshot());
      writeFrame();
    }
    Files.move(temporaryPath, path, ATOMIC_MOVE);
    compactionThresholdBytes = MINIMUM_COMPACTION_BYTES + 3 * fileBytes;
  }

  private void appendSnapshot(int nodeIndex, NodeReplicas.Snapshot snapshot) {
    byte[] bitmap = snapshot.removedGenerated().toByteArray();
    if (bitmap.length > 0) {
      ProtoWriter.writeVarintField(frame, BITMAP_RECORD, nodeIndex);
      ProtoWriter.writeVarint(frame, bitmap.length);
      frame.writeBytes(bitmap);
    }
    ReplicaList written = snapshot.written();
    for (int index = 0; index < written.getSize(); index++) {
      appendPut(nodeIndex, written.getReplica(index));
    }
  }

  private void writeFrame() throws IOException {
    int length = frame.writerIndex() - FRAME_HEADER_BYTES;
    if (length > 0) {
      frame.setInt(0, length);
      frame.setInt(Integer.BYTES, computeChecksum(frame.array(), FRAME_HEADER_BYTES, length));
      output.write(frame.array(), 0, frame.writerIndex());
      fileBytes += frame.writerIndex();
      frame.writerIndex(FRAME_HEADER_BYTES);
    }
  }

  /** Returns the next frame's records, or null at the end of the valid frames. */
  private byte @Nullable [] readFrame(InputStream input) throws IOException {
    ByteBuffer frameHeader = ByteBuffer.wrap(input.readNBytes(FRAME_HEADER_BYTES));
    if (frameHeader.remaining() < FRAME_HEADER_BYTES || frameHeader.getLong(0) == 0) {
      return null;
    }
    int length = frameHeader.getInt();
    byte[] records = input.readNBytes(Math.max(0, length));
    if (records.length != length || computeChecksum(records, 0, length) != frameHeader.getInt()) {
      LOG.warn("Discarding the replica log from its first invalid frame: path={}", path);
      return null;
    }
    return records;
  }

  private void replayRecords(ProtoReader records) throws IOException {
    while (records.hasRemaining()) {
      int recordType = records.readTag() >>> 3;
      if (recordType == HEADER_RECORD) {
        String storedHeader = records.readString();
        if (!storedHeader.equals(header)) {
          throw new IOException(
              "Replica log was written with other parameters: path=%s, stored={%s}, current={%s}"
                  .formatted(path, storedHeader, header));
        }
        continue;
      }
      int nodeIndex = records.readInt();
      NodeReplicas replicas = replicasByNode.get(nodeIndex);
      if (replicas == null) {
        throw new IOException("Unknown node: path=%s, nodeIndex=%d".formatted(path, nodeIndex));
      }
      switch (recordType) {
        case PUT_RECORD -> replicas.putReplica(Replica.readReplica(records));
        case REMOVE_RECORD -> replicas.removeReplica(records.readVarint());
        case BITMAP_RECORD -> replicas.removeGeneratedReplicas(BitSet.valueOf(records.readBytes()));
        default ->
            throw new IOException("Unknown record: path=%s, type=%d".formatted(path, recordType));
      }
    }
  }

  private static int computeChecksum(byte[] bytes, int offset, int length) {
    var checksum = new CRC32C();
    checksum.update(bytes, offset, length);
    return (int) checksum.getValue();
  }
}
