package io.qjfs.blocks.copy;

import static io.qjfs.store.inode.NamespaceView.INITIAL_GENERATION_STAMP;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.qjfs.blocks.TestNode;
import io.qjfs.blocks.TestNode.StoredReplica;
import io.qjfs.blocks.TestServer;
import io.qjfs.blocks.format.BlockIds;
import io.qjfs.blocks.format.BlockRecord;
import io.qjfs.blocks.node.StoredAddresses;
import io.qjfs.blocks.node.StoredProcesses;
import io.qjfs.blocks.query.OpenBlockHolders;
import io.qjfs.blocks.wire.ReplicaState;
import io.qjfs.store.inode.BlockConstruction;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.apache.hadoop.hdfs.protocol.proto.DatanodeProtocolProtos.BlockCommandProto;
import org.apache.hadoop.hdfs.protocol.proto.DatanodeProtocolProtos.DatanodeCommandProto;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class IndexCopyTest {
  private static final long BLOCK = BlockIds.FIRST_ID;

  @AutoClose private final TestServer source = new TestServer().finishEmptyLoad();
  @AutoClose private final TestServer receiver = new TestServer();
  private final List<TestNode> nodes = TestNode.createNodes(20, 1);
  private final TestNode firstNode = nodes.get(0);
  private final TestNode secondNode = nodes.get(1);

  @BeforeEach
  void addBlock() {
    source.addCompleteBlock(BLOCK, 2);
    firstNode.storeReplica(BLOCK);
    secondNode.storeReplica(BLOCK);
    secondNode.storageCount = 2;
    source.joinNodes(nodes);
    source.advanceSeconds(1);
  }

  private void copyIndex(int blockCount) throws IOException {
    try (var copy = new TestCopy(source.manager.getCopies().newExport())) {
      copy.writeChunks().importInto(receiver, blockCount, BLOCK + blockCount - 1);
    }
    receiver.advanceSeconds(1);
  }

  private List<DatanodeCommandProto> collectCommands(TestNode node) {
    return receiver.sendHeartbeat(node, false).getCmdsList();
  }

  private void assertReportRequested(TestNode node) {
    assertThat(collectCommands(node)).singleElement().matches(DatanodeCommandProto::hasRegisterCmd);
  }

  @Test
  void servesCopiedLocationsAndCountsOnlyNodesThatHaveCalled() throws Exception {
    copyIndex(1);
    assertThat(receiver.manager.hasInitialReports()).isTrue();
    assertThat(receiver.getLocations(BLOCK)).containsExactlyInAnyOrder("node-0", "node-1");
    assertThat(
            receiver.manager.hasFinalizedReplica(
                BLOCK, INITIAL_GENERATION_STAMP, TestNode.BLOCK_LENGTH))
        .isTrue();
    assertThat(receiver.manager.chooseTargets(3, 1, TestServer.LOOPBACK, new long[0], new long[0]))
        .hasSize(3);
    assertThat(receiver.manager.getStorageCoverage().reportedNodeCount()).isZero();

    assertThat(collectCommands(firstNode)).isEmpty();
    receiver.sendIncrementalReport(secondNode, secondNode.storeReplica(BLOCK));
    receiver.advanceSeconds(1);
    assertThat(receiver.manager.getStorageCoverage().reportedNodeCount()).isEqualTo(2);
  }

  @Test
  void requestsFullReportsOfFewNodesAtATime() throws IOException {
    copyIndex(1);
    List<Integer> requestCounts = new ArrayList<>();
    for (int i = 0; i < 40; i++) {
      List<TestNode> askedNodes =
          nodes.stream().filter(node -> !collectCommands(node).isEmpty()).toList();
      askedNodes.forEach(receiver::registerNode);
      receiver.advanceSeconds(3);
      assertThat(receiver.manager.getStorageCoverage().reportedNodeCount()).isEqualTo(nodes.size());
      askedNodes.forEach(receiver::sendFullReport);
      requestCounts.add(askedNodes.size());
    }
    assertThat(requestCounts).filteredOn(count -> count > 0).containsExactly(8, 8, 4);
  }

  @Test
  void deletesCopiedReplicaOnlyAfterItsNodeHasReportedIt() throws IOException {
    source.sendIncrementalReport(
        secondNode,
        secondNode.storeReplica(new StoredReplica(BLOCK, 1000, 1, ReplicaState.FINALIZED)));
    copyIndex(1);
    receiver.becomeActive(1);
    // An invalid replica is kept until it has been replaced.
    nodes.getLast().storeReplica(BLOCK);
    receiver.joinNodes(List.of(firstNode, nodes.getLast()));
    receiver.advanceSeconds(5);
    assertReportRequested(secondNode);
    receiver.registerNode(secondNode);
    receiver.advanceSeconds(5);
    assertThat(collectCommands(secondNode)).isEmpty();

    receiver.sendFullReport(secondNode);
    receiver.advanceSeconds(5);
    assertThat(collectCommands(secondNode).getFirst().getBlkCmd().getAction())
        .isEqualTo(BlockCommandProto.Action.INVALIDATE);
  }

  @Test
  void copiedReplicaIsNoSurvivor() throws IOException {
    copyIndex(1);
    receiver.becomeActive(1);
    TestNode lastHolder = nodes.getLast();
    lastHolder.storeReplica(new StoredReplica(BLOCK, 1000, 1, ReplicaState.FINALIZED));
    receiver.joinNodes(List.of(lastHolder));
    receiver.advanceSeconds(5);
    assertThat(collectCommands(lastHolder)).isEmpty();
    assertReportRequested(firstNode);
  }

  @Test
  void recoversBlockOnlyAfterItsHolderHasReported() throws IOException {
    copyIndex(1);
    receiver.becomeActive(1);
    receiver.listener.onBlockChanged(
        BLOCK,
        1001,
        400,
        2,
        new BlockConstruction(
            BlockConstruction.State.UNDER_TRUNCATION, 1002, new long[] {firstNode.key}));
    Objects.requireNonNull(receiver.manager.findRecoveries())
        .collectDecisions(StoredAddresses.NONE, StoredProcesses.NONE);
    assertReportRequested(firstNode);
    receiver.joinNodes(List.of(firstNode));
    assertThat(collectCommands(firstNode))
        .singleElement()
        .matches(DatanodeCommandProto::hasRecoveryCmd);
  }

  private OpenBlockHolders findHoldersOfSecondBlock() {
    return receiver.findOpenBlockHolders(BLOCK + 1, 1, new long[] {firstNode.key});
  }

  @Test
  void locatesOpenBlockWithoutReportOnceItsHolderHasCalled() throws IOException {
    source.addOpenBlock(BLOCK + 1, List.of(firstNode));
    source.sendIncrementalReport(firstNode, firstNode.storeReplica(BLOCK + 1));
    copyIndex(2);
    receiver.becomeActive(1);
    assertThat(receiver.manager.findProcessId(firstNode.key)).isNull();
    assertThat(findHoldersOfSecondBlock().isTransient()).isTrue();

    assertThat(collectCommands(firstNode)).isEmpty();
    assertThat(receiver.manager.findProcessId(firstNode.key))
        .isNotNull()
        .isEqualTo(source.manager.findProcessId(firstNode.key));
    assertThat(findHoldersOfSecondBlock()).isNull();
  }

  @Test
  void discardsCopiedProcessOfNodeThatHasRestarted() throws IOException {
    source.addOpenBlock(BLOCK + 1, List.of(firstNode));
    source.sendIncrementalReport(firstNode, firstNode.storeReplica(BLOCK + 1));
    copyIndex(2);
    receiver.becomeActive(1);
    receiver.clientIdLow++;
    assertReportRequested(firstNode);
    assertThat(receiver.manager.findProcessId(firstNode.key))
        .isNotEqualTo(source.manager.findProcessId(firstNode.key));
    assertThat(findHoldersOfSecondBlock().nodeKeys()).isEmpty();
    assertThat(findHoldersOfSecondBlock().isTransient()).isTrue();
  }

  @Test
  void requestsReportWhenCopiedEntriesGiveOpenBlockNoLocation() throws IOException {
    source.addOpenBlock(BLOCK + 1, List.of(firstNode));
    StoredReplica replica = StoredReplica.createFinalized(BLOCK + 1);
    firstNode.storeReplica(replica.withState(ReplicaState.AWAITING_RECOVERY));
    source.sendFullReport(firstNode);
    copyIndex(2);
    receiver.becomeActive(1);
    assertThat(collectCommands(firstNode)).isEmpty();
    assertThat(findHoldersOfSecondBlock().isTransient()).isTrue();
    assertReportRequested(firstNode);

    receiver.joinNodes(List.of(firstNode));
    assertThat(findHoldersOfSecondBlock().isTransient()).isFalse();
  }

  @Test
  void requestsReportsOfAllHoldersOfRecoveriesAtOnce() throws IOException {
    source.addOpenBlock(BLOCK + 1, nodes);
    copyIndex(2);
    receiver.becomeActive(1);
    receiver.listener.onBlockChanged(
        BLOCK + 1,
        INITIAL_GENERATION_STAMP,
        0,
        nodes.size(),
        new BlockConstruction(
            BlockConstruction.State.UNDER_RECOVERY, 1002, TestServer.getKeys(nodes)));
    receiver.applyChanges();
    receiver.manager.findRecoveries().collectDecisions(StoredAddresses.NONE, StoredProcesses.NONE);
    nodes.forEach(this::assertReportRequested);

    receiver.registerNode(firstNode);
    assertThat(collectCommands(firstNode)).isEmpty();
  }

  @Test
  void findsFailedAppendThatOnlyTheSourceHasSeen() throws IOException {
    source.sendIncrementalReport(
        firstNode, StoredReplica.createFinalized(BLOCK).withState(ReplicaState.UNFINALIZED));
    copyIndex(1);
    receiver.becomeActive(1);
    collectCommands(firstNode);
    assertThat(receiver.manager.hasFailedAppend(BLOCK)).isFalse();
    collectCommands(firstNode);
    assertThat(receiver.manager.hasFailedAppend(BLOCK)).isTrue();
  }

  @Test
  void doesNotCopyReplicaThatTheLastReportOmitted() throws IOException {
    secondNode.replicas.clear();
    source.sendFullReport(secondNode);
    copyIndex(1);
    assertReportRequested(secondNode);
    receiver.registerNode(secondNode);
    assertThat(receiver.getLocations(BLOCK)).containsExactly("node-0");
  }

  @Test
  void doesNotCopyNodeWhoseFullReportIsIncomplete() throws IOException {
    // A report that is compared by checksums changes no entry before its last RPC.
    try (TestServer comparing =
        new TestServer(options -> options.setMinChecksumReplicas(0)).finishEmptyLoad()) {
      comparing.addCompleteBlock(BLOCK, 2);
      comparing.joinNodes(nodes);
      secondNode.storageCount = 1;
      secondNode.replicas.clear();
      long leaseId = comparing.requestLease(secondNode);
      var emptyStorage = TestNode.encodeStorage(List.of(), 1);
      comparing.sendCall(
          "blockReport", secondNode.buildFullReport(leaseId, leaseId, 0, 2, emptyStorage));
      try (var copy = new TestCopy(comparing.manager.getCopies().newExport())) {
        copy.writeChunks().importInto(receiver, 1, BLOCK);
      }
    }
    receiver.advanceSeconds(1);
    assertThat(receiver.getLocations(BLOCK)).containsExactly("node-0");
    assertReportRequested(secondNode);
  }

  @Test
  void doesNotCopyNodeThatTheSourceNoLongerHears() throws IOException {
    source.advanceSeconds(5);
    source.sendHeartbeat(firstNode, false);
    copyIndex(1);
    assertThat(receiver.getLocations(BLOCK)).containsExactly("node-0");
    assertReportRequested(secondNode);
  }

  /** Omits the second node, which has registered again for a requested report. */
  private void copyWithoutSecondNode() throws IOException {
    // The other nodes have most replicas, so the receiver does not wait for all reports.
    List<TestNode> holders = nodes.subList(2, nodes.size());
    source.addCompleteBlock(BLOCK + 1, holders.size());
    holders.forEach(node -> source.sendIncrementalReport(node, node.storeReplica(BLOCK + 1)));
    source.registerNode(secondNode);
    copyIndex(2);
    receiver.becomeActive(1);
    collectCommands(firstNode);
    receiver.advanceSeconds(1);
    assertThat(receiver.manager.hasInitialReports()).isTrue();
    assertThat(receiver.manager.getCopies().getOmittedNodeCount()).isOne();
    assertThat(receiver.isReadyToLocate(BLOCK)).isFalse();
    assertThat(receiver.isReadyToLocate(BLOCK + 1)).isTrue();
  }

  @Test
  void readWaitsForTheReportOfAnOmittedHolder() throws IOException {
    copyWithoutSecondNode();
    receiver.registerNode(secondNode);
    receiver.advanceSeconds(15);
    assertThat(receiver.isReadyToLocate(BLOCK)).isFalse();

    receiver.sendFullReport(secondNode);
    receiver.advanceSeconds(1);

    assertThat(receiver.manager.getCopies().getOmittedNodeCount()).isZero();
    assertThat(receiver.isReadyToLocate(BLOCK)).isTrue();
    assertThat(receiver.getLocations(BLOCK)).containsExactlyInAnyOrder("node-0", "node-1");
  }

  @Test
  void readDoesNotWaitLongForAnOmittedHolderThatIsDown() throws IOException {
    copyWithoutSecondNode();

    receiver.advanceSeconds(10);

    assertThat(receiver.isReadyToLocate(BLOCK)).isTrue();
    assertThat(receiver.getLocations(BLOCK)).containsExactly("node-0");
  }

  @Test
  void copyOfACopyAlsoWaitsForAnOmittedHolder() throws IOException {
    copyWithoutSecondNode();
    nodes.stream().filter(node -> !node.equals(secondNode)).forEach(this::collectCommands);

    try (var third = new TestServer();
        var copy = new TestCopy(receiver.manager.getCopies().newExport())) {
      copy.writeChunks().importInto(third, 2, BLOCK + 1);
      third.advanceSeconds(1);

      assertThat(third.manager.getCopies().getOmittedNodeCount()).isOne();
      assertThat(third.isReadyToLocate(BLOCK)).isFalse();
    }
  }

  @Test
  void findsDiskThatFailsDuringTheCopy() throws IOException {
    try (var copy = new TestCopy(source.manager.getCopies().newExport())) {
      secondNode.storageCount = 1;
      secondNode.replicas.clear();
      source.sendFullReport(secondNode);
      source.sendFullReport(firstNode);
      copy.writeChunks().importInto(receiver, 1, BLOCK);
    }
    assertReportRequested(secondNode);
    receiver.joinNodes(List.of(secondNode));
    assertThat(receiver.getLocations(BLOCK)).containsExactly("node-0");
  }

  @Test
  void asksTargetForReportInsteadOfDroppingItsLocation() throws IOException {
    source.addOpenBlock(BLOCK + 1, List.of(firstNode));
    source.completeBlock(BLOCK + 1, 1);
    copyIndex(2);
    for (int i = 0; i < 15 && collectCommands(firstNode).isEmpty(); i++) {
      receiver.scans.requestScan();
      receiver.advanceSeconds(3);
    }
    assertThat(receiver.getLocations(BLOCK + 1)).containsExactly("node-0");
  }

  @Test
  void refusesIndexThatDiffersFromTheNamespace() {
    // As many blocks as the namespace has, but not the same ones.
    source.eventApplier.removeBlock(BLOCK, new BlockRecord());
    source.eventApplier.addBlock(BLOCK + 1, INITIAL_GENERATION_STAMP, 1, 1, null);
    assertThatThrownBy(() -> copyIndex(1)).hasMessageContaining("differs from the namespace");
  }

  @Test
  void refusesAnotherLayout() throws IOException {
    try (var copy = new TestCopy(source.manager.getCopies().newExport())) {
      copy.writeChunks().header[3]++;
      assertThatThrownBy(() -> copy.importInto(receiver, 1, BLOCK))
          .hasMessageContaining("Unsupported block index layout");
    }
  }

  @Test
  void countsUndoLogAndFailsExportWhenItIsFull() {
    long indexBytes = source.manager.getIndexBytes();
    try (var copy = new TestCopy(source.manager.getCopies().newExport(100))) {
      for (int i = 0; i < 10; i++) {
        source.completeBlock(BLOCK, 2);
      }
      assertThatThrownBy(copy::writeChunks).hasMessageContaining("Too many blocks have changed");
      assertThat(source.manager.getIndexBytes()).isBetween(indexBytes + 1, indexBytes + 100);
    }
    assertThat(source.manager.getIndexBytes()).isEqualTo(indexBytes);
  }
}
