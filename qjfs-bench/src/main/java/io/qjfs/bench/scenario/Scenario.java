package io.qjfs.bench.scenario;

import io.qjfs.bench.workload.LoadSample;
import io.qjfs.harness.Signal;
import java.io.IOException;
import java.util.Locale;

/** The scenarios, which docs/benchmarks.md describes. */
@SuppressWarnings("ImmutableEnumChecker") // The bodies are references to static methods.
public enum Scenario {
  STEADY(LoadScenarios::runSteady, 20, 0, Requirement.NONE),
  TENFOLD(ThroughputScenarios::runTenfold, 20, 0, Requirement.NONE),
  SATURATION(ThroughputScenarios::runSaturation, 10, 0, Requirement.NONE),
  THROUGHPUT(ThroughputScenarios::runPipelined, 60, 0, Requirement.NONE),
  THROUGHPUT_UNPIPELINED(RateTrials::runSearch, 60, 0, Requirement.NONE),
  OVERLOAD(ThroughputScenarios::runOverload, 10, 0, Requirement.NONE),
  FLOOD(LoadScenarios::runFlood, 10, 0, Requirement.NONE),
  METHODS(MethodScenario::runMethods, 0, 0, Requirement.NONE),
  FAILOVER_KILL(run -> FailoverScenarios.runSignal(run, Signal.KILL), 5, 1, Requirement.LOCAL),
  FAILOVER_TERM(run -> FailoverScenarios.runSignal(run, Signal.TERM), 5, 1, Requirement.LOCAL),
  FAILOVER_FREEZE(FailoverScenarios::runFreeze, 40, 1, Requirement.LOCAL),
  HANDOVER(FailoverScenarios::runHandover, 3, 1, Requirement.LOCAL_QJFS),
  LAGGING_STANDBY(FailoverScenarios::runLaggingStandby, 90, 1, Requirement.LOCAL_QJFS),
  SLOW_JOURNAL(LoadScenarios::runSlowJournal, 10, 0, Requirement.LOCAL),
  JOURNAL_DELAYS(JournalDelayScenario::runJournalDelays, 5, 0, Requirement.LOCAL_QJFS),
  FOOTPRINT(StandbyScenarios::runFootprint, 0, 0, Requirement.LOCAL),
  EDIT_REPLAY(StandbyScenarios::runEditReplay, 90, 0, Requirement.LOCAL),
  REPORT_STORM(MaintenanceScenarios::runReportStorm, 0, 0, Requirement.LOCAL_QJFS),
  HEAVY_OPERATIONS(MaintenanceScenarios::runHeavyOperations, 10, 0, Requirement.LOCAL_QJFS),
  SOAK(MaintenanceScenarios::runSoak, 1800, 0, Requirement.LOCAL_QJFS),
  CHURN(LoadScenarios::runChurn, 5, 0, Requirement.LOCAL),
  REBUILD_STANDBY(RestartScenarios::runRebuildStandby, 0, 0, Requirement.LOCAL),
  COLD_START(RestartScenarios::runColdStart, 5, 1, Requirement.LOCAL);

  /** The kind of cluster that a scenario needs. Each includes the ones before it. */
  public enum Requirement {
    NONE,
    LOCAL,
    LOCAL_QJFS
  }

  /** Runs a scenario, and returns the calls whose latencies the result reports. */
  interface Body {
    LoadSample runScenario(ScenarioRun run) throws IOException;
  }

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

  Body getBody() {
    return body;
  }

  int getDefaultSeconds() {
    return defaultSeconds;
  }

  int getExpectedFailoverCount() {
    return expectedFailoverCount;
  }

  public Requirement getRequirement() {
    return requirement;
  }

  /** Returns whether a namespace server restarts, and so replays the edits after a checkpoint. */
  boolean restartsServer() {
    return this == FAILOVER_KILL
        || this == FAILOVER_TERM
        || this == LAGGING_STANDBY
        || this == REBUILD_STANDBY
        || this == COLD_START;
  }

  /** Returns whether the scenario runs once for each selected mix. */
  boolean usesMix() {
    return this == THROUGHPUT
        || this == THROUGHPUT_UNPIPELINED
        || this == TENFOLD
        || this == SATURATION
        || this == OVERLOAD
        || this == FLOOD;
  }

  /** Returns the name on the command line. */
  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT).replace('_', '-');
  }
}
