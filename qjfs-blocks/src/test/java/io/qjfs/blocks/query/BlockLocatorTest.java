package io.qjfs.blocks.query;

import static org.assertj.core.api.Assertions.assertThat;

import io.qjfs.blocks.TestNode;
import io.qjfs.blocks.TestServer;
import io.qjfs.blocks.format.BlockIds;
import io.qjfs.blocks.wire.ReplicaState;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class BlockLocatorTest {
  @Test
  void ordersHealthyNodesRandomlyAndStaleNodeLast() {
    try (TestServer server = new TestServer().finishEmptyLoad()) {
      List<TestNode> nodes = TestNode.createNodes(3, 2);
      server.addCompleteBlock(BlockIds.FIRST_ID, 3);
      nodes.forEach(node -> node.storeReplica(BlockIds.FIRST_ID));
      server.joinNodes(nodes);
      assertThat(collectLastLocations(server)).hasSize(3);

      server.advanceSeconds(40);
      nodes.subList(1, 3).forEach(node -> server.sendHeartbeat(node, false));
      assertThat(collectLastLocations(server)).containsExactly(nodes.getFirst().uuid);
      assertThat(server.getLocations(BlockIds.composeId(2, 0))).isEmpty();
    }
  }

  @Test
  void onlyTheActiveShowsABlockWithoutLocations() {
    try (TestServer server = new TestServer().finishEmptyLoad()) {
      List<TestNode> nodes = TestNode.createNodes(3, 2);
      server.addCompleteBlock(BlockIds.FIRST_ID, 1);
      for (long blockId = BlockIds.FIRST_ID + 1; blockId < BlockIds.FIRST_ID + 2000; blockId++) {
        server.addCompleteBlock(blockId, 1);
        nodes.getFirst().storeReplica(blockId);
      }
      server.joinNodes(nodes);
      server.becomeActive(1);
      for (int round = 0; round < 20; round++) {
        server.advanceSeconds(3);
        nodes.forEach(node -> server.sendHeartbeat(node, false));
      }
      assertThat(server.isReadyToLocate(BlockIds.FIRST_ID)).isTrue();

      server.manager.becomeStandby();
      assertThat(server.isReadyToLocate(BlockIds.FIRST_ID)).isFalse();
      assertThat(server.isReadyToLocate(BlockIds.FIRST_ID + 1)).isTrue();
    }
  }

  private static List<String> collectLastLocations(TestServer server) {
    return Stream.generate(() -> server.getLocations(BlockIds.FIRST_ID).getLast())
        .limit(50)
        .distinct()
        .toList();
  }

  @Test
  void standbyLeavesBlockWithoutValidReplicaToTheActive() {
    try (TestServer standby = new TestServer().finishEmptyLoad()) {
      TestNode node = new TestNode(0, 0);
      long blockId = BlockIds.FIRST_ID;
      standby.addCompleteBlock(blockId, 1);
      node.storeReplica(
          new TestNode.StoredReplica(
              blockId, 1001, 2 * TestNode.BLOCK_LENGTH, ReplicaState.FINALIZED));
      standby.joinNodes(List.of(node));
      standby.advanceSeconds(1);
      assertThat(standby.isReadyToLocate(blockId)).isFalse();
      standby.becomeActive(1);
      assertThat(standby.isReadyToLocate(blockId)).isTrue();
    }
  }
}
