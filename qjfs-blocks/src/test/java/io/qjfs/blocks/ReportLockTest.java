package io.qjfs.blocks;

import static org.assertj.core.api.Assertions.assertThat;

import io.qjfs.blocks.format.BlockIds;
import io.qjfs.blocks.format.BlockRecord;
import io.qjfs.blocks.wire.ReplicaState;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Report threads have a low priority, so requests must not wait for their locks. */
class ReportLockTest {
  private static final long BLOCK = BlockIds.FIRST_ID;

  @AutoClose private final TestServer server = new TestServer().finishEmptyLoad();
  private final TestNode node = new TestNode(0, 0);

  @BeforeEach
  void reportBlock() {
    server.addCompleteBlock(BLOCK, 1);
    node.storeReplica(BLOCK);
    server.joinNodes(List.of(node));
  }

  @Test
  void reportsDoNotUseTheGlobalMonitorsOfHeartbeats() throws Exception {
    long leaseId = server.requestLease(node);
    var deleted = node.storeReplica(BLOCK).withState(ReplicaState.DELETED);
    synchronized (server.manager.deletionPolicy) {
      runOnOtherThread(() -> server.sendIncrementalReport(node, deleted));
    }
    synchronized (server.leases) {
      runOnOtherThread(() -> server.sendCall("blockReport", node.buildFullReport(leaseId)));
    }
  }

  @Test
  void closingAFileNeedsNoRowLock() throws Exception {
    BlockRecord block = new BlockRecord();
    assertThat(server.index.lockBlock(BLOCK, block)).isTrue();
    try {
      runOnOtherThread(
          () ->
              assertThat(server.manager.hasFinalizedReplica(BLOCK, 1001, TestNode.BLOCK_LENGTH))
                  .isTrue());
    } finally {
      server.index.unlockBlock(block);
    }
  }

  private static void runOnOtherThread(Runnable task) throws Exception {
    CompletableFuture.runAsync(task, Thread::startVirtualThread).get(1, TimeUnit.MINUTES);
  }
}
