package io.qjfs.bench.scenario;

import io.qjfs.bench.scenario.ServerFaults.Action;
import io.qjfs.bench.workload.LoadSample;
import java.io.IOException;
import java.util.List;

/** Scenarios that raise the load to the cluster's limit and beyond. */
final class ThroughputScenarios {
  private static final double SATURATION_PROBE_SECONDS = 1;
  private static final double SETTLE_SECONDS = 0.3;

  /** New connections take a moment to reach their buffer sizes and compiled code. */
  private static final double RECONNECTION_SECONDS = 1;

  private static final List<Integer> CONCURRENCIES = List.of(256, 1024, 4096, 16_384);

  /** The best closed-loop rate, reached with {@code depth} operations on each connection. */
  record Saturation(int depth, double operationsPerSecond) {}

  private ThroughputScenarios() {}

  static LoadSample runPipelined(ScenarioRun run) throws IOException {
    return runWithPipelining(run, RateTrials::runSearch);
  }

  /** Kills the active under the highest rate that has held. */
  static LoadSample runKillAtHeldRate(ScenarioRun run) throws IOException {
    return runWithPipelining(
        run,
        _ -> {
          double rate = RateTrials.runSearch(run).getOperationsPerSecond();
          if (rate == 0) {
            throw new IOException("No rate held, so the active was not killed");
          }
          run.getResult().putFigure("heldOperationsPerSecond", rate);
          startRate(run, rate);
          run.getLoad().takeSample();
          return FailoverScenarios.runRestart(run, Action.KILL, Action.START);
        });
  }

  /** The load of {@code throughput} at the rate of its target, without a search. */
  static LoadSample runTenfold(ScenarioRun run) throws IOException {
    return runWithPipelining(
        run,
        _ -> {
          startRate(run, 10 * run.getLoad().getConfiguredRate(run.getMix()));
          ScenarioRun.sleepSeconds(RECONNECTION_SECONDS);
          return LoadScenarios.runSteady(run);
        });
  }

  /** The first of two equal periods compiles the code of the clients, and is not measured. */
  static LoadSample runStockClients(ScenarioRun run) throws IOException {
    run.getLoad().stopLoad();
    run.getLoad().startStockClosedLoop(run.getMix());
    ScenarioRun.sleepSeconds(run.getSeconds());
    return LoadScenarios.runSteady(run);
  }

  static LoadSample runSaturation(ScenarioRun run) throws IOException {
    return runWithPipelining(run, ThroughputScenarios::holdSaturation);
  }

  static LoadSample runWithPipelining(ScenarioRun run, Scenario.Body body) throws IOException {
    setPipelined(run, true);
    try {
      return body.runScenario(run);
    } finally {
      setPipelined(run, false);
    }
  }

  private static void setPipelined(ScenarioRun run, boolean pipelined) throws IOException {
    run.getLoad().stopLoad();
    run.getLoad().setPipelined(pipelined);
    if (run.getCluster().hasSimulator()) {
      run.getCluster()
          .getSimulator()
          .setIncrementalReportInterval(
              pipelined ? run.getLoad().getSettings().reportIntervalMillis() : 0);
    }
  }

  private static LoadSample holdSaturation(ScenarioRun run) throws IOException {
    startClosedLoop(run, findSaturation(run).depth());
    var meter = new ResourceMeter(run);
    LoadSample sample = run.measureLoad(run.getSeconds());
    meter.putFigures(sample, run.getResult());
    run.getResult().putFigure("saturationOperationsPerSecond", sample.getOperationsPerSecond());
    return sample;
  }

  /** Measures the best depth again, because the maximum of short probes is too high. */
  static LoadSample measureSaturation(ScenarioRun run) {
    startClosedLoop(run, findSaturation(run).depth());
    LoadSample sample = run.measureLoad(run.getSeconds() / 2);
    printSample(run, "Saturation", sample);
    run.getLoad().stopLoad();
    return sample;
  }

  /** Returns the highest closed-loop rate, whatever its latency. */
  static Saturation findSaturation(ScenarioRun run) {
    int clientCount = run.getLoad().getClientCount();
    double probeSeconds = Math.min(SATURATION_PROBE_SECONDS, run.getSeconds());
    List<Integer> depths =
        CONCURRENCIES.stream().map(count -> Math.max(1, count / clientCount)).distinct().toList();
    startClosedLoop(run, depths.get(depths.size() / 2));
    ScenarioRun.sleepSeconds(RECONNECTION_SECONDS);
    var best = new Saturation(1, 0);
    for (int depth : depths) {
      startClosedLoop(run, depth);
      LoadSample sample = run.measureLoad(probeSeconds);
      printSample(run, "%,d concurrent operations".formatted(depth * clientCount), sample);
      if (sample.getOperationsPerSecond() > best.operationsPerSecond()) {
        best = new Saturation(depth, sample.getOperationsPerSecond());
      }
      // The next depth would come close to the clients' RPC timeout.
      if (sample.site().getP99Millis() > 100) {
        break;
      }
    }
    return best;
  }

  private static void startClosedLoop(ScenarioRun run, int depth) {
    run.getLoad().stopLoad();
    run.getLoad().startClosedLoop(run.getMix(), depth);
    ScenarioRun.sleepSeconds(SETTLE_SECONDS);
  }

  static void startRate(ScenarioRun run, double rate) {
    run.getLoad().stopLoad();
    run.getLoad().startOpenLoop(run.getMix(), rate);
    ScenarioRun.sleepSeconds(SETTLE_SECONDS);
  }

  static void printSample(ScenarioRun run, String description, LoadSample sample) {
    run.printEvent(
        "%s: %,.0f operations/s, p99 %.1f ms (reads %.1f, changes %.1f, driver delay %.1f)"
            .formatted(
                description,
                sample.getOperationsPerSecond(),
                sample.site().getP99Millis(),
                sample.site().getReadMillis(99),
                sample.site().getChangeMillis(99),
                sample.site().getStartDelayMillis(99)));
  }
}
