package io.qjfs.localcluster;

import io.qjfs.cli.config.FederationFiles;
import io.qjfs.cli.config.HadoopSettings;
import io.qjfs.common.config.ClusterConfig;
import io.qjfs.common.config.ConfigException;
import io.qjfs.common.config.JournalServerConfig;
import io.qjfs.common.config.NamespaceServerConfig;
import io.qjfs.common.config.ServerConfig;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalInt;

/**
 * Derives a local cluster's processes and their arguments from its files.
 *
 * <p>Each {@code KEY=VALUE} line of the optional file {@code DIR/ID/overrides} changes the
 * configuration of that node alone, for example to route its connections through a proxy.
 */
final class LocalTopology {
  static final String HOST = "127.0.0.1";

  /** Leaves a simulator room for its files below a limit of 20,000 descriptors. */
  static final int MAX_SIMULATOR_CONNECTIONS = 12_000;

  private final ClusterDirectory directory;
  private final ClusterConfig config;
  private final LauncherSettings settings;

  private LocalTopology(ClusterDirectory directory) throws IOException {
    this.directory = directory;
    this.config = directory.loadConfig();
    this.settings = LauncherSettings.readFile(directory.getSettingsFile());
  }

  static List<LocalNode> loadNodes(ClusterDirectory directory) throws IOException {
    directory.checkFormatted();
    return new LocalTopology(directory).createNodes();
  }

  /**
   * Starts a namespace server that has run before, without waiting for the configuration to be
   * parsed. Returns false for any other node, and if the server is running.
   */
  static boolean tryRestartServer(ClusterDirectory directory, String id)
      throws IOException, InterruptedException {
    BackgroundProcess process = directory.getProcess(id);
    return id.matches("ns[0-9]+")
        && process.readPid().isPresent()
        && process.startIfStopped(getServerArguments(directory, LocalNode.NAMESPACE_ROLE, id));
  }

  /** Returns false if the node is running. A storage node first gets its Hadoop configuration. */
  static boolean startIfStopped(ClusterDirectory directory, LocalNode node)
      throws IOException, InterruptedException {
    if (List.of(LocalNode.STORAGE_ROLE, LocalNode.DATA_NODE_ROLE).contains(node.role())) {
      List<String> overrides = readOverrides(directory, node.id());
      FederationFiles.combineFiles(
              directory.listNameservices().stream()
                  .map(each -> ClusterConfig.load(each.getConfigFile(), overrides))
                  .toList(),
              HadoopSettings::createDataNodeFiles)
          .writeFiles(getHadoopDirectory(directory, node.id()));
    }
    return node.process().startIfStopped(node.arguments());
  }

  private List<LocalNode> createNodes() throws IOException {
    if (settings.simulatorCount() > 0 && config.security().findStorageKerberos().isPresent()) {
      throw new ConfigException(
          "Simulated storage nodes cannot use Kerberos; create the cluster with --data-nodes, or"
              + " pass --set security.kerberos.secure-storage=false");
    }
    List<LocalNode> nodes = new ArrayList<>();
    for (NamespaceServerConfig server : config.namespaceServers()) {
      nodes.add(createServerNode(server, LocalNode.NAMESPACE_ROLE, server.clientPort()));
    }
    for (JournalServerConfig server : config.journalServers()) {
      nodes.add(createServerNode(server, LocalNode.JOURNAL_ROLE, server.journalPort()));
    }
    for (int index = 0; index < settings.simulatorCount(); index++) {
      nodes.add(createSimulatorNode(index));
    }
    for (int index = 0; index < settings.dataNodeCount(); index++) {
      nodes.add(createDataNode(index));
    }
    return nodes;
  }

  private LocalNode createDataNode(int index) {
    String id = "dn" + (index + 1);
    int port = new LocalPorts(settings.basePort()).getDataNodePort(index);
    List<String> arguments = new ArrayList<>(List.of("data-node", "--port=" + port));
    if (settings.dataNodeMebibytes() > 0) {
      arguments.add("--capacity-mib=" + settings.dataNodeMebibytes());
    }
    arguments.addAll(getStorageArguments(id));
    return new LocalNode(
        id,
        LocalNode.DATA_NODE_ROLE,
        HOST,
        port,
        OptionalInt.of(port + 4),
        arguments,
        directory.getProcess(id));
  }

  /** Returns the arguments that DataNodes and simulators share. */
  private List<String> getStorageArguments(String id) {
    return List.of(
        "--dir=" + directory.path().resolve(id).resolve("data"),
        "--data-node-config=" + getHadoopDirectory(directory, id));
  }

  private static Path getHadoopDirectory(ClusterDirectory directory, String id) {
    return directory.path().resolve(id).resolve("hadoop-conf");
  }

  private LocalNode createServerNode(ServerConfig server, String role, int port)
      throws IOException {
    return new LocalNode(
        server.id(),
        role,
        server.host(),
        port,
        OptionalInt.of(server.httpPort()),
        getServerArguments(directory, role, server.id()),
        directory.getProcess(server.id()));
  }

  private static List<String> getServerArguments(ClusterDirectory directory, String role, String id)
      throws IOException {
    List<String> arguments =
        new ArrayList<>(
            List.of(role + "-server", "--config=" + directory.getConfigFile(), "--id=" + id));
    readOverrides(directory, id).forEach(override -> arguments.add("--set=" + override));
    return arguments;
  }

  private LocalNode createSimulatorNode(int index) {
    String id = index == 0 ? "storage" : "storage" + (index + 1);
    LocalPorts ports = new LocalPorts(settings.basePort());
    int port = ports.getSimulatorPort(index);
    int firstNodeIndex = settings.storageNodeCount() * index / settings.simulatorCount();
    int endNodeIndex = settings.storageNodeCount() * (index + 1) / settings.simulatorCount();
    List<String> arguments =
        new ArrayList<>(
            List.of(
                "storage-sim",
                "--control-address=" + HOST + ":" + port,
                "--data-port=" + (port + 1),
                "--first-node=" + firstNodeIndex,
                "--hosted-nodes=" + (endNodeIndex - firstNodeIndex)));
    arguments.addAll(settings.getSiteArguments());
    arguments.addAll(getStorageArguments(id));
    for (int peerIndex = 0; peerIndex < settings.simulatorCount(); peerIndex++) {
      if (peerIndex != index) {
        arguments.add("--peer=" + HOST + ":" + ports.getSimulatorPort(peerIndex));
      }
    }
    return new LocalNode(
        id,
        LocalNode.STORAGE_ROLE,
        HOST,
        port,
        OptionalInt.empty(),
        arguments,
        directory.getProcess(id));
  }

  private static List<String> readOverrides(ClusterDirectory directory, String id)
      throws IOException {
    Path file = directory.path().resolve(id).resolve("overrides");
    return Files.exists(file)
        ? Files.readAllLines(file).stream().filter(line -> !line.isBlank()).toList()
        : List.of();
  }
}
