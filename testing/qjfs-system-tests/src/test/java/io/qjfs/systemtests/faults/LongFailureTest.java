package io.qjfs.systemtests.faults;

import static io.qjfs.harness.DiskFaults.NO_ERROR;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeTrue;
import static org.junit.jupiter.api.parallel.ExecutionMode.CONCURRENT;

import io.netty.channel.EventLoopGroup;
import io.qjfs.common.net.Transport;
import io.qjfs.faulttests.faults.ClusterProbe;
import io.qjfs.faulttests.faults.FaultCluster;
import io.qjfs.faulttests.faults.FaultCluster.Topology;
import io.qjfs.faulttests.workload.ClusterEndpoints;
import io.qjfs.faulttests.workload.ServerChannel;
import io.qjfs.faulttests.workload.Workload;
import io.qjfs.harness.DiskFaults;
import io.qjfs.harness.LocalCluster;
import io.qjfs.harness.Polling;
import io.qjfs.protocol.client.ClientId;
import io.qjfs.protocol.client.RpcClient;
import io.qjfs.protocol.client.RpcTimeouts;
import io.qjfs.protocol.wire.Protocols;
import io.qjfs.storagesim.SimulatorControl;
import io.qjfs.storagesim.site.NodeTopology;
import io.qjfs.storagesim.site.SiteAge;
import io.qjfs.storagesim.site.SiteInode;
import io.qjfs.storagesim.site.SiteModel;
import io.qjfs.storagesim.site.SiteParameters;
import java.io.IOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.IntStream;
import org.apache.hadoop.fs.Path;
import org.apache.hadoop.fs.permission.FsPermission;
import org.apache.hadoop.hdfs.DistributedFileSystem;
import org.apache.hadoop.hdfs.protocol.HdfsFileStatus;
import org.apache.hadoop.hdfs.protocol.LocatedBlock;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;

/**
 * Three failures of large clusters, at their real durations and with default settings. They run
 * concurrently with each other and with the other named fault tests, because they mostly wait.
 */
@Execution(CONCURRENT)
class LongFailureTest {
  private static final Topology DEFAULT_TOPOLOGY = new Topology(3, 2, true, List.of());
  private static final Duration CALL_DELAY = Duration.ofMillis(10);
  private static final int CHANGES_PER_CLIENT = 200;

  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  java.nio.file.Path directory;

  /**
   * FailoverScenarioTest bounds the latency of a commit beside a stalled disk, in simulated time.
   */
  @Test
  @Timeout(1800)
  void journalServerWith200MillisecondStallsDoesNotStallTheActive() throws IOException {
    assumeTrue(DiskFaults.isSupported(), "Disk faults need a C compiler");
    try (var cluster = Workloads.startCluster(directory, DEFAULT_TOPOLOGY);
        Workload workload = Workloads.startWorkload(cluster, Duration.ZERO);
        DistributedFileSystem fileSystem = cluster.getProcesses().openFileSystem()) {
      LocalCluster processes = cluster.getProcesses();
      for (String id : cluster.getJournalIds()) {
        cluster.removeFaults();
        cluster.waitUntilHealthy();
        cluster.setDiskFaults(id, Duration.ofMillis(200), NO_ERROR, NO_ERROR);
        workload.waitForChanges(Workloads.CLIENT_COUNT * CHANGES_PER_CLIENT);

        // A change that waited for this server would now never be acknowledged.
        processes.getDiskFaults().blockSyncs(processes.getPid(id));
        for (int index = 0; index < CHANGES_PER_CLIENT; index++) {
          assertThat(fileSystem.mkdirs(new Path("/" + id + "/" + index))).isTrue();
        }
      }
      Workloads.assertRecovery(cluster, workload);
    }
  }

  /** Also HDFS-6089. */
  @Test
  void activeThatWakesAfter40SecondsChangesNothingAndAnswersNoStaleRead() throws Exception {
    EventLoopGroup eventLoops = Transport.newEventLoopGroup("pinned-client", 1);
    try (ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor();
        var cluster = Workloads.startCluster(directory, DEFAULT_TOPOLOGY);
        Workload workload = Workloads.startWorkload(cluster, CALL_DELAY);
        DistributedFileSystem fileSystem = cluster.getProcesses().openFileSystem()) {
      ClusterEndpoints endpoints = cluster.getEndpoints();
      String active = cluster.waitUntilHealthy().activeId();
      var channel =
          new ServerChannel(
              new RpcClient(eventLoops.next(), RpcTimeouts.STOCK_DEFAULTS)
                  .newConnection(
                      endpoints.getServerAddresses().get(active),
                      Protocols.CLIENT,
                      endpoints.superuser()));
      ClientId clientId = ClientId.createRandom();

      // The active's last appends stay in the network until it wakes.
      cluster.getJournalIds().forEach(id -> cluster.getNetwork().blockTraffic(active, id));
      Future<Boolean> write =
          threads.submit(
              () ->
                  channel
                      .createProxy(clientId, 1, 0)
                      .mkdirs("/fenced", FsPermission.getDirDefault(), true));
      Polling.sleepFor(Duration.ofMillis(150));
      cluster.freezeNode(active);
      long resumeNanos = System.nanoTime() + Duration.ofSeconds(40).toNanos();
      // Nor does it learn of its successor before it has processed the queued calls.
      cluster.getNetwork().partitionNode(active, cluster.getJournalIds());

      workload.waitForChanges(100);
      fileSystem.mkdirs(new Path("/new"));
      Future<HdfsFileStatus> read =
          threads.submit(() -> channel.createProxy(clientId, 2, 0).getFileInfo("/new"));
      sleepUntil(resumeNanos);
      cluster.resumeNode(active);
      Polling.sleepFor(Duration.ofMillis(500));
      cluster.getNetwork().unblockTraffic();

      assertThatThrownBy(write::get).hasCauseInstanceOf(IOException.class);
      assertThatThrownBy(read::get).hasCauseInstanceOf(IOException.class);
      Workloads.assertRecovery(cluster, workload);
      assertThat(fileSystem.exists(new Path("/fenced"))).isFalse();
    } finally {
      Transport.shutdownGroup(eventLoops);
    }
  }

  /** Also HDFS-15323. */
  @Test
  void standby800000EditsBehindTakesOverWhile4000NodesReport() throws IOException {
    int editsPerSecond = 9000;
    int seconds = 90;
    var site = new SiteModel(new SiteParameters(0.0005, 1, 4000, false, SiteAge.AGED));
    var topology =
        new Topology(3, 2, false, List.of("--generate-scale=0.0005", "--storage-nodes=4000"));
    Map<String, String> environment = new HashMap<>(Workloads.OPTIMIZING_ENVIRONMENT);
    // The nodes' attempts to reach the frozen standby would take every free port of 127.0.0.1.
    environment.put("QJFS_DISTINCT_ADDRESSES", "true");
    try (var cluster = new FaultCluster(directory, topology, environment);
        var simulator = new SimulatorControl(cluster.getEndpoints().simulatorAddresses());
        var creator = new DirectoryCreator(cluster.getConfig(), 4);
        Workload workload = Workloads.startWorkload(cluster, CALL_DELAY);
        DistributedFileSystem fileSystem = cluster.getProcesses().openFileSystem()) {
      ClusterProbe.Roles roles = cluster.waitUntilHealthy();
      String standby = roles.standbyIds().getFirst();
      cluster.freezeNode(standby);
      long freezeNanos = System.nanoTime();
      for (int second = 0; second < seconds; second++) {
        creator.createDirectories(
            second * editsPerSecond, editsPerSecond, index -> "/edits/" + index);
        sleepUntil(freezeNanos + Duration.ofSeconds(second + 1).toNanos());
      }

      cluster.killNodes(List.of(roles.activeId()));
      long reportCount = simulator.getStatistics().fullReportCount();
      simulator.reregisterAllNodes();
      cluster.resumeNode(standby);
      workload.waitForChanges(100);
      assertThat(fileSystem.getContentSummary(new Path("/edits")).getDirectoryCount())
          .isEqualTo(1 + seconds * editsPerSecond);
      // Each node's session with the killed server stays unreported.
      Polling.waitForCount(
          "a full report of every node",
          Duration.ofMinutes(1),
          () -> 8000L - simulator.getStatistics().unreportedSessionCount(),
          4000);
      // The storm's report, and at most one that the former standby requests from each node.
      assertThat(simulator.getStatistics().fullReportCount() - reportCount).isBetween(4000L, 8000L);
      assertGeneratedLocations(site, fileSystem);
      Workloads.assertRecovery(cluster, workload);
    }
  }

  private static void assertGeneratedLocations(SiteModel site, DistributedFileSystem fileSystem)
      throws IOException {
    SiteInode file = site.newInode();
    for (long index = site.getDirectoryCount(); index < site.getInodeCount(); index += 1000) {
      List<LocatedBlock> blocks =
          fileSystem
              .getClient()
              .getLocatedBlocks(file.selectInode(index).getPath(), 0, file.getLength())
              .getLocatedBlocks();
      assertThat(blocks).hasSize(file.getBlockCount());
      for (LocatedBlock block : blocks) {
        long rank = site.getBlocks().findRank(block.getBlock().getBlockId());
        int[] nodes = new int[SiteModel.MAXIMUM_REPLICATION];
        int nodeCount = site.getBlocks().getReplicaNodes(rank, nodes);
        assertThat(block.getLocations())
            .extracting(node -> NodeTopology.parseNodeIndex(node.getDatanodeUuid()))
            .containsExactlyInAnyOrderElementsOf(
                IntStream.of(nodes).limit(nodeCount).boxed().toList());
      }
    }
  }

  private static void sleepUntil(long deadlineNanos) {
    Polling.sleepFor(Duration.ofNanos(deadlineNanos - System.nanoTime()));
  }
}
