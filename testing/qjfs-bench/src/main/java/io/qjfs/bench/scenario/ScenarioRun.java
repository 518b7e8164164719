package io.qjfs.bench.scenario;

import io.qjfs.bench.report.ProgressLog;
import io.qjfs.bench.report.ScenarioResult;
import io.qjfs.bench.workload.LoadSample;
import io.qjfs.bench.workload.Mix;
import io.qjfs.bench.workload.SiteLoad;
import io.qjfs.harness.ClusterStatus;
import io.qjfs.harness.LocalCluster;
import io.qjfs.harness.Polling;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Consumer;

/** What one scenario works with. The site load is running when the scenario starts. */
final class ScenarioRun {
  private final TargetCluster cluster;
  private final SiteLoad load;
  private final ProgressLog log;
  private final ScenarioResult result;
  private final Mix mix;
  private final double seconds;
  private long faultNanos = System.nanoTime();
  private long restartNanos;
  private boolean restarting;

  ScenarioRun(
      TargetCluster cluster,
      SiteLoad load,
      ProgressLog log,
      ScenarioResult result,
      Mix mix,
      double seconds) {
    this.cluster = cluster;
    this.load = load;
    this.log = log;
    this.result = result;
    this.mix = mix;
    this.seconds = seconds;
  }

  static double getSecondsSince(long startNanos) {
    return (System.nanoTime() - startNanos) / 1e9;
  }

  /** Runs {@code task} on a new thread. The future completes with its duration in seconds. */
  static CompletableFuture<Double> startTimedTask(Callable<?> task) {
    return CompletableFuture.supplyAsync(
        () -> {
          long startNanos = System.nanoTime();
          try {
            task.call();
          } catch (Exception e) {
            throw new CompletionException(e);
          }
          return getSecondsSince(startNanos);
        },
        Thread.ofPlatform().daemon()::start);
  }

  static void sleepSeconds(double seconds) {
    Polling.sleepFor(Duration.ofNanos((long) (seconds * 1e9)));
  }

  TargetCluster getCluster() {
    return cluster;
  }

  LocalCluster getLocal() {
    return cluster.getLocal();
  }

  ServerAdmin getAdmin() {
    return cluster.getAdmin();
  }

  SiteLoad getLoad() {
    return load;
  }

  ScenarioResult getResult() {
    return result;
  }

  Mix getMix() {
    return mix;
  }

  /** Returns the duration of the scenario's main phase. */
  double getSeconds() {
    return seconds;
  }

  long getFaultNanos() {
    return faultNanos;
  }

  void printEvent(String event) {
    log.printEvent(event);
  }

  /** Prints {@code event} and makes the current time the origin of the latency timeline. */
  void markFault(String event) {
    printEvent(event);
    resetFaultTime();
  }

  void applyAction(ServerFaults.Action action, String id) {
    printEvent("Applying '%s' to %s".formatted(action, id));
    if (action == ServerFaults.Action.START || action == ServerFaults.Action.REBOOT) {
      markRestart();
    }
    cluster.getFaults().prepareAction(action, id).run();
  }

  /** Call it directly before the command that starts a server. */
  void markRestart() {
    restartNanos = System.nanoTime();
    restarting = true;
  }

  /** Returns whether {@link #waitUntilWarm} has yet to follow a restart. */
  boolean isRestarting() {
    return restarting;
  }

  double getSecondsSinceRestart() {
    return getSecondsSince(restartNanos);
  }

  /** Like {@link TargetCluster#waitUntilWarm}, and adds the duration of a restart to the result. */
  void waitUntilWarm(Consumer<String> observer) {
    cluster.waitUntilWarm(observer);
    if (restarting) {
      result.putFigure("warmSeconds", getSecondsSinceRestart());
      restarting = false;
    }
  }

  void resetFaultTime() {
    faultNanos = System.nanoTime();
  }

  /** Returns the calls that finish during the next {@code periodSeconds}. */
  LoadSample measureLoad(double periodSeconds) {
    load.takeSample();
    sleepSeconds(periodSeconds);
    return load.takeSample();
  }

  /** Adds the p99 and the maximum of a phase to the result, and returns {@code sample}. */
  LoadSample putLatencies(String phaseName, LoadSample sample) {
    result.putFigure(phaseName + "P99Ms", sample.site().getP99Millis());
    result.putFigure(phaseName + "MaxMs", sample.site().getMaximumMillis());
    printEvent(
        "End of %s: p99=%.1f ms, maximum=%.0f ms"
            .formatted(phaseName, sample.site().getP99Millis(), sample.site().getMaximumMillis()));
    return sample;
  }

  /** Stops the load, so that the returned sample includes the calls that are still waiting. */
  LoadSample finishLoad() {
    load.stopLoad();
    return load.takeSample();
  }

  String findActive() {
    return findSuccessor("");
  }

  /** Waits for an active without asking {@code formerActiveId}, which may be dead or frozen. */
  String findSuccessor(String formerActiveId) {
    return waitForServer("active", formerActiveId);
  }

  String findStandby() {
    return waitForServer("standby", "");
  }

  private String waitForServer(String state, String excludedId) {
    return Polling.waitForValue(
            "a server in the state " + state,
            Duration.ofMinutes(2),
            () -> findServers(state, excludedId),
            ids -> !ids.isEmpty())
        .getFirst();
  }

  /** Avoids the launcher where possible, because each of its status commands starts a process. */
  private List<String> findServers(String state, String excludedId) throws IOException {
    if (!cluster.hasAdmin()) {
      return getLocal().getStatus().nodes().stream()
          .filter(node -> node.state().equals(state) && !node.id().equals(excludedId))
          .map(ClusterStatus.Node::id)
          .toList();
    }
    List<String> ids = new ArrayList<>();
    for (String id : getAdmin().getServerIds()) {
      if (!id.equals(excludedId)
          && getAdmin().getStatus(id).state().name().equalsIgnoreCase(state)) {
        ids.add(id);
      }
    }
    return ids;
  }
}
