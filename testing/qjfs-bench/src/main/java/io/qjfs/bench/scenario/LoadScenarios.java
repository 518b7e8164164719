package io.qjfs.bench.scenario;

import io.qjfs.bench.driver.CallType;
import io.qjfs.bench.workload.LoadSample;
import io.qjfs.bench.workload.SiteLoad;
import io.qjfs.harness.ClusterStatus;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.HdrHistogram.Histogram;

/** Scenarios that measure latency and memory under the site load, without a failover. */
final class LoadScenarios {
  private static final Duration SLOW_SYNC_DELAY = Duration.ofMillis(200);
  private static final int CHURN_ROUND_COUNT = 3;

  private LoadScenarios() {}

  static LoadSample runSteady(ScenarioRun run) throws IOException {
    var meter = new ResourceMeter(run);
    run.getLoad().takeSample();
    ScenarioRun.sleepSeconds(run.getSeconds());
    LoadSample sample = run.finishLoad();
    meter.putFigures(sample, run.getResult());
    printCallTypes(run, sample);
    return sample;
  }

  static void printCallTypes(ScenarioRun run, LoadSample sample) {
    for (CallType type : CallType.values()) {
      Histogram micros = sample.site().getLatencies(type::equals);
      if (micros.getTotalCount() > 0) {
        run.printEvent(
            "%-18s %,9.0f calls/s, p50 %.3f ms, p99 %.3f ms"
                .formatted(
                    type.getMethod().getName(),
                    (double) micros.getTotalCount() / sample.seconds(),
                    micros.getValueAtPercentile(50) / 1e3,
                    micros.getValueAtPercentile(99) / 1e3));
      }
    }
  }

  static LoadSample runSlowJournal(ScenarioRun run) {
    double healthyMillis = run.measureLoad(run.getSeconds()).site().getChangeMillis(99);
    String id = run.getCluster().getNodeIds(ClusterStatus.JOURNAL_ROLE).getFirst();
    long pid = run.getLocal().getPid(id);
    run.markFault("Delaying every sync of %s by %d ms".formatted(id, SLOW_SYNC_DELAY.toMillis()));
    run.getLocal().getDiskFaults().setSyncDelay(pid, SLOW_SYNC_DELAY);
    try {
      ScenarioRun.sleepSeconds(run.getSeconds());
      LoadSample sample = run.finishLoad();
      run.getResult()
          .putFigure("changeP99Ratio", sample.site().getChangeMillis(99) / healthyMillis);
      run.getResult().putFigure("healthyChangeP99Ms", healthyMillis);
      return sample;
    } finally {
      run.getLocal().getDiskFaults().setSyncDelay(pid, Duration.ZERO);
    }
  }

  private static void printTableSizes(ScenarioRun run) throws IOException {
    if (run.getCluster().hasAdmin()) {
      var namespace = run.getAdmin().getNamespace(run.findActive());
      run.printEvent(
          "The store uses %,d bytes and the block index %,d bytes"
              .formatted(namespace.storeBytes(), namespace.blocks().indexBytes()));
    }
  }

  /** Overwrites every file several times, then runs the site load on the result. */
  static LoadSample runChurn(ScenarioRun run) throws IOException {
    SiteLoad load = run.getLoad();
    load.stopLoad();
    List<Long> rssBytes = new ArrayList<>(List.of(run.getCluster().getRssBytes()));
    run.getResult().putValue("rssBytesByRound", rssBytes);
    printTableSizes(run);
    long fileCount = 0;
    for (int round = 1; round <= CHURN_ROUND_COUNT; round++) {
      fileCount += load.writeFiles().getOperationCount();
      rssBytes.add(run.getCluster().getRssBytes());
      run.printEvent(
          "Replaced every file: round %d, %,d resident bytes".formatted(round, rssBytes.getLast()));
      printTableSizes(run);
    }
    run.getResult()
        .putFigure(
            "replacedFilesPerSecond",
            (double) fileCount / ScenarioRun.getSecondsSince(run.getFaultNanos()));
    run.getCluster().waitForIncrementalReports();
    load.takeSample();
    load.startSiteLoad();
    ScenarioRun.sleepSeconds(run.getSeconds());
    return run.finishLoad();
  }
}
