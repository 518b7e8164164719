package io.qjfs.server.copy;

import io.qjfs.common.admin.AdminServer;
import java.io.DataInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.util.zip.CRC32C;

/**
 * The body of one reply of a {@link ChunkSender}: type, size, CRC-32C of all other bytes, payload.
 *
 * @param type a positive chunk type, or one of the constants
 */
record ChunkFrame(int type, ByteBuffer payload) {
  /** The first frame of a transfer. */
  static final int HEADER = 0;

  /** No chunk is ready, but the sender is alive. */
  static final int IDLE = -1;

  /** The payload is the number of chunks. */
  static final int END = -2;

  private static final int PREFIX_BYTES = 3 * Integer.BYTES;
  private static final int MAX_PAYLOAD_BYTES = 128 << 20;

  void writeTo(AdminServer.Reply reply) throws IOException {
    int sizeBytes = payload.remaining();
    OutputStream output = reply.openBody((long) PREFIX_BYTES + sizeBytes);
    output.write(
        ByteBuffer.allocate(PREFIX_BYTES)
            .putInt(type)
            .putInt(sizeBytes)
            .putInt(computeChecksum())
            .array());
    ByteBuffer bytes =
        payload.hasArray()
            ? payload
            : ByteBuffer.allocate(sizeBytes).put(payload.duplicate()).flip();
    output.write(bytes.array(), bytes.arrayOffset() + bytes.position(), sizeBytes);
    output.flush();
  }

  /** The payload uses {@code buffer} if that is large enough. */
  static ChunkFrame readFrom(InputStream body, byte[] buffer) throws IOException {
    var input = new DataInputStream(body);
    int type = input.readInt();
    int sizeBytes = input.readInt();
    int checksum = input.readInt();
    if (sizeBytes < 0 || sizeBytes > MAX_PAYLOAD_BYTES) {
      throw new IOException("Invalid chunk size: sizeBytes=" + sizeBytes);
    }
    byte[] bytes = sizeBytes <= buffer.length ? buffer : new byte[sizeBytes + sizeBytes / 8];
    input.readFully(bytes, 0, sizeBytes);
    var frame = new ChunkFrame(type, ByteBuffer.wrap(bytes, 0, sizeBytes));
    if (frame.computeChecksum() != checksum) {
      throw new IOException("Checksum mismatch: type=%d, sizeBytes=%d".formatted(type, sizeBytes));
    }
    return frame;
  }

  private int computeChecksum() {
    var checksum = new CRC32C();
    checksum.update(
        ByteBuffer.allocate(Long.BYTES).putInt(type).putInt(payload.remaining()).flip());
    checksum.update(payload.duplicate());
    return (int) checksum.getValue();
  }
}
