package io.qjfs.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import io.qjfs.simulation.cluster.ClusterSettings;
import io.qjfs.simulation.cluster.JournalNode;
import io.qjfs.simulation.cluster.NamespaceNode;
import io.qjfs.simulation.cluster.Node;
import io.qjfs.simulation.cluster.SimulatedCluster;
import io.qjfs.simulation.environment.SimulatedDisk;
import io.qjfs.simulation.environment.SimulationEnvironment;
import io.qjfs.simulation.invariant.Invariants;
import io.qjfs.simulation.invariant.Progress;
import io.qjfs.simulation.journal.JournalWorkload;
import org.junit.jupiter.api.Test;

class DiskReplacementTest {
  private static final int SEED_COUNT = 40;

  @Test
  void checkpointCopiesSurviveTheReplacementOfEveryDiskInTurn() {
    for (long seed = 0; seed < SEED_COUNT; seed++) {
      SimulationEnvironment environment = new SimulationEnvironment(seed, null);
      try (var cluster =
          new SimulatedCluster(environment, ClusterSettings.drawSettings(environment))) {
        assertThatCode(() -> replaceDisks(cluster)).as("seed=%d", seed).doesNotThrowAnyException();
      }
    }
  }

  private static void replaceDisks(SimulatedCluster cluster) {
    SimulationEnvironment environment = cluster.getEnvironment();
    var workload = new JournalWorkload(cluster, Invariants.install(cluster));
    cluster.startNodes(workload);
    cluster.runUntil(() -> workload.getAcknowledgedCount() > 100 ? null : "too few changes");
    Progress.checkRecovery(cluster);
    workload.writeCheckpoint(cluster.getNamespaceNodes().getFirst());
    cluster.runUntil(
        () ->
            environment.getPathCounts().containsKey("checkpoint.purge_checked")
                ? null
                : "no purge");
    for (Node node : cluster.getNodes()) {
      node.cutPower();
      if (node instanceof JournalNode server) {
        server.replaceDisk(new SimulatedDisk(environment));
      } else {
        workload.wipeServer((NamespaceNode) node);
      }
      node.start();
      Progress.waitUntilHealthy(cluster);
      assertThat(cluster.findCheckpointCopies().orElseThrow().hasLostLastCopy()).isFalse();
    }
  }
}
