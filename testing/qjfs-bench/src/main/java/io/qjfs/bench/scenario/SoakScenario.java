package io.qjfs.bench.scenario;

import io.qjfs.bench.workload.LoadSample;
import io.qjfs.harness.ClusterStatus;
import io.qjfs.harness.LossBursts;
import io.qjfs.harness.Polling;
import io.qjfs.harness.Signal;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;

/** Disturbances that must cause no failover. Those of the machines need a local cluster. */
final class SoakScenario {
  private static final double ROUND_PAUSE_SECONDS = 5;
  private static final int ROUNDS_PER_IDLE_PERIOD = 4;

  /** Longer than every timeout that an active has for its clients. */
  private static final double IDLE_SECONDS = 12;

  // The pattern of a Linux CPU quota of 10%.
  private static final Duration STARVED_TIME = Duration.ofMillis(90);
  private static final Duration RUNNABLE_TIME = Duration.ofMillis(10);

  private static final Duration DISTURBANCE_INTERVAL = Duration.ofSeconds(5);
  private static final Duration MACHINE_SILENCE = Duration.ofMillis(100);
  private static final Duration NETWORK_OUTAGE = Duration.ofMillis(300);
  private static final int PAUSES_PER_STEAL = 3;

  private final ScenarioRun run;
  private volatile boolean hasEnded;
  private long maxPauseNanos;

  private SoakScenario(ScenarioRun run) {
    this.run = run;
  }

  static LoadSample runSoak(ScenarioRun run) throws IOException {
    return new SoakScenario(run).runWithDisturbances();
  }

  private LoadSample runWithDisturbances() throws IOException {
    run.markFault("Checkpoints, report storms, idle periods, stolen CPU time and packet loss");
    List<CompletableFuture<Double>> tasks = new ArrayList<>();
    if (run.getCluster().isLocal()) {
      tasks.add(ScenarioRun.startTimedTask(this::throttleJournalServer));
      tasks.add(ScenarioRun.startTimedTask(this::disturbMachines));
    }
    try {
      runRounds(() -> tasks.stream().anyMatch(CompletableFuture::isDone));
    } finally {
      hasEnded = true;
      tasks.forEach(CompletableFuture::join);
    }
    if (run.getCluster().isLocal()) {
      run.getResult().putFigure("maxStolenMs", maxPauseNanos / 1e6);
      run.getResult().putValue("packetsDropped", run.getCluster().dropsPackets());
    }
    return run.finishLoad();
  }

  private void runRounds(BooleanSupplier hasTaskFailed) throws IOException {
    int roundCount = 0;
    while (ScenarioRun.getSecondsSince(run.getFaultNanos()) < run.getSeconds()
        && !hasTaskFailed.getAsBoolean()) {
      CompletableFuture<Double> checkpoint = run.getAdmin().startCheckpoint(run.findStandby());
      MaintenanceScenarios.startReportStorm(run, 0).join();
      checkpoint.join();
      ScenarioRun.sleepSeconds(ROUND_PAUSE_SECONDS);
      if (roundCount++ % ROUNDS_PER_IDLE_PERIOD == 0) {
        run.printEvent("An idle period begins");
        run.getLoad().stopLoad();
        ScenarioRun.sleepSeconds(IDLE_SECONDS);
        run.getLoad().startSiteLoad();
      }
    }
    run.getResult().putValue("rounds", roundCount);
  }

  private int throttleJournalServer() {
    long pid = run.getLocal().getPid(getJournalIds().getFirst());
    int pauseCount = 0;
    for (; !hasEnded; pauseCount++) {
      Signal.STOP.sendTo(pid);
      Polling.sleepFor(STARVED_TIME);
      Signal.CONT.sendTo(pid);
      Polling.sleepFor(RUNNABLE_TIME);
    }
    return pauseCount;
  }

  private int disturbMachines() {
    List<Runnable> disturbances = new ArrayList<>();
    run.getCluster().getServerIds().forEach(id -> disturbances.add(() -> stealCpuTime(id)));
    if (!run.getCluster().dropsPackets()) {
      return repeatDisturbances(disturbances);
    }
    try (var bursts = new LossBursts()) {
      for (String id : run.getCluster().getServerIds()) {
        disturbances.add(
            () -> bursts.dropPorts(LocalFaults.findPorts(run.getCluster(), id), MACHINE_SILENCE));
      }
      disturbances.add(() -> bursts.dropAll(NETWORK_OUTAGE));
      return repeatDisturbances(disturbances);
    }
  }

  private int repeatDisturbances(List<Runnable> disturbances) {
    int count = 0;
    for (; !hasEnded; count++) {
      disturbances.get(count % disturbances.size()).run();
      Polling.sleepFor(DISTURBANCE_INTERVAL);
    }
    return count;
  }

  /** Stops the server with its watchdog, as a host stops a virtual machine. */
  private void stealCpuTime(String id) {
    List<Long> pids =
        LocalFaults.findProcesses(run.getLocal(), id).map(ProcessHandle::pid).toList();
    for (int count = 0; count < PAUSES_PER_STEAL; count++) {
      long startNanos = System.nanoTime();
      pids.forEach(Signal.STOP::sendTo);
      Polling.sleepFor(MACHINE_SILENCE);
      pids.reversed().forEach(Signal.CONT::sendTo);
      maxPauseNanos = Math.max(maxPauseNanos, System.nanoTime() - startNanos);
      Polling.sleepFor(MACHINE_SILENCE);
    }
  }

  private List<String> getJournalIds() {
    return run.getCluster().getNodeIds(ClusterStatus.JOURNAL_ROLE);
  }
}
