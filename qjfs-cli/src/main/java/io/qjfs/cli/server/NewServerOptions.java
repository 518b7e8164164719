package io.qjfs.cli.server;

import io.qjfs.cli.ConfigOptions;
import io.qjfs.common.DataDirectory;
import io.qjfs.common.admin.AdminClient;
import io.qjfs.common.config.ClusterConfig;
import io.qjfs.common.config.ServerConfig;
import io.qjfs.common.tls.TlsIdentity;
import io.qjfs.journal.runtime.JournalServerRuntime;
import io.qjfs.server.monitor.ClusterReporter;
import io.qjfs.server.monitor.ServerReport;
import io.qjfs.server.status.JournalProcessStatus;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Selects the servers that {@code format} or {@code restore} initializes. */
final class NewServerOptions {
  @Mixin private ConfigOptions configOptions = new ConfigOptions();

  @Option(
      names = "--id",
      required = true,
      paramLabel = "ID",
      description = "ID of a server on this machine. Repeatable.")
  private Set<String> serverIds = new LinkedHashSet<>();

  ClusterConfig loadConfig() {
    return configOptions.loadConfig();
  }

  /** Throws if a data directory is not empty, or there is evidence that the cluster is not new. */
  List<ServerConfig> selectNewServers(ClusterConfig config) throws IOException {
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
    // A formatted journal server claims to have lost nothing, which is false for a replacement.
    AdminClient client = new AdminClient(TlsIdentity.load(config, servers.getFirst().id()));
    for (JournalProcessStatus status :
        ServerReport.getStatuses(
            new ClusterReporter(config, client).collectReport().journalServers())) {
      if (status.journal() != null && status.journal().promisedEpoch() > 0) {
        throw new IOException(
            "Cluster %s is already in use: %s has promised epoch %d. Start the server with its empty directory; it copies the data from its peers."
                .formatted(config.clusterId(), status.id(), status.journal().promisedEpoch()));
      }
    }
    return servers;
  }
}
