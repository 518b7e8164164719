package io.qjfs.blocks.copy;

import static io.qjfs.store.inode.NamespaceView.INITIAL_GENERATION_STAMP;
import static org.assertj.core.api.Assertions.assertThat;

import io.qjfs.blocks.TestNode;
import io.qjfs.blocks.TestNode.StoredReplica;
import io.qjfs.blocks.TestServer;
import io.qjfs.blocks.format.BlockIds;
import io.qjfs.blocks.format.BlockRecord;
import io.qjfs.blocks.format.Replica;
import io.qjfs.blocks.index.ReplicaChecksums;
import io.qjfs.blocks.node.StorageNode;
import io.qjfs.blocks.table.BlockTable;
import io.qjfs.blocks.wire.ReplicaState;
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
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Copies an index while one thread edits it, and others apply reports and queued changes. Also
 * returns it to a restart point.
 */
class IndexCopyModelTest {
  private static final int SLOT_COUNT = 3 * BlockTable.PAGE_SLOTS;
  private static final int COPY_COUNT = 25;

  private record Block(long id, long stamp, long length, int replication, boolean isComplete) {}

  @AutoClose private final TestProcess process = new TestProcess();
  private final long groupId = process.getMemory().createGroup().getGroupId();
  @AutoClose private TestServer source = openServer().finishEmptyLoad();
  private final List<TestNode> nodes = TestNode.createNodes(6, 2);
  private final List<Block> blocks = new ArrayList<>();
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
    source.joinNodes(nodes);
    for (long importedId = 1; importedId <= 300; importedId++) {
      addBlock(importedId * 1000);
    }
    // Later wrap numbers fit the same byte.
    lastBlockId = BlockIds.composeId(64, 0);
    for (int i = 0; i < COPY_COUNT; i++) {
      runChanges(1000);
      sendFullReports();
      checkRestart();
    }
  }

  private TestServer openServer() {
    return new TestServer(UnaryOperator.identity(), process.getMemory().openGroup(groupId));
  }

  private void checkRestart() throws IOException {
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
    runChanges(random.nextInt(50));
    ByteBuffer header = point.encodeHeader();
    runChanges(random.nextInt(1000));
    TestNode reportingNode = nodes.get(random.nextInt(nodes.size()));
    boolean hasNodeRestarted = random.nextBoolean();
    if (hasNodeRestarted) {
      reportingNode.replicas.keySet().removeIf(_ -> random.nextBoolean());
      source.joinNodes(List.of(reportingNode));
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
    try (IndexAdoption adoption =
        source
            .manager
            .getCopies()
            .beginAdoption(header, retainedLogs.getFirst(), retainedLogs.getLast())) {
      boolean _ = adoption.readNodeEvents();
      adoption.adoptRows(2);
      adoption.finishAdoption(pinnedBlocks.size());
      source.manager.finishLoad(pinnedLastId);
      pinnedBlocks.forEach(block -> assertHasBlock(source, block));
      adoption.replayReports();
    } finally {
      retainedLogs.forEach(RecordLog::close);
    }
    laterEdits.forEach(edit -> edit.accept(source.listener));
    source.manager.runMaintenance();
    source.listener.applyChangesAndRemovals();
    assertEqualIndexes(source, blocks.stream().mapToLong(Block::replication).sum());

    assertThat(source.registry.getNodes())
        .filteredOn(node -> !node.isLive())
        .extracting(StorageNode::getKey)
        .isEqualTo(hasNodeRestarted ? List.of(reportingNode.key) : List.of());
    if (hasNodeRestarted) {
      source.joinNodes(List.of(reportingNode));
    }
    blocks.forEach(block -> assertHasReplicas(source, block));
  }

  /** Makes every node current, with the other parity. */
  private void sendFullReports() {
    waitForScan();
    source.joinNodes(nodes);
    waitForScan();
  }

  private void waitForScan() {
    for (int second = 0;
        second == 0 || !source.registry.getNodes().stream().allMatch(StorageNode::hasSingleParity);
        second++) {
      assertThat(second).isLessThan(600);
      source.advanceSeconds(1);
      nodes.forEach(node -> source.sendHeartbeat(node, false));
    }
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
      pinnedBlocks.forEach(block -> assertHasBlock(receiver, block));

      replayInRandomOrder(receiver);
      assertEqualIndexes(receiver, source.eventApplier.getRequiredReplicaCount());
      blocks.forEach(block -> assertHasReplicas(receiver, block));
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

  private static BlockRecord assertHasBlock(TestServer server, Block expected) {
    var record = new BlockRecord();
    assertThat(server.index.snapshotBlock(expected.id(), record)).isTrue();
    long length = record.isComplete() ? record.length : expected.length();
    assertThat(
            new Block(
                record.blockId,
                record.generationStamp,
                length,
                record.replication,
                record.isComplete()))
        .isEqualTo(expected);
    return record;
  }

  private void assertHasReplicas(TestServer server, Block block) {
    BlockRecord record = assertHasBlock(server, block);
    record.retainCopiedReplicas(replica -> !replica.node.isOmittedParity(replica.reportParity));
    for (TestNode node : nodes) {
      Replica entry =
          record.findReplica(Objects.requireNonNull(server.registry.findNode(node.key)));
      StoredReplica replica = node.replicas.get(block.id());
      if (entry == null || entry.state != ReplicaState.EXPECTED) {
        assertThat(
                entry == null
                    ? null
                    : new StoredReplica(
                        block.id(), entry.generationStamp, entry.length, entry.state))
            .isEqualTo(replica);
      }
    }
  }

  /** Compares the counters, which the receiver has computed from the rows. */
  private void assertEqualIndexes(TestServer actual, long requiredReplicaCount) {
    assertThat(actual.index.getBlockCount()).isEqualTo(blocks.size());
    assertThat(actual.eventApplier.getRequiredReplicaCount()).isEqualTo(requiredReplicaCount);
    long[] entryCounts = new long[nodes.size() + 1];
    long[] checksums = new long[entryCounts.length];
    var record = new BlockRecord();
    for (Block block : blocks) {
      actual.index.snapshotBlock(block.id(), record);
      for (Replica replica : record.getReplicas()) {
        entryCounts[replica.node.getIndex()]++;
        checksums[replica.node.getIndex()] += ReplicaChecksums.hashEntry(record, replica);
      }
    }
    for (StorageNode node : actual.registry.getNodes()) {
      assertThat(node.hasSingleParity()).isTrue();
      assertThat(node.getEntryCount()).isEqualTo(entryCounts[node.getIndex()]);
      assertThat(actual.index.getChecksums().getChecksum(node.getIndex(), 0))
          .isEqualTo(checksums[node.getIndex()]);
    }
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
            random.nextInt(1, 5),
            false);
    blocks.add(block);
    BlockConstruction construction =
        BlockConstruction.ofTargets(TestServer.getKeys(nodes.subList(0, block.replication())));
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
    boolean isAppended = previous.isComplete() && random.nextInt(8) == 0;
    int increment = isAppended ? 1 : 0;
    var block =
        new Block(
            previous.id(),
            previous.stamp() + increment,
            previous.length() + increment,
            previous.isComplete() ? random.nextInt(1, 5) : previous.replication(),
            !isAppended);
    blocks.set(position, block);
    BlockConstruction construction = isAppended ? BlockConstruction.ofTargets(new long[0]) : null;
    applyEdit(
        listener ->
            listener.onBlockChanged(
                block.id(), block.stamp(), block.length(), block.replication(), construction));
  }

  private void applyEdit(Consumer<BlockListener> edit) {
    if (!isLagging) {
      edit.accept(source.listener);
    }
    laterEdits.add(edit);
  }

  private void reportReplica(TestNode node, Block block, boolean isStored) {
    var replica =
        new StoredReplica(
            block.id(),
            block.stamp(),
            block.length(),
            isStored ? ReplicaState.FINALIZED : ReplicaState.DELETED);
    node.replicas.compute(block.id(), (_, _) -> isStored ? replica : null);
    Consumer<TestServer> report =
        server -> assertThat(server.sendIncrementalReport(node, replica).error).isNull();
    report.accept(source);
    queuedReports.add(report);
  }
}
