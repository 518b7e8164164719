package io.qjfs.checkpoint;

import io.qjfs.checkpoint.CheckpointTransfer.ReadRequest;
import io.qjfs.common.admin.AdminClient;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.time.Duration;

/** A peer's checkpoint. Each range is one request to the peer's admin port. */
record RemoteSource(
    AdminClient client, InetSocketAddress peer, CheckpointInfo info, DiskPriority priority)
    implements RangeSource {
  static final Duration READ_TIMEOUT = Duration.ofSeconds(20);

  @Override
  public long getSizeBytes() {
    return info.sizeBytes();
  }

  @Override
  public Range openRange(long offset, long lengthBytes) throws IOException {
    ReadRequest request = new ReadRequest(info.txid(), offset, lengthBytes, priority);
    InputStream input =
        client.openStream(peer, CheckpointTransfer.READ_PATH, request, READ_TIMEOUT);
    return new Range() {
      @Override
      public void readFully(ByteBuffer buffer) throws IOException {
        int length = buffer.remaining();
        int start = buffer.arrayOffset() + buffer.position();
        if (input.readNBytes(buffer.array(), start, length) < length) {
          throw new EOFException("Incomplete reply from peer=" + peer + " to " + request);
        }
        buffer.position(buffer.limit());
      }

      @Override
      public void close() throws IOException {
        input.close();
      }
    };
  }

  @Override
  public String toString() {
    return "at txid=" + info.txid() + " on " + peer.getHostString() + ":" + peer.getPort();
  }
}
