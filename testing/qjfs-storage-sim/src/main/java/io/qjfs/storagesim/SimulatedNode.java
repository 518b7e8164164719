package io.qjfs.storagesim;

import io.qjfs.common.StripeLayout;
import io.qjfs.protocol.client.ClientConnection;
import io.qjfs.protocol.client.ClientId;
import io.qjfs.protocol.client.RpcClient;
import io.qjfs.protocol.wire.Protocols;
import io.qjfs.storagesim.site.NodeTopology;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import org.apache.hadoop.hdfs.protocol.proto.DatanodeProtocolProtos.BlockCommandProto;
import org.apache.hadoop.hdfs.protocol.proto.DatanodeProtocolProtos.CommitBlockSynchronizationRequestProto;
import org.apache.hadoop.hdfs.protocol.proto.DatanodeProtocolProtos.DatanodeCommandProto;
import org.apache.hadoop.hdfs.protocol.proto.DatanodeProtocolProtos.ReceivedDeletedBlockInfoProto.BlockStatus;
import org.apache.hadoop.hdfs.protocol.proto.ErasureCodingProtos.BlockECReconstructionInfoProto;
import org.apache.hadoop.hdfs.protocol.proto.HdfsProtos.BlockProto;
import org.apache.hadoop.hdfs.protocol.proto.HdfsProtos.DatanodeIDProto;
import org.apache.hadoop.hdfs.protocol.proto.HdfsProtos.DatanodeInfosProto;
import org.apache.hadoop.hdfs.protocol.proto.HdfsProtos.ErasureCodingPolicyProto;
import org.apache.hadoop.hdfs.protocol.proto.HdfsProtos.ExtendedBlockProto;
import org.apache.hadoop.hdfs.protocol.proto.HdfsServerProtos.NNHAStatusHeartbeatProto;
import org.apache.hadoop.hdfs.protocol.proto.HdfsServerProtos.RecoveringBlockProto;
import org.jspecify.annotations.Nullable;

/** One storage node: its replicas, its choice of the active, and command execution. */
final class SimulatedNode {
  private static final String USER = System.getProperty("user.name");
  private static final int HOSTS_PER_SUBNET = 250;

  private final SimulatorContext context;
  private final NodeShard shard;
  private final int index;
  private final NodeReplicas replicas;
  private final NodeDisks disks;
  private final CommandQueue commands;

  /** Used only while the rate of copies is limited. */
  private final CommandQueue copies;

  private final DatanodeIDProto nodeId;

  /** Empty while the node is stopped. */
  private final List<ServerSession> sessions = new ArrayList<>();

  private @Nullable ServerSession activeSession;
  private long lastActiveTxid;
  private int streamCount;
  private long copyBytesPerSecond = NodeConditions.UNLIMITED;
  private boolean refusesBlocks;

  /** A DataNode draws it at its start, and sends it to every server. */
  private ClientId clientId = ClientId.createRandom();

  SimulatedNode(SimulatorContext context, NodeShard shard, int index) {
    this.context = context;
    this.shard = shard;
    this.index = index;
    replicas = new NodeReplicas(index, context.site);
    disks = new NodeDisks(replicas, context.storageLayout);
    commands = new CommandQueue(shard.getRpcClient().getEventLoop(), this::finishCommands);
    copies = new CommandQueue(shard.getRpcClient().getEventLoop(), () -> {});
    SimulatorOptions.Addresses addresses = context.options.addresses();
    String ipAddress =
        addresses.distinctSources()
            ? "127.1." + index / HOSTS_PER_SUBNET + "." + (1 + index % HOSTS_PER_SUBNET)
            : addresses.control().getAddress().getHostAddress();
    nodeId =
        DatanodeIDProto.newBuilder()
            .setIpAddr(ipAddress)
            .setHostName(context.topology.getHostName(index))
            .setDatanodeUuid(NodeTopology.getUuid(index))
            .setXferPort(context.dataPort)
            .setInfoPort(context.dataPort)
            .setIpcPort(context.dataPort)
            .build();
  }

  int getIndex() {
    return index;
  }

  DatanodeIDProto getNodeId() {
    return nodeId;
  }

  ClientId getClientId() {
    return clientId;
  }

  NodeReplicas getReplicas() {
    return replicas;
  }

  NodeDisks getDisks() {
    return disks;
  }

  int getStreamCount() {
    return streamCount;
  }

  int getQueuedCommandCount() {
    return commands.getSize() + copies.getSize();
  }

  int getCopyCount() {
    return copies.getSize();
  }

  void setConditions(NodeConditions conditions) {
    disks.setFreeBytes(conditions.freeBytes());
    streamCount = conditions.streamCount();
    copyBytesPerSecond = conditions.copyBytesPerSecond();
    commands.setCommandTime(conditions.commandTime());
    updateRefusal();
  }

  /** No incremental report names the lost replicas. */
  void failVolume() {
    for (long blockId : disks.failVolume()) {
      removeReplica(blockId);
    }
    shard.flushLog();
    sessions.forEach(ServerSession::scheduleFullReport);
    sendDueCalls();
  }

  private void updateRefusal() {
    if (refusesBlocks != (!isRunning() || disks.isFull())) {
      refusesBlocks = !refusesBlocks;
      context.setRefusal(index, refusesBlocks);
    }
  }

  List<ServerSession> getSessions() {
    return sessions;
  }

  boolean isRunning() {
    return !sessions.isEmpty();
  }

  boolean isActiveSession(ServerSession session) {
    return session.equals(activeSession);
  }

  void startNode() {
    if (isRunning()) {
      return;
    }
    lastActiveTxid = -1;
    clientId = ClientId.createRandom();
    RpcClient client = shard.getRpcClient();
    for (InetSocketAddress server : context.options.addresses().namespaceServers()) {
      ClientConnection connection = createConnection(client, server);
      sessions.add(
          new ServerSession(context, this, client.getEventLoop(), connection, sessions.size()));
    }
    updateRefusal();
    sendDueCalls();
  }

  ClientConnection createConnection(RpcClient client, InetSocketAddress server) {
    ClientConnection connection = client.newConnection(server, Protocols.DATANODE, USER);
    if (context.options.addresses().distinctSources()) {
      connection.setLocalAddress(new InetSocketAddress(nodeId.getIpAddr(), 0));
    }
    return connection;
  }

  void stopNode() {
    sessions.forEach(ServerSession::close);
    sessions.clear();
    activeSession = null;
    commands.dropCommands();
    copies.dropCommands();
    updateRefusal();
  }

  void reregisterNode() {
    sessions.forEach(ServerSession::registerAfterHeartbeat);
    sendDueCalls();
  }

  void sendDueCalls() {
    sessions.forEach(ServerSession::sendNextCall);
  }

  /** Stores and logs a replica. The caller flushes the log, then calls {@link #sendDueCalls}. */
  void storeReplica(Replica replica) {
    Replica existing = replicas.findReplica(replica.blockId());
    if (isRunning() && (existing == null || replica.canReplace(existing))) {
      countSiteReplica(replica.blockId(), existing == null ? 1 : 0);
      replicas.putReplica(replica);
      shard.getLog().appendPut(index, replica);
      boolean finalized = replica.state() == ReplicaState.FINALIZED;
      addChange(replica, finalized ? BlockStatus.RECEIVED : BlockStatus.RECEIVING);
      updateRefusal();
    }
  }

  void handleHandshake(ServerSession session, NNHAStatusHeartbeatProto.State state) {
    if (activeSession == null && state == NNHAStatusHeartbeatProto.State.ACTIVE) {
      activeSession = session;
    }
  }

  /** Switches to another server only if it claims to be active at a strictly higher txid. */
  void handleHaStatus(ServerSession session, NNHAStatusHeartbeatProto status) {
    if (status.getState() != NNHAStatusHeartbeatProto.State.ACTIVE) {
      if (isActiveSession(session)) {
        activeSession = null;
      }
    } else if (isActiveSession(session) || status.getTxid() > lastActiveTxid) {
      activeSession = session;
      lastActiveTxid = status.getTxid();
    }
  }

  void executeCommand(ServerSession source, DatanodeCommandProto command) {
    if (command.getCmdType() == DatanodeCommandProto.Type.RegisterCommand) {
      source.resetRegistration();
    } else if (!isActiveSession(source)) {
      context.ignoredCommandCount.increment();
    } else if (command.hasBlkCmd()) {
      queueBlockCommands(command.getBlkCmd());
    } else if (command.hasBlkECReconstructionCmd()) {
      for (BlockECReconstructionInfoProto group :
          command.getBlkECReconstructionCmd().getBlockECReconstructioninfoList()) {
        queueCopy(() -> reconstructBlocks(group), group.getBlock().getNumBytes());
      }
    } else if (command.hasRecoveryCmd()) {
      for (RecoveringBlockProto block : command.getRecoveryCmd().getBlocksList()) {
        commands.addCommand(() -> recoverBlock(block));
      }
    }
    commands.startCommands();
    copies.startCommands();
  }

  private void queueBlockCommands(BlockCommandProto command) {
    for (int position = 0; position < command.getBlocksCount(); position++) {
      BlockProto block = command.getBlocks(position);
      switch (command.getAction()) {
        case INVALIDATE -> commands.addCommand(() -> deleteReplica(block));
        case TRANSFER -> {
          DatanodeInfosProto targets = command.getTargets(position);
          queueCopy(() -> transferReplica(block, targets), block.getNumBytes());
        }
        case SHUTDOWN -> {} // A stock DataNode does not implement it either.
      }
    }
  }

  private void queueCopy(Runnable copy, long sizeBytes) {
    if (copyBytesPerSecond == NodeConditions.UNLIMITED) {
      commands.addCommand(copy);
    } else {
      copies.addCommand(copy, 1 + (long) (1e9 * (double) sizeBytes / (double) copyBytesPerSecond));
    }
  }

  private void finishCommands() {
    shard.flushLog();
    updateRefusal();
  }

  private void recoverBlock(RecoveringBlockProto block) {
    shard
        .getPeers()
        .thenCompose(peers -> peers.recoverBlock(block))
        .thenAcceptAsync(this::commitRecovery, shard.getRpcClient().getEventLoop());
  }

  private void commitRecovery(CommitBlockSynchronizationRequestProto request) {
    if (activeSession != null) {
      activeSession.commitRecovery(request).thenRun(context.recoveredBlockCount::increment);
    }
  }

  private void deleteReplica(BlockProto block) {
    Replica replica = findReplica(block);
    if (replica != null) {
      removeReplica(replica.blockId());
      addChange(replica, BlockStatus.DELETED);
      context.deletedReplicaCount.increment();
    }
  }

  private void removeReplica(long blockId) {
    replicas.removeReplica(blockId);
    shard.getLog().appendRemove(index, blockId);
    countSiteReplica(blockId, -1);
  }

  private void countSiteReplica(long blockId, int delta) {
    if (context.site != null && context.site.getBlocks().findRank(blockId) >= 0) {
      context.addedSiteReplicaCount.add(delta);
    }
  }

  private void transferReplica(BlockProto block, DatanodeInfosProto targetInfos) {
    Replica replica = findReplica(block);
    if (replica != null
        && replica.state() == ReplicaState.FINALIZED
        && replica.length() >= block.getNumBytes()) {
      int[] targets = parseNodeIndexes(targetInfos);
      shard.getPeers().thenAccept(peers -> peers.transferReplica(replica, targets));
      context.transferredReplicaCount.add(targets.length);
    }
  }

  /**
   * As a DataNode does, gives each target the next internal block with bytes that has no source. It
   * does not ask the sources whether they have their blocks.
   */
  private void reconstructBlocks(BlockECReconstructionInfoProto command) {
    ErasureCodingPolicyProto policy = command.getEcPolicy();
    // The codec does not affect the lengths.
    var layout =
        new StripeLayout(
            StripeLayout.Codec.RS,
            policy.getSchema().getDataUnits(),
            policy.getSchema().getParityUnits(),
            policy.getCellSize());
    ExtendedBlockProto group = command.getBlock();
    var sourceIndexes = new BitSet();
    command.getLiveBlockIndices().forEach(sourceIndexes::set);
    if (sourceIndexes.cardinality() < layout.countDataBlocks(group.getNumBytes())) {
      return;
    }
    int[] targets = parseNodeIndexes(command.getTargetDnInfos());
    int targetCount = 0;
    for (int i = 0; i < layout.getTotalUnits() && targetCount < targets.length; i++) {
      long length = layout.getInternalBlockLength(group.getNumBytes(), i);
      if (length > 0 && !sourceIndexes.get(i)) {
        var replica =
            new Replica(
                group.getBlockId() + i, group.getGenerationStamp(), length, ReplicaState.FINALIZED);
        int[] target = {targets[targetCount++]};
        shard.getPeers().thenAccept(peers -> peers.transferReplica(replica, target));
      }
    }
    context.transferredReplicaCount.add(targetCount);
  }

  private static int[] parseNodeIndexes(DatanodeInfosProto nodes) {
    return nodes.getDatanodesList().stream()
        .mapToInt(node -> NodeTopology.parseNodeIndex(node.getId().getDatanodeUuid()))
        .toArray();
  }

  /** Returns the replica with the ID and the generation stamp of {@code block}. */
  private @Nullable Replica findReplica(BlockProto block) {
    Replica replica = replicas.findReplica(block.getBlockId());
    return replica != null && replica.generationStamp() == block.getGenStamp() ? replica : null;
  }

  private void addChange(Replica replica, BlockStatus status) {
    for (ServerSession session : sessions) {
      session.addChange(replica, status);
    }
  }
}
