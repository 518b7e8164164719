package io.qjfs.bench.scenario;

import static io.qjfs.bench.report.ScenarioResult.roundFigure;

import io.qjfs.bench.driver.Measurement;
import io.qjfs.bench.report.Completion;
import io.qjfs.bench.report.Phase;
import io.qjfs.bench.workload.LoadSample;
import io.qjfs.blocks.health.BlockStatistics;
import io.qjfs.server.status.NamespaceServerStatus;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** Divides a failover into consecutive phases, and adds their figures to the result. */
final class PhaseMeter {
  /** A shorter wait for a server counts toward the next phase. */
  private static final double MINIMUM_WAIT_SECONDS = 0.3;

  private final ScenarioRun run;
  private final List<Double> knownNodeSeconds = new ArrayList<>();
  private LoadSample total;
  private Counters start;
  private String name;

  private record Counters(
      long timeNanos,
      MachineCounters machine,
      Map<String, List<Long>> pidsByName,
      Map<Long, ProcessCounters> processesByPid) {}

  /** Starts the phase {@code name}. */
  PhaseMeter(ScenarioRun run, String name) {
    this.run = run;
    this.name = name;
    total = run.getLoad().takeSample();
    start = readCounters();
  }

  /** Returns the calls of the finished phases, and of the period before the first. */
  LoadSample getTotal() {
    return total;
  }

  /** Finishes the current phase. */
  void startPhase(String nextName) {
    LoadSample sample = run.getLoad().takeSample();
    Counters end = readCounters();
    run.getResult().addPhase(createPhase(sample.site(), end));
    total = total.appendSample(sample);
    start = end;
    name = nextName;
  }

  /**
   * Waits until the cluster is healthy. Each reason why a server is not ready starts a phase, and
   * the storage nodes are counted as a restarted server learns their replicas.
   */
  void waitUntilHealthy() {
    boolean countsNodes = run.isRestarting() && run.getCluster().hasAdmin();
    run.waitUntilWarm(
        reason -> {
          observeReason(reason);
          if (countsNodes) {
            countKnownNodes();
          }
        });
    if (countsNodes) {
      countKnownNodes();
    }
    if (!knownNodeSeconds.isEmpty()) {
      run.getResult()
          .putValue(
              "storageNodesKnownSeconds",
              Completion.fromTimes(knownNodeSeconds.stream().mapToDouble(Double::doubleValue)));
    }
    startPhase("remaining reports");
    run.getCluster().waitUntilHealthy();
    if (ScenarioRun.getSecondsSince(start.timeNanos()) >= MINIMUM_WAIT_SECONDS) {
      startPhase("");
    }
  }

  private void observeReason(String text) {
    if (text.startsWith(TargetCluster.NO_STATUS)) {
      return;
    }
    String reason = text.replaceAll("^it (is|has) | \\(.*|\\b\\d[\\d,]* ", "");
    if (!reason.equals(name)
        && ScenarioRun.getSecondsSince(start.timeNanos()) >= MINIMUM_WAIT_SECONDS) {
      startPhase(reason);
    }
    name = reason;
  }

  private void countKnownNodes() {
    List<NamespaceServerStatus> statuses;
    try {
      statuses = run.getAdmin().getStatuses();
    } catch (IOException e) {
      // The restarted server does not listen yet.
      return;
    }
    int count = statuses.stream().mapToInt(PhaseMeter::getKnownNodeCount).min().orElseThrow();
    while (knownNodeSeconds.size() < count) {
      knownNodeSeconds.add(run.getSecondsSinceRestart());
    }
  }

  private static int getKnownNodeCount(NamespaceServerStatus status) {
    if (status.namespace() == null) {
      return 0;
    }
    BlockStatistics blocks = status.namespace().blocks();
    return blocks.liveNodeCount() - blocks.unreportedNodeCount();
  }

  private Counters readCounters() {
    Map<String, List<Long>> pidsByName = run.getCluster().getPidsByName();
    Map<Long, ProcessCounters> processesByPid = new HashMap<>();
    for (long pid : pidsByName.values().stream().flatMap(List::stream).toList()) {
      ProcessCounters.readCounters(pid).ifPresent(counters -> processesByPid.put(pid, counters));
    }
    try {
      return new Counters(
          System.nanoTime(), MachineCounters.readCounters(), pidsByName, processesByPid);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private Phase createPhase(Measurement calls, Counters end) {
    double seconds = (end.timeNanos() - start.timeNanos()) / 1e9;
    Map<String, Phase.ProcessUse> processes = new LinkedHashMap<>();
    end.pidsByName()
        .forEach((processName, pids) -> processes.put(processName, measureUse(pids, end, seconds)));
    MachineCounters first = start.machine();
    MachineCounters last = end.machine();
    return new Phase(
        name,
        roundFigure(seconds),
        roundFigure(calls.getReadMillis(50)),
        roundFigure(calls.getReadMillis(99)),
        roundFigure(calls.getChangeMillis(99)),
        roundFigure(calls.getStartDelayMillis(99)),
        roundFigure(calls.getMaximumMillis()),
        processes,
        roundFigure((last.loopbackBytes() - first.loopbackBytes()) / 1e6 / seconds),
        roundFigure((last.idleSeconds() - first.idleSeconds()) / seconds),
        roundFigure((last.diskWaitSeconds() - first.diskWaitSeconds()) / seconds),
        roundFigure((last.stealSeconds() - first.stealSeconds()) / seconds));
  }

  /** Sums the use by those of {@code pids} that run at the phase's end. */
  private Phase.ProcessUse measureUse(List<Long> pids, Counters end, double seconds) {
    double userSeconds = 0;
    double kernelSeconds = 0;
    long diskBytes = 0;
    Map<String, ThreadTimes.Seconds> secondsByGroup = new TreeMap<>();
    for (long pid : pids) {
      ProcessCounters first = start.processesByPid().getOrDefault(pid, ProcessCounters.ZERO);
      ProcessCounters last = end.processesByPid().getOrDefault(pid, first);
      userSeconds += last.userSeconds() - first.userSeconds();
      kernelSeconds += last.kernelSeconds() - first.kernelSeconds();
      diskBytes += last.diskBytes() - first.diskBytes();
      last.threads()
          .getSecondsSince(first.threads())
          .forEach((group, times) -> secondsByGroup.merge(group, times, ThreadTimes.Seconds::plus));
    }
    return new Phase.ProcessUse(
        roundFigure(userSeconds / seconds),
        roundFigure(kernelSeconds / seconds),
        roundFigure(ThreadTimes.sumSeconds(secondsByGroup).runQueue() / seconds),
        roundFigure(diskBytes / 1e6 / seconds),
        ThreadTimes.getBusyCores(secondsByGroup, seconds));
  }
}
