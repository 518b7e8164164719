package io.qjfs.simulation;

import static io.qjfs.simulation.environment.SimulationEnvironment.MILLISECOND;
import static io.qjfs.simulation.environment.SimulationEnvironment.SECOND;

import io.qjfs.simulation.cluster.ClusterSettings;
import io.qjfs.simulation.cluster.NamespaceNode;
import io.qjfs.simulation.cluster.SimulatedCluster;
import io.qjfs.simulation.environment.SimulationEnvironment;
import io.qjfs.simulation.fault.FaultSchedule;
import io.qjfs.simulation.fault.MemberOperator;
import io.qjfs.simulation.fault.QuorumLoss;
import io.qjfs.simulation.invariant.Invariants;
import io.qjfs.simulation.invariant.Progress;
import io.qjfs.simulation.journal.JournalWorkload;
import io.qjfs.simulation.namespace.NamespaceWorkload;
import java.io.PrintStream;
import java.util.HashMap;
import java.util.Locale;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** One run: a seed determines the topology, the workload, the faults and every delay. */
public final class Simulation {
  /** From this seed on, an operator changes the journal's members during the faults. */
  public static final long FIRST_MEMBER_SEED = 1_000_000_000;

  private static final int MEMBER_SEED_SERVER_COUNT = 5;

  private Simulation() {}

  /**
   * Runs one seed, and returns how often each rare path was reached.
   *
   * @param traceOutput receives every message and fault, unless it is null
   * @throws AssertionError naming the seed, if an invariant is violated or production code throws
   */
  public static Map<String, Long> runSeed(long seed, @Nullable PrintStream traceOutput) {
    SimulationEnvironment environment = new SimulationEnvironment(seed, traceOutput);
    ClusterSettings settings = ClusterSettings.drawSettings(environment);
    environment.countPath("run.journal_servers_" + settings.journalServerCount());
    environment.countPath("run.namespace_servers_" + settings.namespaceServerCount());
    try (var cluster = new SimulatedCluster(environment, settings)) {
      Invariants invariants = Invariants.install(cluster);
      boolean journalOnly = seed % 2 == 0;
      boolean changesMembers = seed >= FIRST_MEMBER_SEED;
      // The other seeds are clusters below feature level 1.
      if (changesMembers || seed % 8 >= 2) {
        cluster.enableMemberChanges();
      }
      while (changesMembers && cluster.getJournalNodes().size() < MEMBER_SEED_SERVER_COUNT) {
        cluster.addSpareNode();
      }
      environment.countPath(journalOnly ? "run.journal_workload" : "run.namespace_workload");
      cluster.startNodes(
          journalOnly
              ? new JournalWorkload(cluster, invariants)
              : NamespaceWorkload.start(cluster, invariants));
      // The other seeds model a firewall that drops UDP, or servers without a watchdog.
      if (seed % 3 == 0) {
        environment.countPath("run.machine_heartbeats");
        cluster.getNamespaceNodes().forEach(NamespaceNode::startMachineHeartbeats);
      }
      MemberOperator operator = changesMembers ? new MemberOperator(cluster) : null;
      if (operator != null) {
        operator.start();
      }
      FaultSchedule.runWithFaults(
          cluster, environment.getRandom().nextLong(3 * SECOND, 20 * SECOND));
      if (operator != null) {
        operator.stopChanges();
      } else if (environment.drawBoolean(0.3)) {
        loseQuorum(cluster, invariants);
      }
      Progress.checkRecovery(cluster);
      if (operator != null) {
        operator.waitForChange();
        Progress.waitUntilHealthy(cluster);
      }
      return collectCounts(cluster);
    } catch (Error | RuntimeException e) {
      throw new AssertionError(
          "Seed %d failed at %d ms: %s"
              .formatted(seed, environment.getTimeNanos() / MILLISECOND, e.getMessage()),
          e);
    }
  }

  /** The clients of the namespace workload assume that no acknowledged change is lost. */
  private static void loseQuorum(SimulatedCluster cluster, Invariants invariants) {
    var loss = new QuorumLoss(cluster, invariants.durability());
    if (cluster.getWorkload() instanceof JournalWorkload workload) {
      if (cluster.getEnvironment().drawBoolean(0.4)) {
        loss.runWithForgottenRollback(workload);
      } else {
        loss.runWithDataLoss(workload::writeCheckpoint);
      }
    }
    if (cluster.getEnvironment().drawBoolean(0.3)) {
      loss.runWithSurvivingLog();
    }
  }

  private static Map<String, Long> collectCounts(SimulatedCluster cluster) {
    SimulationEnvironment environment = cluster.getEnvironment();
    Map<String, Long> counts = new HashMap<>(environment.getPathCounts());
    cluster
        .getCounters()
        .getCounts()
        .forEach(
            (event, count) ->
                counts.put("journal." + event.name().toLowerCase(Locale.ROOT), count));
    counts.put("run.seeds", 1L);
    counts.put("run.events", environment.getEventCount());
    counts.put("run.simulated_milliseconds", environment.getTimeNanos() / MILLISECOND);
    counts.put("run.acknowledged_changes", cluster.getWorkload().getAcknowledgedCount());
    return counts;
  }
}
