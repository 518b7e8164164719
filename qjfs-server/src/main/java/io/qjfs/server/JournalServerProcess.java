package io.qjfs.server;

import io.qjfs.common.DataDirectory;
import io.qjfs.common.JournalId;
import io.qjfs.common.config.ClusterConfig;
import io.qjfs.common.config.JournalServerConfig;
import io.qjfs.journal.JournalMember;
import io.qjfs.journal.JournalOptions;
import io.qjfs.journal.protocol.JournalIdentity;
import io.qjfs.journal.runtime.JournalFormatter;
import io.qjfs.journal.runtime.JournalServerRuntime;
import io.qjfs.journal.storage.PersistentState;
import io.qjfs.server.runtime.FatalErrors;
import io.qjfs.server.status.AdminApi;
import io.qjfs.server.status.JournalProcessStatus;
import java.io.IOException;

/** A journal server with its admin port and its repository of checkpoint copies. */
public final class JournalServerProcess implements AutoCloseable {
  /** Subdirectory of the data directory that holds the segments. */
  public static final String JOURNAL_DIRECTORY = "journal";

  private final String id;
  private final ServerResources resources;
  private final JournalServerRuntime runtime;

  private JournalServerProcess(ClusterConfig config, JournalServerConfig server)
      throws IOException {
    id = server.id();
    resources = ServerResources.open(config, server);
    try {
      runtime =
          JournalServerRuntime.start(
              new JournalMember(
                  config.clusterId(),
                  id,
                  config.journalServers().stream().map(JournalServerConfig::id).toList()),
              server.getBindAddress(server.journalPort()),
              server.dataDirectory().resolve(JOURNAL_DIRECTORY),
              config.journal().markDirectory(),
              resources.identity().newNettyServerContext(),
              JournalOptions.fromConfig(config.journal()),
              FatalErrors::handleFailure);
    } catch (IOException e) {
      resources.close();
      throw e;
    }
    resources.checkpoints().transfer().setJournalFilter(this::belongsToJournal);
    resources.adminServer().addHandler(AdminApi.STATUS_PATH, this::getStatus);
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
    try (DataDirectory directory =
        DataDirectory.format(config.getJournalServer(id).dataDirectory(), config.clusterId(), id)) {
      JournalFormatter.format(
          directory.getPath().resolve(JOURNAL_DIRECTORY), config.clusterId(), state);
    }
  }

  public static JournalServerProcess start(ClusterConfig config, String id) throws IOException {
    return new JournalServerProcess(config, config.getJournalServer(id));
  }

  /** A log that cannot be opened has no known identity, and its server still stores checkpoints. */
  private boolean belongsToJournal(JournalId journalId) {
    JournalIdentity identity = runtime.getIdentity();
    return identity == null || identity.journalId().isCompatibleWith(journalId);
  }

  public JournalProcessStatus getStatus() {
    return new JournalProcessStatus(
        id,
        runtime.getStatus(),
        runtime.getIdentity(),
        runtime.getDiskError(),
        runtime.getEventCounts(),
        runtime.getLeaseSilences(),
        runtime.getLastLeaseEnd(),
        resources.getProcessStatus());
  }

  @Override
  public void close() throws IOException {
    runtime.close();
    resources.close();
  }
}
