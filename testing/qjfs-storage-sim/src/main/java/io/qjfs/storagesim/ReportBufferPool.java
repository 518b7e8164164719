package io.qjfs.storagesim;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.util.ArrayDeque;
import java.util.concurrent.CompletableFuture;

/**
 * Bounds the full reports in flight to one namespace server, about 11 MB each at the site's size,
 * and reuses their memory. Each session has at most one request here. Thread-safe.
 */
final class ReportBufferPool implements AutoCloseable {
  private static final int BUFFER_COUNT = 24;

  private final ArrayDeque<ByteBuf> freeBuffers = new ArrayDeque<>();
  private final ArrayDeque<CompletableFuture<ByteBuf>> requests = new ArrayDeque<>();

  ReportBufferPool() {
    for (int index = 0; index < BUFFER_COUNT; index++) {
      freeBuffers.add(Unpooled.directBuffer());
    }
  }

  synchronized CompletableFuture<ByteBuf> acquireBuffer() {
    if (!freeBuffers.isEmpty()) {
      return CompletableFuture.completedFuture(freeBuffers.pop());
    }
    var request = new CompletableFuture<ByteBuf>();
    requests.add(request);
    return request;
  }

  synchronized void releaseBuffer(ByteBuf buffer) {
    buffer.clear();
    if (requests.isEmpty()) {
      freeBuffers.push(buffer);
    } else {
      requests.remove().complete(buffer);
    }
  }

  @Override
  public synchronized void close() {
    freeBuffers.forEach(ByteBuf::release);
    freeBuffers.clear();
  }
}
