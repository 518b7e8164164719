package io.qjfs.blocks.query;

import static io.qjfs.store.inode.NamespaceView.INITIAL_GENERATION_STAMP;
import static org.assertj.core.api.Assertions.assertThat;

import io.qjfs.blocks.TestNode;
import io.qjfs.blocks.TestServer;
import io.qjfs.blocks.format.BlockIds;
import io.qjfs.blocks.wire.ReplicaState;
import java.net.InetAddress;
import java.util.List;
import java.util.stream.Stream;
import org.apache.hadoop.hdfs.protocol.proto.HdfsProtos.LocatedBlockProto;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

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

  /** Three replicas fit the row, and four need a record, which another path decodes. */
  @ParameterizedTest
  @ValueSource(ints = {3, 4})
  void ordersLocationsByHostRackAndZoneOfTheClient(int replication) {
    try (TestServer server = new TestServer().finishEmptyLoad()) {
      // Node 0 shares its rack with node 4, and its zone with node 2.
      List<TestNode> nodes = TestNode.createZonedNodes(5, 2, 2);
      for (int i = 0; i < nodes.size(); i++) {
        nodes.get(i).address = InetAddress.ofLiteral("127.0.1." + (i + 1));
      }
      List<TestNode> nearestFirst = Stream.of(0, 4, 2, 1).map(nodes::get).toList();
      List<List<TestNode>> holderLists =
          List.of(nearestFirst.subList(0, replication), nearestFirst.subList(4 - replication, 4));
      for (int i = 0; i < holderLists.size(); i++) {
        long blockId = BlockIds.FIRST_ID + i;
        server.addCompleteBlock(blockId, replication);
        holderLists.get(i).forEach(node -> node.storeReplica(blockId));
      }
      server.joinNodes(nodes);
      server.journalRoster();
      server.advanceSeconds(1);

      for (int attempt = 0; attempt < 30; attempt++) {
        LocatedBlockProto block =
            server.locateBlock(
                BlockIds.FIRST_ID + attempt % 2,
                INITIAL_GENERATION_STAMP,
                nodes.getFirst().address);
        assertThat(block.getLocsList())
            .map(info -> info.getId().getDatanodeUuid())
            .isEqualTo(holderLists.get(attempt % 2).stream().map(node -> node.uuid).toList());
      }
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
