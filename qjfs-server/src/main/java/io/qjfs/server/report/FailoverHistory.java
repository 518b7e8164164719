package io.qjfs.server.report;

import io.qjfs.common.Failures;
import io.qjfs.common.PrivateFiles;
import io.qjfs.common.admin.Json;
import io.qjfs.journal.JournalStatus;
import io.qjfs.server.status.Failover;
import io.qjfs.server.status.NamespaceServerStatus;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The cluster's latest failovers, in a file of the data directory whose modification time is when
 * this server last saw an active. Each active records its own promotion, and the other servers copy
 * it. One thread calls {@link #observeStatus}; any thread may read.
 */
public final class FailoverHistory {
  /** The interval at which {@link #observeStatus} must be called. */
  public static final Duration PERIOD = Duration.ofMillis(100);

  private static final Logger LOG = LoggerFactory.getLogger(FailoverHistory.class);
  private static final int FORMAT_VERSION = 1;
  private static final long REFRESH_INTERVAL_MILLIS = 1000;

  /** The active may be unreachable from this server. */
  private static final int MAX_COPY_PERIODS = 1024;

  private record Content(int formatVersion, List<Failover> failovers) {}

  private final Path file;
  private final Supplier<ClusterReport> reportSource;
  private final OutageObserver outages;
  private volatile List<Failover> failovers = List.of();
  private long refreshMillis;
  private long recordedEpoch;
  private long observedEpoch;
  private long periodCountInEpoch;

  public FailoverHistory(
      String serverId, Path dataDirectory, Supplier<ClusterReport> reportSource) {
    file = dataDirectory.resolve("failovers.json");
    this.reportSource = reportSource;
    outages = new OutageObserver(file.toFile().lastModified());
    if (Files.exists(file)) {
      readFile();
    }
    Path takeoverFile = dataDirectory.resolve("takeovers.json");
    if (Files.exists(takeoverFile)) {
      readTakeoverFile(serverId, takeoverFile);
    }
  }

  /** Returns the failovers, newest first. */
  public List<Failover> getFailovers() {
    return failovers;
  }

  /** May block while it asks the other servers. */
  public void observeStatus(NamespaceServerStatus status, long timeMillis) {
    if (status.namespace() == null) {
      outages.recordGap();
      return;
    }
    for (NamespaceServerStatus.Takeover takeover : status.takeovers()) {
      if (takeover.phases().epoch() > recordedEpoch) {
        recordedEpoch = takeover.phases().epoch();
        recordTakeover(status.id(), takeover);
      }
      recordClientPhases(takeover);
    }
    JournalStatus journal = status.namespace().journal();
    boolean isUnrecorded =
        status.id().equals(journal.leaseHolderId()) && journal.epoch() != recordedEpoch;
    if (journal.leaseHolderId() == null || isUnrecorded) {
      outages.recordOutage(timeMillis, journal.claimObstacle());
      return;
    }
    outages.recordService(timeMillis);
    // The active completes its own entry, which a request to a frozen server would delay.
    if (journal.epoch() != recordedEpoch) {
      copyMissingFailovers(journal.epoch());
    }
    if (Math.abs(timeMillis - refreshMillis) >= REFRESH_INTERVAL_MILLIS) {
      refreshMillis = timeMillis;
      boolean _ = file.toFile().setLastModified(timeMillis);
    }
  }

  private void recordTakeover(String id, NamespaceServerStatus.Takeover takeover) {
    OutageObserver.Outage outage = outages.recordOutage(takeover.timeMillis(), null);
    outages.recordService(takeover.timeMillis());
    ClusterReport report = reportSource.get();
    Failover failover = new FailoverAnalysis(id, takeover, outage, report).createFailover();
    LOG.info(
        "Took over: epoch={}, outageMillis={}, cause={}",
        recordedEpoch,
        failover.outageMillis(),
        failover.cause());
    addFailovers(Stream.concat(Stream.of(failover), report.failovers().stream()));
  }

  private void recordClientPhases(NamespaceServerStatus.Takeover takeover) {
    for (Failover failover : failovers) {
      if (failover.phases().epoch() == takeover.phases().epoch()
          && failover.clientDelayMillis() == null
          && takeover.clientPhases() != null) {
        addFailovers(Stream.of(failover.withClientPhases(takeover.clientPhases())));
      }
    }
  }

  private void copyMissingFailovers(long epoch) {
    if (epoch != observedEpoch) {
      observedEpoch = epoch;
      periodCountInEpoch = 0;
    }
    boolean isAttemptDue =
        Long.bitCount(++periodCountInEpoch) == 1 && periodCountInEpoch <= MAX_COPY_PERIODS;
    if (isAttemptDue
        && failovers.stream()
            .noneMatch(
                failover ->
                    failover.phases().epoch() == epoch && failover.clientDelayMillis() != null)) {
      addFailovers(reportSource.get().failovers().stream());
    }
  }

  private void addFailovers(Stream<Failover> added) {
    failovers = Failover.mergeFailovers(Stream.concat(added, failovers.stream()));
    try {
      PrivateFiles.writeFile(
          file, Json.MAPPER.writeValueAsString(new Content(FORMAT_VERSION, failovers)));
    } catch (IOException e) {
      LOG.warn("Cannot write {}: {}", file, Failures.describeFailure(e));
    }
  }

  /** Release 0.3.0 stores only the server's own promotions, in another file. */
  private void readTakeoverFile(String serverId, Path takeoverFile) {
    try {
      var takeovers =
          List.of(Json.MAPPER.readValue(takeoverFile, NamespaceServerStatus.Takeover[].class));
      failovers =
          Failover.mergeFailovers(
              Stream.concat(
                  failovers.stream(), Failover.convertTakeovers(serverId, takeovers).stream()));
    } catch (RuntimeException e) {
      LOG.warn("Ignoring the takeovers in {}: {}", takeoverFile, Failures.describeFailure(e));
    }
  }

  private void readFile() {
    try {
      Content content = Json.MAPPER.readValue(file, Content.class);
      if (content.formatVersion() != FORMAT_VERSION) {
        throw new IllegalArgumentException("Unsupported formatVersion=" + content.formatVersion());
      }
      failovers = Failover.mergeFailovers(content.failovers().stream());
    } catch (RuntimeException e) {
      LOG.warn(
          "Replacing {} with the other servers' history: {}", file, Failures.describeFailure(e));
    }
  }
}
