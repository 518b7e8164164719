package io.qjfs.blocks.index;

import static org.assertj.core.api.Assertions.assertThat;

import io.qjfs.blocks.BlockPopulation;
import io.qjfs.blocks.TestNode;
import io.qjfs.blocks.TestNode.StoredReplica;
import io.qjfs.blocks.TestServer;
import io.qjfs.blocks.format.BlockIds;
import io.qjfs.blocks.format.Row;
import io.qjfs.blocks.memory.RecordAllocator;
import io.qjfs.blocks.table.SlotPolicy;
import io.qjfs.blocks.wire.ReplicaState;
import io.qjfs.store.inode.BlockConstruction;
import java.lang.management.ManagementFactory;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class IndexMemoryTest {
  private static final int BLOCK_COUNT = 1_000_000;

  /** One partly used page per shard, and the cached empty pages. */
  private static final long PAGE_SLACK_BYTES = 33L * RecordAllocator.PAGE_BYTES;

  private static final int EXCESS_BYTES = 10_000;

  @AutoClose
  private final TestServer server =
      new TestServer(options -> options.setMinExcessBytes(EXCESS_BYTES));

  private final BlockIndex index = server.index;

  private void loadBlocks(BlockPopulation population, int blockCount) {
    IntStream.range(0, 100)
        .parallel()
        .forEach(
            chunk ->
                population.loadBlocks(
                    server.listener,
                    blockCount / 100L * chunk,
                    blockCount / 100L * (chunk + 1),
                    position -> position * 2_654_435_761L % blockCount));
    server.manager.finishLoad(population.getLastBlockId(blockCount));
    assertThat(server.manager.getStatistics().blockCount()).isEqualTo(blockCount);
  }

  private void setReplication(BlockPopulation population, int blockCount, int replication) {
    for (int number = 0; number < blockCount; number++) {
      server.listener.onBlockChanged(
          population.getBlockId(number),
          population.getGenerationStamp(number),
          population.getLength(number),
          replication,
          null);
    }
  }

  private static long measureHeapBytes() {
    System.gc();
    return ManagementFactory.getMemoryMXBean().getHeapMemoryUsage().getUsed();
  }

  @ParameterizedTest
  @CsvSource({"FRESH,11", "APPENDED,23", "LONG,25", "REPLICATION_4,19", "REPLICATION_10,31"})
  void storesBlocksCompactly(BlockPopulation population, long maxBytesPerBlock) {
    loadBlocks(population, BLOCK_COUNT);
    assertThat(server.manager.getIndexBytes())
        .isBetween(
            (maxBytesPerBlock - 1) * BLOCK_COUNT,
            maxBytesPerBlock * BLOCK_COUNT + 2 * PAGE_SLACK_BYTES);
  }

  @Test
  void givesEveryAllocatedIdItsSlotInAnyLoadOrder() {
    int blockCount = 12 * BLOCK_COUNT;
    assertThat((long) blockCount).isGreaterThan(SlotPolicy.MAX_UNUSED_SLOTS);
    loadBlocks(BlockPopulation.AGED, blockCount);
    assertThat(index.getTable().getUsedSlotCount()).isEqualTo(blockCount);
    assertThat(server.manager.getIndexBytes())
        .isLessThan(132L * blockCount / 10 + 8 * PAGE_SLACK_BYTES);
  }

  @Test
  void givesImportedBlocksNoSlotOfAllocatedBlock() {
    for (int number = 0; number < BLOCK_COUNT; number++) {
      long importedId = BlockIds.composeId(1 + number % 130, (number * 7L) % BLOCK_COUNT);
      server.listener.onBlockAdded(importedId, importedId - 5000, 1, 3, null);
      server.addCompleteBlock(BlockIds.composeId(131, number), 3);
    }
    server.listener.onBlockAdded(1L << 30, 1002, 1, 3, null);
    server.manager.finishLoad(BlockIds.composeId(131, BLOCK_COUNT));
    Row row = new Row();
    assertThat(IntStream.range(0, BLOCK_COUNT))
        .allMatch(slot -> index.getTable().readRow(BlockIds.composeId(131, slot), row));
    assertThat(index.getBlockCount()).isEqualTo(2L * BLOCK_COUNT + 1);
    assertThat(index.getRecords().getUsedBytes()).isZero();
  }

  @Test
  void growsNoTableForScatteredIdsWithInitialStamp() {
    for (int number = 0; number < BLOCK_COUNT; number++) {
      server.addCompleteBlock(BlockIds.FIRST_ID + BlockPopulation.IMPORTED.getBlockId(number), 3);
    }
    server.manager.finishLoad(1L << 41);
    assertThat(index.getTable().getSlotLimit()).isZero();
  }

  @Test
  void needsOneBytePerSlotForJumpsOfWrapCount() {
    for (int slot = 0; slot < BLOCK_COUNT; slot++) {
      server.addCompleteBlock(BlockIds.composeId(BlockIds.MAX_WRAP_COUNT >>> (slot % 20), slot), 3);
    }
    assertThat(server.manager.getIndexBytes()).isLessThan(12L * BLOCK_COUNT);
  }

  @Test
  void raisesReplicationOffHeapWithinItsCostAndReusesMemory() {
    loadBlocks(BlockPopulation.FRESH, BLOCK_COUNT);
    long initialBytes = server.manager.getIndexBytes();
    long initialHeapBytes = measureHeapBytes();
    int oldReplication = 3;
    for (int replication : new int[] {4, 10, 5, 45, 4}) {
      long previousBytes = server.manager.getIndexBytes();
      setReplication(BlockPopulation.FRESH, BLOCK_COUNT, replication);
      long bytesWhileQueued = server.manager.getIndexBytes();
      server.applyChanges();
      long costBytes =
          BLOCK_COUNT
              * Math.max(
                  0L,
                  server.listener.getIndexBytesPerBlock(replication)
                      - server.listener.getIndexBytesPerBlock(oldReplication));
      assertThat(server.manager.getIndexBytes())
          .isGreaterThan(initialBytes + 2L * replication * BLOCK_COUNT)
          .isLessThan(initialBytes + 22L * replication * BLOCK_COUNT / 10 + PAGE_SLACK_BYTES)
          .isLessThan(previousBytes + costBytes + PAGE_SLACK_BYTES)
          .isLessThanOrEqualTo(bytesWhileQueued);
      oldReplication = replication;
    }
    assertThat(measureHeapBytes() - initialHeapBytes).isLessThan(8L * BLOCK_COUNT);
    setReplication(BlockPopulation.FRESH, BLOCK_COUNT, 3);
    server.applyChanges();
    assertThat(server.manager.getIndexBytes()).isLessThan(initialBytes + PAGE_SLACK_BYTES);
  }

  @Test
  void releasesMemoryOfRemovedImportedBlocks() {
    int blockCount = 4 * BLOCK_COUNT;
    loadBlocks(BlockPopulation.IMPORTED, blockCount);
    long initialBytes = server.manager.getIndexBytes();
    // The fullest of many small segments determines the size.
    assertThat(initialBytes).isLessThan(17L * blockCount + (64 << 20));
    for (int number = blockCount / 10; number < blockCount; number++) {
      server.listener.onBlockRemoved(BlockPopulation.IMPORTED.getBlockId(number), 0);
    }
    for (int step = 0; step < 100; step++) {
      server.manager.runMaintenance();
    }
    assertThat(server.manager.getIndexBytes()).isLessThan(initialBytes / 2);
    assertThat(IntStream.range(0, blockCount / 10))
        .allMatch(number -> server.manager.isMissing(BlockPopulation.IMPORTED.getBlockId(number)));
  }

  @ParameterizedTest
  @CsvSource({
    "1001,1000,FINALIZED",
    "999,1000,FINALIZED",
    "1001,99999999999999,FINALIZED",
    "1001,1000,UNFINALIZED"
  })
  void boundsExcessReplicasAndStillAdmitsNeededOnes(long stamp, long length, ReplicaState state) {
    int blockCount = 5000;
    server.finishEmptyLoad();
    List<TestNode> nodes = TestNode.createNodes(40, 4);
    for (int i = 0; i < blockCount; i++) {
      long blockId = BlockIds.FIRST_ID + i;
      server.addCompleteBlock(blockId, 3);
      nodes
          .subList(0, 37)
          .forEach(node -> node.storeReplica(new StoredReplica(blockId, stamp, length, state)));
      nodes.subList(37, 40).forEach(node -> node.storeReplica(blockId));
    }
    server.joinNodes(nodes);
    assertThat(index.getExcessBytes()).isBetween((long) EXCESS_BYTES, 2L * EXCESS_BYTES);
    assertThat(server.manager.getStatistics().replicaCount()).isLessThan(4L * blockCount);
    for (int i = 0; i < blockCount; i++) {
      assertThat(server.manager.getReplicaNodeKeys(BlockIds.FIRST_ID + i)).hasSizeGreaterThan(2);
      server.listener.onBlockRemoved(BlockIds.FIRST_ID + i, 1001);
    }
    assertThat(server.registry.getNodes().get(20).getReports().isReportRequired()).isTrue();
    server.manager.runMaintenance();
    assertThat(index.getExcessBytes()).isZero();
  }

  @Test
  void offersNoReplicaThatIsReportedInvalidBeyondExcessLimit() {
    server.finishEmptyLoad();
    TestNode node = new TestNode(0, 0);
    for (int i = 0; i < EXCESS_BYTES; i++) {
      server.addCompleteBlock(node.storeReplica(BlockIds.FIRST_ID + i).blockId(), 3);
    }
    server.joinNodes(List.of(node));
    node.replicas.replaceAll(
        (blockId, _) -> new StoredReplica(blockId, 1001, 7, ReplicaState.FINALIZED));
    server.sendIncrementalReport(node, node.replicas.values().toArray(StoredReplica[]::new));
    assertThat(server.manager.getStatistics().replicaCount()).isLessThan(EXCESS_BYTES / 10);
    assertThat(node.replicas.keySet()).allMatch(server.manager::isMissing);
  }

  @Test
  void countsNoExcessForLoweredReplication() {
    server.finishEmptyLoad();
    List<TestNode> nodes = TestNode.createNodes(10, 2);
    nodes.forEach(node -> node.storeReplica(BlockIds.FIRST_ID));
    server.addCompleteBlock(BlockIds.FIRST_ID, 10);
    server.joinNodes(nodes);
    server.completeBlock(BlockIds.FIRST_ID, 2);
    assertThat(server.manager.getReplicaNodeKeys(BlockIds.FIRST_ID)).hasSize(10);
    assertThat(index.getExcessBytes()).isZero();
  }

  @Test
  void boundsReportedReplicasOfOpenBlockAndKeepsItsTargets() {
    server.finishEmptyLoad();
    List<TestNode> nodes = TestNode.createNodes(200, 4);
    server.joinNodes(nodes);
    List<TestNode> targets = nodes.subList(197, 200);
    server.addOpenBlock(BlockIds.FIRST_ID, targets);
    var replica = new StoredReplica(BlockIds.FIRST_ID, 1002, 1L << 60, ReplicaState.FINALIZED);
    nodes.forEach(node -> server.sendIncrementalReport(node, replica));
    assertThat(server.manager.getReplicaNodeKeys(BlockIds.FIRST_ID))
        .hasSize(22)
        .contains(TestServer.getKeys(targets));
  }

  @Test
  void keepsCurrentTargetsOfPipelineThatHasHadThousandsOfNodes() {
    server.finishEmptyLoad();
    List<TestNode> nodes = TestNode.createNodes(6000, 4);
    nodes.forEach(server::registerNode);
    server.addOpenBlock(BlockIds.FIRST_ID, nodes.subList(0, 500));
    for (int i = 1; i < 12; i++) {
      long[] keys = TestServer.getKeys(nodes.subList(500 * i, 500 * (i + 1)));
      server.listener.onBlockChanged(
          BlockIds.FIRST_ID, (long) i << 58, 0, 500, BlockConstruction.ofTargets(keys));
      assertThat(server.manager.getReplicaNodeKeys(BlockIds.FIRST_ID)).contains(keys);
    }
  }
}
