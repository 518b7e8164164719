package io.qjfs.bench.scenario;

import io.qjfs.bench.report.ScenarioResult;
import io.qjfs.bench.workload.LoadSample;
import io.qjfs.bench.workload.Mix;
import io.qjfs.harness.Commands;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;

/** Scenarios that measure a standby of qjfs or of Apache HDFS by the same method. */
final class StandbyScenarios {
  /** The bytes and the class name in a row of jcmd's class histogram. */
  private static final Pattern HISTOGRAM_ROW =
      Pattern.compile("(?m)^ *\\d+: +\\d+ +(\\d+) +(\\S+)");

  /** HDFS sizes these hash tables by its heap limit, so they do not count against it. */
  private static final String PREALLOCATED_TABLE = "LightWeightGSet$LinkedElement";

  static final int CHANGE_DEPTH = 4;

  private StandbyScenarios() {}

  static LoadSample runFootprint(ScenarioRun run) throws IOException {
    LoadSample sample = run.finishLoad();
    ServerProbe probe = run.getCluster().getProbe();
    String standbyId = run.findStandby();
    double inodeCount = (double) run.getLoad().getNamespace().getModel().getInodeCount();
    long heapBytes = measureLiveHeapBytes(run.getLocal().getPid(standbyId));
    long offHeapBytes = probe.getOffHeapBytes(standbyId);
    long loadMillis = probe.parseLoadDuration(run.getLocal().readLog(standbyId)).toMillis();
    ScenarioResult result = run.getResult();
    result.putValue("liveHeapBytes", heapBytes);
    result.putValue("offHeapBytes", offHeapBytes);
    result.putFigure("bytesPerInode", (double) (heapBytes + offHeapBytes) / inodeCount);
    result.putFigure("loadInodesPerSecond", inodeCount * 1e3 / (double) loadMillis);
    return sample;
  }

  /** Runs a full garbage collection in process {@code pid}. */
  private static long measureLiveHeapBytes(long pid) {
    String jcmd = Path.of(System.getProperty("java.home"), "bin", "jcmd").toString();
    String histogram =
        Commands.runCommand(List.of(jcmd, Long.toString(pid), "GC.class_histogram"), Map.of())
            .getOutputOrThrow();
    return HISTOGRAM_ROW
        .matcher(histogram)
        .results()
        .filter(row -> !row.group(2).contains(PREALLOCATED_TABLE))
        .mapToLong(row -> Long.parseLong(row.group(1)))
        .sum();
  }

  /** Times the replay of the edits that the site's changes produce in the scenario's duration. */
  static LoadSample runEditReplay(ScenarioRun run) throws IOException {
    return ThroughputScenarios.runWithPipelining(run, StandbyScenarios::measureReplay);
  }

  private static LoadSample measureReplay(ScenarioRun run) throws IOException {
    ServerProbe probe = run.getCluster().getProbe();
    String activeId = run.findActive();
    String standbyId = run.findStandby();
    long firstTxid = probe.getAppliedTxid(activeId);
    long editCount = Math.round(run.getSeconds() * Mix.CHANGES.getOperationsPerSecond());
    run.getLocal().freezeNode(standbyId);
    run.getLoad().startClosedLoop(Mix.CHANGES, CHANGE_DEPTH);
    probe.waitForTxid(activeId, firstTxid + editCount);
    // An HDFS standby applies an edit only once a later one has reached the journal.
    long lastTxid = probe.getAppliedTxid(activeId);
    LoadSample sample = run.finishLoad();
    run.markFault(
        "Sending SIGCONT to %s, %,d edits behind".formatted(standbyId, lastTxid - firstTxid));
    run.getLocal().resumeNode(standbyId);
    probe.waitForTxid(standbyId, lastTxid);
    double seconds = ScenarioRun.getSecondsSince(run.getFaultNanos());
    run.getResult().putValue("replayedEdits", lastTxid - firstTxid);
    run.getResult().putFigure("replayEditsPerSecond", (double) (lastTxid - firstTxid) / seconds);
    return sample;
  }
}
