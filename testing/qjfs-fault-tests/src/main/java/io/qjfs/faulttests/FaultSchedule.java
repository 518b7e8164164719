package io.qjfs.faulttests;

import io.qjfs.faulttests.faults.FaultCluster;
import io.qjfs.faulttests.faults.FaultInjector;
import io.qjfs.faulttests.faults.FaultType;
import io.qjfs.faulttests.workload.Workload;
import io.qjfs.harness.Polling;
import java.io.IOException;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Consumer;

/**
 * Runs episodes of overlapping faults. An episode starts with a healthy cluster and has one or more
 * phases; each phase injects up to three faults and removes them, so that the next one interrupts
 * the recovery. An episode has at most one fault that loses data.
 */
final class FaultSchedule {
  private static final int MAXIMUM_FAULTS_PER_PHASE = 3;
  private static final int MAXIMUM_FAULT_GAP_MILLIS = 800;
  private static final int MAXIMUM_FAULT_DURATION_MILLIS = 3000;
  private static final int CHANGES_BETWEEN_EPISODES = 200;

  private final FaultCluster cluster;
  private final Workload workload;
  private final Consumer<String> eventLog;

  private final List<FaultType> types;
  private boolean episodeHasDataLoss;

  FaultSchedule(
      FaultCluster cluster,
      Workload workload,
      Collection<FaultType> types,
      Consumer<String> eventLog) {
    this.cluster = cluster;
    this.workload = workload;
    this.eventLog = eventLog;
    this.types =
        types.stream().filter(type -> cluster.hasDiskFaults() || !type.needsDiskFaults()).toList();
    if (this.types.size() < types.size()) {
      eventLog.accept("Skipping slow, failing and full disks: they need the C compiler cc");
    }
  }

  /** Starts episodes for {@code duration}, and returns with a healthy cluster. */
  void runEpisodes(long seed, Duration duration) throws IOException {
    long deadlineNanos = System.nanoTime() + duration.toNanos();
    var random = new SplittableRandom(seed);
    while (true) {
      String activeId = cluster.waitUntilHealthy().activeId();
      workload.waitForChanges(CHANGES_BETWEEN_EPISODES);
      if (System.nanoTime() - deadlineNanos > 0 || workload.getReport().violationCount() > 0) {
        return;
      }
      eventLog.accept(
          "Healthy: active=%s, recordedCalls=%d"
              .formatted(activeId, workload.getReport().recordedCalls()));
      episodeHasDataLoss = false;
      do {
        runPhase(new FaultInjector(cluster, random.split(), activeId));
      } while (random.nextInt(3) == 0);
    }
  }

  private void runPhase(FaultInjector injector) throws IOException {
    int faultCount =
        Math.min(types.size(), 1 + injector.random().nextInt(MAXIMUM_FAULTS_PER_PHASE));
    long quorumLossNanos = Long.MAX_VALUE;
    for (FaultType type : injector.shuffleElements(types).subList(0, faultCount)) {
      if (type.isDataLoss() && episodeHasDataLoss) {
        continue;
      }
      episodeHasDataLoss |= type.isDataLoss();
      sleepUpTo(injector, MAXIMUM_FAULT_GAP_MILLIS);
      eventLog.accept(type + " " + injector.injectFault(type));
      if (type == FaultType.QUORUM_LOSS) {
        quorumLossNanos = System.nanoTime();
      }
    }
    sleepUpTo(injector, MAXIMUM_FAULT_DURATION_MILLIS);
    if (workload.getLatestServedStartNanos() > quorumLossNanos) {
      workload.addViolation("A read or change was served without a majority of journal servers");
    }
    eventLog.accept("Removing faults");
    for (String id : injector.shuffleElements(cluster.getStoppedIds())) {
      cluster.startNode(id);
    }
    cluster.removeFaults();
  }

  private static void sleepUpTo(FaultInjector injector, int maximumMillis) {
    Polling.sleepFor(Duration.ofMillis(injector.random().nextInt(maximumMillis)));
  }
}
