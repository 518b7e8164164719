package io.qjfs.blocks;

import static org.assertj.core.api.Assertions.assertThat;

import io.qjfs.blocks.TestNode.StoredReplica;
import io.qjfs.blocks.format.BlockIds;
import io.qjfs.blocks.node.NodeKeys;
import io.qjfs.blocks.policy.PlacementHints;
import io.qjfs.blocks.wire.InternalIds;
import io.qjfs.blocks.wire.ReplicaState;
import io.qjfs.common.StripeLayout;
import io.qjfs.protocol.wire.RemoteError;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import org.apache.hadoop.hdfs.protocol.proto.DatanodeProtocolProtos.BlockCommandProto;
import org.apache.hadoop.hdfs.protocol.proto.DatanodeProtocolProtos.DatanodeCommandProto;
import org.apache.hadoop.hdfs.protocol.proto.ErasureCodingProtos.BlockECReconstructionInfoProto;
import org.apache.hadoop.hdfs.protocol.proto.HdfsProtos.DatanodeInfoProto;
import org.apache.hadoop.hdfs.protocol.proto.HdfsServerProtos.RecoveringBlockProto;

/** An active server with block groups, and nodes that execute its commands at once. */
public final class TestGroupCluster implements AutoCloseable {
  public static final long MIB = 1 << 20;
  public static final int DEAD_SECONDS = 40;

  public final TestServer server =
      new TestServer(
              options ->
                  options
                      .setDeadTimeout(Duration.ofSeconds(DEAD_SECONDS))
                      .setMinChecksumReplicas(0))
          .finishEmptyLoad();
  public final List<TestNode> runningNodes = new ArrayList<>();
  public final List<TestGroup> groups = new ArrayList<>();

  /** The groups of the reconstruction commands, in the order in which they were sent. */
  public final List<TestGroup> reconstructedGroups = new ArrayList<>();

  public int copyCount;
  public int deletionCount;
  public boolean executesReconstructions = true;
  public BiConsumer<TestNode, RecoveringBlockProto> recoveryHandler = (_, _) -> {};

  public TestGroupCluster() {
    server.becomeActive(1);
  }

  public void startNodes(List<TestNode> nodes) {
    runningNodes.addAll(nodes);
    server.joinNodes(nodes);
    server.journalRoster();
    server.advanceSeconds(1);
  }

  public TestNode getNode(long key) {
    return runningNodes.stream().filter(node -> node.key == key).findAny().orElseThrow();
  }

  private TestNode getNode(DatanodeInfoProto info) {
    return getNode(NodeKeys.computeKey(info.getId().getDatanodeUuid()));
  }

  public long[] chooseTargets(StripeLayout layout) throws RemoteError {
    return server.manager.chooseGroupTargets(
        layout, MIB, TestServer.LOOPBACK, new long[0], PlacementHints.NONE);
  }

  public TestGroup openGroup(StripeLayout layout, long length, long[] targetKeys) {
    var group = new TestGroup(BlockIds.FIRST_ID + groups.size(), layout, length);
    groups.add(group);
    group.addOpenGroup(server, targetKeys);
    return group;
  }

  public TestGroup writeGroup(StripeLayout layout, long length) throws RemoteError {
    return writeGroup(layout, length, chooseTargets(layout));
  }

  public TestGroup writeGroup(StripeLayout layout, long length, long[] targetKeys) {
    TestGroup group = openGroup(layout, length, targetKeys);
    group.listIndexes().stream()
        .filter(index -> index < targetKeys.length)
        .forEach(index -> storeReplica(getNode(targetKeys[index]), group.createReplica(index)));
    group.completeGroup(server);
    return group;
  }

  public void storeReplica(TestNode node, StoredReplica replica) {
    assertThat(server.sendIncrementalReport(node, node.storeReplica(replica)).error).isNull();
  }

  public List<TestNode> findHolders(TestGroup group, int index) {
    return runningNodes.stream()
        .filter(node -> node.replicas.containsKey(group.getInternalId(index)))
        .toList();
  }

  /** Asserts that each internal block has one replica, on its own node, which readers get. */
  public void assertHealthy(TestGroup group) {
    Map<Integer, String> holders = new HashMap<>();
    for (int index : group.listIndexes()) {
      assertThat(findHolders(group, index)).as("holders of index=%d", index).hasSize(1);
      holders.put(index, findHolders(group, index).getFirst().uuid);
    }
    assertThat(holders.values()).doesNotHaveDuplicates();
    assertThat(group.getLocations(server)).isEqualTo(holders);
  }

  public void runSeconds(int seconds) {
    for (int second = 0; second < seconds; second++) {
      server.advanceSeconds(1);
      for (TestNode node : runningNodes) {
        server
            .sendHeartbeat(node, false)
            .getCmdsList()
            .forEach(command -> executeCommand(node, command));
      }
    }
  }

  private void executeCommand(TestNode node, DatanodeCommandProto command) {
    if (command.hasRegisterCmd()) {
      server.joinNodes(List.of(node));
    }
    command.getRecoveryCmd().getBlocksList().forEach(block -> recoveryHandler.accept(node, block));
    command
        .getBlkECReconstructionCmd()
        .getBlockECReconstructioninfoList()
        .forEach(this::reconstructBlocks);
    BlockCommandProto blocks = command.getBlkCmd();
    for (int i = 0; i < blocks.getBlocksCount(); i++) {
      StoredReplica replica = node.replicas.get(blocks.getBlocks(i).getBlockId());
      if (replica == null || replica.generationStamp() != blocks.getBlocks(i).getGenStamp()) {
        continue;
      }
      if (blocks.getAction() == BlockCommandProto.Action.INVALIDATE) {
        deletionCount++;
        node.replicas.remove(replica.blockId());
        server.sendIncrementalReport(node, replica.withState(ReplicaState.DELETED));
      } else {
        copyCount++;
        assertThat(blocks.getBlocks(i).getNumBytes()).isEqualTo(replica.length());
        blocks
            .getTargets(i)
            .getDatanodesList()
            .forEach(info -> storeReplica(getNode(info), replica));
      }
    }
  }

  private void reconstructBlocks(BlockECReconstructionInfoProto command) {
    long groupId = InternalIds.getRowId(command.getBlock().getBlockId());
    TestGroup group = groups.get((int) (groupId - BlockIds.FIRST_ID));
    reconstructedGroups.add(group);
    if (executesReconstructions) {
      group
          .reconstructBlocks(
              command,
              (uuid, id) ->
                  runningNodes.stream()
                      .anyMatch(node -> node.uuid.equals(uuid) && node.replicas.containsKey(id)))
          .forEach(
              (uuid, index) ->
                  storeReplica(getNode(NodeKeys.computeKey(uuid)), group.createReplica(index)));
    }
  }

  @Override
  public void close() {
    server.close();
  }
}
