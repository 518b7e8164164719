package io.qjfs.blocks.datanode;

import io.netty.buffer.ByteBuf;
import io.qjfs.blocks.config.BlockOptions;
import io.qjfs.blocks.config.BlockPool;
import io.qjfs.blocks.config.ServiceClock;
import io.qjfs.blocks.event.CurrentIndex;
import io.qjfs.blocks.index.IndexLifecycle;
import io.qjfs.blocks.node.NodeKeys;
import io.qjfs.blocks.node.NodeRegistry;
import io.qjfs.blocks.node.NodeReportState;
import io.qjfs.blocks.node.NodeUsage;
import io.qjfs.blocks.node.StorageNode;
import io.qjfs.blocks.policy.OrphanedReplicas;
import io.qjfs.blocks.repair.ActiveEpoch;
import io.qjfs.blocks.repair.NodeCommands;
import io.qjfs.blocks.report.ReplicaUpdater;
import io.qjfs.blocks.report.ReportLeases;
import io.qjfs.blocks.token.BlockTokens;
import io.qjfs.protocol.RpcCall;
import io.qjfs.protocol.wire.ProtoMessages;
import io.qjfs.protocol.wire.RemoteError;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.apache.hadoop.hdfs.protocol.proto.DatanodeProtocolProtos.HeartbeatRequestProto;
import org.apache.hadoop.hdfs.protocol.proto.DatanodeProtocolProtos.HeartbeatResponseProto;
import org.apache.hadoop.hdfs.protocol.proto.HdfsServerProtos.NNHAStatusHeartbeatProto;
import org.jspecify.annotations.Nullable;

/** Answers heartbeats with the role, a report lease and commands. Callable from any event loop. */
public final class HeartbeatHandler {
  /** The txid of a standby. */
  private static final long NO_CLAIM = -1;

  private final BlockOptions options;
  private final ServiceClock clock;
  private final BlockPool pool;
  private final NodeRegistry registry;
  private final CurrentIndex index;
  private final IndexLifecycle lifecycle;
  private final OrphanedReplicas orphans;
  private final ReportLeases leases;
  private final ClaimTxids txids;
  private final ReplicaUpdater updater;
  private final Supplier<@Nullable ActiveEpoch> activeEpoch;

  public HeartbeatHandler(
      BlockOptions options,
      ServiceClock clock,
      BlockPool pool,
      NodeRegistry registry,
      CurrentIndex index,
      IndexLifecycle lifecycle,
      OrphanedReplicas orphans,
      ReportLeases leases,
      ClaimTxids txids,
      ReplicaUpdater updater,
      Supplier<@Nullable ActiveEpoch> activeEpoch) {
    this.options = options;
    this.clock = clock;
    this.pool = pool;
    this.registry = registry;
    this.index = index;
    this.lifecycle = lifecycle;
    this.orphans = orphans;
    this.leases = leases;
    this.txids = txids;
    this.updater = updater;
    this.activeEpoch = activeEpoch;
  }

  void handleHeartbeat(RpcCall call, HeartbeatRequestProto request, Executor eventLoop)
      throws RemoteError {
    ActiveEpoch active = activeEpoch.get();
    long epoch = ActiveEpoch.getEpoch(active);
    String uuid = request.getRegistration().getDatanodeID().getDatanodeUuid();
    StorageNode node = registry.findLiveNode(uuid, call);
    if (node == null) {
      StorageNode unregistered = registry.findOrAddNode(NodeKeys.computeKey(uuid));
      requestRegistration(call, unregistered, claimNode(unregistered, epoch));
      return;
    }
    recordHeartbeat(node, request);
    node.getConnection().recordHeartbeat(call.getConnection());
    long txid = claimNode(node, epoch);
    if (active != null
        && !node.getReports().hasReported()
        && active.recoveries().hasQueuedCommands(node)) {
      leases.prioritizeNode(node);
    }
    if (!request.getRequestFullBlockReportLease() && tryRequestReport(node)) {
      requestRegistration(call, node, txid);
      return;
    }

    // A report can detect omissions only after the scan has removed those of the previous report.
    long leaseId =
        request.getRequestFullBlockReportLease()
                && lifecycle.isLoaded()
                && node.getOmittedReplicaCount() == 0
            ? leases.grantLease(node, epoch)
            : 0;
    NodeCommands commands = new NodeCommands(pool);
    if (active != null) {
      index.applyQueuedChanges();
      active.collectCommands(node, request.getXmitsInProgress(), commands);
      commands.setBalancerBandwidth(
          pool.getBalancerBandwidth().takeUpdate(call.getConnection(), epoch));
    }
    if (active == null || commands.isEmpty()) {
      sendHeartbeatReply(call, txid, leaseId, _ -> {});
      return;
    }
    active
        .confirmer()
        .confirmEpoch()
        .whenCompleteAsync(
            (_, failure) -> {
              if (failure == null) {
                sendHeartbeatReply(call, txid, leaseId, commands::writeCommands);
              } else {
                sendHeartbeatReply(call, NO_CLAIM, 0, _ -> {});
              }
            },
            eventLoop);
  }

  /** Returns the txid of the reply. */
  private long claimNode(@Nullable StorageNode node, long epoch) {
    return epoch == StorageNode.NO_EPOCH
        ? NO_CLAIM
        : txids.computeTxid(
            epoch, node == null ? 0 : node.getConnection().advanceClaimIndex(epoch));
  }

  private void requestRegistration(RpcCall call, @Nullable StorageNode node, long txid) {
    boolean isDue = node == null || node.getRegisterBackoff().trySendCommand();
    sendHeartbeatReply(call, txid, 0, isDue ? NodeCommands::writeRegisterCommand : _ -> {});
  }

  /** A node sends lifelines while its thread for heartbeats and reports is blocked. */
  void handleLifeline(RpcCall call, HeartbeatRequestProto request) {
    StorageNode node =
        registry.findLiveNode(request.getRegistration().getDatanodeID().getDatanodeUuid(), call);
    if (node != null) {
      node.setLastLifelineMillis(clock.getTimeMillis());
    }
    call.sendEmptyReply();
  }

  private void recordHeartbeat(StorageNode node, HeartbeatRequestProto request) throws RemoteError {
    if (request.getXmitsInProgress() <= 0) {
      node.setTransferIdleMillis(clock.getTimeMillis());
    }
    NodeUsage usage = NodeUsage.fromHeartbeat(request, registry.getNodes().size());
    if (usage.hasLostStorage(node.getUsage())) {
      node.getReports().recordStorageLoss();
    }
    if (node.getOverdueCommands().takeReportRequest()) {
      node.getReports().requireReport();
    }
    node.setUsage(usage);
    node.getReports().recordHeartbeat();
    node.getHeartbeats().recordArrival(clock.getTimeMillis(), options);
    registry.recordContact(node);
  }

  private boolean tryRequestReport(StorageNode node) {
    NodeReportState reports = node.getReports();
    // While the queues are still full, the report would overflow them again.
    return reports.isReportRequired()
        && reports.isTracked()
        && orphans.getReplicaCount() <= options.maxQueuedDeletions() / 2
        && updater.getDeferredCount() <= options.maxDeferredReplicas() / 2
        && leases.tryRequestReport(node);
  }

  private void sendHeartbeatReply(
      RpcCall call, long txid, long leaseId, Consumer<ByteBuf> commandWriter) {
    boolean isActive = txid != NO_CLAIM;
    NNHAStatusHeartbeatProto.Builder status =
        NNHAStatusHeartbeatProto.newBuilder()
            .setState(
                isActive
                    ? NNHAStatusHeartbeatProto.State.ACTIVE
                    : NNHAStatusHeartbeatProto.State.STANDBY)
            .setTxid(isActive ? txid : 0);
    ByteBuf reply = call.beginReply();
    BlockTokens tokens = pool.findTokens();
    if (tokens != null) {
      NodeCommands.writeKeyUpdate(reply, tokens.takeKeyUpdate(call.getConnection()));
    }
    commandWriter.accept(reply);
    ProtoMessages.writeMessage(
        reply,
        HeartbeatResponseProto.newBuilder()
            .setHaStatus(status)
            .setFullBlockReportLeaseId(leaseId)
            .build());
    call.sendReply();
  }
}
