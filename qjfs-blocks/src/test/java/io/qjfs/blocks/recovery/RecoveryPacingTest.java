package io.qjfs.blocks.recovery;

import static io.qjfs.store.inode.NamespaceView.INITIAL_GENERATION_STAMP;
import static org.assertj.core.api.Assertions.assertThat;

import io.qjfs.blocks.TestNode;
import io.qjfs.blocks.TestServer;
import io.qjfs.blocks.format.BlockIds;
import io.qjfs.blocks.node.StoredAddresses;
import io.qjfs.blocks.node.StoredProcesses;
import io.qjfs.store.inode.BlockConstruction;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.apache.hadoop.hdfs.protocol.proto.DatanodeProtocolProtos.CommitBlockSynchronizationRequestProto;
import org.apache.hadoop.hdfs.protocol.proto.HdfsServerProtos.RecoveringBlockProto;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Many leases expire at once. Like a DataNode, each node runs one thread per heartbeat reply. */
class RecoveryPacingTest {
  private static final int BLOCK_COUNT = 1200;
  private static final long RECOVERY_ID = 2000;
  private static final int STEP_MILLIS = 20;

  private record Worker(int nodeIndex, Queue<RecoveringBlockProto> commands) {}

  @AutoClose private final TestServer server = new TestServer().finishEmptyLoad();
  private final List<TestNode> nodes = TestNode.createNodes(3, 1);
  private final List<Worker> workers = new ArrayList<>();
  private int commandCount;
  private int closedCount;

  @ParameterizedTest
  @ValueSource(ints = {1, 3})
  void sendsEachHolderOneCommandAndKeepsAllReplicas(int lastNodeStepsPerCommand) {
    server.joinNodes(nodes);
    server.becomeActive(1);
    var recovery =
        new BlockConstruction(
            BlockConstruction.State.UNDER_RECOVERY, RECOVERY_ID, TestServer.getKeys(nodes));
    for (long blockId = BlockIds.FIRST_ID; blockId < BlockIds.FIRST_ID + BLOCK_COUNT; blockId++) {
      server.addOpenBlock(blockId, nodes);
      server.listener.onBlockChanged(blockId, INITIAL_GENERATION_STAMP, 0, nodes.size(), recovery);
    }
    for (int step = 0; step < 10_000 && closedCount < BLOCK_COUNT; step++) {
      server.timeNanos += TimeUnit.MILLISECONDS.toNanos(STEP_MILLIS);
      server.manager.runMaintenance();
      server
          .manager
          .findRecoveries()
          .collectDecisions(StoredAddresses.NONE, StoredProcesses.NONE)
          .forEach(this::closeBlock);
      if (step % (3000 / STEP_MILLIS) == 10) {
        IntStream.range(0, nodes.size()).forEach(this::sendHeartbeat);
      }
      for (Worker worker : workers) {
        if (worker.nodeIndex() < nodes.size() - 1 || step % lastNodeStepsPerCommand == 0) {
          sendResult(worker.commands().remove());
        }
      }
      workers.removeIf(worker -> worker.commands().isEmpty());
    }
    assertThat(closedCount).isEqualTo(BLOCK_COUNT);
    assertThat(commandCount).isEqualTo(nodes.size() * BLOCK_COUNT);
  }

  private void closeBlock(RecoveryDecision decision) {
    assertThat(decision.action()).isEqualTo(RecoveryDecision.Action.CLOSE);
    assertThat(decision.holderKeys()).hasSameSizeAs(nodes);
    server.listener.onBlockChanged(
        decision.blockId(), RECOVERY_ID, decision.length(), nodes.size(), null);
    server.applyChanges();
    closedCount++;
  }

  private void sendHeartbeat(int nodeIndex) {
    for (var command : server.sendHeartbeat(nodes.get(nodeIndex), false).getCmdsList()) {
      assertThat(command.hasRegisterCmd()).isFalse();
      if (command.hasRecoveryCmd()) {
        workers.add(
            new Worker(nodeIndex, new ArrayDeque<>(command.getRecoveryCmd().getBlocksList())));
        commandCount += command.getRecoveryCmd().getBlocksCount();
      }
    }
    assertThat(
            workers.stream()
                .filter(worker -> worker.nodeIndex() == nodeIndex)
                .mapToInt(worker -> worker.commands().size())
                .sum())
        .isLessThanOrEqualTo(1024);
  }

  private void sendResult(RecoveringBlockProto command) {
    var result =
        CommitBlockSynchronizationRequestProto.newBuilder()
            .setBlock(command.getBlock().getB())
            .setNewGenStamp(command.getNewGenStamp())
            .setNewLength(TestNode.BLOCK_LENGTH)
            .setCloseFile(true)
            .setDeleteBlock(false);
    assertThat(server.sendCall("commitBlockSynchronization", result.build()).error).isNull();
  }
}
