package io.qjfs.cli.cluster;

import io.qjfs.common.config.ClusterConfig;
import io.qjfs.common.tls.CertificateAuthority;
import java.io.IOException;
import java.nio.file.Files;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;

/** Creates a local cluster's configuration, certificates and data directories. */
final class ClusterFormatter {
  private ClusterFormatter() {}

  static void formatCluster(ClusterDirectory directory, StartOptions options)
      throws IOException, InterruptedException {
    LauncherSettings settings = options.createSettings();
    if (Files.exists(directory.getConfigFile())) {
      throw new IOException(
          "%s exists, but is not part of a completely formatted local cluster; use a new directory"
              .formatted(directory.getConfigFile()));
    }
    ClusterConfig config = directory.writeConfig(createYaml(options), options.overrides);
    CertificateAuthority.issueClusterIdentities(config, Duration.ofDays(3650), false);
    runCommand(
        directory,
        "format",
        config.getServers().stream().map(server -> "--id=" + server.id()).toList());
    if (settings.site() != null) {
      runCommand(directory, "generate-namespace", settings.getSiteArguments());
    }
    settings.writeFile(directory.getSettingsFile());
  }

  /** Uses a child process, because this JVM is tuned for start-up time, not for throughput. */
  private static void runCommand(ClusterDirectory directory, String name, List<String> arguments)
      throws IOException, InterruptedException {
    List<String> command =
        new ArrayList<>(
            List.of(NodeProcess.getLauncher(), name, "--config=" + directory.getConfigFile()));
    command.addAll(arguments);
    int exitCode = new ProcessBuilder(command).inheritIO().start().waitFor();
    if (exitCode != 0) {
      throw new IOException("qjfs %s failed: exitCode=%d".formatted(name, exitCode));
    }
  }

  private static String createYaml(StartOptions options) {
    LocalPorts ports = new LocalPorts(options.basePort);
    String clusterId = "local-" + HexFormat.of().toHexDigits(new SecureRandom().nextLong());
    StringBuilder yaml = new StringBuilder("cluster-id: " + clusterId + "\nnamespace-servers:\n");
    for (int index = 0; index < options.namespaceServerCount; index++) {
      appendServer(
          yaml,
          "ns" + (index + 1),
          ports.getNamespaceServerPort(index),
          List.of("client", "storage", "admin", "http"));
    }
    yaml.append("journal-servers:\n");
    for (int index = 0; index < options.journalServerCount; index++) {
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
