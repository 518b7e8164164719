package io.qjfs.blocks.report;

import static org.assertj.core.api.Assertions.assertThat;

import io.qjfs.blocks.TestNode;
import io.qjfs.blocks.TestServer;
import io.qjfs.blocks.format.BlockIds;
import io.qjfs.blocks.node.StoredAddresses;
import io.qjfs.blocks.node.StoredProcesses;
import io.qjfs.store.inode.BlockConstruction;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ReportLeasesTest {
  @AutoClose private final TestServer server = new TestServer().finishEmptyLoad();

  @Test
  void pacesOnlyReportsThatNothingWaitsFor() {
    List<TestNode> nodes = TestNode.createNodes(4, 1);
    nodes.forEach(server::registerNode);
    for (TestNode node : nodes.subList(0, 3)) {
      server.registry.findNode(node.key).addReplicas(0, 5_000_000);
    }

    assertThat(server.requestLease(nodes.get(0))).isNotZero();
    assertThat(server.requestLease(nodes.get(1))).isZero();
    assertThat(server.requestLease(nodes.get(3))).as("first report").isNotZero();
    server.leases.prioritizeNode(server.registry.findNode(nodes.get(2).key));
    assertThat(server.requestLease(nodes.get(2))).as("prioritized report").isNotZero();

    server.advanceSeconds(1);
    assertThat(server.requestLease(nodes.get(1))).isNotZero();
  }

  @ParameterizedTest
  @CsvSource({"0, 10", "1, 5", "8, 1"})
  void pacesRepeatedReportsByIdleCores(double idleCores, int expectedSeconds) {
    List<TestNode> nodes = registerLargeNodes();
    server.leases.setIdleCores(idleCores);
    assertThat(server.requestLease(nodes.getFirst())).isNotZero();
    server.advanceSeconds(expectedSeconds - 1);
    assertThat(server.requestLease(nodes.getLast())).isZero();
    server.advanceSeconds(1);
    assertThat(server.requestLease(nodes.getLast())).isNotZero();
  }

  @Test
  void doesNotPaceReportThatARecoveryWaitsFor() {
    List<TestNode> nodes = registerLargeNodes();
    TestNode holder = nodes.getLast();
    server.becomeActive(1);
    assertThat(server.requestLease(nodes.getFirst())).isNotZero();
    assertThat(server.requestLease(holder)).isZero();

    server.addOpenBlock(BlockIds.FIRST_ID, List.of(holder));
    var recovery =
        new BlockConstruction(
            BlockConstruction.State.UNDER_RECOVERY, 1002, new long[] {holder.key});
    server.listener.onBlockChanged(BlockIds.FIRST_ID, 1001, 0, 1, recovery);
    assertThat(
            server
                .manager
                .findRecoveries()
                .collectDecisions(StoredAddresses.NONE, StoredProcesses.NONE))
        .isEmpty();
    assertThat(server.requestLease(holder)).isNotZero();
  }

  @Test
  void requestsReportsAsFastAsTheyAreApplied() {
    List<TestNode> nodes = TestNode.createNodes(500, 1);
    server.joinNodes(nodes);
    nodes.forEach(node -> server.registry.findNode(node.key).getReports().requireReport());
    List<TestNode> askedNodes = nodes.stream().filter(this::isAskedToReport).toList();
    assertThat(askedNodes).as("while no node answers").hasSize(32);

    server.joinNodes(askedNodes);
    for (TestNode node : nodes.subList(askedNodes.size(), nodes.size())) {
      assertThat(isAskedToReport(node)).isTrue();
      server.joinNodes(List.of(node));
    }
  }

  private boolean isAskedToReport(TestNode node) {
    return server.sendHeartbeat(node, false).getCmdsCount() > 0;
  }

  private List<TestNode> registerLargeNodes() {
    List<TestNode> nodes = TestNode.createNodes(2, 1);
    nodes.forEach(server::registerNode);
    nodes.forEach(node -> server.registry.findNode(node.key).addReplicas(0, 50_000_000));
    return nodes;
  }
}
