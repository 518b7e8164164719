package io.qjfs.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import io.qjfs.simulation.cluster.ClusterSettings;
import io.qjfs.simulation.cluster.JournalNode;
import io.qjfs.simulation.cluster.NamespaceNode;
import io.qjfs.simulation.cluster.Node;
import io.qjfs.simulation.cluster.SimulatedCluster;
import io.qjfs.simulation.environment.SimulatedDisk;
import io.qjfs.simulation.environment.World;
import io.qjfs.simulation.invariant.Invariants;
import io.qjfs.simulation.invariant.Progress;
import io.qjfs.simulation.journal.JournalWorkload;
import org.junit.jupiter.api.Test;

class DiskReplacementTest {
  private static final int SEED_COUNT = 40;

  @Test
  void checkpointCopiesSurviveTheReplacementOfEveryDiskInTurn() {
    for (long seed = 0; seed < SEED_COUNT; seed++) {
      World world = new World(seed, null);
      try (var cluster = new SimulatedCluster(world, ClusterSettings.drawSettings(world))) {
        assertThatCode(() -> replaceDisks(cluster)).as("seed=%d", seed).doesNotThrowAnyException();
      }
    }
  }

  private static void replaceDisks(SimulatedCluster cluster) {
    World world = cluster.getWorld();
    var workload = new JournalWorkload(cluster, Invariants.install(cluster));
    cluster.startNodes(workload);
    cluster.runUntil(() -> workload.getAcknowledgedCount() > 100 ? null : "too few changes");
    Progress.checkRecovery(cluster);
    workload.writeCheckpoint(cluster.getNamespaceNodes().getFirst());
    cluster.runUntil(
        () -> world.getPathCounts().containsKey("checkpoint.purge_checked") ? null : "no purge");
    for (Node node : cluster.getNodes()) {
      node.cutPower();
      if (node instanceof JournalNode server) {
        server.replaceDisk(new SimulatedDisk(world));
      } else {
        workload.wipeServer((NamespaceNode) node);
      }
      node.start();
      Progress.waitUntilHealthy(cluster);
      assertThat(cluster.findCheckpointCopies().orElseThrow().hasLostLastCopy()).isFalse();
    }
  }
}
