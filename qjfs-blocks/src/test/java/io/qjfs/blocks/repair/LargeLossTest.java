package io.qjfs.blocks.repair;

import static io.qjfs.blocks.health.BlockStatistics.UNKNOWN_COUNT;
import static org.assertj.core.api.Assertions.assertThat;

import io.qjfs.blocks.BlockPopulation;
import io.qjfs.blocks.TestNode;
import io.qjfs.blocks.TestServer;
import io.qjfs.blocks.health.BlockStatistics;
import io.qjfs.blocks.wire.ReplicaState;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.BiPredicate;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.apache.hadoop.hdfs.protocol.proto.DatanodeProtocolProtos.BlockCommandProto;
import org.apache.hadoop.hdfs.protocol.proto.DatanodeProtocolProtos.DatanodeCommandProto;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** A third of the nodes die, with far more blocks than the queues of the others hold. */
class LargeLossTest {
  private static final int BLOCK_COUNT = 60_000;
  private static final int THREAD_COUNT = 3;
  private static final int MAX_TRANSFER_COUNT = 8;

  @AutoClose private final ExecutorService threads = Executors.newFixedThreadPool(THREAD_COUNT);

  @AutoClose
  private final TestServer server =
      new TestServer(
          options ->
              options
                  .setDeadTimeout(Duration.ofSeconds(60))
                  .setReportThreadCount(THREAD_COUNT)
                  .setBlocksPerScanThread(1000));

  private final List<TestNode> nodes = TestNode.createNodes(12, 1);
  private final List<TestNode> lostNodes = nodes.subList(0, 4);
  private final List<TestNode> runningNodes = new ArrayList<>(nodes);
  private final Map<String, TestNode> nodesByUuid =
      nodes.stream().collect(Collectors.toMap(node -> node.uuid, Function.identity()));
  private final Map<Long, Integer> replicationByBlock = new HashMap<>();

  private void loadBlocks(BlockPopulation population) {
    population.loadBlocks(server.listener, 0, BLOCK_COUNT, position -> position);
    server.manager.finishLoad(population.getLastBlockId(BLOCK_COUNT));
    var random = new Random(1);
    List<TestNode> order = new ArrayList<>(nodes);
    for (int number = 0; number < BLOCK_COUNT; number++) {
      int replication = Math.min(population.getReplication(number), nodes.size());
      replicationByBlock.put(population.getBlockId(number), replication);
      Collections.shuffle(order, random);
      for (TestNode node : order.subList(0, replication)) {
        node.storeReplica(population.createReplica(number));
      }
    }
    server.becomeActive(1);
    server.joinNodes(nodes);
    runUntil(() -> getStatistics().underReplicatedBlockCount() == 0);
  }

  private BlockStatistics getStatistics() {
    return server.manager.getStatistics();
  }

  /** The workers of a round run concurrently, and end before the next step. */
  private void runStep() {
    Executor reportWorkers = server.workers;
    List<CompletableFuture<?>> tasks = new ArrayList<>();
    server.workers = task -> tasks.add(CompletableFuture.runAsync(task, threads));
    server.timeNanos += Duration.ofMillis(20).toNanos();
    server.manager.runMaintenance();
    tasks.forEach(CompletableFuture::join);
    server.workers = reportWorkers;
  }

  /** The nodes report that they are busy, and so get no transfer. */
  private void runUntil(BooleanSupplier condition) {
    for (int step = 0; !condition.getAsBoolean(); step++) {
      assertThat(step).isLessThan(10_000);
      runStep();
      if (step % 50 == 0) {
        runningNodes.forEach(node -> sendHeartbeat(node, MAX_TRANSFER_COUNT));
      }
    }
  }

  private List<DatanodeCommandProto> sendHeartbeat(TestNode node, int runningTransferCount) {
    node.runningTransferCount = runningTransferCount;
    return server.sendHeartbeat(node, false).getCmdsList();
  }

  private long countRunningHolders(long blockId) {
    return runningNodes.stream().filter(node -> node.replicas.containsKey(blockId)).count();
  }

  private long countBlocks(BiPredicate<Long, Integer> holderCountAndReplicationFilter) {
    return replicationByBlock.entrySet().stream()
        .filter(
            entry ->
                holderCountAndReplicationFilter.test(
                    countRunningHolders(entry.getKey()), entry.getValue()))
        .count();
  }

  private void loseNodes() {
    runningNodes.removeAll(lostNodes);
    runUntil(() -> getStatistics().deadNodeCount() == lostNodes.size());
    assertThat(getStatistics().missingBlockCount()).isEqualTo(UNKNOWN_COUNT);
    runUntil(() -> getStatistics().missingBlockCount() != UNKNOWN_COUNT);
  }

  @ParameterizedTest
  @EnumSource(names = {"AGED", "IMPORTED", "APPENDED"})
  void countsExactlyWhileTheNodesAreStaleAndDeadAndAfterTheirReturn(BlockPopulation population) {
    loadBlocks(population);
    runningNodes.removeAll(lostNodes);
    long missingCount = countBlocks((holderCount, _) -> holderCount == 0);
    runUntil(() -> getStatistics().unreachableBlockCount() > 0);
    assertThat(getStatistics().unreachableBlockCount()).isEqualTo(missingCount);

    loseNodes();
    assertThat(getStatistics().missingBlockCount()).isEqualTo(missingCount);
    assertThat(getStatistics().underReplicatedBlockCount())
        .isEqualTo(countBlocks((holderCount, replication) -> holderCount < replication));

    runningNodes.addAll(lostNodes);
    server.joinNodes(lostNodes);
    runUntil(() -> getStatistics().underReplicatedBlockCount() == 0);
    assertThat(getStatistics().missingBlockCount()).isZero();
  }

  @Test
  void removesTheReplicasThatManyNodesOmit() {
    loadBlocks(BlockPopulation.AGED);
    lostNodes.forEach(node -> node.replicas.clear());
    server.joinNodes(lostNodes);
    runUntil(() -> getStatistics().missingBlockCount() > 0);
    assertThat(getStatistics().missingBlockCount())
        .isEqualTo(countBlocks((holderCount, _) -> holderCount == 0));
    assertThat(lostNodes).allMatch(node -> server.registry.findNode(node.key).getEntryCount() == 0);
  }

  @Test
  void keepsEveryNodeBusyAndCopiesLastReplicasFirst() {
    loadBlocks(BlockPopulation.AGED);
    loseNodes();
    long lastReplicaCount = countBlocks((holderCount, _) -> holderCount == 1);
    int heartbeatCount = 0;
    for (long copiedCount = 0; copiedCount < lastReplicaCount / 2; heartbeatCount++) {
      for (TestNode node : runningNodes) {
        BlockCommandProto command = sendHeartbeat(node, 0).getFirst().getBlkCmd();
        assertThat(command.getBlocksCount()).isGreaterThanOrEqualTo(MAX_TRANSFER_COUNT);
        assertThat(command.getBlocksList())
            .allMatch(block -> countRunningHolders(block.getBlockId()) == 1);
        executeCommand(node, command);
        copiedCount += command.getBlocksCount();
      }
      for (int step = 0; step < 150; step++) {
        runStep();
      }
    }
    assertThat(heartbeatCount).as("the queues were refilled several times").isGreaterThan(40);
  }

  @Test
  void deletesMoreExcessReplicasThanCanBeJournaledAtOnce() {
    loadBlocks(BlockPopulation.FRESH);
    replicationByBlock.replaceAll((_, _) -> 1);
    for (int number = 0; number < BLOCK_COUNT; number++) {
      TestNode.StoredReplica replica = BlockPopulation.FRESH.createReplica(number);
      server.listener.onBlockChanged(
          replica.blockId(), replica.generationStamp(), replica.length(), 1, null);
    }
    for (int heartbeat = 0; getStatistics().replicaCount() > BLOCK_COUNT; heartbeat++) {
      assertThat(heartbeat).isLessThan(30);
      for (int step = 0; step < 150; step++) {
        runStep();
        server.commitExclusions();
      }
      for (TestNode node : nodes) {
        sendHeartbeat(node, 0).forEach(command -> executeCommand(node, command.getBlkCmd()));
      }
    }
    assertThat(countBlocks((holderCount, _) -> holderCount == 1)).isEqualTo(BLOCK_COUNT);
  }

  private void executeCommand(TestNode node, BlockCommandProto command) {
    for (int i = 0; i < command.getBlocksCount(); i++) {
      TestNode.StoredReplica replica = node.replicas.get(command.getBlocks(i).getBlockId());
      if (command.getAction() == BlockCommandProto.Action.INVALIDATE) {
        node.replicas.remove(replica.blockId());
        server.sendIncrementalReport(node, replica.withState(ReplicaState.DELETED));
        continue;
      }
      for (var info : command.getTargets(i).getDatanodesList()) {
        TestNode target = nodesByUuid.get(info.getId().getDatanodeUuid());
        server.sendIncrementalReport(target, target.storeReplica(replica));
      }
    }
  }
}
