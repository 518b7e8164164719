package io.qjfs.checkpoint;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.qjfs.common.ClusterIdentity;
import io.qjfs.common.JournalId;
import io.qjfs.common.StorageIdentity;
import java.io.IOException;
import java.nio.BufferUnderflowException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.zip.CRC32C;

/**
 * The layout of a checkpoint file. Integers are big-endian, checksums are CRC-32C, and every part
 * is padded with zeros to a multiple of 4,096 bytes.
 *
 * <pre>
 * header  "QJFSCKPT", checksum of the rest of the header (4), version (4), txid (8), digest (8),
 *         createdMillis (8), file size (8), chunk count (4), index checksum (4),
 *         cluster ID length (1), cluster ID, journal ID (3 x 8), inherited storage identity (1), and
 *         if that is 1: cluster ID and block pool ID (2 + length each), namespace ID (4),
 *         creation time (8)
 *         then, in both versions, epoch (8)
 * chunks  in the order of the index
 * index   per chunk: type (4), length (4), checksum (4)
 * </pre>
 */
final class CheckpointFormat {
  static final int ALIGNMENT_BYTES = 4096;
  static final int HEADER_BYTES = ALIGNMENT_BYTES;
  static final int MAX_CHUNK_BYTES = 256 << 20;
  static final int MAX_CHUNK_COUNT = 1 << 22;

  private static final long MAGIC = 0x514A_4653_434B_5054L;

  /** Has no cluster identity. It is only read. */
  private static final int LEGACY_VERSION = 1;

  private static final int VERSION = 2;
  private static final int CHECKSUM_OFFSET = 8;
  private static final int VERSION_OFFSET = 12;
  private static final int INDEX_ENTRY_BYTES = 12;
  private static final int MAX_CLUSTER_ID_BYTES = 255;

  record Chunk(int type, long offset, int lengthBytes, int checksum) {
    long getEndOffset() {
      return offset + alignLength(lengthBytes);
    }
  }

  record Header(CheckpointInfo info, int indexChecksum) {}

  private CheckpointFormat() {}

  static int alignLength(int lengthBytes) {
    return (lengthBytes + ALIGNMENT_BYTES - 1) & -ALIGNMENT_BYTES;
  }

  /** Returns the checksum of the remaining bytes, without consuming them. */
  static int computeChecksum(ByteBuffer buffer) {
    CRC32C checksum = new CRC32C();
    checksum.update(buffer.duplicate());
    return (int) checksum.getValue();
  }

  private static int computeHeaderChecksum(ByteBuffer header) {
    return computeChecksum(header.slice(VERSION_OFFSET, HEADER_BYTES - VERSION_OFFSET));
  }

  static ByteBuffer encodeHeader(CheckpointInfo info, int indexChecksum) {
    byte[] clusterId = info.clusterId().getBytes(UTF_8);
    if (clusterId.length > MAX_CLUSTER_ID_BYTES) {
      throw new IllegalArgumentException(
          "clusterId=" + info.clusterId() + " exceeds " + MAX_CLUSTER_ID_BYTES + " bytes");
    }
    ByteBuffer header = ByteBuffer.allocate(HEADER_BYTES);
    header.putLong(MAGIC).putInt(0).putInt(VERSION).putLong(info.txid()).putLong(info.digest());
    header.putLong(info.createdMillis()).putLong(info.sizeBytes()).putInt(info.chunkCount());
    header.putInt(indexChecksum).put((byte) clusterId.length).put(clusterId);
    putIdentity(header, info.identity());
    header.putLong(info.epoch());
    return header.putInt(CHECKSUM_OFFSET, computeHeaderChecksum(header)).clear();
  }

  private static void putIdentity(ByteBuffer header, ClusterIdentity identity) {
    JournalId journalId = identity.journalId();
    header
        .putLong(journalId.nonce())
        .putLong(journalId.originTxid())
        .putLong(journalId.originDigest());
    StorageIdentity storage = identity.inheritedStorage();
    header.put((byte) (storage == null ? 0 : 1));
    if (storage != null) {
      putString(header, storage.clusterId());
      putString(header, storage.blockPoolId());
      header.putInt(storage.namespaceId()).putLong(storage.creationTimeMillis());
    }
  }

  private static ClusterIdentity readIdentity(ByteBuffer header) {
    return new ClusterIdentity(
        new JournalId(header.getLong(), header.getLong(), header.getLong()),
        header.get() == 0
            ? null
            : new StorageIdentity(
                readString(header), readString(header), header.getInt(), header.getLong()));
  }

  private static void putString(ByteBuffer header, String value) {
    byte[] bytes = value.getBytes(UTF_8);
    header.putShort((short) bytes.length).put(bytes);
  }

  private static String readString(ByteBuffer header) {
    byte[] bytes = new byte[Short.toUnsignedInt(header.getShort())];
    header.get(bytes);
    return new String(bytes, UTF_8);
  }

  static ByteBuffer encodeIndex(List<Chunk> chunks) {
    ByteBuffer index = ByteBuffer.allocate(chunks.size() * INDEX_ENTRY_BYTES);
    for (Chunk chunk : chunks) {
      index.putInt(chunk.type()).putInt(chunk.lengthBytes()).putInt(chunk.checksum());
    }
    return index.flip();
  }

  static Header readHeader(RangeSource source) throws IOException {
    long actualBytes = source.getSizeBytes();
    if (actualBytes < HEADER_BYTES) {
      throw new DamagedCheckpointException(source, "sizeBytes=" + actualBytes + " is too small");
    }
    ByteBuffer header = source.readRange(0, HEADER_BYTES);
    if (header.getLong() != MAGIC || header.getInt() != computeHeaderChecksum(header)) {
      throw new DamagedCheckpointException(source, "wrong magic number or header checksum");
    }
    int version = header.getInt();
    if (version != VERSION && version != LEGACY_VERSION) {
      throw new IOException(
          "Checkpoint %s has formatVersion=%d; this release reads formatVersion=%d"
              .formatted(source, version, VERSION));
    }
    long txid = header.getLong();
    long digest = header.getLong();
    long createdMillis = header.getLong();
    long sizeBytes = header.getLong();
    int chunkCount = header.getInt();
    int indexChecksum = header.getInt();
    byte[] clusterIdBytes = new byte[Byte.toUnsignedInt(header.get())];
    header.get(clusterIdBytes);
    if (sizeBytes != actualBytes) {
      throw new DamagedCheckpointException(
          source, "sizeBytes=" + actualBytes + ", expected " + sizeBytes);
    }
    if (chunkCount < 0
        || chunkCount > Math.min(MAX_CHUNK_COUNT, (sizeBytes - HEADER_BYTES) / INDEX_ENTRY_BYTES)) {
      throw new DamagedCheckpointException(source, "invalid chunkCount=" + chunkCount);
    }
    String clusterId = new String(clusterIdBytes, UTF_8);
    try {
      ClusterIdentity identity =
          version == LEGACY_VERSION ? ClusterIdentity.LEGACY : readIdentity(header);
      // Files of earlier releases have padding here, which reads as epoch 0.
      long epoch = header.getLong();
      return new Header(
          new CheckpointInfo(
              clusterId, identity, epoch, txid, digest, createdMillis, sizeBytes, chunkCount),
          indexChecksum);
    } catch (BufferUnderflowException | IllegalArgumentException e) {
      throw new DamagedCheckpointException(source, "invalid cluster identity: " + e);
    }
  }

  static List<Chunk> readIndex(RangeSource source, Header header) throws IOException {
    int indexBytes = header.info().chunkCount() * INDEX_ENTRY_BYTES;
    long indexOffset = header.info().sizeBytes() - alignLength(indexBytes);
    ByteBuffer index = source.readRange(indexOffset, indexBytes);
    if (computeChecksum(index) != header.indexChecksum()) {
      throw new DamagedCheckpointException(source, "wrong index checksum");
    }
    List<Chunk> chunks = new ArrayList<>();
    long offset = HEADER_BYTES;
    while (index.hasRemaining()) {
      Chunk chunk = new Chunk(index.getInt(), offset, index.getInt(), index.getInt());
      if (chunk.lengthBytes() < 0 || chunk.lengthBytes() > MAX_CHUNK_BYTES) {
        throw new DamagedCheckpointException(source, "invalid length of " + chunk);
      }
      chunks.add(chunk);
      offset = chunk.getEndOffset();
    }
    if (offset != indexOffset) {
      throw new DamagedCheckpointException(
          source, "the chunks end at offset=" + offset + ", expected " + indexOffset);
    }
    return chunks;
  }
}
