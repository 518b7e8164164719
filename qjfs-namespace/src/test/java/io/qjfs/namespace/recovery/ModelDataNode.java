package io.qjfs.namespace.recovery;

import static org.assertj.core.api.Assertions.assertThat;

import io.qjfs.namespace.recovery.ModelReplica.State;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Function;
import org.apache.hadoop.hdfs.protocol.proto.DatanodeProtocolProtos.BlockCommandProto;
import org.apache.hadoop.hdfs.protocol.proto.DatanodeProtocolProtos.CommitBlockSynchronizationRequestProto;
import org.apache.hadoop.hdfs.protocol.proto.DatanodeProtocolProtos.DatanodeCommandProto;
import org.apache.hadoop.hdfs.protocol.proto.DatanodeProtocolProtos.HeartbeatResponseProto;
import org.apache.hadoop.hdfs.protocol.proto.DatanodeProtocolProtos.ReceivedDeletedBlockInfoProto.BlockStatus;
import org.apache.hadoop.hdfs.protocol.proto.HdfsProtos.BlockProto;
import org.apache.hadoop.hdfs.protocol.proto.HdfsProtos.DatanodeIDProto;
import org.apache.hadoop.hdfs.protocol.proto.HdfsProtos.DatanodeInfoProto;
import org.apache.hadoop.hdfs.protocol.proto.HdfsProtos.ExtendedBlockProto;
import org.apache.hadoop.hdfs.protocol.proto.HdfsServerProtos.NNHAStatusHeartbeatProto;
import org.apache.hadoop.hdfs.protocol.proto.HdfsServerProtos.RecoveringBlockProto;

/** A storage node that reports replicas and executes commands as an Apache DataNode does. */
final class ModelDataNode {
  static final String CLUSTER_ID = "test";
  static final int HEARTBEAT_MILLIS = 3000;

  enum Status {
    RUNNING,
    FROZEN,
    STOPPED
  }

  private record QueuedCommand(DatanodeCommandProto command, long dueMillis) {}

  final Map<Long, ModelReplica> replicas = new TreeMap<>();
  Status status = Status.RUNNING;
  long commandDelayMillis;
  boolean losesRecoveryResults;
  boolean delaysFullReport;
  boolean delaysIncrementalReports;
  int restartCount;
  String hostName;

  /** A DataNode serves no client before it has registered. */
  boolean isStarting;

  private final String name;
  private final Function<DatanodeInfoProto, ModelDataNode> peers;
  private final Map<ModelServer, ModelSession> sessions = new LinkedHashMap<>();
  private final List<QueuedCommand> commands = new ArrayList<>();
  private ModelServer activeServer;
  private int diskNumber;
  private long nextHeartbeatMillis;

  ModelDataNode(
      String hostName,
      long firstHeartbeatMillis,
      Function<DatanodeInfoProto, ModelDataNode> peers) {
    name = hostName;
    this.hostName = hostName;
    this.peers = peers;
    nextHeartbeatMillis = firstHeartbeatMillis;
  }

  DatanodeIDProto getId() {
    return DatanodeIDProto.newBuilder()
        .setIpAddr("127.0.0.1")
        .setHostName(hostName)
        .setDatanodeUuid(name + "-" + diskNumber)
        .setXferPort(1)
        .setInfoPort(2)
        .setIpcPort(3)
        .build();
  }

  void stopProcess() {
    status = Status.STOPPED;
    restartCount++;
    sessions.clear();
    commands.clear();
    for (ModelReplica replica : replicas.values()) {
      replica.recoveryId = 0;
      if (replica.state == State.BEING_WRITTEN) {
        replica.state = State.AWAITING_RECOVERY;
      }
    }
  }

  /** Stops the node, which returns without replicas and with a new UUID. */
  void replaceDisk() {
    stopProcess();
    replicas.clear();
    diskNumber++;
  }

  /** Removes the tail of a replica on a stopped node. */
  void shortenReplica(long blockId, long length) {
    ModelReplica replica = replicas.get(blockId);
    replica.length = length;
    replica.survivingLength = Math.min(replica.survivingLength, length);
  }

  boolean hasQueuedDeletion() {
    return commands.stream()
        .anyMatch(
            queued ->
                queued.command().getBlkCmd().getAction() == BlockCommandProto.Action.INVALIDATE);
  }

  void reportChange(long blockId, BlockStatus change) {
    sessions.values().forEach(session -> session.addChange(blockId, replicas.get(blockId), change));
  }

  void runStep(List<ModelServer> servers, long nowMillis) {
    if (status != Status.RUNNING) {
      return;
    }
    sessions.keySet().retainAll(servers);
    if (!delaysIncrementalReports) {
      sessions.values().forEach(ModelSession::sendChanges);
    }
    for (QueuedCommand queued : List.copyOf(commands)) {
      if (queued.dueMillis() <= nowMillis) {
        commands.remove(queued);
        executeCommand(queued.command());
      }
    }
    if (nowMillis >= nextHeartbeatMillis) {
      nextHeartbeatMillis = nowMillis + HEARTBEAT_MILLIS;
      servers.forEach(server -> sendHeartbeat(server, nowMillis));
      isStarting = false;
    }
  }

  private void sendHeartbeat(ModelServer server, long nowMillis) {
    HeartbeatResponseProto reply =
        sessions
            .computeIfAbsent(server, _ -> new ModelSession(server, getId(), restartCount))
            .sendHeartbeat(replicas, delaysFullReport);
    if (reply.getHaStatus().getState() == NNHAStatusHeartbeatProto.State.ACTIVE) {
      activeServer = server;
      for (DatanodeCommandProto command : reply.getCmdsList()) {
        commands.add(new QueuedCommand(command, nowMillis + commandDelayMillis));
      }
    }
  }

  private void executeCommand(DatanodeCommandProto command) {
    command.getRecoveryCmd().getBlocksList().forEach(this::recoverBlock);
    BlockCommandProto blockCommand = command.getBlkCmd();
    for (int index = 0; index < blockCommand.getBlocksCount(); index++) {
      BlockProto block = blockCommand.getBlocks(index);
      ModelReplica replica = replicas.get(block.getBlockId());
      if (replica == null || replica.generationStamp != block.getGenStamp()) {
        continue;
      }
      if (blockCommand.getAction() == BlockCommandProto.Action.INVALIDATE) {
        reportChange(block.getBlockId(), BlockStatus.DELETED);
        replicas.remove(block.getBlockId());
      } else if (replica.state == State.FINALIZED) {
        for (DatanodeInfoProto target : blockCommand.getTargets(index).getDatanodesList()) {
          peers.apply(target).receiveCopy(block.getBlockId(), replica);
        }
      }
    }
  }

  void receiveCopy(long blockId, ModelReplica source) {
    if (status == Status.RUNNING && !replicas.containsKey(blockId)) {
      replicas.put(blockId, new ModelReplica(source.state, source.generationStamp, source.length));
      reportChange(blockId, BlockStatus.RECEIVED);
    }
  }

  /** After a failure, a DataNode sends no result. */
  private void recoverBlock(RecoveringBlockProto command) {
    assertThat(command.getBlock().getLocsList().stream().map(peers))
        .as("locations of a recovery; a DataNode waits 60 s for each silent peer")
        .containsExactly(this);
    ExtendedBlockProto block = command.getBlock().getB();
    ModelReplica replica = replicas.get(block.getBlockId());
    if (replica != null
        && !replica.tryBeginRecovery(block.getGenerationStamp(), command.getNewGenStamp())) {
      return;
    }
    var result =
        CommitBlockSynchronizationRequestProto.newBuilder()
            .setBlock(block)
            .setNewGenStamp(command.getNewGenStamp())
            .setNewLength(0)
            .setCloseFile(true)
            .setDeleteBlock(replica == null || replica.length == 0);
    BlockProto truncated = command.getTruncateBlock();
    if (!result.getDeleteBlock()
        && command.hasTruncateBlock()
        && truncated.getBlockId() != block.getBlockId()) {
      replica.recoveryId = 0;
      if (replica.length < truncated.getNumBytes()) {
        return;
      }
      replicas.put(
          truncated.getBlockId(),
          new ModelReplica(State.FINALIZED, command.getNewGenStamp(), truncated.getNumBytes()));
      reportChange(truncated.getBlockId(), BlockStatus.RECEIVED);
      result.setNewLength(truncated.getNumBytes()).addNewTaragets(getId());
    } else if (!result.getDeleteBlock()) {
      if (!replica.tryFinishRecovery(
          command.hasTruncateBlock() ? command.getTruncateBlock().getNumBytes() : replica.length)) {
        return;
      }
      reportChange(block.getBlockId(), BlockStatus.RECEIVED);
      result.setNewLength(replica.length).addNewTaragets(getId());
    }
    if (!losesRecoveryResults && sessions.containsKey(activeServer)) {
      activeServer.sendStorageCall("commitBlockSynchronization", result);
    }
  }
}
