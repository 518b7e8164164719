package io.qjfs.simulation.namespace;

import static io.qjfs.simulation.environment.SimulationEnvironment.MILLISECOND;
import static io.qjfs.simulation.environment.SimulationEnvironment.SECOND;

import io.qjfs.common.StripeLayout;
import io.qjfs.simulation.cluster.NamespaceNode;
import io.qjfs.simulation.environment.SimulationEnvironment;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.apache.hadoop.hdfs.protocol.proto.DatanodeProtocolProtos.BlockCommandProto;
import org.apache.hadoop.hdfs.protocol.proto.DatanodeProtocolProtos.ReceivedDeletedBlockInfoProto;
import org.apache.hadoop.hdfs.protocol.proto.ErasureCodingProtos.BlockECReconstructionInfoProto;
import org.apache.hadoop.hdfs.protocol.proto.HdfsProtos.BlockProto;
import org.apache.hadoop.hdfs.protocol.proto.HdfsProtos.DatanodeInfoProto;
import org.apache.hadoop.hdfs.protocol.proto.HdfsServerProtos.NNHAStatusHeartbeatProto;
import org.apache.hadoop.thirdparty.protobuf.ByteString;
import org.jspecify.annotations.Nullable;

/** Holds replicas, and chooses the active whose commands it obeys as Hadoop's DataNode does. */
final class SimulatedStorageNode {
  private static final double SLOW_DISK_PROBABILITY = 0.2;

  private final NamespaceWorkload workload;
  private final SimulationEnvironment environment;
  private final String id;
  private final Map<Long, BlockProto> replicas = new TreeMap<>();

  /** The block ID of each deletion that waits for the disk. */
  private final List<Long> acceptedDeletions = new ArrayList<>();

  private final List<StorageSession> sessions = new ArrayList<>();
  private @Nullable StorageSession activeSession;
  private long activeTxid = -1;

  SimulatedStorageNode(NamespaceWorkload workload, String id) {
    this.workload = workload;
    this.environment = workload.environment;
    this.id = id;
  }

  /** Starts or restarts the node, which keeps its replicas and forgets the active. */
  void restart() {
    sessions.forEach(StorageSession::stop);
    sessions.clear();
    activeSession = null;
    activeTxid = -1;
    RpcHost host = new RpcHost(workload, id);
    for (NamespaceNode server : workload.cluster.getNamespaceNodes()) {
      sessions.add(new StorageSession(environment, this, host, server));
      sessions.getLast().runNextCall();
    }
  }

  boolean hasFaults() {
    return workload.hasStorageFaults();
  }

  String getId() {
    return id;
  }

  Map<Long, BlockProto> getReplicas() {
    return replicas;
  }

  boolean retainsReplica(long blockId) {
    return replicas.containsKey(blockId) && !acceptedDeletions.contains(blockId);
  }

  void storeReplica(BlockProto block) {
    if (replicas.putIfAbsent(block.getBlockId(), block) == null) {
      reportReplica(block, ReceivedDeletedBlockInfoProto.BlockStatus.RECEIVED);
    }
  }

  void updateActive(StorageSession session, NNHAStatusHeartbeatProto status) {
    if (status.getState() != NNHAStatusHeartbeatProto.State.ACTIVE) {
      activeSession = session.equals(activeSession) ? null : activeSession;
    } else if (session.equals(activeSession) || status.getTxid() > activeTxid) {
      activeSession = session;
      activeTxid = status.getTxid();
    }
  }

  /** The sender's role counts at execution, not at the arrival of the command. */
  void executeCommand(StorageSession sender, BlockCommandProto command) {
    if (!sender.equals(activeSession)) {
      environment.countPath("storage.command_ignored");
      return;
    }
    for (int index = 0; index < command.getBlocksCount(); index++) {
      BlockProto replica = replicas.get(command.getBlocks(index).getBlockId());
      if (replica != null && command.getAction() == BlockCommandProto.Action.INVALIDATE) {
        acceptDeletion(replica);
      } else if (replica != null) {
        for (DatanodeInfoProto target : command.getTargets(index).getDatanodesList()) {
          environment.countPath("storage.replica_transferred");
          environment.schedule(
              environment.drawLogUniform(MILLISECOND, SECOND),
              () -> workload.getStorageNode(target).storeReplica(replica));
        }
      }
    }
  }

  /** The targets get the missing internal blocks in the order of their indexes. */
  void reconstructBlocks(StorageSession sender, BlockECReconstructionInfoProto task) {
    StripeLayout layout = StripedWriterClient.LAYOUT;
    ByteString liveIndexes = task.getLiveBlockIndices();
    long readableCount =
        IntStream.range(0, liveIndexes.size())
            .filter(
                source ->
                    workload
                        .getStorageNode(task.getSourceDnInfos().getDatanodes(source))
                        .replicas
                        .containsKey(task.getBlock().getBlockId() + liveIndexes.byteAt(source)))
            .map(liveIndexes::byteAt)
            .distinct()
            .count();
    if (!sender.equals(activeSession) || readableCount < layout.dataUnits()) {
      return;
    }
    String omittedIndexes =
        liveIndexes.concat(task.getExcludeReconstructedIndices()).toStringUtf8();
    Iterator<DatanodeInfoProto> targets = task.getTargetDnInfos().getDatanodesList().iterator();
    for (int index = 0; index < layout.getTotalUnits() && targets.hasNext(); index++) {
      if (omittedIndexes.indexOf(index) < 0) {
        SimulatedStorageNode target = workload.getStorageNode(targets.next());
        BlockProto block = StripedWriterClient.buildInternalBlock(task.getBlock(), index);
        environment.countPath("storage.internal_block_reconstructed");
        environment.schedule(
            environment.drawLogUniform(MILLISECOND, SECOND), () -> target.storeReplica(block));
      }
    }
  }

  /** Reports list the replica until the disk has deleted it, whichever server is active then. */
  private void acceptDeletion(BlockProto block) {
    long blockId = block.getBlockId();
    acceptedDeletions.add(blockId);
    workload
        .invariants
        .storageFencing()
        .checkDeletion(id, blockId, workload.countRetainedReplicas(blockId));
    if (environment.drawBoolean(SLOW_DISK_PROBABILITY)) {
      environment.schedule(
          environment.getRandom().nextLong(8 * SECOND), () -> deleteReplica(block));
    } else {
      deleteReplica(block);
    }
  }

  private void deleteReplica(BlockProto block) {
    long blockId = block.getBlockId();
    acceptedDeletions.remove(Long.valueOf(blockId));
    if (replicas.remove(blockId) == null) {
      return;
    }
    environment.countPath("storage.replica_deleted");
    reportReplica(block, ReceivedDeletedBlockInfoProto.BlockStatus.DELETED);
  }

  private void reportReplica(BlockProto block, ReceivedDeletedBlockInfoProto.BlockStatus status) {
    environment.trace(() -> "%s has %s blockId=%d".formatted(id, status, block.getBlockId()));
    var change =
        ReceivedDeletedBlockInfoProto.newBuilder().setBlock(block).setStatus(status).build();
    sessions.forEach(session -> session.addChange(change));
  }
}
