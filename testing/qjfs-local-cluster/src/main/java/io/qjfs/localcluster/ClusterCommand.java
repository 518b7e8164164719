package io.qjfs.localcluster;

import io.qjfs.common.config.ConfigException;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The {@code qjfs cluster} commands. */
@Command(
    name = "cluster",
    description = "Run a cluster of background processes on this machine.",
    footer = "%nExample:%n  qjfs cluster start --dir /tmp/cluster")
public final class ClusterCommand {
  /** The option that every subcommand takes. */
  static final class DirectoryOption {
    @Option(
        names = "--dir",
        required = true,
        paramLabel = "DIR",
        description = "Directory of the cluster.")
    private Path path = Path.of("");

    ClusterDirectory getDirectory() {
      return new ClusterDirectory(path.toAbsolutePath().normalize());
    }
  }

  @Command(
      name = "start",
      description = {
        "Start each node that is not running, and wait until an active serves requests.",
        "A new DIR is formatted. An existing one keeps its data and its servers."
      },
      footer = "%nExample:%n  qjfs cluster start --dir /tmp/cluster --generate-scale 0.001")
  void startCluster(@Mixin DirectoryOption option, @Mixin StartOptions options)
      throws IOException, InterruptedException {
    ClusterDirectory directory = option.getDirectory();
    Files.createDirectories(directory.path());
    List<List<LocalNode>> nodesByNameservice = new ArrayList<>();
    try (Closeable _ = directory.acquireLock()) {
      if (!directory.isFormatted()) {
        ClusterFormatter.formatCluster(directory, options);
      } else {
        options.addDataNodes(directory.getSettingsFile());
        updateConfigs(directory, options.topology.overrides);
      }
      List<ClusterDirectory> nameservices = directory.listNameservices();
      if (nameservices.size() > 1) {
        directory.writeClientFiles(
            nameservices.stream().map(ClusterDirectory::loadConfig).toList());
      }
      for (ClusterDirectory nameservice : nameservices) {
        nodesByNameservice.add(LocalTopology.loadNodes(nameservice));
        for (LocalNode node : nodesByNameservice.getLast()) {
          LocalTopology.startIfStopped(nameservice, node);
        }
      }
    }
    for (List<LocalNode> nodes : nodesByNameservice) {
      ClusterStartup.waitUntilServing(nodes);
      System.out.print(LocalClusterStatus.probeNodes(nodes).formatTable());
    }
    System.out.printf(
        "%nStatus page:          http://%s/%nClient configuration: %s%n",
        nodesByNameservice.getFirst().getFirst().getHttpAddress(), directory.getClientDirectory());
  }

  private static void updateConfigs(ClusterDirectory directory, List<String> overrides)
      throws IOException {
    for (ClusterDirectory nameservice : directory.listNameservices()) {
      nameservice.upgradeConfig();
      if (!overrides.isEmpty()) {
        nameservice.writeConfig(Files.readString(nameservice.getConfigFile()), overrides);
      }
    }
  }

  @Command(
      name = "status",
      description = "Print the state of each node.",
      footer = "%nExample:%n  qjfs cluster status --dir /tmp/cluster --json")
  void printStatus(
      @Mixin DirectoryOption option,
      @Option(names = "--json", description = "Print JSON.") boolean json)
      throws IOException {
    LocalClusterStatus status =
        LocalClusterStatus.probeNodes(LocalTopology.loadNodes(option.getDirectory()));
    System.out.print(json ? status.formatJson() + "\n" : status.formatTable());
  }

  @Command(
      name = "start-node",
      description = "Start one stopped node, without waiting for it to catch up.",
      footer = "%nExample:%n  qjfs cluster start-node --dir /tmp/cluster ns1")
  void startNode(
      @Mixin DirectoryOption option,
      @Parameters(paramLabel = "ID", description = "ID of the node.") String id)
      throws IOException, InterruptedException {
    ClusterDirectory directory = option.getDirectory();
    directory.checkFormatted();
    try (Closeable _ = directory.acquireLock()) {
      directory.upgradeConfig();
      boolean isRestarted = LocalTopology.tryRestartServer(directory, id);
      // Reports an invalid configuration, with which that server exits too.
      LocalNode node = findNode(LocalTopology.loadNodes(directory), id);
      System.out.println(
          isRestarted || LocalTopology.startIfStopped(directory, node)
              ? "Started " + id
              : id + " is already running");
    }
  }

  private static LocalNode findNode(List<LocalNode> nodes, String id) {
    return nodes.stream()
        .filter(candidate -> candidate.id().equals(id))
        .findFirst()
        .orElseThrow(
            () ->
                new ConfigException(
                    "No node has the ID '%s'; the cluster has %s"
                        .formatted(id, nodes.stream().map(LocalNode::id).toList())));
  }

  @Command(
      name = "stop",
      description = "Stop every node, including frozen ones. The data is kept.",
      footer = "%nExample:%n  qjfs cluster stop --dir /tmp/cluster")
  void stopCluster(@Mixin DirectoryOption option) throws IOException, InterruptedException {
    ClusterDirectory directory = option.getDirectory();
    directory.checkFormatted();
    try (Closeable _ = directory.acquireLock()) {
      // The PID files identify the nodes even if the configuration has become invalid.
      List<BackgroundProcess> processes = new ArrayList<>();
      for (ClusterDirectory nameservice : directory.listNameservices()) {
        processes.addAll(nameservice.listProcesses());
      }
      BackgroundProcess.stopProcesses(processes);
      for (ClusterDirectory nameservice : directory.listNameservices()) {
        nameservice.upgradeConfig();
        nameservice.deleteMarks();
      }
    }
  }
}
