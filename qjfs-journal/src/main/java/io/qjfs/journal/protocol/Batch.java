package io.qjfs.journal.protocol;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * An immutable run of edits. The writer encodes it once; the same bytes, with the same checksum,
 * travel to journal servers, their segments and standbys.
 *
 * <pre>
 *  0  int   CRC32C of all following bytes
 *  4  int   payload length
 *  8  long  epoch
 * 16  long  first txid
 * 24  int   edit count
 * 28        payload; empty in an epoch-start record
 * </pre>
 */
public final class Batch {
  /** Bytes before the payload. */
  public static final int HEADER_BYTES = 28;

  public static final int MAX_PAYLOAD_BYTES = 16 << 20;

  private static final int LENGTH_OFFSET = 4;
  private static final int EPOCH_OFFSET = 8;
  private static final int FIRST_TXID_OFFSET = 16;
  private static final int EDIT_COUNT_OFFSET = 24;

  private final byte[] bytes;
  private final long epoch;
  private final long firstTxid;
  private final long lastTxid;

  private Batch(byte[] bytes) {
    ByteBuffer header = ByteBuffer.wrap(bytes);
    this.bytes = bytes;
    this.epoch = header.getLong(EPOCH_OFFSET);
    this.firstTxid = header.getLong(FIRST_TXID_OFFSET);
    this.lastTxid = firstTxid + header.getInt(EDIT_COUNT_OFFSET) - 1;
  }

  /** Encodes the remaining bytes of {@code payload}, without changing its position. */
  public static Batch encode(long epoch, long firstTxid, int editCount, ByteBuffer payload) {
    int length = payload.remaining();
    if (editCount < 1 || length > MAX_PAYLOAD_BYTES) {
      throw new IllegalArgumentException(
          "Invalid batch: editCount=%d, payloadBytes=%d".formatted(editCount, length));
    }
    byte[] bytes = new byte[HEADER_BYTES + length];
    ByteBuffer buffer = ByteBuffer.wrap(bytes);
    buffer.putInt(0).putInt(length).putLong(epoch).putLong(firstTxid).putInt(editCount);
    buffer.put(HEADER_BYTES, payload, payload.position(), length);
    buffer.putInt(0, computeChecksum(bytes));
    return new Batch(bytes);
  }

  /** Returns the encoded size that the header at the position of {@code input} states, or -1. */
  public static int peekSizeBytes(ByteBuffer input) {
    if (input.remaining() < HEADER_BYTES) {
      return -1;
    }
    int length = input.getInt(input.position() + LENGTH_OFFSET);
    return length < 0 || length > MAX_PAYLOAD_BYTES ? -1 : HEADER_BYTES + length;
  }

  /** Consumes one batch, or returns null and consumes nothing if it is incomplete or damaged. */
  public static @Nullable Batch tryDecode(ByteBuffer input) {
    int sizeBytes = peekSizeBytes(input);
    if (sizeBytes < 0 || sizeBytes > input.remaining()) {
      return null;
    }
    byte[] bytes = new byte[sizeBytes];
    input.get(input.position(), bytes);
    Batch batch = new Batch(bytes);
    if (input.getInt(input.position()) != computeChecksum(bytes)
        || batch.firstTxid < 1
        || batch.lastTxid < batch.firstTxid) {
      return null;
    }
    input.position(input.position() + sizeBytes);
    return batch;
  }

  private static int computeChecksum(byte[] bytes) {
    CRC32C checksum = new CRC32C();
    checksum.update(bytes, LENGTH_OFFSET, bytes.length - LENGTH_OFFSET);
    return (int) checksum.getValue();
  }

  public long getEpoch() {
    return epoch;
  }

  public long getFirstTxid() {
    return firstTxid;
  }

  public long getLastTxid() {
    return lastTxid;
  }

  /** Returns the encoded size, header included. */
  public int getSizeBytes() {
    return bytes.length;
  }

  /** Returns a view of the whole encoding, which must not be modified. */
  public ByteBuffer getEncoding() {
    return ByteBuffer.wrap(bytes);
  }

  /** Returns a view of the payload, which must not be modified. */
  public ByteBuffer getPayload() {
    return ByteBuffer.wrap(bytes).slice(HEADER_BYTES, bytes.length - HEADER_BYTES);
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof Batch batch && Arrays.equals(bytes, batch.bytes);
  }

  @Override
  public int hashCode() {
    return Arrays.hashCode(bytes);
  }

  @Override
  public String toString() {
    return "Batch[epoch=%d, txids=%d..%d]".formatted(epoch, firstTxid, lastTxid);
  }
}
