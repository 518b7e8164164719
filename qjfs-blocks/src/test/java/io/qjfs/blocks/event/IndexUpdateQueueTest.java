package io.qjfs.blocks.event;

import static org.assertj.core.api.Assertions.assertThat;

import io.qjfs.blocks.TestNode;
import io.qjfs.blocks.TestServer;
import io.qjfs.blocks.format.BlockIds;
import io.qjfs.store.inode.BlockConstruction;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class IndexUpdateQueueTest {
  private final TestServer server = new TestServer().finishEmptyLoad();
  private final List<TestNode> nodes = TestNode.createNodes(3, 2);

  @BeforeEach
  void joinNodes() {
    server.joinNodes(nodes);
  }

  @AfterEach
  void closeServer() {
    server.close();
  }

  @Test
  void appliesChangesOnCallerWhenQueuesAreFull() {
    int blockCount = 2_200_000;
    BlockConstruction construction = BlockConstruction.ofTargets();
    for (int i = 0; i < blockCount; i++) {
      server.listener.onBlockAdded(BlockIds.FIRST_ID + i, 1001, 0, 3, construction);
      if (i % 100 != 0) {
        server.listener.onBlockRemoved(BlockIds.FIRST_ID + i, 1001);
      }
    }
    server.manager.runMaintenance();
    assertThat(server.manager.getStatistics().blockCount()).isEqualTo(blockCount / 100);
  }

  @Test
  void showsQueuedBlocksToReadersWhileSlotsAreReused() throws Exception {
    int maxWrapCount = 30_000;
    AtomicLong publishedId = new AtomicLong();
    try (ExecutorService threads = Executors.newCachedThreadPool()) {
      Future<?> sequencer =
          threads.submit(
              () -> {
                for (int wrapCount = 1; wrapCount <= maxWrapCount; wrapCount++) {
                  server.addOpenBlock(BlockIds.composeId(wrapCount, 0), nodes);
                  server.listener.onBlockRemoved(BlockIds.composeId(wrapCount, 0), 1001);
                  long blockId = BlockIds.composeId(wrapCount, wrapCount);
                  server.addOpenBlock(blockId, nodes);
                  publishedId.set(blockId);
                  server.completeBlock(blockId, 3);
                }
              });
      Future<?> timer =
          threads.submit(
              () -> {
                while (!sequencer.isDone()) {
                  server.manager.runMaintenance();
                }
              });
      while (!sequencer.isDone()) {
        if (publishedId.get() != 0) {
          assertThat(server.getLocations(publishedId.get())).hasSize(3);
        }
      }
      sequencer.get();
      timer.get();
    }
    server.manager.runMaintenance();
    assertThat(server.manager.getStatistics().replicaCount()).isEqualTo(3L * maxWrapCount);
  }
}
