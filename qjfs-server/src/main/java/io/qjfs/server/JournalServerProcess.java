package io.qjfs.server;

import io.qjfs.common.DataDirectory;
import io.qjfs.common.JournalId;
import io.qjfs.common.config.ClusterConfig;
import io.qjfs.common.config.ConfigException;
import io.qjfs.common.config.JournalServerConfig;
import io.qjfs.common.config.LiveConfig;
import io.qjfs.common.tls.TlsIdentity;
import io.qjfs.journal.JournalMember;
import io.qjfs.journal.JournalOptions;
import io.qjfs.journal.protocol.JournalIdentity;
import io.qjfs.journal.protocol.JournalServerStatus;
import io.qjfs.journal.runtime.JournalFormatter;
import io.qjfs.journal.runtime.JournalServerRuntime;
import io.qjfs.journal.storage.PersistentState;
import io.qjfs.server.checkpoint.JournalCoverage;
import io.qjfs.server.report.ClusterReporter;
import io.qjfs.server.report.JournalProgress;
import io.qjfs.server.report.ServerReport;
import io.qjfs.server.runtime.FatalErrors;
import io.qjfs.server.status.AdminApi;
import io.qjfs.server.status.JournalProcessStatus;
import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;

/** A journal server with its admin port and its repository of checkpoint copies. */
public final class JournalServerProcess implements AutoCloseable {
  /** Subdirectory of the data directory that holds the segments. */
  public static final String JOURNAL_DIRECTORY = "journal";

  private static final Duration READY_POLL_INTERVAL = Duration.ofSeconds(1);
  private static final Duration RECOVERING_POLL_INTERVAL = Duration.ofMillis(250);

  /** A write that has been pending for this long is reported as a disk error. */
  private static final Duration WRITE_TIMEOUT = Duration.ofSeconds(5);

  /** The open segment and its preallocated successor. */
  private static final int RESERVED_SEGMENT_COUNT = 2;

  private final String id;
  private final long segmentBytes;
  private final JournalProgress progress = new JournalProgress();
  private final Thread progressThread;
  private volatile boolean isClosed;
  private final ServerResources resources;
  private final JournalServerRuntime runtime;

  private JournalServerProcess(LiveConfig liveConfig, JournalServerConfig server)
      throws IOException {
    ClusterConfig config = liveConfig.get();
    id = server.id();
    segmentBytes = config.journal().segmentBytes();
    resources =
        ServerResources.open(
            liveConfig, server, ServerResources.lockDirectory(liveConfig.get(), server));
    try {
      runtime =
          JournalServerRuntime.start(
              new JournalMember(config.clusterId(), id, config.getJournalServerIds()),
              server.getBindAddress(server.journalPort()),
              server.dataDirectory().resolve(JOURNAL_DIRECTORY),
              config.journal().markDirectory(),
              resources.identity().trackContext(TlsIdentity::newNettyServerContext),
              JournalOptions.fromConfig(config.journal()),
              resources.checkpoints().repository()::archiveAllCheckpoints,
              FatalErrors::handleFailure);
    } catch (IOException e) {
      resources.close();
      throw e;
    }
    liveConfig.addListener(
        next -> {
          if (!next.getJournalServer(id).equals(server)) {
            throw new ConfigException(
                "journal-servers.%s: a change needs a restart of this server".formatted(id));
          }
          return () -> {};
        });
    resources.checkpoints().transfer().setJournalFilter(this::belongsToJournal);
    resources.checkpoints().transfer().setLegacyListingCondition(progress::hasUpgradeNonceOfPeers);
    resources.adminServer().addHandler(AdminApi.STATUS_PATH, this::getStatus);
    resources.adminServer().addHandler(AdminApi.RELOAD_PATH, liveConfig::reloadFiles);
    resources.checkpoints().transfer().setSpareBytesSource(this::getSpareBytes);
    var reporter = new ClusterReporter(liveConfig, resources.adminClient());
    progressThread =
        Thread.ofPlatform()
            .name("journal-progress")
            .daemon()
            .start(() -> monitorProgress(reporter));
  }

  /** Creates the data directory of a new cluster's journal server. Refuses to overwrite data. */
  public static void format(ClusterConfig config, String id) throws IOException {
    createDirectory(config, id, PersistentState.createEmpty(0, false));
  }

  /** Like {@link #format(ClusterConfig, String)}, to continue a checkpoint at lastTxid. */
  public static void restore(ClusterConfig config, String id, long lastTxid) throws IOException {
    createDirectory(config, id, PersistentState.createRestored(lastTxid));
  }

  private static void createDirectory(ClusterConfig config, String id, PersistentState state)
      throws IOException {
    config.checkNewJournal();
    try (DataDirectory directory =
        DataDirectory.format(config.getJournalServer(id).dataDirectory(), config.clusterId(), id)) {
      JournalFormatter.format(
          directory.getPath().resolve(JOURNAL_DIRECTORY), config.clusterId(), state);
    }
  }

  public static JournalServerProcess start(LiveConfig config, String id) throws IOException {
    return new JournalServerProcess(config, config.get().getJournalServer(id));
  }

  /** A log that cannot be opened has no known identity, and its server still stores checkpoints. */
  private boolean belongsToJournal(JournalId journalId) {
    JournalIdentity identity = runtime.getIdentity();
    return identity == null || identity.journalId().isCompatibleWith(journalId);
  }

  private long getSpareBytes() {
    return resources.dataDirectory().getPath().toFile().getUsableSpace()
        - RESERVED_SEGMENT_COUNT * segmentBytes;
  }

  private void monitorProgress(ClusterReporter reporter) {
    while (!isClosed) {
      progress.updateProgress(
          ServerReport.selectMembers(reporter.collectJournalServers()),
          getStatus(),
          System.nanoTime());
      boolean isReady = progress.findNotReadyReason(runtime.getEventCounts()) == null;
      LockSupport.parkNanos((isReady ? READY_POLL_INTERVAL : RECOVERING_POLL_INTERVAL).toNanos());
    }
  }

  public JournalProcessStatus getStatus() {
    JournalServerStatus log = runtime.getStatus();
    JournalIdentity identity = runtime.getIdentity();
    JournalCoverage coverage =
        log == null || identity == null || !progress.isLogCurrent()
            ? null
            : new JournalCoverage(
                identity.journalId(), log.getLogEnd().getIncarnation(), log.purgedTxid());
    return new JournalProcessStatus(
        id,
        log,
        identity,
        findDiskError(),
        progress.findNotReadyReason(runtime.getEventCounts()),
        runtime.getEventCounts(),
        TimeUnit.NANOSECONDS.toMicros(runtime.getMaxLeaseSilenceNanos()),
        TimeUnit.NANOSECONDS.toMicros(runtime.getMaxMachineSilenceNanos()),
        runtime.getLastLeaseEnd(),
        resources.getProcessStatus(coverage));
  }

  private @Nullable String findDiskError() {
    Duration pending = Duration.ofNanos(runtime.getPendingWriteNanos());
    return pending.compareTo(WRITE_TIMEOUT) >= 0
        ? "a write has not completed for %d s".formatted(pending.toSeconds())
        : runtime.getDiskError();
  }

  @Override
  public void close() throws IOException {
    isClosed = true;
    LockSupport.unpark(progressThread);
    runtime.close();
    resources.close();
  }
}
