package io.qjfs.systemtests.datanodes;

import static org.assertj.core.api.Assertions.assertThat;

import io.qjfs.harness.LocalCluster;
import io.qjfs.harness.Polling;
import io.qjfs.storagesim.SimulatorControl;
import io.qjfs.storagesim.SimulatorStatistics;
import io.qjfs.storagesim.site.NodeTopology;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Callable;
import org.apache.hadoop.hdfs.DistributedFileSystem;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Loses and regains a rack of simulated nodes under a generated namespace. */
class RackLossTest {
  private static final Duration TIMEOUT = Duration.ofMinutes(3);
  private static final NodeTopology TOPOLOGY = new NodeTopology(100);

  @Test
  void restoresReplicationAndDeletesExcessReplicasAfterFailover(@TempDir Path directory)
      throws IOException {
    try (LocalCluster cluster =
            LocalCluster.newBuilder(directory)
                .addArguments(
                    "--journal-servers=1",
                    "--generate-scale",
                    "0.00005",
                    "--storage-nodes",
                    "" + TOPOLOGY.nodeCount())
                .setConfig("storage.heartbeat-interval", "250ms")
                .setConfig("storage.dead-timeout", "5s")
                .setConfig("storage.max-transfers-per-node", 64)
                .start();
        DistributedFileSystem fileSystem = cluster.openFileSystem();
        SimulatorControl simulator =
            new SimulatorControl(
                List.of(cluster.getStatus().getNode("storage").getSocketAddress()))) {
      long initialReplicaCount = simulator.getStatistics().replicaCount();

      simulator.stopRack(TOPOLOGY, 0);
      Polling.waitForValue(
          "re-replication",
          TIMEOUT,
          simulator::getStatistics,
          statistics -> statistics.transferredReplicaCount() > initialReplicaCount / 10);
      Polling.waitForValue(
          "full replication",
          TIMEOUT,
          fileSystem::getLowRedundancyBlocksCount,
          count -> count == 0);
      assertThat(waitForKnownCount(fileSystem::getMissingBlocksCount)).isZero();

      cluster.killNode(cluster.waitUntilHealthy().active());
      simulator.startRack(TOPOLOGY, 0);
      SimulatorStatistics result =
          Polling.waitForValue(
              "the deletion of excess replicas",
              TIMEOUT,
              simulator::getStatistics,
              statistics -> statistics.replicaCount() <= initialReplicaCount);
      assertThat(result.replicaCount()).isEqualTo(initialReplicaCount);
      assertThat(waitForKnownCount(fileSystem::getMissingBlocksCount)).isZero();
      assertThat(waitForKnownCount(fileSystem::getLowRedundancyBlocksCount)).isZero();
    }
  }

  private static long waitForKnownCount(Callable<Long> query) {
    return Polling.waitForValue("a known count", TIMEOUT, query, count -> count >= 0);
  }
}
