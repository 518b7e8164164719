package io.qjfs.blocks.repair;

import static org.assertj.core.api.Assertions.assertThat;

import io.qjfs.blocks.TestNode;
import io.qjfs.blocks.TestNode.StoredReplica;
import io.qjfs.blocks.TestServer;
import io.qjfs.blocks.format.BlockIds;
import io.qjfs.blocks.wire.ReplicaState;
import java.util.List;
import org.apache.hadoop.hdfs.protocol.proto.DatanodeProtocolProtos.BlockCommandProto;
import org.apache.hadoop.hdfs.protocol.proto.DatanodeProtocolProtos.DatanodeCommandProto;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Like a DataNode, the nodes here do not answer a command that they cannot execute. */
class OverdueCommandTest {
  private static final long BLOCK = BlockIds.FIRST_ID;
  private static final StoredReplica INTACT = StoredReplica.createFinalized(BLOCK);
  private static final StoredReplica OUTDATED =
      new StoredReplica(BLOCK, INTACT.generationStamp() - 1, 1, ReplicaState.FINALIZED);

  @AutoClose private final TestServer server = new TestServer().finishEmptyLoad();
  private final List<TestNode> nodes = TestNode.createNodes(2, 1);
  private final TestNode holder = nodes.getFirst();
  private final TestNode otherNode = nodes.getLast();
  private boolean isDiskStalled;
  private boolean executesTransfers = true;
  private int requestedReportCount;

  @BeforeEach
  void addBlock() {
    server.becomeActive(1);
    server.addCompleteBlock(BLOCK, 2);
    holder.storeReplica(INTACT);
    server.joinNodes(nodes);
  }

  @Test
  void copiesBlockToNodeThatHasLostTheReplicaToDelete() {
    server.sendIncrementalReport(otherNode, OUTDATED);
    runHeartbeats(40);
    assertThat(server.getLocations(BLOCK)).hasSize(2);
  }

  @Test
  void copiesBlockToNodeThatHasLostItsCorruptReplica() {
    server.sendIncrementalReport(otherNode, INTACT);
    server.manager.reportBadReplica(BLOCK, INTACT.generationStamp(), otherNode.key);
    runHeartbeats(40);
    assertThat(otherNode.replicas).containsValue(INTACT);
    assertThat(server.getLocations(BLOCK)).hasSize(2);
  }

  @Test
  void deletesUnreportedReplicaThatMakesTransfersFail() {
    otherNode.storeReplica(OUTDATED);
    runHeartbeats(120);
    assertThat(server.getLocations(BLOCK)).hasSize(2);
  }

  @Test
  void dropsLocationOfSourceThatHasLostItsReplica() {
    holder.replicas.clear();
    runHeartbeats(60);
    assertThat(server.manager.isMissing(BLOCK)).isTrue();
  }

  @Test
  void requestsNoReportAfterAcknowledgedCommands() {
    server.sendIncrementalReport(otherNode, otherNode.storeReplica(OUTDATED));
    runHeartbeats(120);
    assertThat(server.getLocations(BLOCK)).hasSize(2);
    assertThat(requestedReportCount).isZero();
  }

  @Test
  void requestsReportsOfStalledNodeAtGrowingIntervals() {
    isDiskStalled = true;
    server.sendIncrementalReport(otherNode, otherNode.storeReplica(OUTDATED));
    runHeartbeats(1200);
    assertThat(requestedReportCount).isBetween(2, 6);
    assertThat(server.getLocations(BLOCK)).containsExactly(holder.uuid);
  }

  @Test
  void deletesShorterReplicaOnlyAfterItsNodeHasSentPendingReports() {
    var shorter = new StoredReplica(BLOCK, INTACT.generationStamp(), 1, ReplicaState.FINALIZED);
    server.sendIncrementalReport(otherNode, otherNode.storeReplica(shorter));
    server.advanceSeconds(15);

    runHeartbeats(1);
    assertThat(otherNode.replicas).containsValue(shorter);
    runHeartbeats(10);
    assertThat(otherNode.replicas).containsValue(INTACT);
  }

  @ParameterizedTest
  @CsvSource({"0, 1", "1, 0"})
  void extendsTheTimeoutOfALargeTransferWhileItsSourceIsBusy(
      int runningTransferCount, int expectedEarlyCount) {
    long length = 128 << 20;
    server.listener.onBlockChanged(BLOCK, INTACT.generationStamp(), length, 2, null);
    server.sendIncrementalReport(
        holder,
        holder.storeReplica(
            new StoredReplica(BLOCK, INTACT.generationStamp(), length, ReplicaState.FINALIZED)));
    executesTransfers = false;
    holder.runningTransferCount = runningTransferCount;
    runHeartbeats(70);
    assertThat(requestedReportCount).isEqualTo(expectedEarlyCount * nodes.size());
    runHeartbeats(30);
    assertThat(requestedReportCount).isPositive();
  }

  private void runHeartbeats(int heartbeatCount) {
    for (int i = 0; i < heartbeatCount; i++) {
      server.advanceSeconds(3);
      for (TestNode node : nodes) {
        server.sendHeartbeat(node, false).getCmdsList().forEach(each -> runCommand(node, each));
      }
    }
  }

  private void runCommand(TestNode node, DatanodeCommandProto command) {
    if (command.hasRegisterCmd()) {
      requestedReportCount++;
      server.registerNode(node);
      var reply = server.sendHeartbeat(node, true);
      reply.getCmdsList().forEach(each -> runCommand(node, each));
      server.sendCall("blockReport", node.buildFullReport(reply.getFullBlockReportLeaseId()));
    } else if (command.getBlkCmd().getAction() == BlockCommandProto.Action.TRANSFER) {
      if (executesTransfers
          && node.replicas.containsKey(BLOCK)
          && !otherNode.replicas.containsKey(BLOCK)) {
        server.sendIncrementalReport(otherNode, otherNode.storeReplica(INTACT));
      }
    } else if (!isDiskStalled && node.replicas.containsKey(BLOCK)) {
      server.sendIncrementalReport(
          node, node.replicas.remove(BLOCK).withState(ReplicaState.DELETED));
    }
  }
}
