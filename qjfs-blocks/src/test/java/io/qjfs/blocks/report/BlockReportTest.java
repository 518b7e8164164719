package io.qjfs.blocks.report;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.Unpooled;
import io.qjfs.blocks.TestNode;
import io.qjfs.blocks.TestNode.StoredReplica;
import io.qjfs.blocks.TestServer;
import io.qjfs.blocks.format.BlockIds;
import io.qjfs.blocks.node.StoredAddresses;
import io.qjfs.blocks.wire.ReplicaState;
import io.qjfs.common.StorageIdentity;
import io.qjfs.protocol.FakeCall;
import io.qjfs.store.inode.BlockConstruction;
import io.qjfs.store.inode.NamespaceView;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Queue;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class BlockReportTest {
  private static final long BLOCK = BlockIds.FIRST_ID;

  private final TestServer server =
      new TestServer(
              options ->
                  options
                      .setMaxReportLeases(2)
                      .setMaxDeferredReplicas(4)
                      .setMaxQueuedReportBytes(1000))
          .finishEmptyLoad();
  private final List<TestNode> nodes = TestNode.createNodes(3, 2);
  private final TestNode node = nodes.getFirst();

  @BeforeEach
  void joinNodes() {
    server.joinNodes(nodes);
  }

  @AfterEach
  void closeServer() {
    server.close();
  }

  private void addReportedBlocks(int count) {
    for (int i = 0; i < count; i++) {
      server.addCompleteBlock(BLOCK + i, 1);
      node.storeReplica(BLOCK + i);
    }
    server.sendFullReport(node);
  }

  @Test
  void grantsAnAdditionalLeaseToANodeThatAClientWaitsFor() {
    server.addOpenBlock(BLOCK, List.of(node));
    nodes.forEach(server::registerNode);
    nodes.subList(1, 3).forEach(other -> assertThat(server.requestLease(other)).isNotZero());
    server.manager.prioritizeReports(BLOCK);
    server.advanceSeconds(1);
    assertThat(server.requestLease(node)).as("after the call has ended").isZero();

    server.manager.prioritizeReports(BLOCK);
    assertThat(server.requestLease(node)).isNotZero();
  }

  @Test
  void appliesDeferredReplicasWithAnyStampAndLengthForAWaitingClient() {
    long stamp = NamespaceView.INITIAL_GENERATION_STAMP;
    StoredReplica[] replicas = {
      new StoredReplica(BLOCK + 3, stamp, Long.MAX_VALUE, ReplicaState.FINALIZED),
      new StoredReplica(BLOCK + 2, stamp, 5, ReplicaState.FINALIZED),
      new StoredReplica(BLOCK + 1, stamp + 1, 6, ReplicaState.FINALIZED),
      new StoredReplica(BLOCK, stamp, 7, ReplicaState.FINALIZED)
    };
    server.sendIncrementalReport(node, replicas);
    for (StoredReplica replica : List.of(replicas).reversed()) {
      server.addOpenBlock(replica.blockId(), List.of(node));
      server.manager.prioritizeReports(replica.blockId());
      assertThat(
              server.manager.hasFinalizedReplica(
                  replica.blockId(), replica.generationStamp(), replica.length()))
          .isTrue();
    }
  }

  @Test
  void dropsOmittedReplicaAtOnceAndNeverRestoresIt() {
    addReportedBlocks(2);
    node.replicas.remove(BLOCK);
    for (int i = 0; i < 3; i++) {
      server.sendCall("blockReport", node.buildFullReport(0));
      assertThat(server.getLocations(BLOCK)).isEmpty();
      assertThat(server.getLocations(BLOCK + 1)).containsExactly(node.uuid);
    }
    assertThat(server.requestLease(node)).isZero();
    server.advanceSeconds(15);
    server.sendFullReport(node);
    assertThat(server.getLocations(BLOCK)).isEmpty();
    assertThat(server.manager.getStatistics().replicaCount()).isOne();
    assertThat(server.manager.getStatistics().missingBlockCount()).isOne();
  }

  /** HDFS-2742 and HDFS-14941: every interleaving of four reports with five edits. */
  @Test
  void reachesSameStateWhereverReportsFallBetweenEdits() {
    BlockConstruction open = BlockConstruction.ofTargets(node.key);
    for (int order = 0; order < 1 << 9; order++) {
      if (Integer.bitCount(order) != 4) {
        continue;
      }
      long blockId = BLOCK + order;
      Iterator<Runnable> edits =
          List.<Runnable>of(
                  () -> server.listener.onBlockAdded(blockId, 1001, 0, 1, open),
                  () -> server.listener.onBlockChanged(blockId, 1001, 10, 1, null),
                  () -> server.listener.onBlockChanged(blockId, 1001, 10, 1, open),
                  () -> server.listener.onBlockChanged(blockId, 1002, 10, 1, open),
                  () -> server.listener.onBlockChanged(blockId, 1002, 20, 1, null))
              .iterator();
      Iterator<StoredReplica> reports =
          List.of(
                  new StoredReplica(blockId, 1001, 0, ReplicaState.UNFINALIZED),
                      new StoredReplica(blockId, 1001, 10, ReplicaState.FINALIZED),
                  new StoredReplica(blockId, 1002, 10, ReplicaState.UNFINALIZED),
                      new StoredReplica(blockId, 1002, 20, ReplicaState.FINALIZED))
              .iterator();
      for (int step = 0; step < 9; step++) {
        if ((order >> step & 1) == 0) {
          edits.next().run();
        } else {
          server.sendIncrementalReport(node, reports.next());
        }
        if (!edits.hasNext()) {
          assertThat(server.manager.isMissing(blockId))
              .as("order=%d, step=%d", order, step)
              .isFalse();
        }
      }
      server.manager.runMaintenance();
      assertThat(server.manager.hasFinalizedReplica(blockId, 1002, 20))
          .as("order=%d", order)
          .isTrue();
    }
    assertThat(server.manager.getStatistics().pendingDeletionCount()).isZero();
    assertThat(server.manager.getStatistics().deferredReplicaCount()).isZero();
  }

  /** HDFS-10301. */
  @Test
  void keepsReplicasWhenStorageReportsAreDuplicatedAndInterleaved() {
    addReportedBlocks(3);
    Random random = new Random(10301);
    for (int i = 0; i < 500; i++) {
      int storage = random.nextInt(3);
      server.sendCall(
          "blockReport",
          node.buildFullReport(
              0,
              100 + random.nextInt(2),
              storage,
              3,
              TestNode.encodeStorage(List.of(node.replicas.get(BLOCK + storage)), 100)));
      server.advanceSeconds(1);
      assertThat(server.manager.getStatistics().replicaCount()).isEqualTo(3);
    }
    assertThat(server.manager.getStatistics().fullReportCount()).isGreaterThan(10);
  }

  /** HDFS-12914. */
  @Test
  void limitsLeasesAndAppliesReportWhoseLeaseExpired() {
    server.addCompleteBlock(BLOCK, 1);
    node.storeReplica(BLOCK);
    long expiredLeaseId = server.requestLease(node);
    assertThat(server.requestLease(nodes.get(1))).isNotZero();
    assertThat(server.requestLease(nodes.get(2))).isZero();
    server.advanceSeconds(20);
    assertThat(server.requestLease(nodes.get(2))).isNotZero();
    server.sendCall("blockReport", node.buildFullReport(expiredLeaseId));
    assertThat(server.getLocations(BLOCK)).containsExactly(node.uuid);
  }

  @Test
  void nodeThatWaitsForBusyWorkersStaysReachable() {
    Queue<Runnable> tasks = new ArrayDeque<>();
    server.workers = tasks::add;
    server.sendCall("blockReport", node.buildFullReport(0));
    server.advanceSeconds(10);
    assertThat(server.manager.getStorageCoverage().reachableNodeCount()).isOne();
    while (!tasks.isEmpty()) {
      tasks.remove().run();
    }
    server.advanceSeconds(1);
    assertThat(server.manager.getStorageCoverage().reachableNodeCount()).isOne();
    server.advanceSeconds(1);
    assertThat(server.manager.getStorageCoverage().reachableNodeCount()).isZero();
  }

  @Test
  void answersHeartbeatsAndBoundsQueueWhileWorkersAreBusy() {
    addReportedBlocks(1);
    Queue<Runnable> tasks = new ArrayDeque<>();
    server.workers = tasks::add;
    FakeCall fullReport = server.sendCall("blockReport", node.buildFullReport(0));
    FakeCall deletion =
        server.sendIncrementalReport(
            node, node.replicas.get(BLOCK).withState(ReplicaState.DELETED));
    assertThat(server.sendCall("blockReport", nodes.get(1).buildFullReport(0)).error)
        .hasMessageContaining("Too many block reports");
    server.sendHeartbeat(node, false);
    assertThat(fullReport.isAnswered() || deletion.isAnswered()).isFalse();
    while (!tasks.isEmpty()) {
      tasks.remove().run();
    }
    assertThat(fullReport.isAnswered() && deletion.isAnswered()).isTrue();
    assertThat(server.getLocations(BLOCK)).isEmpty();
  }

  @Test
  void requestsAnotherReportAfterDeferredReplicasOverflow() {
    for (int i = 0; i < 10; i++) {
      server.sendIncrementalReport(node, node.storeReplica(BLOCK + i));
    }
    assertThat(server.manager.getStatistics().deferredReplicaCount()).isEqualTo(4);
    assertThat(server.sendHeartbeat(node, false).getCmdsList()).isEmpty();
    for (int i = 0; i < 10; i++) {
      server.addCompleteBlock(BLOCK + i, 1);
    }
    server.advanceSeconds(1);
    assertThat(server.manager.getStatistics().replicaCount()).isEqualTo(4);
    assertThat(server.sendHeartbeat(node, false).getCmds(0).hasRegisterCmd()).isTrue();
    server.joinNodes(List.of(node));
    assertThat(server.manager.getStatistics().replicaCount()).isEqualTo(10);
    assertThat(server.sendHeartbeat(node, false).getCmdsList()).isEmpty();
  }

  @Test
  void appliesADeferredReplicaAsSoonAsACallWaitsForIt() {
    server.sendIncrementalReport(node, node.storeReplica(BLOCK));
    server.addOpenBlock(BLOCK, List.of(node));
    server.manager.notifyOnReport(BLOCK, () -> {});
    assertThat(server.manager.hasFinalizedReplica(BLOCK, 1001, TestNode.BLOCK_LENGTH)).isTrue();
  }

  @Test
  void runsCallbackOnceAfterFinalizedReplicaIsVisible() {
    server.addOpenBlock(BLOCK, nodes);
    List<Boolean> results = new ArrayList<>();
    server.manager.notifyOnReport(
        BLOCK,
        () -> results.add(server.manager.hasFinalizedReplica(BLOCK, 1001, TestNode.BLOCK_LENGTH)));
    server.sendIncrementalReport(
        node, node.storeReplica(BLOCK).withState(ReplicaState.UNFINALIZED));
    nodes.forEach(each -> server.sendIncrementalReport(each, each.storeReplica(BLOCK)));
    assertThat(results).containsExactly(true);
  }

  @Test
  void requestsReportWhenStorageDisappears() {
    node.storageCount = 2;
    assertThat(server.sendHeartbeat(node, false).getCmdsList()).isEmpty();
    node.storageCount = 1;
    assertThat(server.sendHeartbeat(node, false).getCmds(0).hasRegisterCmd()).isTrue();
  }

  @Test
  void servesJournaledTargetsUntilTheyFailToReport() {
    server.addOpenBlock(BLOCK, nodes);
    assertThat(server.manager.hasFinalizedReplica(BLOCK, 1001, 0)).isFalse();
    server.sendIncrementalReport(node, node.storeReplica(BLOCK));
    server.sendFullReport(nodes.get(1));
    server.completeBlock(BLOCK, 3);
    assertThat(server.getLocations(BLOCK)).hasSize(3);
    for (int i = 0; i < 70; i++) {
      server.advanceSeconds(10);
      nodes.forEach(each -> server.sendHeartbeat(each, false));
    }
    assertThat(server.getLocations(BLOCK)).containsExactly(node.uuid);
  }

  @Test
  void keepsTargetThatWasWrittenAfterItCreatedFullReport() {
    server.addOpenBlock(BLOCK, nodes);
    server.completeBlock(BLOCK, 3);
    nodes.forEach(server::sendFullReport);
    server.advanceSeconds(15);
    assertThat(server.getLocations(BLOCK)).hasSize(3);
    nodes.forEach(each -> server.sendHeartbeat(each, false));
    server.sendIncrementalReport(node, node.storeReplica(BLOCK));
    nodes.forEach(each -> server.sendHeartbeat(each, false));
    assertThat(server.getLocations(BLOCK)).containsExactly(node.uuid);
  }

  @Test
  void keepsTargetsThatAwaitReportLeaseOrAreStale() {
    server.addOpenBlock(BLOCK, nodes);
    server.completeBlock(BLOCK, 3);
    server.registerNode(node);

    for (int i = 0; i < 10; i++) {
      // Each takeover starts a scan.
      server.becomeActive(i);
      server.advanceSeconds(10);
      nodes.subList(0, 2).forEach(each -> server.sendHeartbeat(each, false));
    }

    assertThat(server.getLocations(BLOCK)).containsExactly(node.uuid, nodes.get(2).uuid);
  }

  @Test
  void holdsReadsWithoutLocationAfterTakeoverUntilNodesHaveReported() {
    addReportedBlocks(20);
    long unreportedId = BLOCK + 20;
    server.addCompleteBlock(unreportedId, 1);
    server.becomeActive(1);
    for (int round = 0; round < 20; round++) {
      server.advanceSeconds(2);
      nodes.forEach(each -> server.sendHeartbeat(each, false));
    }
    assertThat(server.isReadyToLocate(unreportedId)).isTrue();

    server.manager.becomeStandby();
    server.becomeActive(2);
    assertThat(server.isReadyToLocate(unreportedId)).isFalse();
    server.registerNode(nodes.get(1));
    server.advanceSeconds(20);
    assertThat(server.isReadyToLocate(unreportedId)).isFalse();
    assertThat(server.isReadyToLocate(BLOCK)).isTrue();

    server.sendFullReport(nodes.get(1));
    server.advanceSeconds(1);
    assertThat(server.isReadyToLocate(unreportedId)).isTrue();
  }

  @Test
  void holdsReadsOfBlocksReplayedAfterEmptyCheckpoint() {
    try (TestServer restarted = new TestServer().finishEmptyLoad()) {
      restarted.advanceSeconds(1);
      restarted.addCompleteBlock(BLOCK, 1);
      assertThat(restarted.isReadyToLocate(BLOCK)).isFalse();
    }
  }

  @Test
  void holdsReadsAndCommandsUntilInitialReports() {
    try (TestServer restarted = new TestServer()) {
      restarted.addCompleteBlock(BLOCK, 2);
      nodes.forEach(restarted::registerNode);
      assertThat(restarted.requestLease(node)).isZero();
      restarted.manager.finishLoad(BLOCK + 1);
      restarted.becomeActive(1);
      node.storeReplica(BLOCK);
      node.storeReplica(BLOCK + 1);
      restarted.sendFullReport(node);
      restarted.advanceSeconds(20);
      assertThat(restarted.isReadyToLocate(BLOCK)).isFalse();
      assertThat(restarted.sendHeartbeat(node, false).getCmdsList()).isEmpty();
      restarted.advanceSeconds(45);
      assertThat(restarted.isReadyToLocate(BLOCK)).isTrue();
      assertThat(restarted.sendHeartbeat(node, false).getCmdsList()).isNotEmpty();
    }
  }

  @Test
  void estimatesRemainingTimeOfInitialReports() {
    try (TestServer restarted = new TestServer()) {
      restarted.addCompleteBlock(BLOCK, 3);
      restarted.manager.finishLoad(BLOCK);
      restarted.advanceSeconds(5);
      assertThat(restarted.manager.describeReportProgress()).isEqualTo("0 of 3 replicas");

      restarted.joinNodes(List.of(node));
      restarted.sendIncrementalReport(node, StoredReplica.createFinalized(BLOCK));
      restarted.advanceSeconds(2);
      assertThat(restarted.manager.describeReportProgress()).isEqualTo("1 of 3 replicas, 4 s left");
    }
  }

  @Test
  void awaitsNodesThatStartAfterServer() {
    try (TestServer restarted = new TestServer()) {
      restarted.addCompleteBlock(BLOCK, 1);
      restarted.manager.finishLoad(BLOCK);
      restarted.becomeActive(1);
      BooleanSupplier omitsTarget =
          () ->
              restarted.manager.writeLocatedBlock(
                  Unpooled.buffer(),
                  1,
                  BLOCK,
                  1001,
                  0,
                  0,
                  new long[] {node.key},
                  StoredAddresses.NONE);
      restarted.advanceSeconds(25);
      assertThat(omitsTarget.getAsBoolean()).isFalse();
      assertThat(restarted.isReadyToLocate(BLOCK)).isFalse();

      restarted.advanceSeconds(500);
      assertThat(omitsTarget.getAsBoolean()).isTrue();
      assertThat(restarted.isReadyToLocate(BLOCK)).isFalse();

      restarted.advanceSeconds(100);
      assertThat(restarted.isReadyToLocate(BLOCK)).isTrue();
    }
  }

  @Test
  void showsEveryLocationToReadersDuringConcurrentRegistrationsAndReports() throws Exception {
    int blockCount = 6;
    for (int i = 0; i < blockCount; i++) {
      server.addCompleteBlock(BLOCK + i, 3);
      for (TestNode each : nodes) {
        server.sendIncrementalReport(each, each.storeReplica(BLOCK + i));
      }
    }
    try (ExecutorService threads = Executors.newCachedThreadPool()) {
      CompletableFuture<?> reporters =
          CompletableFuture.allOf(
              nodes.stream()
                  .map(
                      each ->
                          CompletableFuture.runAsync(
                              () -> {
                                for (int i = 0; i < 20_000; i++) {
                                  server.registerNode(each);
                                  server.sendCall("blockReport", each.buildFullReport(0));
                                }
                              },
                              threads))
                  .toArray(CompletableFuture[]::new));
      for (int i = 0; !reporters.isDone(); i++) {
        assertThat(server.getLocations(BLOCK + i % blockCount)).hasSize(3);
        // Moves the blocks between their rows and the side table.
        server.completeBlock(BLOCK + i % blockCount, 3 + i / blockCount % 2);
      }
      reporters.get();
    }
    assertThat(server.manager.getStatistics().replicaCount()).isEqualTo(3 * blockCount);
  }

  @Test
  void refusesUnlistedHostsOtherClustersAndUnregisteredNodes() {
    try (TestServer restricted = new TestServer(options -> options.setAllowedHosts(_ -> false));
        TestServer other = new TestServer(options -> options)) {
      other.manager.setStorageIdentity(StorageIdentity.deriveFrom("other"));
      assertThat(restricted.sendCall("registerDatanode", node.buildRegistration()).error)
          .hasMessageContaining("not listed");
      assertThat(other.sendCall("registerDatanode", node.buildRegistration()).error)
          .hasMessageContaining("clusterId=test, expected other");
    }
    TestNode unknown = new TestNode(99, 0);
    assertThat(server.sendCall("blockReport", unknown.buildFullReport(0)).error)
        .hasMessageContaining("must register");
    assertThat(server.sendHeartbeat(unknown, true).getCmds(0).hasRegisterCmd()).isTrue();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void replayOfOldRemovalsQueuesNoDeletion(boolean hasReported) {
    List<TestNode> targets = List.of(new TestNode(99, 0));
    long blockId = BlockIds.FIRST_ID + 1000;
    targets.getFirst().storeReplica(blockId + 1);
    server.registerNode(targets.getFirst());
    if (hasReported) {
      server.sendFullReport(targets.getFirst());
    }
    server.addOpenBlock(blockId, targets);
    server.completeBlock(blockId, 1);
    server.listener.onBlockRemoved(blockId, 1001);
    server.advanceSeconds(1);
    assertThat(server.manager.getStatistics().pendingDeletionCount()).isZero();

    StoredReplica replica = targets.getFirst().storeReplica(blockId);
    if (hasReported) {
      server.sendIncrementalReport(targets.getFirst(), replica);
    } else {
      server.sendFullReport(targets.getFirst());
    }
    assertThat(server.manager.getStatistics().pendingDeletionCount()).isOne();
  }
}
