package io.qjfs.blocks.health;

import static io.qjfs.blocks.health.BlockStatistics.UNKNOWN_COUNT;
import static org.assertj.core.api.Assertions.assertThat;

import io.qjfs.blocks.TestNode;
import io.qjfs.blocks.TestServer;
import io.qjfs.blocks.format.BlockIds;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A loss of so many blocks that the repair scan needs many steps for it. */
class LossCounterTest {
  private static final int BLOCKS_PER_NODE = 100_000;

  @AutoClose
  private final TestServer server =
      new TestServer(options -> options.setDeadTimeout(Duration.ofSeconds(40))).finishEmptyLoad();

  private final List<TestNode> nodes = TestNode.createNodes(3, 1);
  private final List<TestNode> runningNodes = new ArrayList<>(nodes);

  @BeforeEach
  void addBlocks() {
    for (int index = 0; index < nodes.size() * BLOCKS_PER_NODE; index++) {
      server.addCompleteBlock(BlockIds.FIRST_ID + index, 1);
      nodes.get(index % nodes.size()).storeReplica(BlockIds.FIRST_ID + index);
    }
    server.joinNodes(nodes);
    server.becomeActive(1);
    runSteps(4);
  }

  /** A step takes 500 ms. Returns the last statistics. */
  private BlockStatistics runSteps(int stepCount) {
    for (int step = 0; step < stepCount; step++) {
      runningNodes.forEach(node -> server.sendHeartbeat(node, false));
      server.timeNanos += TimeUnit.MILLISECONDS.toNanos(500);
      server.manager.runMaintenance();
    }
    return server.manager.getStatistics();
  }

  @Test
  void countsBlocksOfStaleNodesUntilTheyReturn() {
    runningNodes.removeFirst();
    assertThat(runSteps(55).unreachableBlockCount()).isZero();
    BlockStatistics statistics = runSteps(10);
    assertThat(statistics.unreachableBlockCount()).isEqualTo(BLOCKS_PER_NODE);
    assertThat(statistics.missingBlockCount()).isZero();

    runningNodes.add(nodes.getFirst());
    assertThat(runSteps(1).unreachableBlockCount()).isZero();
  }

  @Test
  void countsAllMissingBlocksWhenANodeDiesDuringTheRepairScan() {
    runningNodes.removeFirst();
    runSteps(7);
    runningNodes.removeFirst();
    for (int step = 0; step < 100; step++) {
      BlockStatistics statistics = runSteps(1);
      assertThat(statistics.missingBlockCount())
          .isEqualTo(statistics.declaredDeadCount() * BLOCKS_PER_NODE);
    }
    assertThat(runSteps(1).underReplicatedBlockCount()).isEqualTo(2L * BLOCKS_PER_NODE);
  }

  @Test
  void showsNoCountThatPredatesADeath() {
    runningNodes.removeFirst();
    assertThat(runSteps(100).missingBlockCount()).isEqualTo(BLOCKS_PER_NODE);
    server.registerNode(new TestNode("reformatted", "node-1.rack-0"));
    assertThat(server.manager.getStatistics().missingBlockCount()).isEqualTo(UNKNOWN_COUNT);
  }
}
