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
import io.qjfs.common.Epochs;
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
  /** Nodes obey the active with the highest txid, so the epoch takes its high bits. */
  private static final int EPOCH_SHIFT = 32;

  private final BlockOptions options;
  private final ServiceClock clock;
  private final BlockPool pool;
  private final NodeRegistry registry;
  private final CurrentIndex index;
  private final IndexLifecycle lifecycle;
  private final OrphanedReplicas orphans;
  private final ReportLeases leases;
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
      requestRegistration(call, registry.findOrAddNode(NodeKeys.computeKey(uuid)), epoch);
      return;
    }
    recordHeartbeat(node, request);
    if (active != null
        && !node.getReports().hasReported()
        && active.recoveries().hasQueuedCommands(node)) {
      leases.prioritizeNode(node);
    }
    if (!request.getRequestFullBlockReportLease() && tryRequestReport(node)) {
      requestRegistration(call, node, epoch);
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
    }
    if (active == null || commands.isEmpty()) {
      sendHeartbeatReply(call, epoch, leaseId, _ -> {});
      return;
    }
    active
        .confirmer()
        .confirmEpoch()
        .whenCompleteAsync(
            (_, failure) -> {
              if (failure == null) {
                sendHeartbeatReply(call, epoch, leaseId, commands::writeCommands);
              } else {
                sendHeartbeatReply(call, StorageNode.NO_EPOCH, 0, _ -> {});
              }
            },
            eventLoop);
  }

  private void requestRegistration(RpcCall call, @Nullable StorageNode node, long epoch) {
    boolean isDue = node == null || node.getRegisterBackoff().trySendCommand();
    sendHeartbeatReply(call, epoch, 0, isDue ? NodeCommands::writeRegisterCommand : _ -> {});
  }

  private void recordHeartbeat(StorageNode node, HeartbeatRequestProto request) throws RemoteError {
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
      RpcCall call, long epoch, long leaseId, Consumer<ByteBuf> commandWriter) {
    boolean isActive = epoch != StorageNode.NO_EPOCH;
    // Increases with the epoch. The shift would overflow after a rollback.
    long shiftedPart = Math.min(epoch, Epochs.getFirstEpoch(1));
    long txid = (shiftedPart << EPOCH_SHIFT) + (epoch - shiftedPart);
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
