package io.qjfs.bench.scenario;

import io.qjfs.bench.driver.Measurement;
import io.qjfs.bench.report.ProgressLog;
import io.qjfs.bench.report.ScenarioResult;
import io.qjfs.bench.report.TimelineFiles;
import io.qjfs.bench.workload.LoadSample;
import io.qjfs.bench.workload.Mix;
import io.qjfs.bench.workload.SiteLoad;
import io.qjfs.blocks.health.BlockStatistics;
import io.qjfs.common.Failures;
import io.qjfs.harness.CpuAffinity;
import io.qjfs.journal.JournalStatus;
import io.qjfs.server.status.NamespaceServerStatus;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Runs scenarios one after another on one cluster, and verifies the namespace after each. */
public final class ScenarioRunner {
  private static final double REPEATED_WARMUP_SECONDS = 2;

  /**
   * The settings of all scenarios.
   *
   * @param seconds duration of each scenario's main phase, or null for its default
   * @param warmupSeconds unmeasured load before the first scenario
   * @param outputDirectory where timelines and plots are written, or null
   * @param systemName the name of the cluster's software in timelines and plots
   * @param activeCoreCount the number of cores to which the active is confined, or null
   */
  public record Settings(
      List<Mix> mixes,
      Function<Scenario, @Nullable Double> seconds,
      double warmupSeconds,
      @Nullable Path outputDirectory,
      String systemName,
      @Nullable Integer activeCoreCount) {}

  private final TargetCluster cluster;
  private final SiteLoad load;
  private final ProgressLog log;
  private final Settings settings;
  private final List<Integer> cores;
  private double warmupSeconds;
  private boolean failed;

  // Failovers count from the end of the previous measurement, so none between two is missed.
  private long failoverBaselineMillis = System.currentTimeMillis();
  private int failoverBaselineCount;
  private boolean previousScenarioAborted;

  public ScenarioRunner(TargetCluster cluster, SiteLoad load, ProgressLog log, Settings settings)
      throws IOException {
    this.cluster = cluster;
    this.load = load;
    this.log = log;
    this.settings = settings;
    cores = CpuAffinity.getAllowedCores();
    warmupSeconds = settings.warmupSeconds();
  }

  /**
   * Waits for the cluster, writes the namespace unless it was generated, and creates the clients.
   */
  public void prepareCluster() throws IOException {
    if (!cluster.isLocal()) {
      cluster.checkAccess();
      log.printEvent("Waiting for every namespace server and its full block reports");
      // A launcher returns only after the block reports; a running cluster may still lack some.
      cluster.waitUntilHealthy();
      // The first election of a cluster that was still starting is no failover.
      resetFailoverBaseline();
      if (cluster.hasAdmin()) {
        // Entries that were dropped before this run do not count against it.
        cluster.takeDroppedAuditCount();
      }
    }
    if (!load.getNamespace().isGenerated()) {
      log.printEvent(
          "Writing %,d inodes through client calls"
              .formatted(load.getNamespace().getModel().getInodeCount()));
      checkWrites(load.writeDirectories());
      checkWrites(load.writeFiles());
      cluster.waitForIncrementalReports();
    }
    log.printEvent("The cluster serves; connecting the clients");
    load.prepareClients();
    log.printEvent("Waiting for a warm standby");
    cluster.waitUntilHealthy();
  }

  private static void checkWrites(Measurement writes) throws IOException {
    if (!writes.getErrorSamples().isEmpty()) {
      throw new IOException("Cannot write the namespace. " + writes.getErrorSamples().getFirst());
    }
  }

  /**
   * Returns whether a scenario had a wrong answer, a failed call, a false failover or a dropped
   * audit entry, or could not finish.
   */
  public boolean hasFailed() {
    return failed;
  }

  /**
   * Passes each result to {@code output}. A failure becomes the result's field {@code error}. An
   * interrupt ends the scenario without a result.
   */
  public void runScenario(Scenario scenario, Consumer<ScenarioResult> output) {
    for (Mix mix : scenario.usesMix() ? settings.mixes() : List.of(Mix.SITE)) {
      if (Thread.currentThread().isInterrupted()) {
        return;
      }
      long startNanos = System.nanoTime();
      var result = new ScenarioResult(scenario.toString());
      result.putValue("scale", load.getNamespace().getModel().getParameters().scale());
      result.putValue("site", load.getNamespace().getModel().getParameters().age().toString());
      if (scenario.usesMix()) {
        result.putValue("mix", mix.name().toLowerCase(Locale.ROOT));
      }
      try {
        measureScenario(scenario, mix, result);
        verifyNamespace(result);
      } catch (IOException | RuntimeException e) {
        if (Thread.currentThread().isInterrupted()) {
          return;
        }
        failed = true;
        previousScenarioAborted = true;
        result.putValue("error", Failures.describeFailure(e));
      }
      Measurement errors = load.takeErrors();
      errors.getErrorSamples().forEach(log::printEvent);
      failed |= errors.getWrongAnswerCount() + errors.getFailedCallCount() > 0;
      if (cluster.isLocal()) {
        result.putValue("peakRssBytes", cluster.updatePeakRssBytes());
      }
      result.putFigure("elapsedSeconds", ScenarioRun.getSecondsSince(startNanos));
      result.putValue("wrongAnswers", errors.getWrongAnswerCount());
      result.putValue("failedCalls", errors.getFailedCallCount());
      output.accept(result);
    }
  }

  private void measureScenario(Scenario scenario, Mix mix, ScenarioResult result)
      throws IOException {
    if (failed) {
      cluster.restoreNodes();
      load.stopLoad();
    }
    cluster.waitUntilHealthy();
    if (previousScenarioAborted) {
      // Its own fault may have caused a failover.
      resetFailoverBaseline();
      previousScenarioAborted = false;
    }
    double seconds =
        Objects.requireNonNullElse(
            settings.seconds().apply(scenario), (double) scenario.getDefaultSeconds());
    var run = new ScenarioRun(cluster, load, log, result, mix, seconds);
    if (settings.activeCoreCount() != null && settings.activeCoreCount() < cores.size()) {
      cluster.confineActive(run.findActive(), cores, settings.activeCoreCount());
    }

    if (scenario.restartsServer()) {
      if (scenario.storesImage() && cluster.hasAdmin()) {
        CheckpointAging.ageImage(run);
      } else if (load.getNamespace().getModel().getParameters().isAged()) {
        CheckpointAging.ageCheckpoint(run);
      }
      result.putValue("checkpointAgeEdits", CheckpointAging.getAgeEdits(run));
    }
    log.printEvent("%s: the load starts".formatted(scenario));
    load.startSiteLoad();
    ScenarioRun.sleepSeconds(warmupSeconds);
    // Under load, a standby is ready only after its full warm-up.
    cluster.waitUntilHealthy();
    warmupSeconds = Math.min(warmupSeconds, REPEATED_WARMUP_SECONDS);
    var meter = new ResourceMeter(run);
    run.resetFaultTime();
    load.takeSample();
    LoadSample sample = scenario.getBody().runScenario(run);
    load.stopLoad();
    meter.putCoresIfAbsent(result);
    if (run.isRestarting()) {
      run.waitUntilWarm(_ -> {});
    }
    putLatencies(sample, run.getFaultNanos(), result);
    // Clients miss a server that takes over from itself, and cannot tell who has executed a call.
    int failoverCount =
        cluster.hasAdmin()
            ? putTakeovers(failoverBaselineMillis, result)
            : load.getFailoverCount() - failoverBaselineCount;
    resetFailoverBaseline();
    result.putValue("failovers", failoverCount);
    if (cluster.hasAdmin()) {
      cluster.getAdmin().putMaxSilences(result);
    }
    // The faults that an operator injects into a running cluster are unknown.
    if ((cluster.hasFaults() && scenario != Scenario.OBSERVE) || scenario == Scenario.SOAK) {
      int falseFailoverCount = Math.max(0, failoverCount - scenario.getExpectedFailoverCount());
      result.putValue("falseFailovers", falseFailoverCount);
      failIfPositive("False failovers", falseFailoverCount);
    }
    if (settings.outputDirectory() != null) {
      var files = new TimelineFiles(settings.outputDirectory());
      files.writeTimeline(
          scenario.toString(),
          settings.systemName(),
          sample.site().getTimeline(),
          run.getFaultNanos());
      if (scenario == Scenario.FAILOVER_FREEZE && sample.provider().getCallCount() > 0) {
        files.writeTimeline(
            scenario.toString(),
            settings.systemName() + "-provider",
            sample.provider().getTimeline(),
            run.getFaultNanos());
      }
    }
  }

  private void resetFailoverBaseline() {
    failoverBaselineMillis = System.currentTimeMillis();
    failoverBaselineCount = load.getFailoverCount();
  }

  private void failIfPositive(String description, long count) {
    if (count > 0) {
      failed = true;
      log.printEvent("%s fail the run: count=%d".formatted(description, count));
    }
  }

  private static void putLatencies(LoadSample sample, long faultNanos, ScenarioResult result) {
    Measurement calls = sample.site();
    result.putFigure("operationsPerSecond", sample.getOperationsPerSecond());
    if (calls.getCallCount() == 0) {
      return;
    }
    result.putFigure("stallMs", calls.getMaximumMillis());
    if (sample.stock().getCallCount() > 0) {
      result.putFigure("stockStallMs", sample.stock().getMaximumMillis());
      result.putFigure("stockReadP50Ms", sample.stock().getReadMillis(50));
      result.putFigure("stockReadP99Ms", sample.stock().getReadMillis(99));
    }
    if (sample.provider().getCallCount() > 0) {
      result.putFigure("providerStallMs", sample.provider().getMaximumMillis());
    }
    if (sample.defaultTimeout().getCallCount() > 0) {
      result.putFigure("defaultTimeoutStallMs", sample.defaultTimeout().getMaximumMillis());
    }
    result.putFigure("callsPerSecond", (double) calls.getCallCount() / sample.seconds());
    result.putFigure("readP50Ms", calls.getReadMillis(50));
    result.putFigure("readP99Ms", calls.getReadMillis(99));
    result.putFigure("readP999Ms", calls.getReadMillis(99.9));
    result.putFigure("readMaxMs", calls.getReadMillis(100));
    result.putFigure("changeP50Ms", calls.getChangeMillis(50));
    result.putFigure("changeP99Ms", calls.getChangeMillis(99));
    result.putFigure("changeP999Ms", calls.getChangeMillis(99.9));
    result.putFigure("changeMaxMs", calls.getChangeMillis(100));
    result.putFigure("driverDelayP99Ms", calls.getStartDelayMillis(99));
    result.putFigure("driverDelayMaxMs", calls.getStartDelayMillis(100));
    result.putValue("retries", calls.getRetryCount());
    Measurement.SlowestCall slowest = calls.getSlowestCall();
    result.putValue(
        "slowestCall",
        String.format(
            Locale.ROOT,
            "%s due at %+.3f s",
            slowest.type().getMethod().getName(),
            (slowest.dueNanos() - faultNanos) / 1e9));
  }

  /** Adds the phases of the first takeover since {@code startMillis}, and returns their number. */
  private int putTakeovers(long startMillis, ScenarioResult result) throws IOException {
    // Reads the status of every server, once each has returned from its fault.
    cluster.waitUntilHealthy();
    List<JournalStatus.Takeover> takeovers =
        cluster.getAdmin().getSeenTakeovers(startMillis).stream()
            .map(ServerAdmin.Takeover::phases)
            .toList();
    for (JournalStatus.Takeover phases : takeovers) {
      log.printEvent(
          "Takeover of epoch %d: detection %.1f ms, claim %.1f ms, recovery %.1f ms, replay %.1f ms"
              .formatted(
                  phases.epoch(),
                  phases.detectionMicros() / 1e3,
                  phases.claimMicros() / 1e3,
                  phases.recoveryMicros() / 1e3,
                  phases.replayMicros() / 1e3));
    }
    if (!takeovers.isEmpty()) {
      result.putValue("takeover", takeovers.getFirst());
    }
    return takeovers.size();
  }

  private void verifyNamespace(ScenarioResult result) throws IOException {
    cluster.waitUntilHealthy();
    cluster.waitForIncrementalReports();
    long fileCount = load.verifyChanges();
    log.printEvent(
        "Read back the %,d files that the acknowledged changes have left".formatted(fileCount));
    result.putValue("relocatedBlocks", cluster.takeRelocatedCount());
    if (!cluster.hasAdmin()) {
      return;
    }
    NamespaceServerStatus.Namespace namespace =
        cluster.getAdmin().getNamespace(cluster.getAdmin().getServerIds().getFirst());
    BlockStatistics blocks = namespace.blocks();
    long droppedAuditCount = cluster.takeDroppedAuditCount();
    result.putValue("droppedAuditEntries", droppedAuditCount);
    failIfPositive("Dropped audit entries", droppedAuditCount);
    result.putValue("inodes", namespace.fileCount() + namespace.directoryCount());
    result.putValue("blocks", blocks.blockCount());
    result.putValue("replicas", blocks.replicaCount());
    result.putValue("storageNodes", blocks.liveNodeCount());
    result.putValue("storeBytes", namespace.storeBytes());
    result.putValue("blockIndexBytes", blocks.indexBytes());
    List<Long> digests = cluster.getAdmin().getDigestsAtEqualTxid();
    log.printEvent(
        "Digests of the namespace servers: " + digests.stream().map(Long::toHexString).toList());
    boolean equal =
        Set.copyOf(digests).size() == 1
            && cluster.getAdmin().getStatuses().stream()
                .allMatch(status -> status.digestMismatchCount() == 0);
    result.putValue("digestsEqual", equal);
    if (!equal) {
      load.recordWrongAnswer("The digests differ, or a server has reported a mismatch");
    }
  }
}
