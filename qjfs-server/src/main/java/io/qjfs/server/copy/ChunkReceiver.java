package io.qjfs.server.copy;

import io.qjfs.common.ChunkSink;
import io.qjfs.common.admin.AdminClient;
import io.qjfs.common.tls.MemberRole;
import io.qjfs.common.tls.TlsIdentity;
import io.qjfs.server.copy.ChunkSender.Action;
import java.io.IOException;
import java.io.InputStream;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.security.SecureRandom;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicLong;

/** Reads one transfer of a {@link ChunkSender}: first the header, and then its parts. */
final class ChunkReceiver {
  /** One connection is read while the sender writes to the other. */
  private static final int CONNECTIONS_PER_SENDING_THREAD = 2;

  private static final double SLOW_BYTES_PER_SECOND = 250e6;
  private static final long FAILURE_CHECK_INTERVAL_MILLIS = 100;

  private final TlsIdentity identity;
  private final InetSocketAddress address;
  private final String path;
  private final String localId;
  private final int sendingThreadCount;
  private final long transferId = new SecureRandom().nextLong();
  private final AtomicLong chunkCount = new AtomicLong();
  private final RequestLimiter limiter = new RequestLimiter(System::nanoTime);
  private LinkMeter link = new LinkMeter(System::nanoTime);
  private Queue<Connection> connections = new ConcurrentLinkedQueue<>();
  private volatile long expectedChunkCount = -1;

  ChunkReceiver(
      TlsIdentity identity,
      InetSocketAddress address,
      String path,
      String localId,
      int sendingThreadCount) {
    this.identity = identity;
    this.address = address;
    this.path = path;
    this.localId = localId;
    this.sendingThreadCount = sendingThreadCount;
  }

  ByteBuffer readHeader() throws IOException {
    var connection = new Connection();
    ChunkFrame frame = connection.requestFrame(Action.START);
    while (frame.type() == ChunkFrame.IDLE && !Thread.currentThread().isInterrupted()) {
      frame = connection.requestFrame(Action.READ_FRAME);
    }
    if (frame.type() != ChunkFrame.HEADER) {
      throw new IOException("The transfer has no header: type=" + frame.type());
    }
    link = new LinkMeter(System::nanoTime);
    return frame.payload();
  }

  /** Measures from the end of {@link #readHeader}. */
  LinkMeter getLinkMeter() {
    return link;
  }

  /** Lets {@link #readChunks} read another part. */
  void requestNextPart() throws IOException {
    connections.element().requestFrame(Action.START_NEXT_PART);
    expectedChunkCount = -1;
  }

  /** Declines the next part in the background. The sender's timeout has the same effect. */
  void cancelTransfer() {
    Connection connection = connections.remove();
    Thread.ofPlatform()
        .name("copy-cancel")
        .daemon()
        .start(new FutureTask<>(() -> connection.requestFrame(Action.CANCEL)));
  }

  /**
   * Reads one part. Calls {@code sink} on several threads, which have stopped when this returns or
   * throws.
   */
  void readChunks(ChunkSink sink) throws IOException {
    Queue<Connection> idleConnections = connections;
    connections = new ConcurrentLinkedQueue<>();
    CopyThreads.runLoops(
        "copy-receiver",
        CONNECTIONS_PER_SENDING_THREAD * sendingThreadCount,
        () -> {
          Connection connection =
              Objects.requireNonNullElseGet(idleConnections.poll(), Connection::new);
          connections.add(connection);
          return () -> receiveFrame(connection, sink);
        });
    if (chunkCount.get() != expectedChunkCount) {
      throw new IOException(
          "The transfer is incomplete: chunkCount=%d, expected %d"
              .formatted(chunkCount.get(), expectedChunkCount));
    }
  }

  /** Returns false after the last frame. */
  private boolean receiveFrame(Connection connection, ChunkSink sink)
      throws IOException, InterruptedException {
    if (expectedChunkCount >= 0 || !limiter.tryBeginRequest(FAILURE_CHECK_INTERVAL_MILLIS)) {
      return expectedChunkCount < 0;
    }
    ChunkFrame frame = connection.requestFrame(Action.READ_FRAME);
    if (frame.type() == ChunkFrame.END) {
      expectedChunkCount = frame.payload().getLong();
    }
    limiter.finishRequest(frame.payload().remaining());
    if (frame.type() > 0) {
      chunkCount.incrementAndGet();
      link.addReceivedBytes(frame.payload().remaining());
      sink.acceptChunk(frame.type(), frame.payload());
    }
    return true;
  }

  private final class Connection {
    /** A client of its own, because the JDK keeps only five idle connections for each. */
    private final AdminClient client = new AdminClient(identity, MemberRole.NAMESPACE_SERVER);

    private byte[] buffer = new byte[0];

    /** The result is valid until the next call. */
    @SuppressWarnings("ByteBufferBackingArray") // The whole array is reused.
    ChunkFrame requestFrame(Action action) throws IOException {
      var request =
          new ChunkSender.Request(
              localId,
              transferId,
              sendingThreadCount,
              action,
              link.getBytesPerSecond() < SLOW_BYTES_PER_SECOND);
      try (InputStream body = client.openStream(address, path, request, ChunkSender.TIMEOUT)) {
        ChunkFrame frame = ChunkFrame.readFrom(body, buffer);
        buffer = frame.payload().array();
        return frame;
      }
    }
  }
}
