package io.qjfs.blocks.repair;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class TransferQueueTest {
  private final TransferQueue queue = new TransferQueue(8);
  private long nextBlockId = 1;

  /** Fills the queue, and returns the number of transfers in one heartbeat reply. */
  private int countTransfers(int runningCount, long blockLength) {
    while (queue.tryAddBlock(nextBlockId, 2)) {
      nextBlockId++;
    }
    return drainBlocks(runningCount, blockLength).size();
  }

  private List<Long> drainBlocks(int runningCount, long blockLength) {
    List<Long> blockIds = new ArrayList<>();
    queue.drainBlocks(
        runningCount,
        blockId -> {
          blockIds.add(blockId);
          return blockLength;
        });
    return blockIds;
  }

  @Test
  void sendsMoreSmallBlocksOnlyWhileTheNodeFinishesThem() {
    assertThat(IntStream.range(0, 5).map(_ -> countTransfers(0, 1000)))
        .containsExactly(8, 16, 32, 64, 64);
    assertThat(countTransfers(3, 1000)).isEqualTo(5);
  }

  @Test
  void limitsTheBytesToThoseOfThePermittedFullBlocks() {
    assertThat(IntStream.range(0, 3).map(_ -> countTransfers(0, 128 << 20))).containsOnly(8);
    assertThat(IntStream.range(0, 3).map(_ -> countTransfers(0, 64 << 20))).containsOnly(16);
  }

  @Test
  void ordersBlocksByTheirNumberOfReplicas() {
    List.of(5, 1, 2).forEach(holderCount -> queue.tryAddBlock(holderCount, holderCount));
    assertThat(drainBlocks(0, 1)).containsExactly(1L, 2L, 5L);
  }
}
