package io.qjfs.storagesim;

import io.netty.buffer.ByteBuf;
import io.netty.channel.EventLoop;
import io.qjfs.protocol.Protocols;
import io.qjfs.protocol.client.ClientConnection;
import io.qjfs.protocol.client.ClientId;
import io.qjfs.protocol.client.FutureReply;
import io.qjfs.protocol.client.RpcMethod;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;

/**
 * Encodes and sends one full report on a background event loop, over a connection of its own. On a
 * node's event loop, the copying would delay the calls of hundreds of other nodes.
 */
final class FullReportCall {
  private static final RpcMethod METHOD = new RpcMethod(Protocols.DATANODE, "blockReport");

  private final EventLoop eventLoop;
  private final ClientConnection connection;
  private volatile boolean cancelled;

  FullReportCall(EventLoop eventLoop, ClientConnection connection) {
    this.eventLoop = eventLoop;
    this.connection = connection;
  }

  /** Returns the reply as in {@link FutureReply}. {@code buffer} is in use until then. */
  CompletableFuture<byte[]> sendReport(
      NodeMessages messages, NodeReplicas.Snapshot snapshot, long leaseId, ByteBuf buffer) {
    var reply = new CompletableFuture<byte[]>();
    return CompletableFuture.runAsync(
            () -> {
              FullReportEncoder.encodeReplicas(snapshot, buffer);
              if (cancelled) {
                throw new CancellationException();
              }
              long reportId = ThreadLocalRandom.current().nextLong(1, Long.MAX_VALUE);
              messages.writeFullReport(
                  connection.beginCall(METHOD, ClientId.createRandom(), 0, 0),
                  buffer,
                  reportId,
                  leaseId);
              connection.sendCall(new FutureReply(reply), buffer.retainedDuplicate());
            },
            eventLoop)
        .thenCompose(_ -> reply)
        .whenCompleteAsync((_, _) -> connection.disconnect(), eventLoop);
  }

  void cancelCall() {
    cancelled = true;
    eventLoop.execute(connection::disconnect);
  }
}
