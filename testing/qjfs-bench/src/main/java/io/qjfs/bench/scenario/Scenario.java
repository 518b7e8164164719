package io.qjfs.bench.scenario;

import io.qjfs.bench.scenario.ServerFaults.Action;
import io.qjfs.bench.workload.LoadSample;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/** The scenarios, which docs/testing/benchmarks.md describes. */
@SuppressWarnings("ImmutableEnumChecker") // The bodies are references to static methods.
public enum Scenario {
  STEADY(LoadScenarios::runSteady, 20, 0, Requirement.NONE),
  TENFOLD(ThroughputScenarios::runTenfold, 20, 0, Requirement.NONE),
  SATURATION(ThroughputScenarios::runSaturation, 10, 0, Requirement.NONE),
  STOCK_CLIENTS(ThroughputScenarios::runStockClients, 10, 0, Requirement.NONE),
  THROUGHPUT(ThroughputScenarios::runPipelined, 60, 0, Requirement.NONE),
  THROUGHPUT_KILL(ThroughputScenarios::runKillAtHeldRate, 60, 1, Requirement.FAULTS),
  THROUGHPUT_UNPIPELINED(RateTrials::runSearch, 60, 0, Requirement.NONE),
  OVERLOAD(createOverloadBody(true, null), 10, 0, Requirement.NONE),
  OVERLOAD_UNPIPELINED(createOverloadBody(false, null), 10, 0, Requirement.NONE),
  OVERLOAD_KILL(createOverloadBody(true, Action.KILL), 10, 1, Requirement.FAULTS),
  OVERLOAD_FREEZE(createOverloadBody(true, Action.FREEZE), 10, 1, Requirement.QJFS_FAULTS),
  OVERLOAD_UNPIPELINED_KILL(createOverloadBody(false, Action.KILL), 10, 1, Requirement.FAULTS),
  OVERLOAD_UNPIPELINED_FREEZE(
      createOverloadBody(false, Action.FREEZE), 10, 1, Requirement.QJFS_FAULTS),
  FLOOD(FloodScenario::runFlood, 10, 0, Requirement.NONE),
  METHODS(MethodScenario::runMethods, 0, 0, Requirement.NONE),
  OBSERVE(ObserveScenario::runObservation, 60, 0, Requirement.ADMIN),
  FAILOVER_KILL(createRestartBody(Action.KILL), 5, 1, Requirement.FAULTS),
  FAILOVER_TERM(createRestartBody(Action.TERMINATE), 5, 1, Requirement.FAULTS),
  DOUBLE_FAILURE(FailoverScenarios::runDoubleFailure, 5, 2, Requirement.QJFS_FAULTS),
  DOUBLE_FAILURE_EARLY(FailoverScenarios::runEarlyDoubleFailure, 5, 2, Requirement.QJFS_FAULTS),
  FAILOVER_FREEZE(FailoverScenarios::runFreeze, 40, 1, Requirement.FAULTS),
  CONTAINER_KILL(createRestartBody(Action.KILL_ALL), 5, 1, Requirement.FAULTS),
  MACHINE_LOSS(FailoverScenarios::runMachineLoss, 10, 1, Requirement.FAULTS),
  ZONE_LOSS(StorageLossScenarios::runZoneLoss, 60, 1, Requirement.LOCAL_QJFS),
  STORAGE_LOSS(StorageLossScenarios::runStorageLoss, 60, 0, Requirement.LOCAL_QJFS),
  GRAY_FAILURE_STORAGE(createGrayFailureBody(Action.CUT_STORAGE), 10, 1, Requirement.QJFS_FAULTS),
  GRAY_FAILURE_CLIENTS(createGrayFailureBody(Action.CUT_CLIENTS), 10, 1, Requirement.QJFS_FAULTS),
  GRAY_FAILURE_DELAY(createGrayFailureBody(Action.DELAY), 10, 1, Requirement.QJFS_FAULTS),
  HANDOVER(FailoverScenarios::runHandover, 3, 1, Requirement.ADMIN),
  LAGGING_STANDBY(FailoverScenarios::runLaggingStandby, 90, 1, Requirement.QJFS_FAULTS),
  SLOW_JOURNAL(LoadScenarios::runSlowJournal, 10, 0, Requirement.LOCAL),
  JOURNAL_DELAYS(JournalDelayScenario::runJournalDelays, 5, 0, Requirement.LOCAL_QJFS),
  FOOTPRINT(StandbyScenarios::runFootprint, 0, 0, Requirement.LOCAL),
  EDIT_REPLAY(StandbyScenarios::runEditReplay, 90, 0, Requirement.LOCAL),
  REPORT_STORM(MaintenanceScenarios::runReportStorm, 0, 0, Requirement.ADMIN),
  HEAVY_OPERATIONS(MaintenanceScenarios::runHeavyOperations, 10, 0, Requirement.LOCAL_QJFS),
  ADD_SNAPSHOTS(SnapshotScenario::addSnapshots, 30, 0, Requirement.LOCAL_QJFS),
  SNAPSHOTS(SnapshotScenario::runSnapshots, 30, 0, Requirement.LOCAL_QJFS),
  ADMINISTRATION(AdministrationScenario::runCommands, 0, 0, Requirement.LOCAL_QJFS),
  MAINTENANCE(RackScenarios::runMaintenance, 600, 1, Requirement.LOCAL_QJFS),
  DECOMMISSION(RackScenarios::runDecommission, 3600, 1, Requirement.LOCAL_QJFS),
  SOAK(SoakScenario::runSoak, 1800, 0, Requirement.ADMIN),
  RESTART_SOAK(RestartSoak::runSoak, 1800, Integer.MAX_VALUE, Requirement.LOCAL_QJFS),
  CHURN(LoadScenarios::runChurn, 5, 0, Requirement.LOCAL),
  REBUILD_STANDBY(RestartScenarios::runRebuildStandby, 0, 0, Requirement.LOCAL),
  REBOOT_STANDBY(RestartScenarios::runRebootStandby, 0, 0, Requirement.LOCAL_QJFS),
  RESTART_ALL(RestartScenarios::runRestartAll, 5, 1, Requirement.LOCAL_QJFS),
  COLD_START(RestartScenarios::runColdStart, 5, 1, Requirement.LOCAL);

  /** What a scenario needs of the cluster. */
  public enum Requirement {
    NONE,
    /** The administration endpoints of qjfs. */
    ADMIN,
    /** A local cluster or a fault command. */
    FAULTS,
    QJFS_FAULTS,
    LOCAL,
    LOCAL_QJFS;

    public boolean needsQjfs() {
      return this == ADMIN || this == QJFS_FAULTS || this == LOCAL_QJFS;
    }
  }

  /** Runs a scenario, and returns the calls whose latencies the result reports. */
  interface Body {
    LoadSample runScenario(ScenarioRun run) throws IOException;
  }

  private static final String GRAY_FAILURE = "gray-failure";

  private final Body body;
  private final int defaultSeconds;
  private final int expectedFailoverCount;
  private final Requirement requirement;

  Scenario(Body body, int defaultSeconds, int expectedFailoverCount, Requirement requirement) {
    this.body = body;
    this.defaultSeconds = defaultSeconds;
    this.expectedFailoverCount = expectedFailoverCount;
    this.requirement = requirement;
  }

  private static Body createRestartBody(Action fault) {
    return run -> FailoverScenarios.runRestart(run, fault, Action.START);
  }

  private static Body createOverloadBody(boolean isPipelined, @Nullable Action fault) {
    return isPipelined
        ? run -> OverloadScenarios.runPipelined(run, fault)
        : run -> OverloadScenarios.runUnpipelined(run, fault);
  }

  private static Body createGrayFailureBody(Action fault) {
    return run -> FailoverScenarios.runGrayFailure(run, fault);
  }

  /** Returns the scenario with {@code name}, or the three parts of gray-failure. */
  public static List<Scenario> parseName(String name) {
    List<Scenario> scenarios =
        Arrays.stream(values())
            .filter(
                scenario ->
                    name.equalsIgnoreCase(scenario.toString())
                        || (name.equalsIgnoreCase(GRAY_FAILURE) && scenario.isGrayFailure()))
            .toList();
    if (scenarios.isEmpty()) {
      throw new IllegalArgumentException(
          "Unknown scenario '%s'; expected %s or one of %s"
              .formatted(name, GRAY_FAILURE, List.of(values())));
    }
    return scenarios;
  }

  public boolean isGrayFailure() {
    return toString().startsWith(GRAY_FAILURE);
  }

  Body getBody() {
    return body;
  }

  public int getDefaultSeconds() {
    return defaultSeconds;
  }

  int getExpectedFailoverCount() {
    return expectedFailoverCount;
  }

  public Requirement getRequirement() {
    return requirement;
  }

  /** Returns whether a namespace server restarts, and so replays the edits after a checkpoint. */
  public boolean restartsServer() {
    return this == FAILOVER_KILL
        || this == THROUGHPUT_KILL
        || this == FAILOVER_TERM
        || this == DOUBLE_FAILURE
        || this == DOUBLE_FAILURE_EARLY
        || this == ZONE_LOSS
        || this == CONTAINER_KILL
        || this == MACHINE_LOSS
        || this == LAGGING_STANDBY
        || this == REBUILD_STANDBY
        || storesImage();
  }

  public boolean storesImage() {
    return this == REBOOT_STANDBY || this == COLD_START;
  }

  public boolean writesCheckpoint() {
    return this == HEAVY_OPERATIONS || this == SOAK || this == RESTART_SOAK;
  }

  /** Returns whether the scenario runs once for each selected mix. */
  boolean usesMix() {
    return this == THROUGHPUT
        || this == THROUGHPUT_UNPIPELINED
        || this == TENFOLD
        || this == SATURATION
        || this == STOCK_CLIENTS
        || name().startsWith(OVERLOAD.name())
        || this == FLOOD;
  }

  /** Returns the name on the command line. */
  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT).replace('_', '-');
  }
}
