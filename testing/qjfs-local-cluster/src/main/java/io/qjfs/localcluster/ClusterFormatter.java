package io.qjfs.localcluster;

import io.qjfs.bench.generator.SiteAttributes;
import io.qjfs.cli.server.FormatCommand;
import io.qjfs.common.DataDirectory;
import io.qjfs.common.PrivateFiles;
import io.qjfs.common.config.ClusterConfig;
import io.qjfs.common.config.ServerConfig;
import io.qjfs.common.tls.CertificateAuthority;
import io.qjfs.server.ServerResources;
import java.io.IOException;
import java.net.BindException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.stream.Stream;

/** Creates a local cluster's configuration, certificates and data directories. */
final class ClusterFormatter {
  private ClusterFormatter() {}

  static void formatCluster(ClusterDirectory directory, StartOptions options)
      throws IOException, InterruptedException {
    LauncherSettings settings = options.createSettings();
    List<String> overrides = new ArrayList<>(options.topology.overrides);
    if (options.nameserviceCount > 1) {
      overrides.addFirst("storage.federation-id=" + createClusterId());
    }
    formatNameservice(directory, options, overrides);
    for (int number = 2; number <= options.nameserviceCount; number++) {
      ClusterDirectory other = directory.getNameservice(number);
      StartOptions otherOptions = options.createNameserviceOptions(number);
      Files.createDirectories(other.path());
      formatNameservice(
          other,
          otherOptions,
          Stream.concat(
                  overrides.stream(),
                  Stream.of("nameservice=" + directory.loadConfig().nameservice() + number))
              .toList());
      otherOptions.createSettings().writeFile(other.getSettingsFile());
    }
    settings.writeFile(directory.getSettingsFile());
  }

  private static String createClusterId() {
    return ClusterDirectory.CLUSTER_ID_PREFIX
        + HexFormat.of().toHexDigits(new SecureRandom().nextLong());
  }

  private static void formatNameservice(
      ClusterDirectory directory, StartOptions options, List<String> overrides)
      throws IOException, InterruptedException {
    LauncherSettings settings = options.createSettings();
    options.importOptions.checkOptions(settings);
    if (Files.exists(directory.getConfigFile())) {
      throw new IOException(
          "%s exists, but is not part of a completely formatted local cluster; use a new directory"
              .formatted(directory.getConfigFile()));
    }
    checkPortIsFree(new LocalPorts(options.basePort).getNamespaceServerPort(0));
    boolean needsGroups = settings.site() != null && settings.site().isAged();
    String yaml = createYaml(options) + (needsGroups ? SiteAttributes.formatUserGroups() : "");
    ClusterConfig config = directory.writeConfig(yaml, overrides);
    CertificateAuthority.issueClusterIdentities(config, Duration.ofDays(3650), false);
    Path nameDirectory = options.importOptions.nameDirectory;
    boolean startsEmpty = settings.site() == null && nameDirectory == null;
    for (ServerConfig server : startsEmpty ? config.getServers() : config.journalServers()) {
      FormatCommand.formatServer(config, server);
    }
    if (nameDirectory != null) {
      initializeServers(
          directory,
          config.namespaceServers(),
          "import-hdfs",
          options.importOptions.getImportArguments());
      options.importOptions.linkDataNodeDirectories(directory);
    } else if (settings.site() != null) {
      initializeServers(
          directory, config.namespaceServers(), "generate-namespace", settings.getSiteArguments());
      if (options.restoresGenerated) {
        restoreGenerated(directory, config);
      }
      if (options.linksCheckpoint) {
        linkCheckpoint(config);
      }
    }
  }

  private static void restoreGenerated(ClusterDirectory directory, ClusterConfig config)
      throws IOException, InterruptedException {
    Path backup = directory.path().resolve("backup");
    try (DataDirectory source = openDataDirectory(config, config.namespaceServers().getFirst())) {
      Files.move(ServerResources.openRepository(source, config.clusterId()).getPath(0), backup);
    }
    for (ServerConfig server : config.getServers()) {
      PrivateFiles.deleteTree(server.dataDirectory());
    }
    initializeServers(directory, config.getServers(), "restore", List.of(backup.toString()));
    Files.delete(backup);
  }

  private static void linkCheckpoint(ClusterConfig config) throws IOException {
    try (DataDirectory source = openDataDirectory(config, config.namespaceServers().getFirst())) {
      for (ServerConfig server : config.journalServers()) {
        try (DataDirectory target = openDataDirectory(config, server)) {
          ServerResources.openRepository(target, config.clusterId())
              .linkCheckpoint(ServerResources.openRepository(source, config.clusterId()), 0);
        }
      }
    }
  }

  private static DataDirectory openDataDirectory(ClusterConfig config, ServerConfig server)
      throws IOException {
    return DataDirectory.open(server.dataDirectory(), config.clusterId(), server.id());
  }

  /** Storage nodes would register with another cluster that uses the same ports. */
  private static void checkPortIsFree(int port) throws IOException {
    try {
      new ServerSocket(port, 1, InetAddress.ofLiteral(LocalTopology.HOST)).close();
    } catch (BindException e) {
      throw new IOException(
          "Cannot listen on port %d (%s); stop the other cluster, or choose another --base-port"
              .formatted(port, e.getMessage()),
          e);
    }
  }

  /** Uses a child process, because this JVM is tuned for start-up time, not for throughput. */
  private static void initializeServers(
      ClusterDirectory directory,
      List<? extends ServerConfig> servers,
      String command,
      List<String> arguments)
      throws IOException, InterruptedException {
    ProcessBuilder builder =
        new ProcessBuilder(
            BackgroundProcess.getLauncher(), command, "--config=" + directory.getConfigFile());
    builder.command().addAll(arguments);
    servers.forEach(server -> builder.command().add("--id=" + server.id()));
    int exitCode = builder.inheritIO().start().waitFor();
    if (exitCode != 0) {
      throw new IOException("qjfs %s failed: exitCode=%d".formatted(command, exitCode));
    }
  }

  private static String createYaml(StartOptions options) {
    LocalPorts ports = new LocalPorts(options.basePort);
    String clusterId = createClusterId();
    StringBuilder yaml = new StringBuilder("cluster-id: " + clusterId + "\nnamespace-servers:\n");
    for (int index = 0; index < options.topology.namespaceServerCount; index++) {
      appendServer(
          yaml,
          "ns" + (index + 1),
          ports.getNamespaceServerPort(index),
          List.of("client", "storage", "admin", "http"));
    }
    yaml.append("journal-servers:\n");
    for (int index = 0; index < options.topology.journalServerCount; index++) {
      appendServer(
          yaml,
          "jn" + (index + 1),
          ports.getJournalServerPort(index),
          List.of("journal", "admin", "http"));
    }
    return yaml
        + "journal:\n  mark-directory: "
        + ClusterDirectory.getMarkDirectory(clusterId)
        + "\n";
  }

  private static void appendServer(
      StringBuilder yaml, String id, int firstPort, List<String> portNames) {
    yaml.append(
        "- id: %s\n  host: %s\n  data-directory: %s/data\n".formatted(id, LocalTopology.HOST, id));
    for (int index = 0; index < portNames.size(); index++) {
      yaml.append("  %s-port: %d\n".formatted(portNames.get(index), firstPort + index));
    }
  }
}
