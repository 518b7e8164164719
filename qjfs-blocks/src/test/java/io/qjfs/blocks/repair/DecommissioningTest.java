package io.qjfs.blocks.repair;

import static io.qjfs.store.inode.NamespaceView.INITIAL_GENERATION_STAMP;
import static org.assertj.core.api.Assertions.assertThat;

import io.qjfs.blocks.TestJournal;
import io.qjfs.blocks.TestNode;
import io.qjfs.blocks.TestNode.StoredReplica;
import io.qjfs.blocks.TestServer;
import io.qjfs.blocks.format.BlockIds;
import io.qjfs.blocks.node.NodeAdministration;
import io.qjfs.blocks.node.NodeRoster;
import io.qjfs.blocks.node.NodeRoster.Rule;
import io.qjfs.blocks.policy.DeletionPolicy;
import io.qjfs.blocks.query.NodeReport;
import io.qjfs.blocks.wire.ReplicaState;
import io.qjfs.store.inode.BlockConstruction;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.hadoop.hdfs.protocol.proto.DatanodeProtocolProtos.BlockCommandProto;
import org.apache.hadoop.hdfs.protocol.proto.DatanodeProtocolProtos.DatanodeCommandProto;
import org.apache.hadoop.hdfs.protocol.proto.HdfsProtos.DatanodeInfoProto;
import org.apache.hadoop.hdfs.protocol.proto.HdfsProtos.DatanodeInfoProto.AdminState;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Administrative states and known nodes, with one block and nodes that execute commands at once.
 */
class DecommissioningTest {
  private static final long BLOCK = BlockIds.FIRST_ID;
  private static final long MAINTENANCE_END = Long.MAX_VALUE;

  private TestServer server = createServer();
  private final List<TestNode> nodes = new ArrayList<>(TestNode.createNodes(4, 1));
  private final List<TestNode> runningNodes = new ArrayList<>(nodes);
  private final TestNode excluded = nodes.getFirst();
  private NodeRoster roster = NodeRoster.EMPTY;
  private boolean executesTransfers = true;
  private boolean executesDeletions = true;

  private static TestServer createServer() {
    return new TestServer(
            options ->
                options
                    .setDeadTimeout(Duration.ofSeconds(40))
                    .setTransferTimeout(Duration.ofSeconds(10)))
        .finishEmptyLoad();
  }

  @AfterEach
  void closeServer() {
    server.close();
  }

  private void addBlock(int replication, int... holderIndexes) {
    server.becomeActive(1);
    server.addCompleteBlock(BLOCK, replication);
    IntStream.of(holderIndexes).forEach(index -> nodes.get(index).storeReplica(BLOCK));
    server.joinNodes(runningNodes);
  }

  private void excludeNode(TestNode node, long endMillis) {
    commitRules(
        Map.of(
            NodeRoster.formatAddress(node.uuid + ".rack-0", NodeRoster.ANY_PORT),
            new Rule(roster.version() + 1, endMillis)));
  }

  private void commitRules(Map<String, Rule> rules) {
    roster = new NodeRoster(roster.version() + 1, rules, roster.knownNodes());
    server.manager.getNodeAdministration().setRoster(roster);
  }

  private void commitUpdate(NodeAdministration.RosterUpdate update) {
    if (!update.isEmpty()) {
      var knownNodes = new HashMap<>(roster.knownNodes());
      knownNodes.putAll(update.storedNodes());
      update.removedKeys().forEach(knownNodes::remove);
      roster = new NodeRoster(roster.version() + 1, roster.rules(), knownNodes);
      server.manager.getNodeAdministration().setRoster(roster);
    }
  }

  private void runNodes(int seconds) {
    for (int second = 0; second < seconds; second++) {
      server.advanceSeconds(1);
      commitUpdate(server.manager.getNodeAdministration().collectUpdate(100));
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
    } else if (command.getBlkCmd().getAction() == BlockCommandProto.Action.INVALIDATE) {
      if (executesDeletions) {
        server.sendIncrementalReport(
            node, node.replicas.remove(BLOCK).withState(ReplicaState.DELETED));
      }
    } else if (executesTransfers) {
      for (DatanodeInfoProto info : command.getBlkCmd().getTargets(0).getDatanodesList()) {
        runningNodes.stream()
            .filter(target -> target.uuid.equals(info.getId().getDatanodeUuid()))
            .forEach(
                target ->
                    server.sendIncrementalReport(
                        target, target.storeReplica(node.replicas.get(BLOCK))));
      }
    }
  }

  private List<TestNode> findHolders() {
    return nodes.stream().filter(node -> node.replicas.containsKey(BLOCK)).toList();
  }

  private AdminState getState(TestNode node) {
    return Stream.of(true, false)
        .flatMap(isLive -> server.manager.getNodeReports(isLive).stream())
        .map(NodeReport::info)
        .filter(info -> info.getId().getDatanodeUuid().equals(node.uuid))
        .findAny()
        .orElseThrow()
        .getAdminState();
  }

  private void assertDeadNodes(String... expectedUuids) {
    assertThat(server.manager.getNodeReports(false))
        .map(report -> report.info().getId().getDatanodeUuid())
        .containsExactly(expectedUuids);
    assertThat(server.manager.getStatistics().deadNodeCount()).isEqualTo(expectedUuids.length);
  }

  private void restartServer(int replication) {
    server.close();
    TestJournal journal = server.journal;
    server = createServer();
    server.journal = journal;
    server.manager.getNodeAdministration().setRoster(roster);
    addBlock(replication);
  }

  @Test
  void nodeWhoseReportOfTheOnlyReplicaIsLateIsNotDecommissioned() {
    server.becomeActive(1);
    server.joinNodes(nodes);
    runNodes(2);
    server.addOpenBlock(BLOCK, List.of(excluded));
    server.completeBlock(BLOCK, 1);
    excluded.storeReplica(BLOCK);
    runNodes(900);
    assertThat(server.getLocations(BLOCK)).as("locations after the target has expired").isEmpty();

    excludeNode(excluded, NodeRoster.NO_END);
    runNodes(60);
    assertThat(getState(excluded)).isEqualTo(AdminState.DECOMMISSIONED);
    assertThat(findHolders()).hasSize(2);
  }

  @Test
  void onlyHolderInASecondRackStaysUntilThatRackHasACopy() {
    nodes.set(1, new TestNode(1, 1));
    nodes.set(2, new TestNode(2, 1));
    runningNodes.clear();
    runningNodes.addAll(nodes);
    executesTransfers = false;
    executesDeletions = false;
    excludeNode(excluded, NodeRoster.NO_END);
    addBlock(2, 0, 1, 2);
    runNodes(60);
    assertThat(getState(excluded)).isEqualTo(AdminState.DECOMMISSION_INPROGRESS);

    executesTransfers = true;
    runNodes(120);
    assertThat(getState(excluded)).isEqualTo(AdminState.DECOMMISSIONED);
    assertThat(findHolders()).contains(nodes.get(3));
  }

  @Test
  void completesOnlyAfterTheCopyAlsoAcrossARestart() throws Exception {
    addBlock(3, 0, 1, 2);
    executesTransfers = false;
    excludeNode(excluded, NodeRoster.NO_END);
    for (int attempt = 0; attempt < 20; attempt++) {
      assertThat(server.getLocations(BLOCK)).hasSize(3).endsWith(excluded.uuid);
    }
    assertThat(server.manager.chooseTargets(4, 1, TestServer.LOOPBACK, new long[0], new long[0]))
        .hasSize(3)
        .doesNotContain(excluded.key);
    runNodes(60);
    assertThat(getState(excluded)).isEqualTo(AdminState.DECOMMISSION_INPROGRESS);

    restartServer(3);
    executesTransfers = true;
    runNodes(60);
    assertThat(getState(excluded)).isEqualTo(AdminState.DECOMMISSIONED);
    assertThat(findHolders()).isEqualTo(nodes);
    assertThat(server.manager.getReplicaNodeKeys(BLOCK)).hasSize(3).doesNotContain(excluded.key);
    assertThat(server.manager.getSourceNodeKeys(BLOCK)).hasSize(3).doesNotContain(excluded.key);

    commitRules(Map.of());
    runNodes(60);
    assertThat(getState(excluded)).isEqualTo(AdminState.NORMAL);
    assertThat(findHolders()).hasSize(3);
  }

  @Test
  void absentNodeIsNotReplacedByAReplayedTargetThatLacksTheReplica() {
    addBlock(1, 0);
    runNodes(2);
    runningNodes.remove(excluded);
    server.close();
    server = createServer();
    server.manager.getNodeAdministration().setRoster(roster);
    server.becomeActive(1);
    server.joinNodes(runningNodes);
    server.addOpenBlock(BLOCK, nodes.subList(1, 2));
    server.completeBlock(BLOCK, 1);

    excludeNode(excluded, NodeRoster.NO_END);
    for (int second = 0; second < 120; second++) {
      runNodes(1);
      assertThat(roster.knownNodes().get(excluded.key).completedRuleId())
          .isEqualTo(NodeRoster.NO_RULE_ID);
    }
  }

  @Test
  void admitsTheCopyOfAnExcludedReplicaWithoutMemoryForExcessOnes() {
    server.close();
    server = new TestServer(options -> options.setMinExcessBytes(0)).finishEmptyLoad();
    addBlock(3, 0, 1, 2);
    excludeNode(excluded, NodeRoster.NO_END);
    runNodes(60);
    assertThat(getState(excluded)).isEqualTo(AdminState.DECOMMISSIONED);
  }

  @Test
  void copyThatARepeatedDeletionMayRemoveCompletesNothingAfterARestart() {
    runningNodes.retainAll(nodes.subList(0, 2));
    runningNodes.sort(
        Comparator.comparingLong(node -> DeletionPolicy.computeRank(BLOCK, node.key)));
    TestNode deleting = runningNodes.getFirst();
    TestNode retiring = runningNodes.getLast();
    executesDeletions = false;
    addBlock(1, 0, 1);
    runNodes(200);
    server.sendIncrementalReport(
        deleting, deleting.replicas.remove(BLOCK).withState(ReplicaState.DELETED));
    excludeNode(retiring, NodeRoster.NO_END);
    runNodes(60);
    assertThat(findHolders()).hasSize(2);

    restartServer(1);
    runNodes(3000);
    assertThat(getState(retiring)).isEqualTo(AdminState.DECOMMISSION_INPROGRESS);
    runNodes(700);
    assertThat(getState(retiring)).isEqualTo(AdminState.DECOMMISSIONED);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2, 3})
  void excludedReplicaIsNeitherDeletedNorASurvivorAtAnyRank(int nodeIndex) {
    excludeNode(nodes.get(nodeIndex), NodeRoster.NO_END);
    addBlock(1, 0, 1, 2, 3);
    runNodes(60);
    TestNode highestRanked =
        nodes.stream()
            .filter(node -> !node.equals(nodes.get(nodeIndex)))
            .max(Comparator.comparingLong(node -> DeletionPolicy.computeRank(BLOCK, node.key)))
            .orElseThrow();
    assertThat(findHolders()).containsOnly(nodes.get(nodeIndex), highestRanked);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void replicaWithPendingDeletionDoesNotCount(boolean isSurvivorDead) {
    addBlock(1, 0, 1);
    executesDeletions = false;
    executesTransfers = false;
    runNodes(20);
    TestNode survivor =
        nodes.get(server.journal.records.iterator().next().nodeKey() == nodes.get(0).key ? 1 : 0);
    if (isSurvivorDead) {
      runningNodes.remove(survivor);
    }
    excludeNode(survivor, NodeRoster.NO_END);
    server.becomeActive(2);
    runNodes(90);
    assertThat(getState(survivor)).isEqualTo(AdminState.DECOMMISSION_INPROGRESS);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void requiresFullReportsOfTheCurrentEpoch(int silentIndex) {
    addBlock(1, 0, 1);
    excludeNode(excluded, NodeRoster.NO_END);
    server.becomeActive(2);
    TestNode silent = runningNodes.remove(silentIndex);
    runNodes(25);
    assertThat(getState(excluded)).isEqualTo(AdminState.DECOMMISSION_INPROGRESS);
    runningNodes.add(silent);
    runNodes(60);
    assertThat(getState(excluded)).isEqualTo(AdminState.DECOMMISSIONED);
  }

  @Test
  void blockIsHealthyOnlyWithEveryReplicaInService() {
    addBlock(3, 0, 1, 2);
    server.addCompleteBlock(BLOCK + 1, 3);
    long[] blockIds = {BLOCK + 2, BLOCK + 1, BLOCK};
    assertThat(server.manager.findHealthyBlocks(blockIds).stream()).containsExactly(2);
    excludeNode(excluded, NodeRoster.NO_END);
    assertThat(server.manager.findHealthyBlocks(blockIds).stream()).isEmpty();
  }

  @Test
  void waitsForAnOpenBlock() {
    server.becomeActive(1);
    server.joinNodes(nodes);
    server.addOpenBlock(BLOCK, nodes.subList(0, 3));
    excludeNode(excluded, NodeRoster.NO_END);
    runNodes(60);
    assertThat(getState(excluded)).isEqualTo(AdminState.DECOMMISSION_INPROGRESS);
    nodes
        .subList(0, 3)
        .forEach(node -> server.sendIncrementalReport(node, node.storeReplica(BLOCK)));
    server.completeBlock(BLOCK, 3);
    runNodes(60);
    assertThat(getState(excluded)).isEqualTo(AdminState.DECOMMISSIONED);
    assertThat(findHolders()).isEqualTo(nodes);
  }

  @Test
  void copiesLongerReplicaOfALostAppendAndCompletesAfterItsRepair() {
    excluded.storeReplica(
        new StoredReplica(
            BLOCK, INITIAL_GENERATION_STAMP, 2 * TestNode.BLOCK_LENGTH, ReplicaState.FINALIZED));
    addBlock(1);
    excludeNode(excluded, NodeRoster.NO_END);
    runNodes(60);
    assertThat(findHolders()).hasSize(2);
    assertThat(getState(excluded)).isEqualTo(AdminState.DECOMMISSION_INPROGRESS);

    findHolders().forEach(node -> server.sendIncrementalReport(node, node.storeReplica(BLOCK)));
    runNodes(60);
    assertThat(getState(excluded)).isEqualTo(AdminState.DECOMMISSIONED);
  }

  @ParameterizedTest
  @CsvSource({"1,ENTERING_MAINTENANCE", "2,IN_MAINTENANCE"})
  void maintenanceNeedsANodeInServiceInThePipelineOfAnAppend(
      int targetCount, AdminState expectedState) {
    addBlock(2, 0, 1);
    List<TestNode> targets = nodes.subList(0, targetCount);
    server.listener.onBlockChanged(
        BLOCK,
        INITIAL_GENERATION_STAMP + targetCount - 1,
        TestNode.BLOCK_LENGTH,
        2,
        BlockConstruction.ofTargets(TestServer.getKeys(targets)));
    excludeNode(excluded, MAINTENANCE_END);
    runNodes(30);
    assertThat(getState(excluded)).isEqualTo(expectedState);
  }

  @Test
  void lostReplicaRevokesTheCompletion() {
    addBlock(3, 0, 1, 2);
    excludeNode(excluded, NodeRoster.NO_END);
    runNodes(60);
    assertThat(getState(excluded)).isEqualTo(AdminState.DECOMMISSIONED);
    runningNodes.removeLast();
    runNodes(60);
    assertThat(getState(excluded)).isEqualTo(AdminState.DECOMMISSION_INPROGRESS);
  }

  @Test
  void deadNodeCompletesOnlyWithoutUnderReplicatedBlocks() {
    addBlock(2, 0, 1);
    executesTransfers = false;
    runningNodes.remove(excluded);
    excludeNode(excluded, NodeRoster.NO_END);
    runNodes(90);
    assertThat(getState(excluded)).isEqualTo(AdminState.DECOMMISSION_INPROGRESS);
    executesTransfers = true;
    runNodes(60);
    assertThat(getState(excluded)).isEqualTo(AdminState.DECOMMISSIONED);
  }

  @Test
  void deadNodeWaitsForTheReportsOfAllOtherNodes() {
    addBlock(2, 0, 1);
    runningNodes.remove(excluded);
    runNodes(90);
    runningNodes.forEach(node -> node.replicas.clear());
    server.becomeActive(2);
    excludeNode(excluded, NodeRoster.NO_END);
    runNodes(60);
    assertThat(getState(excluded)).isEqualTo(AdminState.DECOMMISSION_INPROGRESS);
  }

  @Test
  void removingTheRuleOfAStoppedNodeDeletesNoReplica() {
    TestNode highestRanked =
        Collections.max(
            nodes, Comparator.comparingLong(node -> DeletionPolicy.computeRank(BLOCK, node.key)));
    excludeNode(highestRanked, NodeRoster.NO_END);
    addBlock(1, nodes.indexOf(highestRanked));
    runNodes(60);
    runningNodes.remove(highestRanked);
    commitRules(Map.of());
    runNodes(60);
    assertThat(findHolders()).hasSize(2);
  }

  @Test
  void maintenanceDefersCopiesUntilItEnds() {
    addBlock(2, 0, 1);
    excludeNode(excluded, MAINTENANCE_END);
    runNodes(20);
    runningNodes.remove(excluded);
    runNodes(120);
    assertThat(getState(excluded)).isEqualTo(AdminState.IN_MAINTENANCE);
    assertThat(findHolders()).hasSize(2);
    commitRules(Map.of());
    runNodes(20);
    assertThat(findHolders()).hasSize(3);
  }

  @Test
  void maintenanceWaitsForACopyOfTheOnlyReplica() {
    addBlock(1, 0);
    executesTransfers = false;
    excludeNode(excluded, MAINTENANCE_END);
    runNodes(30);
    assertThat(getState(excluded)).isEqualTo(AdminState.ENTERING_MAINTENANCE);
    executesTransfers = true;
    runNodes(60);
    assertThat(getState(excluded)).isEqualTo(AdminState.IN_MAINTENANCE);
    assertThat(findHolders()).hasSize(2);
  }

  @ParameterizedTest
  @CsvSource({"false,false", "false,true", "true,false", "true,true"})
  void listsADeadNodeUntilItIsReplacedOrRemoved(boolean restarts, boolean isReplaced) {
    addBlock(1, 1);
    runningNodes.remove(excluded);
    runNodes(5);
    if (restarts) {
      restartServer(1);
    }
    assertDeadNodes();
    runNodes(60);
    assertDeadNodes(excluded.uuid);
    if (isReplaced) {
      server.registerNode(new TestNode("reformatted", "node-0.rack-0"));
    } else {
      commitUpdate(
          new NodeAdministration.RosterUpdate(roster.version(), Map.of(), List.of(excluded.key)));
    }
    assertDeadNodes();
    runNodes(2);
    assertThat(roster.knownNodes()).doesNotContainKey(excluded.key);
  }
}
