package io.qjfs.blocks.index;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.qjfs.blocks.BlockPopulation;
import io.qjfs.blocks.TestNode;
import io.qjfs.blocks.TestNode.StoredReplica;
import io.qjfs.blocks.TestServer;
import io.qjfs.blocks.format.BlockIds;
import io.qjfs.blocks.node.LocationTable;
import io.qjfs.blocks.node.StorageNode;
import io.qjfs.blocks.table.BlockTable;
import io.qjfs.blocks.wire.ReplicaBatch;
import io.qjfs.blocks.wire.ReplicaState;
import io.qjfs.protocol.wire.RemoteError;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLongArray;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class BlockIndexTest {
  @Test
  void distinguishesEveryBitOfWrapCountAndLengthInSlotsBeyondIntRange() {
    try (TestServer server = new TestServer().finishEmptyLoad()) {
      TestNode node = new TestNode(0, 0);
      server.joinNodes(List.of(node));
      Random random = new Random(1);
      for (int i = 0; i < 1000; i++) {
        long blockId =
            BlockIds.composeId(1 + random.nextLong((1L << (1 + i % 29)) - 1), (5L << 30) + i);
        long length = random.nextLong(1L << (i % 47));
        server.listener.onBlockAdded(blockId, 1001, length, 1 + i % 4, null);
        long aliasId = blockId ^ (1L << random.nextInt(BlockIds.SLOT_BITS, Long.SIZE));
        server.sendIncrementalReport(
            node, new StoredReplica(aliasId, 1001, length, ReplicaState.FINALIZED));
        assertThat(server.manager.isMissing(blockId)).isTrue();
        server.sendIncrementalReport(
            node,
            new StoredReplica(
                blockId, 1001, length ^ (1L << random.nextInt(47)), ReplicaState.FINALIZED));
        assertThat(server.manager.isMissing(blockId)).isTrue();
        server.sendIncrementalReport(
            node, new StoredReplica(blockId, 1001, length, ReplicaState.FINALIZED));
        assertThat(server.manager.getReplicaNodeKeys(blockId)).containsExactly(node.key);
      }
    }
  }

  @Test
  void usesEveryNodeIndexAndReusesThoseOfDeadNodes() {
    try (TestServer server =
        new TestServer(options -> options.setDeadTimeout(Duration.ofSeconds(5)))
            .finishEmptyLoad()) {
      List<TestNode> nodes = TestNode.createNodes(StorageNode.MAX_INDEX, 200);
      for (int i = 0; i < nodes.size(); i++) {
        nodes.get(i).storeReplica(BlockIds.FIRST_ID + i / 3);
      }
      for (int i = 0; i < nodes.size() / 3; i++) {
        server.addCompleteBlock(BlockIds.FIRST_ID + i, 3);
      }
      server.joinNodes(nodes);
      for (int i = 0; i < nodes.size(); i += 3) {
        assertThat(server.manager.getReplicaNodeKeys(BlockIds.FIRST_ID + i / 3))
            .containsExactly(TestServer.getKeys(nodes.subList(i, i + 3)));
      }
      TestNode newNode = new TestNode(nodes.size(), 0);
      newNode.storeReplica(BlockIds.FIRST_ID + 9);
      assertThat(server.sendCall("registerDatanode", newNode.buildRegistration()).error)
          .hasMessageContaining("limit=16383");
      server.advanceSeconds(15);
      server.joinNodes(List.of(newNode));
      assertThat(server.getLocations(BlockIds.FIRST_ID)).isEmpty();
      assertThat(server.getLocations(BlockIds.FIRST_ID + 9)).containsExactly(newNode.uuid);
    }
  }

  @Test
  void allocatesIncreasingIdsInFreeSlotsAndKeepsTableSizeLevel() throws RemoteError {
    for (int maxUncommittedCount : new int[] {10, 3000}) {
      try (TestServer server =
          new TestServer(options -> options.setMinReusableSlots(16)).finishEmptyLoad()) {
        Random random = new Random(maxUncommittedCount);
        List<Long> liveIds = new ArrayList<>();
        Set<Long> usedSlots = new HashSet<>();
        long committedId = 0;
        for (int allocationCount = 0; allocationCount < 300_000; ) {
          List<Long> uncommittedIds = new ArrayList<>();
          long lastId = committedId;
          for (int i = random.nextInt(maxUncommittedCount); i > 0; i--, allocationCount++) {
            long blockId = server.manager.allocateBlockId(lastId);
            assertThat(blockId).isGreaterThan(lastId);
            assertThat(usedSlots.add(BlockIds.getSlot(blockId))).isTrue();
            uncommittedIds.add(blockId);
            lastId = blockId;
          }
          if (random.nextInt(5) == 0) {
            uncommittedIds.forEach(blockId -> usedSlots.remove(BlockIds.getSlot(blockId)));
            continue;
          }
          uncommittedIds.forEach(blockId -> server.addCompleteBlock(blockId, 3));
          liveIds.addAll(uncommittedIds);
          committedId = lastId;
          while (liveIds.size() > 4000) {
            Collections.swap(liveIds, random.nextInt(liveIds.size()), liveIds.size() - 1);
            usedSlots.remove(BlockIds.getSlot(liveIds.getLast()));
            server.listener.onBlockRemoved(liveIds.removeLast(), 1001);
          }
          server.manager.runMaintenance();
        }
        assertThat(BlockIds.getWrapCount(committedId)).isGreaterThan(20);
        assertThat(Collections.max(usedSlots))
            .isLessThan(4000 + maxUncommittedCount + 2 * BlockTable.PAGE_SLOTS);
        assertThat(server.manager.getStatistics().blockCount()).isEqualTo(4000);
      }
    }
  }

  @Test
  void releasesRowLockWhenReportFails() {
    try (var server = new TestServer()) {
      server.listener.onBlockAdded(BlockIds.FIRST_ID, 1001, 5, 3, null);
      server.index.finishLoad(BlockIds.FIRST_ID);
      // A node without counters makes the update fail after the row is locked.
      var node = new StorageNode(1, 1, new AtomicLongArray(0), new LocationTable());
      var batch = new ReplicaBatch();
      batch.addReplica(BlockIds.FIRST_ID, 1002, 5, ReplicaState.FINALIZED, _ -> {});
      assertThatThrownBy(() -> server.manager.updater.applyBatch(node, batch, false))
          .isInstanceOf(IndexOutOfBoundsException.class);

      long rowAddress = server.index.getTable().getRowAddress(0);
      long word = BlockTable.getWord(rowAddress);
      assertThat(BlockTable.tryReplaceWord(rowAddress, word, 5, word)).isTrue();
    }
  }

  @Test
  void reusesSlotWhoseRemovalIsQueued() {
    try (TestServer server = new TestServer().finishEmptyLoad()) {
      server.addCompleteBlock(BlockIds.composeId(1, 5), 3);
      server.listener.onBlockRemoved(BlockIds.composeId(1, 5), 1001);
      server.addCompleteBlock(BlockIds.composeId(2, 5), 3);
      assertThat(server.index.mayHaveSparseRows()).isFalse();
    }
  }

  @Test
  void acceptsIdsWithEqualSlotBitsAndRejectsDuplicateIds() {
    try (TestServer server = new TestServer().finishEmptyLoad()) {
      List<Long> blockIds = List.of(5L, BlockIds.composeId(2, 5), BlockIds.composeId(3000, 5));
      blockIds.forEach(blockId -> server.addCompleteBlock(blockId, 3));
      for (long blockId : blockIds) {
        assertThat(server.manager.isMissing(blockId)).isTrue();
        assertThatThrownBy(() -> server.addCompleteBlock(blockId, 3))
            .hasMessageContaining("already in the index: blockId=" + blockId);
        server.listener.onBlockRemoved(blockId, 1001);
      }
    }
  }

  @Test
  void allocatesSlotsFromZeroAboveImportedIds() throws RemoteError {
    try (TestServer server = new TestServer()) {
      long importedId = BlockIds.composeId(130, 9L << 30);
      server.listener.onBlockAdded(importedId, 77_000, 1, 3, null);
      server.manager.finishLoad(importedId);
      long blockId = server.manager.allocateBlockId(importedId);
      assertThat(blockId).isEqualTo(BlockIds.composeId(131, 0));
      assertThat(server.manager.allocateBlockId(blockId)).isEqualTo(blockId + 1);
      assertThatThrownBy(() -> server.manager.allocateBlockId(Long.MAX_VALUE))
          .hasMessageContaining("No block ID is left");
    }
  }

  @Test
  void appliesEntriesOfOneBlockInReportOrder() {
    try (TestServer server = new TestServer().finishEmptyLoad()) {
      TestNode node = new TestNode(0, 0);
      server.addCompleteBlock(BlockIds.FIRST_ID, 3);
      StoredReplica received = node.storeReplica(BlockIds.FIRST_ID);
      StoredReplica deleted = received.withState(ReplicaState.DELETED);
      server.joinNodes(List.of(node));
      server.sendIncrementalReport(node, deleted, received, received);
      assertThat(server.manager.getStatistics().replicaCount()).isEqualTo(1);
      assertThat(server.getLocations(BlockIds.FIRST_ID)).containsExactly(node.uuid);
      server.sendIncrementalReport(node, received, deleted);
      assertThat(server.getLocations(BlockIds.FIRST_ID)).isEmpty();
    }
  }

  @ParameterizedTest
  @EnumSource(BlockPopulation.class)
  void offersNoReplicaWhoseStampOrLengthDiffersInOneBit(BlockPopulation population) {
    int bitCount = 63;
    try (TestServer server = new TestServer()) {
      population.loadBlocks(server.listener, 0, 2 * bitCount, position -> position);
      server.manager.finishLoad(population.getLastBlockId(2 * bitCount));
      TestNode node = new TestNode(0, 0);
      server.joinNodes(List.of(node));
      for (int number = 0; number < 2 * bitCount; number++) {
        StoredReplica valid = population.createReplica(number);
        long bit = 1L << (number % bitCount);
        server.sendIncrementalReport(
            node,
            new StoredReplica(
                valid.blockId(),
                valid.generationStamp() ^ (number < bitCount ? bit : 0),
                valid.length() ^ (number < bitCount ? 0 : bit),
                ReplicaState.FINALIZED));
        assertThat(server.manager.isMissing(valid.blockId())).isTrue();
        server.sendIncrementalReport(node, valid);
        assertThat(server.manager.getReplicaNodeKeys(valid.blockId())).containsExactly(node.key);
      }
    }
  }

  @ParameterizedTest
  @EnumSource(BlockPopulation.class)
  void reportsComparesLocatesAndScansEveryKindOfBlock(BlockPopulation population) {
    int blockCount = 2000;
    try (TestServer server = new TestServer(options -> options.setMinChecksumReplicas(0))) {
      population.loadBlocks(server.listener, 0, blockCount, position -> position);
      server.manager.finishLoad(population.getLastBlockId(blockCount));
      List<TestNode> nodes = TestNode.createNodes(10, 10);
      for (int number = 0; number < blockCount; number++) {
        StoredReplica replica = population.createReplica(number);
        nodes
            .subList(0, population.getReplication(number))
            .forEach(node -> node.storeReplica(replica));
      }
      server.joinNodes(nodes);
      nodes.forEach(server::sendFullReport);
      assertThat(server.comparedReportCount).isEqualTo(nodes.size());
      for (int number = 0; number < blockCount; number++) {
        assertThat(
                server
                    .locateBlock(
                        population.getBlockId(number), population.getGenerationStamp(number))
                    .getLocsList())
            .extracting(info -> info.getId().getDatanodeUuid())
            .containsExactlyInAnyOrderElementsOf(
                nodes.stream()
                    .limit(population.getReplication(number))
                    .map(node -> node.uuid)
                    .toList());
      }

      TestNode node = nodes.getFirst();
      node.replicas.keySet().removeIf(blockId -> blockId % 4 == 0);
      server.sendFullReport(node);
      server.advanceSeconds(20);
      assertThat(server.manager.getStatistics().underReplicatedBlockCount())
          .isEqualTo(blockCount - node.replicas.size());
    }
  }
}
