package io.qjfs.bench.scenario;

import static io.qjfs.bench.report.ScenarioResult.roundFigure;

import io.qjfs.bench.driver.Measurement;
import io.qjfs.bench.workload.LoadSample;
import io.qjfs.harness.ClusterStatus;
import java.io.IOException;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** Measures the site load's latency and the saturation rate with slower networks and disks. */
final class JournalDelayScenario {
  private static final double SETTLE_SECONDS = 0.5;

  /** What is added to each round trip to a journal server, and to each of its syncs. */
  private record Delays(int roundTripMillis, int syncMillis) {}

  private static final List<Delays> STEPS =
      List.of(
          new Delays(0, 0), new Delays(1, 0), new Delays(5, 0), new Delays(0, 1), new Delays(0, 5));

  private JournalDelayScenario() {}

  static LoadSample runJournalDelays(ScenarioRun run) throws IOException {
    Map<Delays, Map<String, Object>> figures = new LinkedHashMap<>();
    run.getResult().putValue("steps", figures.values());
    LoadSample total = run.measureLoad(0);
    for (Delays delays : STEPS) {
      applyDelays(run, delays);
      ScenarioRun.sleepSeconds(SETTLE_SECONDS);
      LoadSample sample = run.measureLoad(run.getSeconds());
      figures.put(delays, describeStep(delays, sample.site()));
      total = total.appendSample(sample);
    }
    ThroughputScenarios.runWithPipelining(
        run,
        _ -> {
          figures.forEach(
              (delays, step) -> {
                applyDelays(run, delays);
                double rate = ThroughputScenarios.findSaturation(run).operationsPerSecond();
                step.put("saturationOperationsPerSecond", roundFigure(rate));
              });
          return run.finishLoad();
        });
    return total;
  }

  private static void applyDelays(ScenarioRun run, Delays delays) {
    run.printEvent(delays.toString());
    run.getCluster().getNetwork().setRoundTripTime(Duration.ofMillis(delays.roundTripMillis()));
    for (String id : run.getCluster().getNodeIds(ClusterStatus.JOURNAL_ROLE)) {
      run.getLocal()
          .getDiskFaults()
          .setSyncDelay(run.getLocal().getPid(id), Duration.ofMillis(delays.syncMillis()));
    }
  }

  private static Map<String, Object> describeStep(Delays delays, Measurement calls) {
    Map<String, Object> step = new LinkedHashMap<>();
    step.put("roundTripMs", delays.roundTripMillis());
    step.put("syncMs", delays.syncMillis());
    step.put("readP50Ms", roundFigure(calls.getReadMillis(50)));
    step.put("readP99Ms", roundFigure(calls.getReadMillis(99)));
    step.put("changeP50Ms", roundFigure(calls.getChangeMillis(50)));
    step.put("changeP99Ms", roundFigure(calls.getChangeMillis(99)));
    return step;
  }
}
