package io.qjfs.blocks;

import static io.qjfs.blocks.BlockPopulation.computeHash;
import static io.qjfs.store.inode.NamespaceView.INITIAL_GENERATION_STAMP;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.qjfs.blocks.TestNode.StoredReplica;
import io.qjfs.blocks.format.BlockIds;
import io.qjfs.blocks.node.StorageNode;
import io.qjfs.protocol.wire.RemoteError;
import io.qjfs.store.inode.BlockConstruction;
import java.lang.management.ManagementFactory;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.SplittableRandom;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.LongConsumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.agrona.collections.LongArrayList;

/**
 * Measures the block manager without sockets. Arguments: block count, node count, thread count,
 * {@link BlockPopulation}, and optionally a number of nodes whose reports alone are measured.
 * Reports are in random order, like those of a DataNode. Report figures exclude the time to
 * generate the requests.
 */
final class BlockManagerBenchmark {
  private static final int CALL_COUNT = 200_000;
  private static final int ROUND_SIZE = 1000;
  private static final int STORAGE_COUNT = 12;

  /** Replicas of deleted blocks in each report: those of one heartbeat interval at site load. */
  private static final int DELETED_REPLICA_COUNT = 30;

  private final TestServer server = new TestServer(options -> options.setMinChecksumReplicas(0));
  private final List<TestNode> nodes;
  private final int threadCount;
  private final long blockCount;
  private final BlockPopulation population;
  private long lastBlockId;

  private BlockManagerBenchmark(
      long blockCount, int nodeCount, int threadCount, BlockPopulation population) {
    this.population = population;
    this.blockCount = blockCount / nodeCount * nodeCount;
    this.threadCount = threadCount;
    nodes = TestNode.createNodes(nodeCount, Math.max(1, nodeCount / 20));
    lastBlockId = population.getLastBlockId(this.blockCount);
  }

  public static void main(String[] arguments) throws RemoteError {
    var benchmark =
        new BlockManagerBenchmark(
            Long.parseLong(arguments[0]),
            Integer.parseInt(arguments[1]),
            Integer.parseInt(arguments[2]),
            BlockPopulation.valueOf(arguments[3]));
    benchmark.measureLoad();
    int reportCount = Integer.parseInt(arguments[arguments.length > 4 ? 4 : 1]);
    benchmark.measureFullReports(reportCount);
    if (arguments.length > 4) {
      return;
    }
    benchmark.measureScan();
    for (int run = 0; run < 3; run++) {
      benchmark.measureCalls();
      benchmark.measureReplay();
    }
    benchmark.measureSingleEdits();
  }

  private void runInParallel(long taskCount, LongConsumer task) {
    AtomicLong nextTask = new AtomicLong();
    try (ExecutorService threads = Executors.newCachedThreadPool()) {
      for (int i = 0; i < threadCount; i++) {
        threads.execute(
            () -> {
              for (long index; (index = nextTask.getAndIncrement()) < taskCount; ) {
                task.accept(index);
              }
            });
      }
    }
  }

  /** Only the blocks of a fresh namespace are in the order of their files. */
  private long getLoadedNumber(long position) {
    long groupCount = blockCount / 3;
    return population == BlockPopulation.FRESH || position >= 3 * groupCount
        ? position
        : position / 3 * 2_654_435_761L % groupCount * 3 + position % 3;
  }

  private void measureLoad() {
    long heapBytes = measureHeapBytes();
    long startNanos = System.nanoTime();
    runInParallel(
        Math.ceilDiv(blockCount, CALL_COUNT),
        chunk ->
            population.loadBlocks(
                server.listener,
                chunk * CALL_COUNT,
                Math.min(blockCount, (chunk + 1) * CALL_COUNT),
                this::getLoadedNumber));
    double peakBytes = (double) server.manager.getIndexBytes();
    server.manager.finishLoad(lastBlockId);
    System.out.printf(
        "load: %.2f s; bytes per block: %.2f (%.2f during the load) and %.2f of heap%n",
        (System.nanoTime() - startNanos) / 1e9,
        server.manager.getIndexBytes() / (double) blockCount,
        peakBytes / blockCount,
        (measureHeapBytes() - heapBytes) / (double) blockCount);
  }

  private static long measureHeapBytes() {
    System.gc();
    return ManagementFactory.getMemoryMXBean().getHeapMemoryUsage().getUsed();
  }

  /**
   * In every range of nodeCount blocks, each node holds one first replica, one second and so on.
   */
  private List<StoredReplica> generateReplicas(int nodeIndex) {
    LongArrayList numbers = new LongArrayList();
    int nodeCount = nodes.size();
    int maxReplication = population.getMaxReplication();
    for (long range = 0; range < blockCount / nodeCount; range++) {
      for (long rank = 0; rank < maxReplication; rank++) {
        long offset = computeHash(range) / 2 + nodeIndex + rank * (nodeCount / maxReplication);
        long number = range * nodeCount + offset % nodeCount;
        if (rank < population.getReplication(number)) {
          numbers.addLong(number);
        }
      }
    }
    var random = new SplittableRandom(nodeIndex);
    for (int i = 1; i < numbers.size(); i++) {
      numbers.setLong(i, numbers.setLong(random.nextInt(i + 1), numbers.getLong(i)));
    }
    List<StoredReplica> replicas = new ArrayList<>();
    numbers.forEachOrderedLong(number -> replicas.add(population.createReplica(number)));
    for (int i = 0; i < DELETED_REPLICA_COUNT; i++) {
      long blockId = population.getBlockId(random.nextLong(blockCount)) + BlockIds.SLOT_COUNT;
      replicas.add(StoredReplica.createFinalized(blockId));
    }
    return replicas;
  }

  private void measureSingleEdits() {
    long editCount = Math.min(blockCount / 4, 10_000_000);
    // Skips the slots that the earlier measurements have allocated.
    long firstNewNumber = blockCount + 10 * CALL_COUNT;
    measureEachEdit(
        "insertion",
        firstNewNumber,
        editCount,
        number ->
            server.listener.onBlockAdded(
                population.getBlockId(number),
                population.getGenerationStamp(number),
                population.getLength(number),
                population.getReplication(number),
                null));
    measureEachEdit(
        "change to replication 4",
        0,
        editCount,
        number ->
            server.listener.onBlockChanged(
                population.getBlockId(number),
                population.getGenerationStamp(number),
                population.getLength(number),
                4,
                null));
  }

  private void measureEachEdit(String label, long firstNumber, long editCount, LongConsumer edit) {
    long startNanos = System.nanoTime();
    long previousNanos = startNanos;
    long maxNanos = 0;
    for (long number = firstNumber; number < firstNumber + editCount; number++) {
      edit.accept(number);
      server.applyChanges();
      long nowNanos = System.nanoTime();
      maxNanos = Math.max(maxNanos, nowNanos - previousNanos);
      previousNanos = nowNanos;
    }
    System.out.printf(
        "%s: %d ns per block, longest %.2f ms%n",
        label, (previousNanos - startNanos) / editCount, maxNanos / 1e6);
  }

  private void measureFullReports(int reportCount) {
    List<String> labels = List.of("initial", "repeated", "repeated, one call per storage");
    List<LongAdder> elapsedNanos = labels.stream().map(_ -> new LongAdder()).toList();
    LongAdder replicaCount = new LongAdder();
    // Nodes with adjacent indexes share cache lines, so they must not report together.
    List<Integer> order = new ArrayList<>(IntStream.range(0, nodes.size()).boxed().toList());
    Collections.shuffle(order, new Random(1));
    runInParallel(
        reportCount,
        position -> {
          int nodeIndex = order.get((int) position);
          List<StoredReplica> replicas = generateReplicas(nodeIndex);
          // The first half includes the JIT compilation.
          int weight = position >= reportCount / 2 ? 1 : 0;
          for (int i = 0; i < labels.size(); i++) {
            long nanos = measureReport(nodes.get(nodeIndex), replicas, i < 2 ? 1 : STORAGE_COUNT);
            elapsedNanos.get(i).add(weight * nanos);
          }
          replicaCount.add((long) weight * replicas.size());
          StorageNode node = server.registry.findNode(nodes.get(nodeIndex).key);
          assertThat(node.getReplicaCount())
              .isGreaterThanOrEqualTo(replicas.size() - DELETED_REPLICA_COUNT);
        });
    for (int i = 0; i < labels.size(); i++) {
      System.out.printf(
          "%s: %.1f ns per replica%n",
          labels.get(i), elapsedNanos.get(i).sum() / (double) replicaCount.sum());
    }
  }

  private long measureReport(TestNode node, List<StoredReplica> replicas, int rpcCount) {
    server.registerNode(node);
    long leaseId = server.requestLease(node);
    long elapsedNanos = 0;
    for (int i = 0; i < rpcCount; i++) {
      var storage =
          TestNode.encodeStorage(
              replicas.subList(
                  i * replicas.size() / rpcCount, (i + 1) * replicas.size() / rpcCount),
              65_536);
      byte[] request = node.buildFullReport(leaseId, leaseId, i, rpcCount, storage).toByteArray();
      long startNanos = System.nanoTime();
      server.sendCall("blockReport", request);
      elapsedNanos += System.nanoTime() - startNanos;
    }
    return elapsedNanos;
  }

  private void measureScan() throws RemoteError {
    lastBlockId = server.manager.allocateBlockId(lastBlockId);
    server.addCompleteBlock(lastBlockId, 3);
    server.advanceSeconds(12);
    long startNanos = System.nanoTime();
    while (server.manager.getStatistics().missingBlockCount() <= 0) {
      server.manager.runMaintenance();
    }
    System.out.printf(
        "scan: %.2f ns per block%n", (System.nanoTime() - startNanos) / (double) blockCount);
  }

  private interface Operation {
    void execute(int index) throws RemoteError;
  }

  private static void measureRound(
      Map<String, Long> nanosByLabel, String label, Operation operation) throws RemoteError {
    long startNanos = System.nanoTime();
    for (int i = 0; i < ROUND_SIZE; i++) {
      operation.execute(i);
    }
    nanosByLabel.merge(label, System.nanoTime() - startNanos, Long::sum);
  }

  /** Applies edits back to back, as a standby that catches up does. */
  private void measureReplay() throws RemoteError {
    Map<String, Long> nanos = new LinkedHashMap<>();
    long[] keys = TestServer.getKeys(nodes);
    SplittableRandom random = new SplittableRandom(lastBlockId);
    for (int round = 0; round < CALL_COUNT / ROUND_SIZE; round++) {
      measureRound(
          nanos,
          "queue",
          _ -> {
            long[] targetKeys = new long[3];
            Arrays.setAll(targetKeys, _ -> keys[random.nextInt(keys.length)]);
            server.listener.onBlockAdded(
                ++lastBlockId,
                INITIAL_GENERATION_STAMP,
                0,
                3,
                BlockConstruction.ofTargets(targetKeys));
            server.completeBlock(lastBlockId, 3);
            server.listener.onBlockRemoved(lastBlockId, INITIAL_GENERATION_STAMP);
          });
      measureRound(nanos, "applyChanges", this::applyChangesOnce);
      measureRound(nanos, "applyRemoved", this::runMaintenanceOnce);
    }
    nanos.replaceAll((_, total) -> total / CALL_COUNT);
    System.out.println("ns per replayed block: " + nanos);
  }

  private void runMaintenanceOnce(int index) {
    if (index == 0) {
      server.manager.runMaintenance();
    }
  }

  private void applyChangesOnce(int index) {
    if (index == 0) {
      server.applyChanges();
    }
  }

  private void measureCalls() throws RemoteError {
    Map<String, Long> nanos = new LinkedHashMap<>();
    Map<Long, TestNode> nodesByKey =
        nodes.stream().collect(Collectors.toMap(node -> node.key, node -> node));
    SplittableRandom random = new SplittableRandom(lastBlockId);
    long[][] targets = new long[ROUND_SIZE][];
    long[] blockIds = new long[ROUND_SIZE];
    long[] stamps = new long[ROUND_SIZE];
    byte[][] reports = new byte[ROUND_SIZE][];
    long[] noKeys = {};
    ByteBuf output = Unpooled.buffer();
    BlockManager manager = server.manager;
    for (int round = 0; round < CALL_COUNT / ROUND_SIZE; round++) {
      measureRound(
          nanos,
          "chooseTargets",
          i -> targets[i] = manager.chooseTargets(3, 1, TestServer.LOOPBACK, noKeys, noKeys));
      measureRound(
          nanos, "allocate", i -> blockIds[i] = lastBlockId = manager.allocateBlockId(lastBlockId));
      measureRound(
          nanos,
          "added",
          i ->
              server.listener.onBlockAdded(
                  blockIds[i],
                  INITIAL_GENERATION_STAMP,
                  0,
                  3,
                  BlockConstruction.ofTargets(targets[i])));
      measureRound(nanos, "applyAdded", this::applyChangesOnce);
      Arrays.setAll(
          reports,
          i ->
              nodesByKey
                  .get(targets[i][0])
                  .buildIncrementalReport(List.of(StoredReplica.createFinalized(blockIds[i])))
                  .toByteArray());
      measureRound(
          nanos, "incrementalReport", i -> server.sendCall("blockReceivedAndDeleted", reports[i]));
      measureRound(nanos, "completed", i -> server.completeBlock(blockIds[i], 3));
      measureRound(nanos, "applyCompleted", this::applyChangesOnce);
      measureRound(
          nanos,
          "removed",
          i -> server.listener.onBlockRemoved(blockIds[i], INITIAL_GENERATION_STAMP));
      for (int i = 0; i < ROUND_SIZE; i++) {
        long number = random.nextLong(blockCount);
        blockIds[i] = population.getBlockId(number);
        stamps[i] = population.getGenerationStamp(number);
      }
      measureRound(
          nanos,
          "locate",
          i ->
              manager.writeLocatedBlock(
                  output.clear(), 1, blockIds[i], stamps[i], 1, 0, TestServer.LOOPBACK));
      measureRound(nanos, "applyRemoved", this::runMaintenanceOnce);
    }
    nanos.replaceAll((_, total) -> total / CALL_COUNT);
    System.out.println("ns per call: " + nanos);
  }
}
