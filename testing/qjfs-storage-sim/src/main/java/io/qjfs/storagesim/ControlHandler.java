package io.qjfs.storagesim;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.qjfs.protocol.RpcCall;
import io.qjfs.protocol.RpcHandler;
import io.qjfs.protocol.wire.ErrorType;
import io.qjfs.protocol.wire.MalformedMessageException;
import io.qjfs.protocol.wire.ProtoReader;
import io.qjfs.protocol.wire.ProtoWriter;
import io.qjfs.protocol.wire.RemoteError;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Consumer;
import java.util.stream.Stream;
import tools.jackson.databind.json.JsonMapper;

/** Serves {@link ControlProtocol} on one event loop. */
final class ControlHandler implements RpcHandler {
  private final SimulatorContext context;
  private final List<NodeShard> shards;
  private final Executor eventLoop;
  private final List<ByteBuf> shardBatches =
      Stream.generate(Unpooled::buffer).limit(NodeShard.SHARD_COUNT).toList();

  ControlHandler(SimulatorContext context, List<NodeShard> shards, Executor eventLoop) {
    this.context = context;
    this.shards = shards;
    this.eventLoop = eventLoop;
  }

  @Override
  public void handleCall(RpcCall call) {
    try {
      startCall(call)
          .whenCompleteAsync(
              (result, failure) -> {
                if (failure != null) {
                  call.sendError(new RemoteError(ErrorType.IO, failure.toString()));
                  return;
                }
                ByteBuf reply = call.beginReply();
                if (result instanceof byte[] bitmap) {
                  reply.writeBytes(bitmap);
                } else if (result != null) {
                  reply.writeBytes(JsonMapper.shared().writeValueAsBytes(result));
                }
                call.sendReply();
              },
              eventLoop);
    } catch (RemoteError e) {
      call.sendError(e);
    } catch (MalformedMessageException | IllegalArgumentException e) {
      call.sendError(new RemoteError(ErrorType.ILLEGAL_ARGUMENT, String.valueOf(e.getMessage())));
    }
  }

  private CompletableFuture<?> startCall(RpcCall call) throws RemoteError {
    if (!call.getProtocol().equals(ControlProtocol.NAME)) {
      throw new RemoteError(
          ErrorType.NO_SUCH_PROTOCOL,
          "The storage simulator does not serve protocol=" + call.getProtocol());
    }
    var request = new ProtoReader(call.getRequest());
    return switch (call.getMethod()) {
      case ControlProtocol.STORE_REPLICAS ->
          storeReplicas(request).thenApply(_ -> context.encodeRefusingNodes());
      case ControlProtocol.STOP_NODES -> visitRange(request, SimulatedNode::stopNode);
      case ControlProtocol.START_NODES -> visitRange(request, SimulatedNode::startNode);
      case ControlProtocol.REREGISTER_NODES -> visitRange(request, SimulatedNode::reregisterNode);
      case ControlProtocol.FAIL_VOLUME -> visitRange(request, SimulatedNode::failVolume);
      case ControlProtocol.SET_CONDITIONS -> setConditions(request);
      case ControlProtocol.FIND_REPLICAS -> findReplicas(request.readVarint());
      case ControlProtocol.GET_STATISTICS -> collectStatistics();
      case ControlProtocol.SET_INCREMENTAL_REPORT_INTERVAL -> {
        context.incrementalReportIntervalMillis = request.readInt();
        yield CompletableFuture.allOf();
      }
      default ->
          throw new RemoteError(ErrorType.NO_SUCH_METHOD, "Unknown method=" + call.getMethod());
    };
  }

  private CompletableFuture<Void> storeReplicas(ProtoReader request) {
    shardBatches.forEach(ByteBuf::clear);
    while (request.hasRemaining()) {
      Replica replica = Replica.readReplica(request);
      for (int remaining = request.readInt(); remaining > 0; remaining--) {
        int nodeIndex = request.readInt();
        if (context.options.nodes().containsNode(nodeIndex)) {
          ByteBuf batch = shardBatches.get(nodeIndex % NodeShard.SHARD_COUNT);
          ProtoWriter.writeVarint(batch, nodeIndex);
          replica.writeReplica(batch);
        }
      }
    }
    List<CompletableFuture<Void>> results = new ArrayList<>();
    for (int shardIndex = 0; shardIndex < NodeShard.SHARD_COUNT; shardIndex++) {
      ByteBuf batch = shardBatches.get(shardIndex);
      if (batch.isReadable()) {
        var records = new ProtoReader(ByteBufUtil.getBytes(batch));
        results.add(shards.get(shardIndex).storeReplicas(records));
      }
    }
    return CompletableFuture.allOf(results.toArray(CompletableFuture<?>[]::new));
  }

  private CompletableFuture<Void> setConditions(ProtoReader request) {
    int firstIndex = request.readInt();
    int count = request.readInt();
    var conditions =
        new NodeConditions(
            request.readVarint(),
            request.readInt(),
            Duration.ofNanos(request.readVarint()),
            request.readVarint());
    return visitRange(firstIndex, count, node -> node.setConditions(conditions));
  }

  private CompletableFuture<Void> visitRange(ProtoReader request, Consumer<SimulatedNode> action) {
    return visitRange(request.readInt(), request.readInt(), action);
  }

  private CompletableFuture<Void> visitRange(
      long firstIndex, int count, Consumer<SimulatedNode> action) {
    long endIndex = firstIndex + count;
    return visitNodes(
        node -> {
          if (node.getIndex() >= firstIndex && node.getIndex() < endIndex) {
            action.accept(node);
          }
        });
  }

  private CompletableFuture<Void> visitNodes(Consumer<SimulatedNode> action) {
    return CompletableFuture.allOf(
        shards.stream()
            .map(shard -> shard.visitNodes(action))
            .toArray(CompletableFuture<?>[]::new));
  }

  private CompletableFuture<List<StoredReplica>> findReplicas(long blockId) {
    Queue<StoredReplica> found = new ConcurrentLinkedQueue<>();
    return visitNodes(
            node -> {
              Replica replica = node.getReplicas().findReplica(blockId);
              if (replica != null) {
                found.add(new StoredReplica(node.getIndex(), node.isRunning(), replica));
              }
            })
        .thenApply(_ -> List.copyOf(found));
  }

  private CompletableFuture<SimulatorStatistics> collectStatistics() {
    var runningNodeCount = new LongAdder();
    var unreportedSessionCount = new LongAdder();
    var pendingChangeCount = new LongAdder();
    var pendingWriteSessionCount = new LongAdder();
    var replicaCount = new LongAdder();
    var queuedCommandCount = new LongAdder();
    var copyingNodeCount = new LongAdder();
    return visitNodes(
            node -> {
              runningNodeCount.add(node.isRunning() ? 1 : 0);
              replicaCount.add(node.getReplicas().getReplicaCount());
              queuedCommandCount.add(node.getQueuedCommandCount());
              copyingNodeCount.add(node.getCopyCount() > 0 ? 1 : 0);
              for (ServerSession session : node.getSessions()) {
                session.collectReply();
                unreportedSessionCount.add(session.isReported() ? 0 : 1);
                pendingChangeCount.add(session.getPendingChangeCount());
                pendingWriteSessionCount.add(session.hasPendingWrite() ? 1 : 0);
              }
            })
        .thenApply(
            _ ->
                new SimulatorStatistics(
                    runningNodeCount.sum(),
                    runningNodeCount.sum() * context.options.addresses().namespaceServers().size(),
                    unreportedSessionCount.sum(),
                    pendingChangeCount.sum(),
                    pendingWriteSessionCount.sum(),
                    replicaCount.sum(),
                    context.fullReportCount.sum(),
                    context.reportedReplicaCount.sum(),
                    context.incrementalReportCount.sum(),
                    context.deletedReplicaCount.sum(),
                    context.transferredReplicaCount.sum(),
                    context.recoveredBlockCount.sum(),
                    context.lateHeartbeatCount.sum(),
                    context.ignoredCommandCount.sum(),
                    queuedCommandCount.sum(),
                    copyingNodeCount.sum(),
                    context.addedSiteReplicaCount.sum()));
  }
}
