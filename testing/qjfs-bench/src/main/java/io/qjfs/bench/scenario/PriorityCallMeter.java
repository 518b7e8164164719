package io.qjfs.bench.scenario;

import io.qjfs.bench.driver.CallType;
import io.qjfs.bench.workload.LoadSample;
import java.io.IOException;

/** Measures the calls that no traffic may delay: lease renewals and heartbeats. */
final class PriorityCallMeter {
  private final ScenarioRun run;
  private final long initialLateCount;

  PriorityCallMeter(ScenarioRun run) throws IOException {
    this.run = run;
    initialLateCount = countLateHeartbeats();
  }

  private long countLateHeartbeats() throws IOException {
    return run.getCluster().hasSimulator()
        ? run.getCluster().getSimulator().getStatistics().lateHeartbeatCount()
        : 0;
  }

  void putFigures(LoadSample sample) throws IOException {
    long micros = sample.site().getLatencies(CallType.RENEW_LEASE::equals).getMaxValue();
    run.getResult().putFigure("renewalMaxMs", micros / 1e3);
    run.getResult().putValue("lateHeartbeats", countLateHeartbeats() - initialLateCount);
  }
}
