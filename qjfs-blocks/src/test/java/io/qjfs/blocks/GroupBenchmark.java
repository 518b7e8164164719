package io.qjfs.blocks;

import static io.qjfs.store.inode.NamespaceView.INITIAL_GENERATION_STAMP;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.qjfs.blocks.TestNode.StoredReplica;
import io.qjfs.blocks.copy.IndexExport;
import io.qjfs.blocks.copy.IndexImport;
import io.qjfs.blocks.format.BlockIds;
import io.qjfs.blocks.policy.PlacementHints;
import io.qjfs.common.StripeLayout;
import io.qjfs.protocol.wire.RemoteError;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.management.ManagementFactory;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.SplittableRandom;
import org.apache.hadoop.hdfs.protocol.proto.DatanodeProtocolProtos.DatanodeCommandProto;

/**
 * Measures RS-6-3 groups in CPU time of one thread, without sockets. Arguments: group count, and a
 * node count that is a multiple of 600. Two thirds of the groups are full.
 */
final class GroupBenchmark {
  private static final StripeLayout LAYOUT = StripeLayout.RS_6_3;
  private static final long FULL_LENGTH = 768L << 20;
  private static final int RACK_COUNT = 200;
  private static final int CALL_COUNT = 200_000;

  private final TestServer server =
      new TestServer(
          options -> options.setDeadTimeout(Duration.ofSeconds(40)).setMinChecksumReplicas(0));
  private final List<TestNode> nodes;
  private final int groupCount;
  private long workerNanos;

  private GroupBenchmark(int groupCount, int nodeCount) {
    this.groupCount = groupCount / nodeCount * nodeCount;
    nodes = TestNode.createNodes(nodeCount, RACK_COUNT);
  }

  public static void main(String[] arguments) throws RemoteError {
    var benchmark =
        new GroupBenchmark(Integer.parseInt(arguments[0]), Integer.parseInt(arguments[1]));
    benchmark.measureLoad();
    benchmark.measureReports();
    benchmark.server.becomeActive(1);
    benchmark.sendHeartbeats(benchmark.nodes, 12);
    for (int run = 0; run < 3; run++) {
      benchmark.measureCalls();
      benchmark.measureScan("healthy");
    }
    benchmark.measureCopy();
    benchmark.measureRackLoss();
  }

  private static long getCpuNanos() {
    return ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
  }

  private static TestGroup getGroup(long number) {
    long hash = BlockPopulation.computeHash(number);
    long length = hash % 3 == 0 ? 1 + (hash % FULL_LENGTH >>> (hash & 15)) : FULL_LENGTH;
    return new TestGroup(BlockIds.FIRST_ID + number, LAYOUT, length);
  }

  private void measureLoad() {
    long startNanos = getCpuNanos();
    for (int number = 0; number < groupCount; number++) {
      TestGroup group = getGroup(number);
      server.listener.onBlockAdded(
          group.id(), INITIAL_GENERATION_STAMP, group.length(), LAYOUT.getCode(), null);
    }
    server.manager.finishLoad(BlockIds.FIRST_ID + groupCount - 1);
    System.out.printf(
        "load: %d ns and %.1f bytes per group%n",
        (getCpuNanos() - startNanos) / groupCount,
        (double) server.manager.getIndexBytes() / groupCount);
  }

  /** In every range of nodeCount groups, each node holds each index once. */
  private List<StoredReplica> generateReplicas(int nodeIndex) {
    List<StoredReplica> replicas = new ArrayList<>();
    for (long range = 0; range < groupCount / nodes.size(); range++) {
      for (int index = 0; index < LAYOUT.getTotalUnits(); index++) {
        long offset = BlockPopulation.computeHash(range) / 2 + nodeIndex + 21L * index;
        replicas.add(getGroup(range * nodes.size() + offset % nodes.size()).createReplica(index));
      }
    }
    replicas.removeIf(replica -> replica.length() == 0);
    Collections.shuffle(replicas, new Random(nodeIndex));
    return replicas;
  }

  private void measureReports() {
    long[] nanos = new long[2];
    long replicaCount = 0;
    for (int nodeIndex = 0; nodeIndex < nodes.size(); nodeIndex++) {
      TestNode node = nodes.get(nodeIndex);
      List<StoredReplica> replicas = generateReplicas(nodeIndex);
      replicaCount += replicas.size();
      var storage = TestNode.encodeStorage(replicas, 65_536);
      for (int round = 0; round < nanos.length; round++) {
        server.registerNode(node);
        long leaseId = server.requestLease(node);
        byte[] request = node.buildFullReport(leaseId, leaseId, 0, 1, storage).toByteArray();
        nanos[round] -= getCpuNanos();
        server.sendCall("blockReport", request);
        nanos[round] += getCpuNanos();
      }
    }
    System.out.printf(
        "reports: first %.1f ns, repeated %.1f ns per internal block; %.1f internal blocks per"
            + " group%n",
        (double) nanos[0] / (double) replicaCount,
        (double) nanos[1] / (double) replicaCount,
        (double) replicaCount / groupCount);
  }

  private void measureCalls() throws RemoteError {
    var random = new SplittableRandom(1);
    ByteBuf output = Unpooled.buffer();
    long startNanos = getCpuNanos();
    for (int i = 0; i < CALL_COUNT; i++) {
      long groupId = BlockIds.FIRST_ID + random.nextInt(groupCount);
      server.manager.writeLocatedGroup(output.clear(), 1, groupId, INITIAL_GENERATION_STAMP, 1, 0);
    }
    long locatedNanos = getCpuNanos();
    for (int i = 0; i < CALL_COUNT; i++) {
      server.manager.chooseGroupTargets(
          LAYOUT, 1, TestServer.LOOPBACK, new long[0], PlacementHints.NONE);
    }
    System.out.printf(
        "locate: %d ns; choose targets: %d ns%n",
        (locatedNanos - startNanos) / CALL_COUNT, (getCpuNanos() - locatedNanos) / CALL_COUNT);
  }

  private void measureScan(String label) {
    server.workers =
        task -> {
          workerNanos -= getCpuNanos();
          task.run();
          workerNanos += getCpuNanos();
        };
    server.scans.requestRecount();
    workerNanos = 0;
    long startNanos = getCpuNanos();
    for (server.manager.refreshBlockCounts();
        !server.manager.getTotals().blockCounts().isExact(); ) {
      server.manager.runMaintenance();
    }
    System.out.printf(
        "scan, %s: workers %d ns per group; maintenance thread %d ms; %d groups lack a block%n",
        label,
        workerNanos / groupCount,
        (getCpuNanos() - startNanos - workerNanos) / 1_000_000,
        server.manager.getStatistics().underReplicatedBlockCount());
  }

  private void measureCopy() {
    try (IndexExport export = server.manager.getCopies().newExport();
        var receiver = new TestServer()) {
      export.pinVersion();
      long[] nanos = {-getCpuNanos(), 0};
      long[] byteCount = {0};
      try (IndexImport index =
          receiver.manager.getCopies().beginImport(ByteBuffer.wrap(export.encodeHeader()))) {
        IndexExport.Writer writer =
            export.newWriter(
                (type, chunk) -> {
                  byteCount[0] += chunk.remaining();
                  nanos[1] -= getCpuNanos();
                  index.acceptChunk(type, chunk);
                  nanos[1] += getCpuNanos();
                },
                () -> false);
        while (writer.writeNextChunk()) {
          Thread.onSpinWait();
        }
      }
      System.out.printf(
          "copy: export %d ns, import %d ns, %d bytes per group%n",
          (nanos[0] + getCpuNanos() - nanos[1]) / groupCount,
          nanos[1] / groupCount,
          byteCount[0] / groupCount);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private void sendHeartbeats(List<TestNode> runningNodes, int durationSeconds) {
    for (int seconds = 0; seconds < durationSeconds; seconds += 3) {
      runningNodes.forEach(node -> server.sendHeartbeat(node, false));
      server.advanceSeconds(3);
    }
  }

  private void measureRackLoss() {
    List<TestNode> runningNodes =
        nodes.stream().filter(node -> !node.getRack().equals(".rack-0")).toList();
    server.manager.becomeStandby();
    sendHeartbeats(runningNodes, 45);
    server.becomeActive(2);
    measureScan("after the loss of a rack");
    long commandCount = 0;
    long startNanos = getCpuNanos();
    for (TestNode node : runningNodes) {
      for (DatanodeCommandProto command : server.sendHeartbeat(node, false).getCmdsList()) {
        commandCount += command.getBlkECReconstructionCmd().getBlockECReconstructioninfoCount();
      }
    }
    System.out.printf(
        "heartbeats: %d reconstructions, %d ns each%n",
        commandCount, (getCpuNanos() - startNanos) / Math.max(1, commandCount));
  }
}
