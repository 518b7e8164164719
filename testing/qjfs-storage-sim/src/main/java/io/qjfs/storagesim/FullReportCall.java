package io.qjfs.storagesim;

import io.netty.buffer.ByteBuf;
import io.netty.channel.EventLoop;
import io.qjfs.protocol.client.ClientConnection;
import io.qjfs.protocol.client.ClientId;
import io.qjfs.protocol.client.FutureReply;
import io.qjfs.protocol.client.RpcMethod;
import io.qjfs.protocol.wire.Protocols;
import io.qjfs.storagesim.FullReportEncoder.EncodedStorage;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import org.apache.hadoop.hdfs.protocol.proto.DatanodeProtocolProtos.BlockReportContextProto;

/**
 * Encodes and sends one full report on a background event loop, over a connection of its own. On a
 * node's event loop, the copying would delay the calls of hundreds of other nodes.
 */
final class FullReportCall {
  private static final RpcMethod METHOD = new RpcMethod(Protocols.DATANODE, "blockReport");

  /** The default of {@code dfs.blockreport.split.threshold}. */
  private static final int SPLIT_THRESHOLD = 1_000_000;

  /** An acknowledged report, with the response message of each of its calls. */
  record Result(long replicaCount, List<byte[]> replies) {}

  private final EventLoop eventLoop;
  private final ClientConnection connection;
  private volatile boolean cancelled;

  FullReportCall(EventLoop eventLoop, ClientConnection connection) {
    this.eventLoop = eventLoop;
    this.connection = connection;
  }

  /**
   * Sends one call or, from a million replicas, one for each storage in turn. The future fails as
   * in {@link FutureReply}. {@code buffer} is in use until it completes.
   */
  CompletableFuture<Result> sendReport(
      NodeMessages messages,
      StorageLayout layout,
      NodeReplicas.Snapshot snapshot,
      long leaseId,
      ByteBuf buffer) {
    return CompletableFuture.allOf()
        .thenComposeAsync(
            _ ->
                sendCalls(
                    messages,
                    FullReportEncoder.encodeStorages(layout, snapshot, buffer),
                    leaseId,
                    buffer),
            eventLoop)
        .whenCompleteAsync((_, _) -> connection.disconnect(), eventLoop);
  }

  private CompletableFuture<Result> sendCalls(
      NodeMessages messages, List<EncodedStorage> storages, long leaseId, ByteBuf buffer) {
    long replicaCount = storages.stream().mapToLong(EncodedStorage::replicaCount).sum();
    List<List<EncodedStorage>> calls =
        replicaCount < SPLIT_THRESHOLD
            ? List.of(storages)
            : storages.stream().map(List::of).toList();
    BlockReportContextProto.Builder contextBuilder =
        BlockReportContextProto.newBuilder()
            .setTotalRpcs(calls.size())
            .setId(ThreadLocalRandom.current().nextLong(1, Long.MAX_VALUE))
            .setLeaseId(leaseId);
    List<byte[]> replies = new ArrayList<>();
    CompletableFuture<Void> previousCall = CompletableFuture.allOf();
    for (int index = 0; index < calls.size(); index++) {
      List<EncodedStorage> callStorages = calls.get(index);
      BlockReportContextProto context = contextBuilder.setCurRpc(index).build();
      previousCall =
          previousCall
              .thenCompose(_ -> sendCall(messages.createFullReport(callStorages, buffer, context)))
              .thenAccept(replies::add);
    }
    return previousCall.thenApply(_ -> new Result(replicaCount, replies));
  }

  private CompletableFuture<byte[]> sendCall(List<ByteBuf> request) {
    if (cancelled) {
      request.forEach(ByteBuf::release);
      throw new CancellationException();
    }
    var reply = new CompletableFuture<byte[]>();
    connection.beginCall(METHOD, ClientId.createRandom(), 0, 0);
    connection.sendCall(new FutureReply(reply), request);
    return reply;
  }

  void cancelCall() {
    cancelled = true;
    eventLoop.execute(connection::disconnect);
  }
}
