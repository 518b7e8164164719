package io.qjfs.bench.scenario;

import io.qjfs.bench.driver.Measurement;
import io.qjfs.bench.workload.ExpensiveRead;
import io.qjfs.bench.workload.LoadSample;
import io.qjfs.bench.workload.SiteLoad;
import java.io.IOException;
import java.util.Locale;

/** Adds one kind of bad traffic after another to the site load. */
final class FloodScenario {
  private static final int FLOOD_DEPTH = 10_000;

  private FloodScenario() {}

  /** Returns the calls of the site load. */
  static LoadSample runFlood(ScenarioRun run) throws IOException {
    SiteLoad load = run.getLoad();
    load.writeLargeFiles();
    run.resetFaultTime();
    var priorityCalls = new PriorityCallMeter(run);
    LoadSample others =
        measureFlood(run, "calls", () -> load.startFlood(run.getMix(), FLOOD_DEPTH));
    for (ExpensiveRead read : ExpensiveRead.values()) {
      var clients = OverloadScenarios.createHeavyClients(getClientCount(read), false);
      String name = read.name().toLowerCase(Locale.ROOT);
      others =
          others.appendSample(measureFlood(run, name, () -> load.startReadFlood(clients, read)));
    }
    priorityCalls.putFigures(others);
    return others;
  }

  private static int getClientCount(ExpensiveRead read) {
    return switch (read) {
      case LISTINGS, PAGES -> 2000;
      case LOCATIONS, ROOT -> 1000;
      case SUMMARIES -> 40;
    };
  }

  private static LoadSample measureFlood(ScenarioRun run, String name, Runnable starter) {
    run.getLoad().takeSample();
    starter.run();
    ScenarioRun.sleepSeconds(run.getSeconds());
    Measurement floodCalls = run.getLoad().stopTaskLoad();
    LoadSample others = run.getLoad().takeSample();
    var flood = new LoadSample(others.seconds(), floodCalls);
    ThroughputScenarios.printSample(run, "Flood of " + name, flood);
    ThroughputScenarios.printSample(run, "Other clients", others);
    run.getResult().putFigure(name + "FloodOperationsPerSecond", flood.getOperationsPerSecond());
    run.getResult().putValue(name + "FloodRetries", floodCalls.getRetryCount());
    run.getResult().putFigure(name + "OthersP99Ms", others.site().getP99Millis());
    return others;
  }
}
