package io.qjfs.storagesim;

import io.qjfs.common.config.Subnet;
import io.qjfs.protocol.client.RpcTimeouts;
import io.qjfs.storagesim.site.SiteAge;
import io.qjfs.storagesim.site.SiteParameters;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** The {@code qjfs storage-sim} command. */
@Command(
    name = "storage-sim",
    description =
        "Run simulated storage nodes, which send heartbeats and block reports but hold no data.",
    footer =
        "%nExample:%n  qjfs storage-sim --dir sim --nodes 40 --control-address localhost:8030 \\%n "
            + "   --data-node-config datanode-conf")
@SuppressWarnings("NullAway.Init") // picocli assigns the required options.
public final class StorageSimCommand implements Callable<Integer> {
  @Option(
      names = "--dir",
      required = true,
      paramLabel = "DIR",
      description = "Directory for the replica lists.")
  Path dataDirectory;

  @Option(
      names = "--data-node-config",
      paramLabel = "DIR",
      description =
          "Output directory of 'qjfs data-node-config': servers, heartbeat interval and timeouts.")
  @Nullable Path configDirectory;

  @Option(
      names = "--namespace-server",
      paramLabel = "HOST:PORT",
      converter = AddressConverter.class,
      description =
          "Instead of --data-node-config: storage port of a namespace server. Repeat for each.")
  List<InetSocketAddress> namespaceServers = new ArrayList<>();

  @Option(
      names = "--nodes",
      required = true,
      paramLabel = "N",
      description = "Number of simulated nodes in the cluster.")
  int nodeCount;

  @Option(
      names = "--control-address",
      required = true,
      paramLabel = "HOST:PORT",
      converter = AddressConverter.class,
      description = "Address for control calls from load tools. It has no authentication.")
  InetSocketAddress controlAddress;

  @Option(
      names = "--trusted-network",
      paramLabel = "CIDR",
      description =
          "Also accept control calls from this network, not only from this machine. Repeatable.")
  List<String> trustedNetworks = new ArrayList<>();

  @Option(
      names = "--data-port",
      paramLabel = "PORT",
      description = "Port that refuses data streams (default: a free port).")
  int dataPort;

  @Option(
      names = "--scale",
      paramLabel = "F",
      description = "Scale of the generated namespace whose replicas the nodes start with.")
  @Nullable Double scale;

  @Option(
      names = "--seed",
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

  @Option(names = "--empty-files", description = "The generated namespace has no blocks.")
  boolean emptyFiles;

  @Option(
      names = "--first-node",
      paramLabel = "INDEX",
      description = "First node of this process (default: 0).")
  int firstNodeIndex;

  @Option(
      names = "--hosted-nodes",
      paramLabel = "N",
      description = "Number of nodes in this process (default: all from --first-node).")
  @Nullable Integer hostedNodeCount;

  @Option(
      names = "--peer",
      paramLabel = "HOST:PORT",
      converter = AddressConverter.class,
      description =
          "Control address of another simulator process, for transfers and block recovery."
              + " Repeat for each.")
  List<InetSocketAddress> peers = new ArrayList<>();

  @Option(
      names = "--distinct-addresses",
      defaultValue = "${env:QJFS_DISTINCT_ADDRESSES:-false}",
      description =
          "Connect each node from its own loopback address. Apache HDFS needs this, because it"
              + " accepts only one node per address (default: $QJFS_DISTINCT_ADDRESSES).")
  boolean distinctAddresses;

  @Option(
      names = "--heartbeat-millis",
      paramLabel = "N",
      description = "With --namespace-server: heartbeat interval (default: 3000).")
  long heartbeatMillis = 3000;

  @Option(
      names = "--full-report-seconds",
      paramLabel = "N",
      description = "Interval between periodic full reports (default: 21600).")
  long fullReportSeconds = 21_600;

  private DataNodeSettings getNodeSettings() throws IOException {
    if (namespaceServers.isEmpty() == (configDirectory == null)) {
      throw new IllegalArgumentException("Specify either --data-node-config or --namespace-server");
    }
    return configDirectory != null
        ? DataNodeSettings.readFiles(configDirectory)
        : new DataNodeSettings(
            namespaceServers, Duration.ofMillis(heartbeatMillis), RpcTimeouts.STOCK_DEFAULTS);
  }

  @Override
  public Integer call() throws IOException, InterruptedException {
    DataNodeSettings settings = getNodeSettings();
    var options =
        new SimulatorOptions(
            dataDirectory,
            new SimulatorOptions.Addresses(
                settings.namespaceServers(),
                controlAddress,
                dataPort,
                peers,
                trustedNetworks.stream().map(Subnet::parse).toList(),
                distinctAddresses),
            new SimulatorOptions.NodeRange(
                nodeCount,
                firstNodeIndex,
                Objects.requireNonNullElse(hostedNodeCount, nodeCount - firstNodeIndex)),
            scale == null ? null : new SiteParameters(scale, seed, nodeCount, emptyFiles, siteAge),
            settings.heartbeatInterval(),
            settings.timeouts(),
            Duration.ofSeconds(fullReportSeconds));
    try (var simulator = new StorageSimulator(options)) {
      LoggerFactory.getLogger(StorageSimCommand.class)
          .info(
              "Storage simulator started: controlAddress={}, {}",
              simulator.getControlAddress(),
              options.describeReplicaLayout());
      Thread.currentThread().join();
    }
    return 0;
  }
}
