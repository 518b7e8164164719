package io.qjfs.blocks.repair;

import static io.qjfs.blocks.health.BlockStatistics.UNKNOWN_COUNT;
import static org.assertj.core.api.Assertions.assertThat;

import io.qjfs.blocks.TestNode;
import io.qjfs.blocks.TestNode.StoredReplica;
import io.qjfs.blocks.TestServer;
import io.qjfs.blocks.format.BlockIds;
import io.qjfs.blocks.policy.DeletionPolicy;
import io.qjfs.blocks.policy.ExclusionTable;
import io.qjfs.blocks.policy.ReplicaExclusion;
import io.qjfs.blocks.policy.ReplicaExclusion.Reason;
import io.qjfs.blocks.wire.ReplicaState;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;
import org.apache.hadoop.hdfs.protocol.proto.DatanodeProtocolProtos.BlockCommandProto;
import org.apache.hadoop.hdfs.protocol.proto.DatanodeProtocolProtos.DatanodeCommandProto;
import org.apache.hadoop.hdfs.protocol.proto.HdfsProtos.StorageTypeProto;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Counts and repairs of one block, with nodes that execute their commands at once. */
class ReplicaRepairTest {
  private static final long BLOCK = BlockIds.FIRST_ID;

  @AutoClose
  private final TestServer server =
      new TestServer(options -> options.setDeadTimeout(Duration.ofSeconds(40))).finishEmptyLoad();

  private List<TestNode> nodes = TestNode.createNodes(3, 1);
  private boolean dropsDeletions;
  private int deletionCount;
  private int minHolderCount = Integer.MAX_VALUE;

  private void addBlock(int replication, int... holderIndexes) {
    server.becomeActive(1);
    server.addCompleteBlock(BLOCK, replication);
    IntStream.of(holderIndexes).forEach(index -> nodes.get(index).storeReplica(BLOCK));
    server.joinNodes(nodes);
  }

  private List<TestNode> findHolders() {
    return nodes.stream().filter(node -> node.replicas.containsKey(BLOCK)).toList();
  }

  private void runNodes(List<TestNode> runningNodes, int seconds) {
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
    BlockCommandProto blocks = command.getBlkCmd();
    if (command.hasRegisterCmd()) {
      server.joinNodes(List.of(node));
    } else if (blocks.getAction() == BlockCommandProto.Action.INVALIDATE) {
      deletionCount++;
      if (!dropsDeletions) {
        deleteReplica(node);
      }
    } else {
      for (int i = 0; i < blocks.getTargets(0).getDatanodesCount(); i++) {
        String uuid = blocks.getTargets(0).getDatanodes(i).getId().getDatanodeUuid();
        TestNode target =
            nodes.stream().filter(each -> each.uuid.equals(uuid)).findAny().orElseThrow();
        assertThat(blocks.getTargetStorageTypes(0).getStorageTypes(i))
            .isEqualTo(target.storageType);
        server.sendIncrementalReport(target, target.storeReplica(BLOCK));
      }
    }
  }

  private void deleteReplica(TestNode node) {
    server.sendIncrementalReport(node, node.replicas.remove(BLOCK).withState(ReplicaState.DELETED));
    minHolderCount = Math.min(minHolderCount, findHolders().size());
  }

  @Test
  void sendsDeletionOnlyAfterItsRecordIsCommitted() {
    addBlock(2, 0, 1, 2);
    server.journal.isStalled = true;
    runNodes(nodes, 30);
    assertThat(deletionCount).isZero();

    server.journal.isStalled = false;
    runNodes(nodes, 30);
    assertThat(findHolders()).hasSize(2);
    assertThat(server.journal.records).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void deletesNoReplicaOfARetainedBlockUntilItIsReleased(boolean isRemoved) {
    server.manager.setImport(BLOCK, true);
    addBlock(1, 0, 1, 2);
    if (isRemoved) {
      server.manager.getBlockListener().onBlockRemoved(BLOCK, 1001);
    }
    runNodes(nodes, 30);
    nodes.forEach(server::sendFullReport);
    runNodes(nodes, 30);
    assertThat(deletionCount).isZero();

    server.manager.setImport(BLOCK, false);
    runNodes(nodes, 60);

    assertThat(findHolders()).hasSize(isRemoved ? 0 : 1);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void copiesAgainAtOnceIfTargetLosesItsNewReplica(boolean isOmittedByFullReport) {
    addBlock(3, 0, 1);
    runNodes(nodes, 15);
    assertThat(findHolders()).hasSize(3);
    if (isOmittedByFullReport) {
      nodes.getLast().replicas.clear();
      server.sendFullReport(nodes.getLast());
    } else {
      deleteReplica(nodes.getLast());
    }
    runNodes(nodes, 15);
    assertThat(findHolders()).hasSize(3);
  }

  @Test
  void copiesFromAnotherHolderAtOnceIfSourceLosesItsReplica() {
    addBlock(3, 0, 1);
    server.advanceSeconds(15);
    TestNode source =
        nodes.stream()
            .filter(node -> server.sendHeartbeat(node, false).getCmdsCount() > 0)
            .findFirst()
            .orElseThrow();
    deleteReplica(source);
    runNodes(nodes, 15);
    assertThat(findHolders()).hasSize(3);
  }

  @Test
  void copiesAgainAtOnceIfTargetHasRestarted() {
    dropTransferToOnlySpareNode(2);
    server.clientIdLow++;
    server.joinNodes(List.of(nodes.getLast()));
    runNodes(nodes, 15);
    assertThat(findHolders()).hasSize(2);
  }

  @Test
  void awaitsATransferWhoseNodesRegisterAgainWithoutARestart() {
    dropTransferToOnlySpareNode(2);
    server.joinNodes(nodes);
    runNodes(nodes, 15);
    assertThat(findHolders()).hasSize(1);
  }

  @Test
  void copiesAgainAtOnceIfAnEarlierTargetOfThePipelineIsLost() {
    addBlock(3, 0);
    server.advanceSeconds(15);
    BlockCommandProto command =
        server.sendHeartbeat(nodes.getFirst(), false).getCmds(0).getBlkCmd();
    String lostUuid = command.getTargets(0).getDatanodes(0).getId().getDatanodeUuid();
    List<TestNode> runningNodes =
        nodes.stream().filter(node -> !node.uuid.equals(lostUuid)).toList();
    runNodes(runningNodes, 30);
    assertThat(findHolders()).isEqualTo(runningNodes);
  }

  @Test
  void pendingTransferCountsOnlyItsOwnTargets() {
    dropTransferToOnlySpareNode(3);
    TestNode newNode = TestNode.createNodes(3, 1).getLast();
    nodes = List.of(nodes.get(0), nodes.get(1), newNode);
    server.joinNodes(List.of(newNode));
    runNodes(nodes, 20);
    assertThat(findHolders()).containsExactly(nodes.getFirst(), newNode);
  }

  private void dropTransferToOnlySpareNode(int replication) {
    nodes = nodes.subList(0, 2);
    addBlock(replication, 0);
    server.advanceSeconds(15);
    assertThat(server.sendHeartbeat(nodes.getFirst(), false).getCmdsCount()).isOne();
  }

  @Test
  void withdrawsUnsentDeletionWhenReplicationRises() {
    addBlock(1, 0, 1, 2);
    server.advanceSeconds(10);
    assertThat(server.journal.records).isNotEmpty();

    server.completeBlock(BLOCK, 3);
    runNodes(nodes, 30);

    assertThat(deletionCount).isZero();
    assertThat(server.journal.records).isEmpty();
  }

  @Test
  void replacesReplicasWithLostDeletionsOneAtATimeWithoutSpareNode() {
    addBlock(1, 0, 1, 2);
    dropsDeletions = true;
    runNodes(nodes, 20);
    assertThat(deletionCount).isEqualTo(2);

    server.completeBlock(BLOCK, 3);
    server.becomeActive(2);
    dropsDeletions = false;
    runNodes(nodes, 120);

    assertThat(minHolderCount).isEqualTo(2);
    assertThat(findHolders()).hasSize(3);
    assertThat(server.journal.records).isEmpty();
  }

  @Test
  void readWaitsUntilCorruptMarkIsCommitted() {
    addBlock(3, 0, 1, 2);
    server.advanceSeconds(5);
    server.journal.isStalled = true;
    server.manager.reportBadReplica(BLOCK, 1001, nodes.getLast().key);
    server.advanceSeconds(1);
    assertThat(server.isReadyToLocate(BLOCK)).isFalse();

    server.journal.isStalled = false;
    server.advanceSeconds(1);
    assertThat(server.isReadyToLocate(BLOCK)).isTrue();
    assertThat(server.getLocations(BLOCK)).hasSize(2);
  }

  @Test
  void corruptReplicaStaysExcludedWhenItsDeadNodeReturns() {
    addBlock(3, 0, 1, 2);
    server.manager.reportBadReplica(BLOCK, 1001, nodes.getLast().key);
    runNodes(nodes.subList(0, 2), 60);

    server.joinNodes(List.of(nodes.getLast()));

    assertThat(server.getLocations(BLOCK)).containsOnly("node-0", "node-1");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void newActiveKeepsReplicaThatWasRepairedWhileItWasStandby(boolean reportsDeletion) {
    addBlock(3, 0, 1, 2);
    server.manager.becomeStandby();
    TestNode repaired = nodes.getLast();
    server.manager.reportBadReplica(BLOCK, 1001, repaired.key);
    if (reportsDeletion) {
      deleteReplica(repaired);
    }
    server.sendIncrementalReport(repaired, repaired.storeReplica(BLOCK));
    server.joinNodes(List.of(repaired));

    server.becomeActive(2);
    runNodes(nodes, 30);

    assertThat(deletionCount).isZero();
    assertThat(server.getLocations(BLOCK)).hasSize(3);
    assertThat(server.suspects.pollReplica())
        .isEqualTo(
            reportsDeletion
                ? null
                : new ReplicaExclusion(Reason.CORRUPT, BLOCK, 1001, repaired.key));
  }

  @Test
  void replacesOutdatedReplicaBeforeDeletingIt() {
    nodes.get(1).storeReplica(new StoredReplica(BLOCK, 1000, 1, ReplicaState.FINALIZED));
    addBlock(2, 0);

    runNodes(nodes.subList(1, 3), 20);
    assertThat(deletionCount).isZero();
    runNodes(nodes, 20);
    assertThat(findHolders()).containsExactly(nodes.get(0), nodes.get(2));
  }

  @Test
  void lateDeletionReportOfOldStampDoesNotHideReplica() {
    addBlock(1, 0);

    server.sendIncrementalReport(
        nodes.getFirst(), new StoredReplica(BLOCK, 1000, 1, ReplicaState.DELETED));
    runNodes(nodes, 5);

    assertThat(server.getLocations(BLOCK)).containsExactly("node-0");
  }

  @Test
  void nodeWithEmptyDiskDoesNotHoldReadsOnRunningActive() {
    addBlock(3, 0, 1, 2);
    runNodes(nodes, 35);

    server.registerNode(new TestNode("reformatted", "node-0.rack-0"));
    server.advanceSeconds(1);

    assertThat(server.isReadyToLocate(BLOCK)).isTrue();
  }

  @Test
  void usesArchiveStorageOnlyForCopiesAndOtherTypesNever() throws Exception {
    nodes = TestNode.createNodes(4, 1);
    nodes.get(2).storageType = StorageTypeProto.ARCHIVE;
    nodes.get(3).storageType = StorageTypeProto.RAM_DISK;
    addBlock(2, 0);
    assertThat(server.manager.chooseTargets(4, 1, TestServer.LOOPBACK, new long[0], new long[0]))
        .containsExactlyInAnyOrder(TestServer.getKeys(nodes.subList(0, 2)));

    runNodes(nodes, 20);
    assertThat(findHolders()).isEqualTo(nodes.subList(0, 2));
    server.completeBlock(BLOCK, 3);
    runNodes(nodes, 20);
    assertThat(findHolders()).isEqualTo(nodes.subList(0, 3));

    // The last node is no spare, so the damaged replica must go before it can be replaced.
    server.manager.reportBadReplica(BLOCK, 1001, nodes.getFirst().key);
    runNodes(nodes, 30);
    assertThat(server.getLocations(BLOCK)).containsOnly("node-0", "node-1", "node-2");
  }

  @ParameterizedTest
  @ValueSource(ints = {2, 3, 4})
  void spreadsReplicasOfOneRackOverTwo(int replication) {
    nodes = new ArrayList<>(TestNode.createNodes(replication + 1, 1));
    addBlock(replication, IntStream.range(0, replication).toArray());
    runNodes(nodes, 20);

    nodes.add(new TestNode(9, 1));
    runNodes(nodes, 60);

    assertThat(findHolders()).hasSize(replication).contains(nodes.getLast());
    assertThat(deletionCount).isOne();
  }

  @ParameterizedTest
  @ValueSource(ints = {2, 3, 4})
  void spreadsReplicasOfOneZoneOverTwo(int replication) {
    nodes = new ArrayList<>(TestNode.createZonedNodes(replication + 1, 1, 2));
    nodes.add(new TestNode("remote", "remote.rack-zone1/0"));
    addBlock(replication, IntStream.range(0, replication).toArray());
    runNodes(nodes, 20);
    assertThat(findHolders()).as("before the roster exists").doesNotContain(nodes.getLast());

    server.journalRoster();
    runNodes(nodes, 60);

    assertThat(findHolders()).hasSize(replication).contains(nodes.getLast());
    assertThat(deletionCount).isOne();
  }

  @Test
  void deletesNoExcessReplicaUntilTheLocationsAreJournaled() {
    server.journalRoster();
    addBlock(2, 0, 1, 2);
    runNodes(nodes, 60);
    assertThat(deletionCount).isZero();

    server.journalRoster();
    runNodes(nodes, 60);
    assertThat(findHolders()).hasSize(2);
  }

  @ParameterizedTest
  @ValueSource(strings = {"deletion", "omission", "corruption", "replacement"})
  void missingCountIsNeverAStaleZero(String loss) {
    addBlock(1, 0);
    assertThat(server.manager.getStatistics().missingBlockCount()).isEqualTo(UNKNOWN_COUNT);
    runNodes(nodes, 5);
    assertThat(server.manager.getStatistics().missingBlockCount()).isZero();

    TestNode holder = nodes.getFirst();
    switch (loss) {
      case "deletion" -> deleteReplica(holder);
      case "corruption" -> server.manager.reportBadReplica(BLOCK, 1001, holder.key);
      case "replacement" -> server.registerNode(new TestNode("reformatted", "node-0.rack-0"));
      default -> {
        holder.replicas.clear();
        server.sendFullReport(holder);
      }
    }

    for (int second = 0; second < 90; second++) {
      assertThat(server.manager.getStatistics().missingBlockCount()).isIn(UNKNOWN_COUNT, 1L);
      runNodes(nodes.subList(1, 3), 1);
    }
    assertThat(server.manager.refreshBlockCounts()).isTrue();
    assertThat(server.manager.getStatistics().missingBlockCount()).isOne();
  }

  @ParameterizedTest
  @ValueSource(strings = {"replication", "loss"})
  void replicaWithPendingDeletionDoesNotCount(String change) {
    addBlock(2, 0, 1, 2);
    dropsDeletions = true;
    runNodes(nodes, 20);
    assertThat(deletionCount).isOne();
    assertThat(server.manager.getStatistics().underReplicatedBlockCount()).isZero();

    if (change.equals("replication")) {
      server.completeBlock(BLOCK, 3);
      server.applyChanges();
    } else {
      deleteReplica(
          Collections.max(
              nodes,
              Comparator.comparingLong(node -> DeletionPolicy.computeRank(BLOCK, node.key))));
    }

    assertThat(server.manager.getStatistics().underReplicatedBlockCount()).isEqualTo(UNKNOWN_COUNT);
    server.advanceSeconds(5);
    assertThat(server.manager.getStatistics().underReplicatedBlockCount()).isOne();
    dropsDeletions = false;
    runNodes(nodes, 200);
    assertThat(server.manager.getStatistics().underReplicatedBlockCount()).isZero();
  }

  @Test
  void lossOfARedundantReplicaLeavesTheMissingCountKnown() {
    addBlock(2, 0, 1);
    runNodes(nodes, 5);

    deleteReplica(nodes.getFirst());

    assertThat(server.manager.getStatistics().missingBlockCount()).isZero();
    assertThat(server.manager.getStatistics().underReplicatedBlockCount()).isEqualTo(UNKNOWN_COUNT);
  }

  @Test
  void boundsExclusionsPerNodeAndInTotal() {
    ExclusionTable table = new ExclusionTable();
    for (int blockId = 0; blockId < 200_000; blockId++) {
      table.requestAddition(new ReplicaExclusion(Reason.DELETION, blockId, 1001, blockId / 5000));
    }

    assertThat(table.getExclusions(Reason.DELETION, 0)).hasSize(ExclusionTable.MAX_COUNT_PER_NODE);
    assertThat(table.getExclusions()).hasSize(ExclusionTable.MAX_COUNT_PER_REASON);
  }
}
