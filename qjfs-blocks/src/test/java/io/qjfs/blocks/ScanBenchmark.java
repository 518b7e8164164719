package io.qjfs.blocks;

import static io.qjfs.blocks.BlockPopulation.computeHash;

import io.qjfs.blocks.node.StorageNode;
import io.qjfs.blocks.wire.ReplicaBatch;
import io.qjfs.blocks.wire.ReplicaState;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Stream;

/**
 * Measures passes of the index scan, before and after a third of the nodes die, in CPU time of one
 * thread. Arguments: block count, node count and {@link BlockPopulation}.
 */
final class ScanBenchmark {
  private static final int PASS_COUNT = 4;

  private final TestServer server =
      new TestServer(options -> options.setDeadTimeout(Duration.ofSeconds(40)));
  private long workerNanos;

  public static void main(String[] arguments) {
    List<TestNode> nodes = TestNode.createNodes(Integer.parseInt(arguments[1]), 200);
    var benchmark = new ScanBenchmark();
    benchmark.loadBlocks(
        Long.parseLong(arguments[0]), nodes, BlockPopulation.valueOf(arguments[2]));
    benchmark.measurePasses("healthy");
    List<TestNode> runningNodes = nodes.subList(nodes.size() / 3, nodes.size());
    for (int seconds = 0; seconds < 45; seconds += 3) {
      runningNodes.forEach(node -> benchmark.server.sendHeartbeat(node, false));
      benchmark.server.advanceSeconds(3);
    }
    benchmark.measurePasses("after the loss, standby");
    benchmark.server.becomeActive(1);
    benchmark.measurePasses("after the loss, active");
  }

  private void loadBlocks(long blockCount, List<TestNode> nodes, BlockPopulation population) {
    population.loadBlocks(server.listener, 0, blockCount, position -> position);
    server.manager.finishLoad(population.getLastBlockId(blockCount));
    server.joinNodes(nodes);
    List<Consumer<ReplicaBatch>> sinks =
        server.registry.getNodes().stream().map(this::createSink).toList();
    List<ReplicaBatch> batches = Stream.generate(ReplicaBatch::new).limit(nodes.size()).toList();
    for (long number = 0; number < blockCount; number++) {
      int nodeIndex = 0;
      int replication = population.getReplication(number);
      TestNode.StoredReplica replica = population.createReplica(number);
      for (int rank = 0; rank < replication; rank++) {
        int range = nodes.size() - (rank == 0 ? 0 : nodes.size() / 2);
        nodeIndex += 1 + (int) (computeHash(number * 16 + rank) % range);
        nodeIndex %= nodes.size();
        batches
            .get(nodeIndex)
            .addReplica(
                replica.blockId(),
                replica.generationStamp(),
                replica.length(),
                ReplicaState.FINALIZED,
                sinks.get(nodeIndex));
      }
    }
    for (int nodeIndex = 0; nodeIndex < nodes.size(); nodeIndex++) {
      batches.get(nodeIndex).flushTo(sinks.get(nodeIndex));
    }
    server.workers =
        task -> {
          workerNanos -= getCpuNanos();
          task.run();
          workerNanos += getCpuNanos();
        };
    server.advanceSeconds(12);
  }

  private Consumer<ReplicaBatch> createSink(StorageNode node) {
    return batch -> server.manager.updater.applyBatch(node, batch, true);
  }

  private static long getCpuNanos() {
    return ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
  }

  private void measurePasses(String label) {
    for (int pass = 0; pass < PASS_COUNT; pass++) {
      server.scans.requestRecount();
      workerNanos = 0;
      long startNanos = getCpuNanos();
      int stepCount = 0;
      for (server.manager.refreshBlockCounts();
          !server.manager.getTotals().blockCounts().isExact();
          stepCount++) {
        server.manager.runMaintenance();
      }
      System.out.printf(
          "%s: workers %.1f ns per block; maintenance thread %d ms in %d steps%n",
          label,
          (double) workerNanos / (double) server.index.getBlockCount(),
          (getCpuNanos() - startNanos - workerNanos) / 1_000_000,
          stepCount);
    }
  }
}
