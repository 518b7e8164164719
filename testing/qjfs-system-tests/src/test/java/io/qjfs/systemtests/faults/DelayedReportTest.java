package io.qjfs.systemtests.faults;

import static org.assertj.core.api.Assertions.assertThat;

import io.qjfs.faulttests.faults.ClusterProbe;
import io.qjfs.faulttests.faults.FaultCluster;
import io.qjfs.harness.Polling;
import io.qjfs.storagesim.ReplicaState;
import io.qjfs.storagesim.SimulatorControl;
import io.qjfs.storagesim.site.NodeTopology;
import java.io.IOException;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import org.apache.hadoop.fs.Path;
import org.apache.hadoop.hdfs.DFSClient;
import org.apache.hadoop.hdfs.DistributedFileSystem;
import org.apache.hadoop.hdfs.protocol.HdfsConstants;
import org.apache.hadoop.hdfs.protocol.LocatedBlock;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** A new active serves blocks whose reports only its predecessor has received. */
class DelayedReportTest {
  private static final String FILE = "/recovered";

  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  java.nio.file.Path directory;

  @Test
  void newActiveLocatesRecoveredBlockWithoutReports() throws IOException {
    var topology = new FaultCluster.Topology(3, 2, false, List.of());
    try (var cluster = new FaultCluster(directory, topology, Map.of());
        var simulator = new SimulatorControl(cluster.getEndpoints().simulatorAddresses());
        DistributedFileSystem fileSystem = cluster.getProcesses().openFileSystem()) {
      ClusterProbe.Roles roles = cluster.waitUntilHealthy();
      DFSClient client = fileSystem.getClient();
      fileSystem.create(new Path(FILE));
      client.closeAllFilesBeingWritten(true);
      LocatedBlock block =
          client
              .getNamenode()
              .addBlock(
                  FILE,
                  client.getClientName(),
                  null,
                  null,
                  HdfsConstants.GRANDFATHER_INODE_ID,
                  null,
                  null);
      int[] nodeIndexes =
          Arrays.stream(block.getLocations())
              .mapToInt(node -> NodeTopology.parseNodeIndex(node.getDatanodeUuid()))
              .toArray();

      // Each node's next report stays unanswered, so it does not send that of the recovery.
      cluster.freezeNode(roles.standbyIds().getFirst());
      simulator.storeReplicas(
          block.getBlock().getBlockId(),
          block.getBlock().getGenerationStamp(),
          10,
          ReplicaState.FINALIZED,
          nodeIndexes);
      Polling.waitUntil(
          "lease recovery", Duration.ofMinutes(2), () -> fileSystem.recoverLease(new Path(FILE)));
      for (int nodeIndex : nodeIndexes) {
        simulator.stopNodes(nodeIndex, 1);
      }
      cluster.killNodes(List.of(roles.activeId()));
      cluster.resumeNode(roles.standbyIds().getFirst());

      LocatedBlock recovered = client.getLocatedBlocks(FILE, 0).get(0);
      assertThat(recovered.getBlock().getGenerationStamp())
          .isGreaterThan(block.getBlock().getGenerationStamp());
      assertThat(recovered.getLocations())
          .hasSize(3)
          .containsExactlyInAnyOrder(block.getLocations());
    }
  }
}
