package io.qjfs.blocks.repair;

import static org.assertj.core.api.Assertions.assertThat;

import io.qjfs.blocks.TestNode;
import io.qjfs.blocks.TestNode.StoredReplica;
import io.qjfs.blocks.TestServer;
import io.qjfs.blocks.format.BlockIds;
import io.qjfs.blocks.wire.ReplicaState;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A large delete. Like a DataNode, the node acknowledges deletions after its next heartbeat. */
class DeletionPacingTest {
  private static final int BLOCK_COUNT = 200_000;

  @AutoClose private final TestServer server = new TestServer().finishEmptyLoad();
  private final TestNode node = new TestNode(0, 0);

  @ParameterizedTest
  @CsvSource({"2000, 150, 12000", "10000, 40, 50000", "100000, 20, 32768"})
  void keepsTheDisksBusyWithAShortQueue(
      int deletionsPerHeartbeat, int maxHeartbeatCount, int maxQueuedCount) {
    for (long blockId = BlockIds.FIRST_ID; blockId < BlockIds.FIRST_ID + BLOCK_COUNT; blockId++) {
      node.storeReplica(blockId);
    }
    server.addCompleteBlock(BlockIds.FIRST_ID + BLOCK_COUNT, 1);
    node.storeReplica(BlockIds.FIRST_ID + BLOCK_COUNT);
    server.joinNodes(List.of(node));
    server.becomeActive(1);

    Queue<Long> diskQueue = new ArrayDeque<>();
    for (int heartbeat = 0; heartbeat < maxHeartbeatCount; heartbeat++) {
      server.advanceSeconds(3);
      List<StoredReplica> deleted = new ArrayList<>();
      while (deleted.size() < deletionsPerHeartbeat && !diskQueue.isEmpty()) {
        deleted.add(node.replicas.remove(diskQueue.remove()).withState(ReplicaState.DELETED));
      }
      for (var command : server.sendHeartbeat(node, false).getCmdsList()) {
        command.getBlkCmd().getBlocksList().forEach(block -> diskQueue.add(block.getBlockId()));
      }
      assertThat(diskQueue.size()).isLessThanOrEqualTo(maxQueuedCount);
      server.sendIncrementalReport(node, deleted.toArray(StoredReplica[]::new));
    }
    assertThat(node.replicas.size()).isOne();
  }
}
