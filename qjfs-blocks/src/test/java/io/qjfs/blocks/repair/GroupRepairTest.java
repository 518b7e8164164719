package io.qjfs.blocks.repair;

import static io.qjfs.blocks.TestGroupCluster.MIB;
import static io.qjfs.common.StripeLayout.RS_3_2;
import static io.qjfs.common.StripeLayout.RS_6_3;
import static io.qjfs.common.StripeLayout.XOR_2_1;
import static io.qjfs.store.inode.NamespaceView.INITIAL_GENERATION_STAMP;
import static org.assertj.core.api.Assertions.assertThat;

import io.qjfs.blocks.TestGroup;
import io.qjfs.blocks.TestGroupCluster;
import io.qjfs.blocks.TestNode;
import io.qjfs.blocks.TestServer;
import io.qjfs.blocks.config.BlockOptions;
import io.qjfs.blocks.node.NodeRoster;
import io.qjfs.common.StripeLayout;
import io.qjfs.protocol.wire.RemoteError;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.apache.hadoop.hdfs.protocol.proto.HdfsServerProtos.BlockWithLocationsProto;
import org.apache.hadoop.hdfs.protocol.proto.NamenodeProtocolProtos.GetBlocksRequestProto;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class GroupRepairTest {
  private static final int REPAIR_SECONDS = TestGroupCluster.DEAD_SECONDS + 30;

  @AutoClose private final TestGroupCluster cluster = new TestGroupCluster();
  private final TestServer server = cluster.server;

  private void writeGroups(StripeLayout layout, int count) throws RemoteError {
    for (int i = 0; i < count; i++) {
      cluster.writeGroup(layout, i * MIB + 1);
    }
  }

  private void assertAllSurvive(Function<TestNode, String> domain) {
    for (TestGroup group : cluster.groups) {
      assertThat(group.countSurvivors(cluster.runningNodes, domain))
          .isGreaterThanOrEqualTo(group.layout().countDataBlocks(group.length()));
    }
  }

  @Test
  void reconstructsLostRackAndDeletesTheExcessAfterItsReturn() throws RemoteError {
    List<TestNode> nodes = TestNode.createNodes(24, 4);
    cluster.startNodes(nodes);
    writeGroups(RS_6_3, 20);
    List<TestNode> lostNodes = nodes.stream().filter(node -> node.getRack().endsWith("0")).toList();
    cluster.runningNodes.removeAll(lostNodes);
    cluster.runSeconds(REPAIR_SECONDS);
    cluster.groups.forEach(cluster::assertHealthy);
    assertAllSurvive(TestNode::getRack);
    assertThat(cluster.reconstructedGroups).containsExactlyInAnyOrderElementsOf(cluster.groups);
    assertThat(cluster.copyCount).isZero();

    cluster.startNodes(lostNodes);
    cluster.runSeconds(30);
    cluster.groups.forEach(cluster::assertHealthy);
    assertAllSurvive(TestNode::getRack);
    assertThat(server.index.getExcessBytes()).isZero();
  }

  @Test
  void movesInternalBlocksBackToAZoneThatReturns() throws RemoteError {
    List<TestNode> nodes = TestNode.createZonedNodes(120, 3, 4);
    cluster.startNodes(nodes);
    writeGroups(RS_6_3, 30);
    List<TestNode> lostNodes = nodes.stream().filter(node -> node.getZone().endsWith("0")).toList();
    cluster.runningNodes.removeAll(lostNodes);
    cluster.runSeconds(REPAIR_SECONDS);
    cluster.groups.forEach(cluster::assertHealthy);

    cluster.startNodes(lostNodes);
    for (int second = 0; second < 60; second++) {
      assertAllSurvive(TestNode::getZone);
      cluster.runSeconds(1);
    }
    cluster.groups.forEach(cluster::assertHealthy);
  }

  @Test
  void keepsTwoReplicasIfOnlyALowerRankedNodeProvidesTheSpread() throws RemoteError {
    cluster.startNodes(TestNode.createNodes(4, 2));
    for (int i = 0; i < 40; i++) {
      cluster.writeGroup(XOR_2_1, 2 * MIB);
    }
    cluster.startNodes(List.of(new TestNode(4, 2)));
    cluster.runSeconds(60);
    assertAllSurvive(TestNode::getRack);
    assertThat(cluster.copyCount).isEqualTo(40);
    assertThat(cluster.deletionCount).isBetween(20, 39);
  }

  @Test
  void reconstructsGroupsWithFewestInternalBlocksFirst() {
    List<TestNode> nodes = TestNode.createNodes(12, 12);
    cluster.startNodes(nodes);
    cluster.executesReconstructions = false;
    for (int i = 0; i < 300; i++) {
      cluster.writeGroup(RS_6_3, 768 * MIB, TestServer.getKeys(nodes.subList(0, 8 - i % 3)));
    }
    while (cluster.reconstructedGroups.isEmpty()) {
      cluster.runSeconds(1);
    }
    // The holders of a group take turns, and two of them have no internal block of the worst ones.
    assertThat(
            cluster.reconstructedGroups.subList(
                0, 6 * BlockOptions.newBuilder().build().maxTransfersPerNode()))
        .allMatch(group -> group.getLocations(server).size() == 6);
    cluster.runSeconds(60);
    assertThat(cluster.reconstructedGroups).containsExactlyInAnyOrderElementsOf(cluster.groups);
  }

  @Test
  void repeatsReconstructionWhoseTargetFallsSilent() {
    List<TestNode> nodes = TestNode.createNodes(6, 6);
    cluster.startNodes(nodes.subList(0, 5));
    cluster.executesReconstructions = false;
    TestGroup group = cluster.writeGroup(RS_3_2, 3 * MIB, TestServer.getKeys(nodes.subList(0, 4)));
    cluster.runSeconds(20);
    assertThat(cluster.reconstructedGroups).hasSize(1);
    cluster.executesReconstructions = true;
    cluster.runningNodes.removeLast();
    cluster.startNodes(nodes.subList(5, 6));
    cluster.runSeconds(TestGroupCluster.DEAD_SECONDS);
    cluster.assertHealthy(group);
  }

  @ParameterizedTest
  @ValueSource(ints = {5, 6})
  void replacesCorruptInternalBlockWithOrWithoutSpareNode(int nodeCount) throws RemoteError {
    cluster.startNodes(TestNode.createNodes(nodeCount, 1));
    TestGroup group = cluster.writeGroup(RS_3_2, 4 * MIB);
    TestNode holder = cluster.findHolders(group, 1).getFirst();
    server.manager.reportBadReplica(group.getInternalId(1), INITIAL_GENERATION_STAMP, holder.key);
    cluster.runSeconds(30);
    cluster.assertHealthy(group);
    assertThat(cluster.deletionCount).isOne();
    assertThat(cluster.findHolders(group, 1).contains(holder)).isEqualTo(nodeCount == 5);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void keepsDamagedInternalBlocksUnlessEnoughOthersSurvive(boolean isThirdOnlyStale)
      throws RemoteError {
    cluster.startNodes(TestNode.createNodes(5, 1));
    TestGroup group = cluster.writeGroup(RS_3_2, 4 * MIB);
    if (isThirdOnlyStale) {
      cluster.runningNodes.removeAll(cluster.findHolders(group, 2));
      cluster.runSeconds(31);
    }
    for (int index = 0; index < (isThirdOnlyStale ? 2 : 3); index++) {
      server.manager.reportBadReplica(
          group.getInternalId(index),
          INITIAL_GENERATION_STAMP,
          cluster.findHolders(group, index).getFirst().key);
    }
    cluster.runSeconds(30);
    assertThat(cluster.deletionCount).isZero();
    assertThat(cluster.reconstructedGroups).isEmpty();
  }

  @Test
  void deletesInternalBlockThatAShortGroupLacks() throws RemoteError {
    cluster.startNodes(TestNode.createNodes(5, 1));
    TestGroup group = cluster.writeGroup(RS_3_2, 1);
    cluster.storeReplica(cluster.runningNodes.getFirst(), group.createReplica(2));
    assertThat(group.getLocations(server)).containsOnlyKeys(0, 3, 4);
    cluster.runSeconds(20);
    assertThat(cluster.findHolders(group, 2)).isEmpty();
    cluster.assertHealthy(group);
  }

  @ParameterizedTest
  @CsvSource({"false, 1, 1", "true, 2, 0", "true, 3, 1"})
  void drainsNodesWithCopies(boolean isMaintenance, int nodeCount, int minCopyCount)
      throws RemoteError {
    cluster.startNodes(TestNode.createNodes(9, 9));
    TestGroup group = cluster.writeGroup(RS_3_2, 4 * MIB);
    server.journalRoster();
    List<TestNode> leaving =
        IntStream.range(0, nodeCount)
            .mapToObj(i -> cluster.findHolders(group, i).getFirst())
            .toList();
    NodeRoster roster = server.registry.getRoster();
    var rule =
        new NodeRoster.Rule(
            roster.version() + 1, isMaintenance ? Long.MAX_VALUE : NodeRoster.NO_END);
    Map<String, NodeRoster.Rule> rules = new HashMap<>();
    leaving.forEach(
        node ->
            rules.put(
                NodeRoster.formatAddress(node.uuid + node.getRack(), NodeRoster.ANY_PORT), rule));
    server
        .manager
        .getNodeAdministration()
        .setRoster(new NodeRoster(rule.id(), rules, roster.knownNodes()));

    for (int second = 0;
        !leaving.stream().allMatch(node -> server.registry.findNode(node.key).isDrained());
        second++) {
      assertThat(second).isLessThan(60);
      cluster.runSeconds(1);
      server.journalRoster();
    }
    cluster.runningNodes.removeAll(leaving);
    assertThat(group.listIndexes())
        .filteredOn(index -> !cluster.findHolders(group, index).isEmpty())
        .hasSizeGreaterThanOrEqualTo(isMaintenance ? 3 : 5);
    assertThat(cluster.copyCount).isBetween(minCopyCount, minCopyCount * nodeCount);
    assertThat(cluster.reconstructedGroups).isEmpty();
  }

  @Test
  void offersTheBalancerOnlyInternalBlocksThatAMoveFrees() throws RemoteError {
    List<TestNode> nodes = TestNode.createNodes(6, 1);
    nodes.forEach(node -> node.capacityBytes = 2 * node.remainingBytes);
    TestNode target = nodes.getLast();
    target.capacityBytes = target.remainingBytes;
    cluster.startNodes(nodes.subList(0, 5));
    writeGroups(RS_3_2, 40);
    cluster.startNodes(List.of(target));
    TestNode source = nodes.getFirst();
    var request =
        GetBlocksRequestProto.newBuilder()
            .setDatanode(server.registry.findNode(source.key).getLocation().info().getId())
            .setSize(1L << 40)
            .setMinBlockSize(1);

    List<BlockWithLocationsProto> offers =
        server.manager.createMovableBlocks().selectBlocks(request.build()).getBlocksList();
    assertThat(offers).hasSizeBetween(10, 30);
    for (BlockWithLocationsProto offer : offers) {
      assertThat(offer.getDataBlockNum()).isEqualTo(3);
      int position = offer.getDatanodeUuidsList().indexOf(source.uuid);
      cluster.storeReplica(
          target,
          source.replicas.get(offer.getBlock().getBlockId() + offer.getIndices().byteAt(position)));
    }
    cluster.runSeconds(20);
    assertThat(target.replicas).hasSize(offers.size());
    cluster.groups.forEach(cluster::assertHealthy);
  }
}
