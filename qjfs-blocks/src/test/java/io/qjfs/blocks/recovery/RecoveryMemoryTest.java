package io.qjfs.blocks.recovery;

import static io.qjfs.store.inode.NamespaceView.INITIAL_GENERATION_STAMP;
import static org.assertj.core.api.Assertions.assertThat;

import io.qjfs.blocks.TestNode;
import io.qjfs.blocks.TestServer;
import io.qjfs.blocks.format.BlockIds;
import io.qjfs.blocks.node.StoredAddresses;
import io.qjfs.blocks.node.StoredProcesses;
import io.qjfs.store.inode.BlockConstruction;
import java.lang.management.ManagementFactory;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The store reserves the heap of a block recovery in the charge of each open file. */
class RecoveryMemoryTest {
  private static final int BLOCK_COUNT = 13_000;

  @AutoClose private final TestServer server = new TestServer().finishEmptyLoad();

  @ParameterizedTest
  @CsvSource({"4, 1088", "16, 3296"})
  void blockedRecoveryStaysWithinItsReservation(int targetCount, long reservedBytes) {
    List<TestNode> targets = TestNode.createNodes(targetCount, 2);
    server.joinNodes(targets);
    server.becomeActive(1);
    var construction =
        new BlockConstruction(
            BlockConstruction.State.UNDER_RECOVERY, 2000, TestServer.getKeys(targets));
    BlockRecoveries recoveries = server.manager.findRecoveries();

    long startBytes = measureLiveHeapBytes();
    for (long blockId = BlockIds.FIRST_ID; blockId < BlockIds.FIRST_ID + BLOCK_COUNT; blockId++) {
      server.addOpenBlock(blockId, targets);
      server.listener.onBlockChanged(
          blockId, INITIAL_GENERATION_STAMP, 1, targetCount, construction);
      recoveries.collectDecisions(StoredAddresses.NONE, StoredProcesses.NONE);
    }

    assertThat((measureLiveHeapBytes() - startBytes) / BLOCK_COUNT)
        .isBetween(reservedBytes / 2, reservedBytes);
  }

  private static long measureLiveHeapBytes() {
    var memory = ManagementFactory.getMemoryMXBean();
    memory.gc();
    return memory.getHeapMemoryUsage().getUsed();
  }
}
