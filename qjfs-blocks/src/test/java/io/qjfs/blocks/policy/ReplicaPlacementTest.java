package io.qjfs.blocks.policy;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.qjfs.blocks.TestNode;
import io.qjfs.blocks.TestServer;
import io.qjfs.protocol.wire.RemoteError;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class ReplicaPlacementTest {
  private static final long[] NO_KEYS = {};

  @Test
  void spreadsTargetsEvenlyOverTwoRacks() throws RemoteError {
    try (TestServer server = new TestServer().finishEmptyLoad()) {
      List<TestNode> nodes = TestNode.createNodes(40, 8);
      server.joinNodes(nodes);
      List<Long> keys = nodes.stream().map(node -> node.key).toList();
      int[] targetCounts = new int[nodes.size()];
      for (int i = 0; i < 4000; i++) {
        int[] targets =
            LongStream.of(server.manager.chooseTargets(3, 1, TestServer.LOOPBACK, NO_KEYS, NO_KEYS))
                .mapToInt(keys::indexOf)
                .toArray();
        assertThat(targets).hasSize(3).doesNotHaveDuplicates();
        assertThat(targets[1] % 8).isNotEqualTo(targets[0] % 8).isEqualTo(targets[2] % 8);
        IntStream.of(targets).forEach(target -> targetCounts[target]++);
      }
      assertThat(IntStream.of(targetCounts)).allMatch(count -> count > 220 && count < 380);
    }
  }

  @Test
  void skipsExcludedAndFullNodesAndUsesStaleOnesLast() throws RemoteError {
    try (TestServer server = new TestServer().finishEmptyLoad()) {
      List<TestNode> nodes = TestNode.createNodes(4, 2);
      nodes.get(1).remainingBytes = 99;
      server.joinNodes(nodes);
      server.advanceSeconds(40);
      nodes.subList(0, 3).forEach(node -> server.sendHeartbeat(node, false));
      assertThat(
              server.manager.chooseTargets(
                  1, 100, TestServer.LOOPBACK, new long[] {nodes.get(0).key}, NO_KEYS))
          .containsExactly(nodes.get(2).key);
      assertThat(
              server.manager.chooseTargets(
                  3, 100, TestServer.LOOPBACK, new long[] {nodes.get(0).key}, NO_KEYS))
          .containsExactly(nodes.get(2).key, nodes.get(3).key);
      assertThatThrownBy(
              () ->
                  server.manager.chooseTargets(
                      3, 100, TestServer.LOOPBACK, TestServer.getKeys(nodes), NO_KEYS))
          .hasMessageContaining("excludedNodeCount=4");
    }
  }

  @Test
  void takesRackFromTopologyThenFromHostName() {
    try (TestServer server =
        new TestServer(options -> options.setTopology(Map.of("a.rack-1", "/row/7")))
            .finishEmptyLoad()) {
      server.joinNodes(
          List.of(
              new TestNode("a", "a.rack-1"),
              new TestNode("b", "b.rack-2.site"),
              new TestNode("c", "c")));
      assertThat(server.manager.getNodeReports(true))
          .extracting(report -> report.info().getLocation())
          .containsExactly("/row/7", "/rack-2", "/default-rack");
    }
  }
}
