package io.qjfs.blocks.node;

import static org.assertj.core.api.Assertions.assertThat;

import io.qjfs.blocks.TestNode;
import io.qjfs.blocks.TestServer;
import io.qjfs.blocks.format.BlockIds;
import io.qjfs.protocol.wire.RemoteError;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A node that has missed two heartbeats, long before it is stale. */
class SilentNodeTest {
  private static final long[] NO_KEYS = {};

  @AutoClose private final TestServer server = new TestServer().finishEmptyLoad();

  private final List<TestNode> nodes = TestNode.createNodes(4, 1);
  private final TestNode silentNode = nodes.getFirst();

  @BeforeEach
  void joinNodes() {
    server.addCompleteBlock(BlockIds.FIRST_ID, 3);
    nodes.subList(0, 3).forEach(node -> node.storeReplica(BlockIds.FIRST_ID));
    server.joinNodes(nodes);
  }

  private void runOtherNodes(int seconds) {
    for (int second = 0; second < seconds; second++) {
      nodes.subList(1, nodes.size()).forEach(node -> server.sendHeartbeat(node, false));
      server.advanceSeconds(1);
    }
  }

  private Set<Long> collectTargetKeys(int replication) throws RemoteError {
    Set<Long> keys = new HashSet<>();
    for (int i = 0; i < 100; i++) {
      long[] targets =
          server.manager.chooseTargets(replication, 1, TestServer.LOOPBACK, NO_KEYS, NO_KEYS);
      Arrays.stream(targets).forEach(keys::add);
    }
    return keys;
  }

  @Test
  void isATargetOnlyIfNoOtherNodeIsLeft() throws RemoteError {
    runOtherNodes(6);
    assertThat(collectTargetKeys(3)).contains(silentNode.key);
    runOtherNodes(2);
    assertThat(collectTargetKeys(3)).doesNotContain(silentNode.key);
    assertThat(collectTargetKeys(4)).contains(silentNode.key);

    server.sendHeartbeat(silentNode, false);
    server.advanceSeconds(1);
    assertThat(collectTargetKeys(3)).contains(silentNode.key);
  }

  @Test
  void isTheLastLocationOfItsBlocks() {
    runOtherNodes(8);
    for (int i = 0; i < 100; i++) {
      assertThat(server.getLocations(BlockIds.FIRST_ID)).hasSize(3).endsWith(silentNode.uuid);
    }
    assertThat(server.manager.getStatistics().staleNodeCount()).isZero();
  }
}
