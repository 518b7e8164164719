package io.qjfs.blocks.node;

import static io.qjfs.store.inode.NamespaceView.INITIAL_GENERATION_STAMP;
import static org.assertj.core.api.Assertions.assertThat;

import io.qjfs.blocks.TestNode;
import io.qjfs.blocks.TestServer;
import io.qjfs.blocks.format.BlockIds;
import io.qjfs.store.inode.BlockConstruction;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class NodeIndexLimitTest {
  private static final int TARGET_COUNT = 512;
  private static final int DEAD_SECONDS = 640;

  @AutoClose private final TestServer server = new TestServer().finishEmptyLoad();

  /** Release 0.2.0 accepted such pipelines, so they can be in a checkpoint. */
  @Test
  void nodesThatOnlyEditsNameLeaveIndexesForRegistrations() {
    long blockId = fillUnregisteredIndexes();
    server.addCompleteBlock(blockId, 1);
    server.applyChanges();

    TestNode node = new TestNode(0, 0);
    node.storeReplica(blockId);
    server.joinNodes(List.of(node));
    assertThat(server.getLocations(blockId)).containsExactly(node.uuid);
  }

  @Test
  void reusesOnlyTheIndexOfADeadNodeWithoutReplicas() {
    TestNode emptyNode = new TestNode(0, 0);
    TestNode holder = new TestNode(1, 0);
    TestNode newNode = new TestNode(2, 0);
    server.joinNodes(List.of(holder, emptyNode));
    long blockId = fillUnregisteredIndexes();
    server.addCompleteBlock(blockId, 1);
    server.applyChanges();
    holder.storeReplica(blockId);
    server.joinNodes(List.of(holder));
    server.advanceSeconds(DEAD_SECONDS);

    server.addOpenBlock(blockId + 1, List.of(newNode));
    server.applyChanges();
    server.registerNode(newNode);
    assertThat(server.getLocations(blockId)).isEmpty();
    assertThat(server.getLocations(blockId + 1)).containsExactly(newNode.uuid);

    server.joinNodes(List.of(holder, emptyNode));
    assertThat(server.getLocations(blockId)).containsExactly(holder.uuid);
    assertThat(server.getLocations(blockId + 1)).containsExactly(newNode.uuid);
  }

  /** A block with more than three targets is stored only after all of them have an index. */
  @ParameterizedTest
  @ValueSource(ints = {3, 5})
  void targetsOfOneBlockReuseDifferentIndexes(int targetCount) {
    long blockId = fillUnregisteredIndexes();
    server.listener.onBlockRemoved(BlockIds.FIRST_ID, INITIAL_GENERATION_STAMP);
    server.applyChanges();
    server.advanceSeconds(DEAD_SECONDS);
    List<TestNode> targets =
        IntStream.range(0, targetCount).mapToObj(index -> new TestNode(index, 0)).toList();
    server.addOpenBlock(blockId, targets);
    server.applyChanges();

    targets.forEach(server::registerNode);
    assertThat(server.getLocations(blockId))
        .containsExactlyInAnyOrderElementsOf(targets.stream().map(node -> node.uuid).toList());
  }

  /** Returns the first unused block ID. */
  private long fillUnregisteredIndexes() {
    long blockId = BlockIds.FIRST_ID;
    for (long key = 1; key <= StorageNode.MAX_INDEX; key += TARGET_COUNT) {
      long[] targetKeys = LongStream.range(key, key + TARGET_COUNT).toArray();
      server.listener.onBlockAdded(
          blockId++, INITIAL_GENERATION_STAMP, 0, 3, BlockConstruction.ofTargets(targetKeys));
    }
    server.applyChanges();
    return blockId;
  }
}
