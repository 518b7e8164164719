package io.qjfs.blocks.policy;

import static io.qjfs.blocks.TestGroupCluster.MIB;
import static io.qjfs.common.StripeLayout.RS_3_2;
import static io.qjfs.common.StripeLayout.RS_6_3;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.qjfs.blocks.BlockManager;
import io.qjfs.blocks.TestGroupCluster;
import io.qjfs.blocks.TestNode;
import io.qjfs.blocks.TestServer;
import io.qjfs.common.StripeLayout;
import io.qjfs.protocol.wire.RemoteError;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class GroupPlacementTest {
  @AutoClose private final TestGroupCluster cluster = new TestGroupCluster();

  private int countMaxPerDomain(long[] keys, Function<TestNode, String> domain) {
    return Collections.max(
            Arrays.stream(keys)
                .mapToObj(cluster::getNode)
                .collect(Collectors.groupingBy(domain, Collectors.counting()))
                .values())
        .intValue();
  }

  @ParameterizedTest
  @CsvSource({
    // Nodes, zones, racks per zone; the most internal blocks in a zone and in a rack.
    "9, 1, 1, 9, 9",
    "20, 1, 2, 9, 5",
    "30, 1, 3, 9, 3",
    "60, 1, 20, 9, 1",
    "36, 2, 6, 5, 1",
    "36, 3, 2, 3, 2",
    "90, 3, 10, 3, 1"
  })
  void spreadsEvenlyAndUsesEveryNode(
      int nodeCount, int zoneCount, int rackCount, int maxPerZone, int maxPerRack)
      throws RemoteError {
    cluster.startNodes(TestNode.createZonedNodes(nodeCount, zoneCount, rackCount));
    Set<Long> usedKeys = new HashSet<>();
    for (int i = 0; i < 200; i++) {
      long[] keys = cluster.chooseTargets(RS_6_3);
      assertThat(keys).hasSize(9).doesNotHaveDuplicates();
      assertThat(countMaxPerDomain(keys, TestNode::getZone)).isEqualTo(maxPerZone);
      assertThat(countMaxPerDomain(keys, TestNode::getRack)).isEqualTo(maxPerRack);
      Arrays.stream(keys).forEach(usedKeys::add);
    }
    assertThat(usedKeys).hasSize(nodeCount);
  }

  @ParameterizedTest
  @CsvSource({"1, 2", "1, 40", "3, 2", "20, 2"})
  void scanAndRepairAgreeOnWhichGroupsAreMisplaced(int zoneCount, int rackCount) {
    cluster.startNodes(TestNode.createZonedNodes(80, zoneCount, rackCount));
    GroupSpread spread =
        new ReplicaPlacement(cluster.server.registry, Random::new).getGroupSpread();
    var random = new Random(1);
    int misplacedCount = 0;
    for (int i = 0; i < 20_000; i++) {
      int unitCount = random.nextInt(2, StripeLayout.MAX_TOTAL_UNITS + 1);
      int parityCount = random.nextInt(1, unitCount);
      var layout =
          new StripeLayout(StripeLayout.Codec.RS, unitCount - parityCount, parityCount, 1024);
      int[] nodeIndexes = random.ints(unitCount, 1, 81).toArray();
      boolean isMisplaced =
          spread.countExcess(
                  layout,
                  unitCount,
                  nodeIndexes,
                  IntStream.range(0, unitCount).toArray(),
                  unitCount)
              > 0;
      assertThat(spread.hasExcess(layout, unitCount, nodeIndexes)).isEqualTo(isMisplaced);
      misplacedCount += isMisplaced ? 1 : 0;
    }
    assertThat(misplacedCount).isBetween(2000, 18_000);
  }

  @Test
  void shortGroupSurvivesOneOfTwoRacks() throws RemoteError {
    cluster.startNodes(TestNode.createNodes(20, 2));
    for (int i = 0; i < 100; i++) {
      assertThat(
              cluster.writeGroup(RS_6_3, 1).countSurvivors(cluster.runningNodes, TestNode::getRack))
          .isEqualTo(2);
    }
  }

  @Test
  void usesSmallRacksOnlyAsFarAsTheyReach() throws RemoteError {
    cluster.startNodes(
        IntStream.range(0, 43).mapToObj(i -> new TestNode(i, Math.min(i, 3 + i % 2))).toList());
    for (int i = 0; i < 100; i++) {
      assertThat(countMaxPerDomain(cluster.chooseTargets(RS_6_3), TestNode::getRack)).isEqualTo(3);
    }
  }

  @Test
  void prefersResponsiveNodesToASilentZone() throws RemoteError {
    cluster.startNodes(TestNode.createZonedNodes(36, 3, 3));
    cluster.runningNodes.removeIf(node -> node.getZone().endsWith("0"));
    cluster.runSeconds(10);
    for (int i = 0; i < 100; i++) {
      assertThat(countMaxPerDomain(cluster.chooseTargets(RS_6_3), TestNode::getRack))
          .isLessThanOrEqualTo(3);
    }
  }

  @Test
  void omitsParityBlocksAndThenRefusesIfNodesAreExcluded() throws RemoteError {
    List<TestNode> nodes = TestNode.createNodes(9, 3);
    cluster.startNodes(nodes);
    BlockManager manager = cluster.server.manager;
    assertThat(
            manager.chooseGroupTargets(
                RS_6_3,
                MIB,
                TestServer.LOOPBACK,
                TestServer.getKeys(nodes.subList(0, 3)),
                PlacementHints.NONE))
        .containsExactlyInAnyOrder(TestServer.getKeys(nodes.subList(3, 9)));
    assertThatThrownBy(
            () ->
                manager.chooseGroupTargets(
                    RS_6_3,
                    MIB,
                    TestServer.LOOPBACK,
                    TestServer.getKeys(nodes.subList(0, 4)),
                    PlacementHints.NONE))
        .hasMessageContaining("Only 5 storage nodes")
        .hasMessageContaining("RS-6-3-1024k requires 6");
  }

  @Test
  void takesFavoredNodesUpToWhatTheRackMayHold() throws RemoteError {
    List<TestNode> nodes = TestNode.createNodes(40, 8);
    cluster.startNodes(nodes);
    var hints =
        new PlacementHints(
            List.of("node-0.rack-0:1", "node-8.rack-0:1", "node-16.rack-0:1"),
            PlacementHints.NONE.locality());
    assertThat(
            cluster.server.manager.chooseGroupTargets(
                RS_3_2, MIB, TestServer.LOOPBACK, new long[0], hints))
        .contains(nodes.get(0).key, nodes.get(8).key)
        .doesNotContain(nodes.get(16).key);
  }
}
