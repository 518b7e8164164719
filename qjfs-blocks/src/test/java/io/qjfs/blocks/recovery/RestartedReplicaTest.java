package io.qjfs.blocks.recovery;

import static io.qjfs.store.inode.NamespaceView.INITIAL_GENERATION_STAMP;
import static org.assertj.core.api.Assertions.assertThat;

import io.qjfs.blocks.TestNode;
import io.qjfs.blocks.TestNode.StoredReplica;
import io.qjfs.blocks.TestServer;
import io.qjfs.blocks.config.BlockPool;
import io.qjfs.blocks.format.BlockIds;
import io.qjfs.blocks.node.StoredAddresses;
import io.qjfs.blocks.node.StoredProcesses;
import io.qjfs.blocks.repair.NodeCommands;
import io.qjfs.blocks.wire.ReplicaState;
import io.qjfs.store.inode.BlockConstruction;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A server that lags must not take a replica that awaits recovery for an intact one. */
class RestartedReplicaTest {
  private static final long BLOCK = BlockIds.FIRST_ID + 1;

  @AutoClose
  private final TestServer server =
      new TestServer(options -> options.setMaxDeferredReplicas(1)).finishEmptyLoad();

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void getsNoCommandIfReportedBeforeItsEditAndBeyondTheQueueLimit(int delaySeconds) {
    List<TestNode> nodes = TestNode.createNodes(2, 1);
    TestNode node = nodes.getFirst();
    node.storeReplica(BLOCK - 1);
    node.storeReplica(
        StoredReplica.createFinalized(BLOCK).withState(ReplicaState.AWAITING_RECOVERY));
    server.joinNodes(List.of(node));
    server.addOpenBlock(BLOCK, nodes);
    server.becomeActive(1);
    var recovery =
        new BlockConstruction(
            BlockConstruction.State.UNDER_RECOVERY, 1002, TestServer.getKeys(nodes));
    server.listener.onBlockChanged(BLOCK, INITIAL_GENERATION_STAMP, 0, 2, recovery);
    server.advanceSeconds(delaySeconds);

    PendingRecoveries recoveries = server.manager.findActiveEpoch().recoveries();
    NodeCommands commands = new NodeCommands(new BlockPool());
    recoveries.collectDecisions(StoredAddresses.NONE, StoredProcesses.NONE);
    recoveries.collectCommands(server.registry.findNode(node.key), commands::addRecovery);

    assertThat(commands.isEmpty()).isTrue();
  }
}
