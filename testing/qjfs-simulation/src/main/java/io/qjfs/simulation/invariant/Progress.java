package io.qjfs.simulation.invariant;

import io.qjfs.journal.JournalStatus;
import io.qjfs.journal.protocol.JournalServerStatus;
import io.qjfs.simulation.cluster.CheckpointCopies;
import io.qjfs.simulation.cluster.JournalNode;
import io.qjfs.simulation.cluster.NamespaceNode;
import io.qjfs.simulation.cluster.SimulatedCluster;
import io.qjfs.simulation.cluster.Workload;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Once faults stop, the cluster serves and heals completely, without an operator. */
public final class Progress {
  private static final int REQUIRED_CHANGE_COUNT = 5;

  private Progress() {}

  /** Runs the cluster until it has acknowledged new changes, then until it is idle and healthy. */
  public static void checkRecovery(SimulatedCluster cluster) {
    Workload workload = cluster.getWorkload();
    long targetCount = workload.getAcknowledgedCount() + REQUIRED_CHANGE_COUNT;
    cluster.runUntil(
        () -> workload.getAcknowledgedCount() >= targetCount ? null : "no change is acknowledged");
    workload.stopLoad();
    waitUntilHealthy(cluster);
  }

  /** Runs an idle cluster until every server is current and f + 1 of them hold a checkpoint. */
  public static void waitUntilHealthy(SimulatedCluster cluster) {
    cluster.runUntil(() -> findDefect(cluster));
  }

  private static @Nullable String findDefect(SimulatedCluster cluster) {
    List<NamespaceNode> actives =
        cluster.getNamespaceNodes().stream().filter(NamespaceNode::isActive).toList();
    if (actives.size() != 1) {
      return "the actives are " + actives;
    }
    long commitTxid = Objects.requireNonNull(actives.getFirst().getStatus()).commitTxid();
    for (NamespaceNode server : cluster.getNamespaceNodes()) {
      JournalStatus status = server.getStatus();
      if (status == null || status.appliedTxid() != commitTxid) {
        return "%s has not applied commitTxid=%d: %s".formatted(server, commitTxid, status);
      }
    }
    for (JournalNode server : cluster.getMembers()) {
      JournalServerStatus status = server.getStatus();
      if (status == null
          || !status.voter()
          || status.syncedTxid() != commitTxid
          || server.hasDamagedSegment()) {
        return "%s is not an intact voter at commitTxid=%d: %s"
            .formatted(server, commitTxid, status);
      }
    }
    String shortage =
        cluster.findCheckpointCopies().map(CheckpointCopies::findShortage).orElse(null);
    return shortage != null ? shortage : cluster.getWorkload().findOutstandingWork();
  }
}
