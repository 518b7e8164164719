package io.qjfs.localcluster;

import io.qjfs.common.config.ConfigException;
import io.qjfs.harness.TopologyOptions;
import io.qjfs.storagesim.site.SiteAge;
import io.qjfs.storagesim.site.SiteParameters;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/**
 * The options of {@code qjfs cluster start}. Only {@code --set} and {@code --data-nodes} affect an
 * existing cluster.
 */
final class StartOptions {
  @Option(
      names = "--base-port",
      paramLabel = "P",
      description = "Use the ports P to P+99 (default: 9000).")
  int basePort = 9000;

  @Mixin TopologyOptions topology = new TopologyOptions();
  @Mixin ImportOptions importOptions = new ImportOptions();

  @Option(
      names = "--storage-nodes",
      paramLabel = "N",
      description =
          "Number of simulated storage nodes (default: 4,000 times the scale, at least 8).")
  @Nullable Integer storageNodeCount;

  @Option(
      names = "--data-nodes",
      paramLabel = "N",
      description =
          "Run N Apache DataNodes, which store file data, instead of simulated nodes. A higher N"
              + " adds nodes to an existing cluster.")
  int dataNodeCount;

  @Option(
      names = "--data-node-mib",
      paramLabel = "N",
      description = "Capacity of each DataNode in MiB (default: that of the disk).")
  int dataNodeMebibytes;

  @Option(
      names = "--nameservices",
      paramLabel = "N",
      description =
          "Let N nameservices share the DataNodes. Number K is the cluster in DIR/nameserviceK,"
              + " with the next 100 ports (default: 1).")
  int nameserviceCount = 1;

  @Option(
      names = "--generate-scale",
      paramLabel = "F",
      description = "Start with a generated namespace; 1 is 400 million inodes.")
  double scale;

  @Option(
      names = "--generate-seed",
      paramLabel = "N",
      description = "Seed of the generated namespace (default: 1).")
  long seed = 1;

  @Option(
      names = "--site",
      paramLabel = "AGE",
      description =
          "Variant of the generated namespace: aged, imported, zoned, striped or fresh (default:"
              + " aged).")
  SiteAge siteAge = SiteAge.AGED;

  @Option(names = "--generate-empty-files", description = "Generate files without blocks.")
  boolean emptyFiles;

  @Option(
      names = "--link-checkpoint",
      description =
          "Give the journal servers hard links to the generated checkpoint, instead of copies.")
  boolean linksCheckpoint;

  @Option(
      names = "--restore-generated",
      description = "Restore the cluster from the generated checkpoint, as from a backup.")
  boolean restoresGenerated;

  /** Validates the options and returns those that the configuration file does not hold. */
  LauncherSettings createSettings() {
    int nodeCount =
        Objects.requireNonNullElse(
            storageNodeCount,
            dataNodeCount > 0 ? 0 : SiteParameters.getDefaultNodeCount(scale, siteAge));
    checkRange("--data-nodes", dataNodeCount, 0, LocalPorts.MAX_DATA_NODES);
    checkRange("--data-node-mib", dataNodeMebibytes, 0, Integer.MAX_VALUE);
    if (dataNodeCount > 0 && (nodeCount > 0 || scale > 0)) {
      throw new ConfigException(
          "--data-nodes cannot be combined with --storage-nodes or --generate-scale");
    }
    if ((linksCheckpoint || restoresGenerated) && scale == 0) {
      throw new ConfigException("--link-checkpoint and --restore-generated need --generate-scale");
    }
    checkRange("--nameservices", nameserviceCount, 1, LocalPorts.MAX_NAMESERVICES);
    if (nameserviceCount > 1 && (dataNodeCount == 0 || importOptions.nameDirectory != null)) {
      throw new ConfigException("--nameservices needs --data-nodes, and cannot import");
    }
    checkRange("--base-port", basePort, 1, 65_536 - nameserviceCount * LocalPorts.PORT_COUNT);
    checkRange("--journal-servers", topology.journalServerCount, 1, LocalPorts.MAX_JOURNAL_SERVERS);
    checkRange(
        "--namespace-servers", topology.namespaceServerCount, 1, LocalPorts.MAX_NAMESPACE_SERVERS);
    int nodesPerProcess = LocalTopology.MAX_SIMULATOR_CONNECTIONS / topology.namespaceServerCount;
    checkRange("--storage-nodes", nodeCount, 0, nodesPerProcess * LocalPorts.MAX_SIMULATORS);
    if (topology.journalServerCount % 2 == 0) {
      throw new ConfigException("--journal-servers must be odd: " + topology.journalServerCount);
    }
    return new LauncherSettings(
        basePort,
        nodeCount,
        Math.ceilDiv(nodeCount, nodesPerProcess),
        dataNodeCount,
        dataNodeMebibytes,
        scale == 0 ? null : new SiteParameters(scale, seed, nodeCount, emptyFiles, siteAge));
  }

  /** Stores a higher {@code --data-nodes} in the settings of an existing cluster. */
  void addDataNodes(Path settingsFile) throws IOException {
    LauncherSettings settings = LauncherSettings.readFile(settingsFile);
    if (dataNodeCount <= settings.dataNodeCount()) {
      return;
    }
    checkRange("--data-nodes", dataNodeCount, 0, LocalPorts.MAX_DATA_NODES);
    if (settings.storageNodeCount() > 0) {
      throw new ConfigException("--data-nodes cannot be added to simulated storage nodes");
    }
    settings.withDataNodeCount(dataNodeCount).writeFile(settingsFile);
  }

  /** Returns the options of another nameservice. The first has {@code number} 1. */
  StartOptions createNameserviceOptions(int number) {
    var options = new StartOptions();
    options.basePort = basePort + (number - 1) * LocalPorts.PORT_COUNT;
    options.topology = topology;
    options.storageNodeCount = 0;
    return options;
  }

  private static void checkRange(String option, int value, int minimum, int maximum) {
    if (value < minimum || value > maximum) {
      throw new ConfigException(
          "%s must be between %d and %d: %d".formatted(option, minimum, maximum, value));
    }
  }
}
