package io.qjfs.cli.server;

import io.qjfs.checkpoint.CheckpointInfo;
import io.qjfs.checkpoint.CheckpointTransfer;
import io.qjfs.cli.support.ConfigOptions;
import io.qjfs.common.DataDirectory;
import io.qjfs.common.JournalId;
import io.qjfs.common.admin.AdminClient;
import io.qjfs.common.config.ClusterConfig;
import io.qjfs.common.config.ServerConfig;
import io.qjfs.common.tls.TlsIdentity;
import io.qjfs.journal.protocol.JournalIdentity;
import io.qjfs.journal.runtime.JournalServerRuntime;
import io.qjfs.server.report.ClusterReport;
import io.qjfs.server.report.ClusterReporter;
import io.qjfs.server.report.ServerReport;
import io.qjfs.server.status.JournalProcessStatus;
import io.qjfs.server.status.NamespaceServerStatus;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Selects the servers that {@code format} or {@code restore} initializes. */
public final class NewServerOptions {
  @Mixin private ConfigOptions configOptions = new ConfigOptions();

  @Option(
      names = "--id",
      required = true,
      paramLabel = "ID",
      description = "ID of a server on this machine. Repeatable.")
  private Set<String> serverIds = new LinkedHashSet<>();

  public ClusterConfig loadConfig() {
    return configOptions.loadConfig();
  }

  /**
   * Throws if a data directory is not empty, or there is evidence that the cluster is not new.
   *
   * @param originTxid the txid of the backup, or 0 for a format
   */
  public List<ServerConfig> selectNewServers(ClusterConfig config, long originTxid)
      throws IOException {
    config.checkNewJournal();
    List<ServerConfig> servers = serverIds.stream().map(config::getServer).toList();
    for (ServerConfig server : servers) {
      DataDirectory.checkEmpty(server.dataDirectory());
      Path markFile =
          JournalServerRuntime.getMarkFile(
              config.journal().markDirectory(), config.clusterId(), server.id());
      if (Files.exists(markFile)) {
        throw new IOException(
            "Server %s has already run on this machine. After a disk replacement, start it without formatting. If the old cluster is gone for good, delete %s."
                .formatted(server.id(), markFile));
      }
    }
    AdminClient client = new AdminClient(config, TlsIdentity.load(config, servers.getFirst().id()));
    ClusterReport report = new ClusterReporter(config, client).collectReport();
    for (JournalProcessStatus status : ServerReport.getStatuses(report.journalServers())) {
      if (status.journal() != null) {
        JournalIdentity identity =
            Objects.requireNonNullElse(status.identity(), JournalIdentity.LEGACY);
        checkPeer(status.id(), identity.journalId(), status.journal().syncedTxid(), originTxid);
      } else {
        checkCheckpoints(client, config.getServer(status.id()), originTxid);
      }
    }
    for (NamespaceServerStatus status : ServerReport.getStatuses(report.namespaceServers())) {
      if (status.namespace() != null) {
        checkPeer(
            status.id(),
            status.namespace().journal().journalId(),
            status.namespace().appliedTxid(),
            originTxid);
      } else {
        checkCheckpoints(client, config.getServer(status.id()), originTxid);
      }
    }
    return servers;
  }

  /** Checks a server that is still loading, or cannot open its log. */
  private static void checkCheckpoints(AdminClient client, ServerConfig peer, long originTxid)
      throws IOException {
    for (CheckpointInfo checkpoint :
        CheckpointTransfer.getListing(client, peer.getAdminAddress()).checkpoints()) {
      checkPeer(peer.id(), checkpoint.identity().journalId(), checkpoint.txid(), originTxid);
    }
  }

  /** Servers that are not running now are compared when they connect, and keep their data. */
  private static void checkPeer(String peerId, JournalId journalId, long lastTxid, long originTxid)
      throws IOException {
    if (journalId.hasNonce()) {
      throw new IOException(
          ("The cluster is already in use: %s holds its data through txid %d. To keep that data,"
                  + " start this server with its empty directory. To abandon it, first stop every"
                  + " server.")
              .formatted(peerId, lastTxid));
    }
    if (!journalId.isCompatibleWith(
        JournalId.createUnassigned(originTxid, JournalId.UNKNOWN_DIGEST))) {
      throw new IOException(
          "%s starts from txid %d, and this server would start from txid %d. Format every server, or restore the same file on every server."
              .formatted(peerId, journalId.originTxid(), originTxid));
    }
  }
}
