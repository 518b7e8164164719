package io.qjfs.blocks.copy;

import static io.qjfs.store.inode.NamespaceView.INITIAL_GENERATION_STAMP;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.qjfs.blocks.TestNode;
import io.qjfs.blocks.TestNode.StoredReplica;
import io.qjfs.blocks.TestServer;
import io.qjfs.blocks.config.BlockOptions;
import io.qjfs.blocks.copy.ExpectedIndex.Block;
import io.qjfs.blocks.format.BlockIds;
import io.qjfs.blocks.format.BlockRecord;
import io.qjfs.blocks.node.StorageNode;
import io.qjfs.blocks.policy.DeletionPolicy;
import io.qjfs.blocks.table.BlockTable;
import io.qjfs.common.memory.RecordLog;
import io.qjfs.common.memory.RegionSource;
import io.qjfs.common.memory.TestProcess;
import io.qjfs.store.inode.BlockConstruction;
import io.qjfs.store.inode.BlockListener;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Copies an index while one thread edits it, and others apply reports and queued changes. Also
 * returns it to a restart point.
 */
class IndexCopyModelTest {
  private static final int SLOT_COUNT = 3 * BlockTable.PAGE_SLOTS;
  private static final int COPY_COUNT = 25;

  private record Restart(IndexRecount recount, List<Block> pinnedBlocks, TestNode reportingNode) {}

  private UnaryOperator<BlockOptions.Builder> customizer = UnaryOperator.identity();

  @AutoClose private final TestProcess process = new TestProcess();
  private final long groupId = process.getMemory().createGroup().getGroupId();
  @AutoClose private TestServer source = openServer().finishEmptyLoad();
  private final List<TestNode> nodes = TestNode.createNodes(6, 2);
  private final List<Block> blocks = new ArrayList<>();
  private final ExpectedIndex expected = new ExpectedIndex(nodes, blocks);
  private final Set<Long> usedSlots = new HashSet<>();
  private final List<Consumer<BlockListener>> laterEdits = new ArrayList<>();
  private final List<Consumer<TestServer>> queuedReports = new ArrayList<>();
  private final Random random = new Random();
  private long lastBlockId = BlockIds.FIRST_ID;
  private boolean isLagging;

  IndexCopyModelTest() throws IOException {}

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void copyEqualsThePinnedVersionAndThenFollowsTheSource(long seed) throws Exception {
    random.setSeed(seed);
    source.joinNodes(nodes);
    for (long importedId = 1; importedId <= 300; importedId++) {
      addBlock(importedId * 1000);
    }
    try (ExecutorService threads = Executors.newFixedThreadPool(2)) {
      for (int i = 0; i < COPY_COUNT; i++) {
        runChanges(1000);
        // The receiver stops here, and the nodes begin to queue their reports for it.
        queuedReports.clear();
        runChanges(random.nextInt(300));
        checkCopy(threads);
      }
    }
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void restartReturnsToThePointAndLosesNoAcknowledgedReport(long seed) throws IOException {
    random.setSeed(seed);
    prepareRestarts();
    for (int i = 0; i < COPY_COUNT; i++) {
      runChanges(1000);
      sendFullReports();
      checkRestart();
    }
  }

  /** Most rows are still as an earlier process has left them, when the next one is killed. */
  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void recountFollowsSeveralRestartsAndRunsBesideChanges(long seed) throws Exception {
    random.setSeed(seed);
    prepareRestarts();
    try (ExecutorService threads = Executors.newFixedThreadPool(2)) {
      for (int i = 0; i < COPY_COUNT; i++) {
        runChanges(1000);
        sendFullReports();
        Restart restart = restartAndRejoin();
        while (random.nextBoolean()) {
          restart = restartAndRejoin();
        }
        IndexRecount recount = restart.recount();
        Callable<Boolean> task =
            () -> {
              recount.adoptRows();
              return true;
            };
        List<Future<Boolean>> tasks = List.of(threads.submit(task), threads.submit(task));
        runChanges(random.nextInt(200));
        for (Future<Boolean> each : tasks) {
          each.get();
        }
        recount.finishRecount(restart.pinnedBlocks().size());
        expected.waitForScan(source);
        expected.assertCounters(
            source, blocks.stream().mapToLong(Block::countRequiredReplicas).sum());
        expected.assertReplicas(source);
      }
    }
  }

  @Test
  void reportDuringTheRecountIsNotComparedWithPartialChecksums() throws IOException {
    prepareRestarts();
    runChanges(1000);
    sendFullReports();
    customizer = options -> options.setMinChecksumReplicas(0);
    Restart restart = restartAtPoint(0, false);
    replayEdits();
    TestNode node = nodes.getFirst();
    long lostId = Collections.min(node.replicas.keySet());
    node.replicas.keySet().removeIf(blockId -> blockId == lostId);
    source.joinNodes(List.of(node));
    finishRecount(restart);

    expected.assertReplicas(source);
  }

  @Test
  void damagedIndexDeletesNoReplicaAndFailsItsRecount() throws IOException {
    prepareRestarts();
    runChanges(1000);
    sendFullReports();
    Block lost = blocks.stream().filter(each -> each.id() > BlockIds.FIRST_ID).findFirst().get();
    source.listener.applyChangesAndRemovals();
    BlockTable.setWord(source.index.getTable().getRowAddress(BlockIds.getSlot(lost.id())), 0);
    Restart restart = restartAtPoint(0, false);
    source.becomeActive(1);
    // The active sends deletions once it no longer waits for other nodes.
    source.advanceSeconds(10);
    assertThat(source.manager.hasInitialReports()).isTrue();
    reportReplica(nodes.getFirst(), lost, true);

    assertThat(source.manager.getTotals().pendingDeletionCount()).isPositive();
    assertThat(source.sendHeartbeat(nodes.getFirst(), false).getCmdsList()).isEmpty();
    assertThatThrownBy(() -> finishRecount(restart)).hasMessageContaining("differs");
  }

  /** Unadopted rows may still have the node's old entries, which no counter includes. */
  @Test
  void nodeThatHasReportedDuringTheRecountIsOmittedAgain() throws IOException {
    // Only a complete block: the entries of open ones would make the estimate differ from 0.
    source.joinNodes(nodes);
    long blockId = allocateBlockId();
    source.addCompleteBlock(blockId, nodes.size());
    blocks.add(
        new Block(blockId, INITIAL_GENERATION_STAMP, TestNode.BLOCK_LENGTH, nodes.size(), false));
    nodes.forEach(node -> source.sendIncrementalReport(node, node.storeReplica(blockId)));
    TestNode omitted = restartAtPoint(0, true).reportingNode();
    nodes.forEach(node -> source.sendHeartbeat(node, false));
    source.joinNodes(List.of(omitted));
    StorageNode reported = Objects.requireNonNull(source.registry.findNode(omitted.key));
    assertThat(reported.getReports().findReportedProcess()).isNotNull();
    assertThat(reported.getOmittedReplicaCount()).isZero();

    restartAtPoint(0, false);

    assertThat(source.registry.getNodes())
        .filteredOn(node -> !node.isLive())
        .extracting(StorageNode::getKey)
        .containsExactly(omitted.key);
  }

  /** A decommissioning asks every node for such a report. */
  @Test
  void restartKeepsTheNodesWhoseReportIsRequiredOnlyAsProof() throws IOException {
    prepareRestarts();
    runChanges(100);
    sendFullReports();
    List<StorageNode> registered = source.registry.getNodes();
    registered.forEach(node -> DeletionPolicy.requestVerification(node, 1));
    registered.getFirst().getReports().requireReport();
    long doubtfulKey = registered.getFirst().getKey();
    restartAtPoint(20, false);

    assertThat(source.registry.getNodes())
        .filteredOn(node -> !node.isLive())
        .extracting(StorageNode::getKey)
        .containsExactly(doubtfulKey);
  }

  /** The other nodes are so many that the server keeps its initial reports. */
  @Test
  void readWaitsForAHolderThatHasReportedSinceThePoint() throws IOException {
    List<TestNode> otherNodes = TestNode.createNodes(40, 2).subList(nodes.size(), 40);
    source.joinNodes(otherNodes);
    prepareRestarts();
    for (int i = 0; i < 300; i++) {
      long otherId = allocateBlockId();
      source.addCompleteBlock(otherId, otherNodes.size());
      otherNodes.forEach(node -> source.sendIncrementalReport(node, node.storeReplica(otherId)));
    }
    long blockId = allocateBlockId();
    source.addCompleteBlock(blockId, nodes.size());
    nodes.forEach(node -> source.sendIncrementalReport(node, node.storeReplica(blockId)));

    Restart restart = restartAtPoint(0, true);
    source.advanceSeconds(1);

    assertThat(source.manager.hasInitialReports()).isTrue();
    assertThat(source.getLocations(blockId)).hasSize(nodes.size() - 1);
    assertThat(source.isReadyToLocate(blockId)).isFalse();
    restart.reportingNode().storeReplica(blockId);
    source.joinNodes(List.of(restart.reportingNode()));
    source.advanceSeconds(1);
    assertThat(source.isReadyToLocate(blockId)).isTrue();
    assertThat(source.getLocations(blockId)).hasSize(nodes.size());
  }

  private void prepareRestarts() {
    source.joinNodes(nodes);
    for (long importedId = 1; importedId <= 300; importedId++) {
      addBlock(importedId * 1000);
    }
    // Later wrap numbers fit the same byte.
    lastBlockId = BlockIds.composeId(64, 0);
  }

  private TestServer openServer() {
    return new TestServer(customizer, process.getMemory().openGroup(groupId));
  }

  private void checkRestart() throws IOException {
    boolean hasNodeRestarted = random.nextBoolean();
    Restart restart = restartAtPoint(1000, hasNodeRestarted);
    restart.pinnedBlocks().forEach(block -> ExpectedIndex.assertHasBlock(source, block));
    replayEdits();
    finishRecount(restart);

    expected.assertCounters(source, blocks.stream().mapToLong(Block::countRequiredReplicas).sum());
    assertThat(source.registry.getNodes())
        .filteredOn(node -> !node.isLive())
        .extracting(StorageNode::getKey)
        .isEqualTo(hasNodeRestarted ? List.of(restart.reportingNode().key) : List.of());
    if (hasNodeRestarted) {
      source.joinNodes(List.of(restart.reportingNode()));
    }
    expected.assertReplicas(source);
  }

  private Restart restartAndRejoin() throws IOException {
    Restart restart = restartAtPoint(20, random.nextBoolean());
    replayEdits();
    for (TestNode node : nodes) {
      if (Objects.requireNonNull(source.registry.findNode(node.key)).isLive()) {
        source.sendHeartbeat(node, false);
      } else {
        source.joinNodes(List.of(node));
      }
    }
    return restart;
  }

  private void replayEdits() {
    laterEdits.forEach(edit -> edit.accept(source.listener));
    source.manager.runMaintenance();
    source.listener.applyChangesAndRemovals();
  }

  private static void finishRecount(Restart restart) throws IOException {
    restart.recount().adoptRows();
    restart.recount().finishRecount(restart.pinnedBlocks().size());
  }

  /** Leaves the edits since the point in {@link #laterEdits}. */
  private Restart restartAtPoint(int maxChangeCount, boolean hasNodeRestarted) throws IOException {
    List<Block> pinnedBlocks = List.copyOf(blocks);
    long pinnedLastId = lastBlockId;
    // The point lags behind these edits, so their reports are deferred.
    laterEdits.clear();
    queuedReports.clear();
    isLagging = true;
    for (int i = 0; i < 5; i++) {
      addBlock(allocateBlockId());
      reportReplica(nodes.get(i), blocks.getLast(), true);
    }
    isLagging = false;

    long logGroupId = process.getMemory().createGroup().getGroupId();
    List<RecordLog> logs = openLogs(logGroupId);
    IndexRestartPoint point =
        source.manager.getCopies().newRestartPoint(logs.getFirst(), logs.getLast());
    point.beginLogging();
    point.pinVersion();
    laterEdits.forEach(edit -> edit.accept(source.listener));
    runChanges(random.nextInt(maxChangeCount / 20 + 1));
    ByteBuffer header = point.encodeHeader();
    runChanges(random.nextInt(maxChangeCount + 1));
    TestNode reportingNode = nodes.get(random.nextInt(nodes.size()));
    if (hasNodeRestarted) {
      reportingNode.replicas.keySet().removeIf(_ -> random.nextBoolean());
      // Before a recount has ended, a node gets only one lease.
      if (Objects.requireNonNull(source.registry.findNode(reportingNode.key)).hasSingleParity()) {
        source.joinNodes(List.of(reportingNode));
      } else {
        source.registerNode(reportingNode);
      }
    }
    if (random.nextBoolean()) {
      source.listener.applyChangesAndRemovals();
    }
    // The kill leaves a row locked.
    source.index.lockBlock(
        pinnedBlocks.get(random.nextInt(pinnedBlocks.size())).id(), new BlockRecord());
    process.restart(
        () -> {
          source.close();
          logs.forEach(RecordLog::close);
        });

    source = openServer();
    List<RecordLog> retainedLogs = openLogs(logGroupId);
    IndexRecount recount;
    try (IndexAdoption adoption =
        source
            .manager
            .getCopies()
            .beginAdoption(header, retainedLogs.getFirst(), retainedLogs.getLast())) {
      boolean _ = adoption.readNodeEvents();
      recount = adoption.restoreBlocks();
      source.manager.finishLoad(pinnedLastId);
      adoption.replayReports();
    } finally {
      retainedLogs.forEach(RecordLog::close);
    }
    return new Restart(recount, pinnedBlocks, reportingNode);
  }

  /** Makes every node current, with the other parity. */
  private void sendFullReports() {
    expected.waitForScan(source);
    source.joinNodes(nodes);
    expected.waitForScan(source);
  }

  private List<RecordLog> openLogs(long logGroupId) {
    RegionSource regions = process.getMemory().openGroup(logGroupId);
    return List.of(
        new RecordLog(regions, "blocks", 1 << 24), new RecordLog(regions, "events", 1 << 24));
  }

  private void checkCopy(ExecutorService threads) throws Exception {
    laterEdits.clear();
    List<Block> pinnedBlocks = List.copyOf(blocks);
    long pinnedLastId = lastBlockId;
    try (TestServer receiver = new TestServer();
        TestCopy copy = new TestCopy(source.manager.getCopies().newExport())) {
      runChanges(random.nextInt(100));
      Future<TestCopy> export = threads.submit(copy::writeChunks);
      Future<?> maintenance =
          threads.submit(
              () -> {
                while (!export.isDone()) {
                  source.listener.applyChangesAndRemovals();
                }
              });
      for (int i = 0; i < 20_000 && !export.isDone(); i++) {
        runChanges(1);
      }
      maintenance.get();
      export.get().importInto(receiver, pinnedBlocks.size(), pinnedLastId);
      pinnedBlocks.forEach(block -> ExpectedIndex.assertHasBlock(receiver, block));

      replayInRandomOrder(receiver);
      expected.assertCounters(receiver, source.eventApplier.getRequiredReplicaCount());
      expected.assertReplicas(receiver);
    }
  }

  private void replayInRandomOrder(TestServer receiver) {
    Iterator<Consumer<BlockListener>> edits = laterEdits.iterator();
    Iterator<Consumer<TestServer>> reports = queuedReports.iterator();
    double editProbability = random.nextDouble();
    while (edits.hasNext() || reports.hasNext()) {
      if (edits.hasNext() && (!reports.hasNext() || random.nextDouble() < editProbability)) {
        edits.next().accept(receiver.listener);
      } else {
        reports.next().accept(receiver);
      }
    }
    receiver.manager.runMaintenance();
    source.manager.runMaintenance();
  }

  private void runChanges(int count) {
    for (int i = 0; i < count; i++) {
      int choice = random.nextInt(10);
      int position = random.nextInt(blocks.size());
      Block block = blocks.get(position);
      if (choice < 3 && usedSlots.size() < SLOT_COUNT / 2) {
        addBlock(allocateBlockId());
      } else if (choice < 4) {
        removeBlock(position);
      } else if (choice < 8) {
        changeBlock(position, block);
      } else {
        reportReplica(nodes.get(random.nextInt(nodes.size())), block, choice == 8);
      }
    }
  }

  private long allocateBlockId() {
    do {
      lastBlockId =
          BlockIds.getSlot(lastBlockId) + 1 < SLOT_COUNT
              ? lastBlockId + 1
              : BlockIds.composeId(BlockIds.getWrapCount(lastBlockId) + 64, 0);
    } while (!usedSlots.add(BlockIds.getSlot(lastBlockId)));
    return lastBlockId;
  }

  private void addBlock(long blockId) {
    var block =
        new Block(
            blockId,
            INITIAL_GENERATION_STAMP,
            random.nextLong(1, 1L << random.nextInt(1, 31)),
            random.nextInt(5) == 0 ? Block.LAYOUT.getCode() : random.nextInt(1, 5),
            false);
    blocks.add(block);
    BlockConstruction construction =
        BlockConstruction.ofTargets(
            TestServer.getKeys(nodes.subList(0, block.countRequiredReplicas())));
    applyEdit(
        listener ->
            listener.onBlockAdded(blockId, block.stamp(), 0, block.replication(), construction));
  }

  private void removeBlock(int position) {
    Collections.swap(blocks, position, blocks.size() - 1);
    Block block = blocks.removeLast();
    if (block.id() > BlockIds.FIRST_ID) {
      usedSlots.remove(BlockIds.getSlot(block.id()));
    }
    applyEdit(listener -> listener.onBlockRemoved(block.id(), block.stamp()));
  }

  private void changeBlock(int position, Block previous) {
    Block block = previous.changeRandomly(random);
    blocks.set(position, block);
    applyEdit(block::sendChange);
  }

  private void applyEdit(Consumer<BlockListener> edit) {
    if (!isLagging) {
      edit.accept(source.listener);
    }
    laterEdits.add(edit);
  }

  private void reportReplica(TestNode node, Block block, boolean isStored) {
    StoredReplica replica = block.updateReplica(node, isStored);
    Consumer<TestServer> report =
        server -> assertThat(server.sendIncrementalReport(node, replica).error).isNull();
    report.accept(source);
    queuedReports.add(report);
  }
}
