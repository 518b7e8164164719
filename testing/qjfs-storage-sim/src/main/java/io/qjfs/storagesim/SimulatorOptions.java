package io.qjfs.storagesim;

import io.qjfs.common.config.Subnet;
import io.qjfs.protocol.client.RpcTimeouts;
import io.qjfs.storagesim.site.SiteParameters;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Settings of one simulator process. {@link StorageSimCommand} documents them.
 *
 * @param site the generated namespace whose replicas the nodes initially hold, or null
 */
public record SimulatorOptions(
    Path dataDirectory,
    Addresses addresses,
    NodeRange nodes,
    @Nullable SiteParameters site,
    Duration heartbeatInterval,
    RpcTimeouts timeouts,
    Duration fullReportInterval) {

  public SimulatorOptions {
    if (!heartbeatInterval.isPositive() || !fullReportInterval.isPositive()) {
      throw new IllegalArgumentException(
          "Intervals must be positive: heartbeatInterval=%s, fullReportInterval=%s"
              .formatted(heartbeatInterval, fullReportInterval));
    }
  }

  /** Returns the settings that must not change while the data directory is in use. */
  String describeReplicaLayout() {
    return "nodes=%s, first-node=%s, hosted-nodes=%s"
            .formatted(nodes.totalCount(), nodes.firstIndex(), nodes.hostedCount())
        + (site == null
            ? ""
            : ", scale=%s, seed=%s, empty-files=%s%s"
                .formatted(
                    site.scale(),
                    site.seed(),
                    site.emptyFiles(),
                    site.isAged() ? ", site=" + site.age() : ""));
  }

  /** The endpoints of this process and those that it connects to. Port 0 selects a free port. */
  public record Addresses(
      List<InetSocketAddress> namespaceServers,
      InetSocketAddress control,
      int dataPort,
      List<InetSocketAddress> peerControls,
      List<Subnet> trustedNetworks,
      boolean distinctSources) {
    /** Includes the control address itself, from which this process calls its own control port. */
    boolean isTrustedCaller(InetAddress caller) {
      return caller.isLoopbackAddress()
          || caller.equals(control.getAddress())
          || trustedNetworks.stream().anyMatch(network -> network.contains(caller));
    }
  }

  /**
   * The {@code hostedCount} nodes from {@code firstIndex}, of {@code totalCount} in the cluster.
   */
  public record NodeRange(int totalCount, int firstIndex, int hostedCount) {
    private static final int MAXIMUM_NODE_COUNT = 60_000;

    public NodeRange {
      if (totalCount > MAXIMUM_NODE_COUNT
          || firstIndex < 0
          || hostedCount < 1
          || hostedCount > totalCount - firstIndex) {
        throw new IllegalArgumentException(
            "Invalid node range: nodes=%d (at most %d), first-node=%d, hosted-nodes=%d"
                .formatted(totalCount, MAXIMUM_NODE_COUNT, firstIndex, hostedCount));
      }
    }

    boolean containsNode(int nodeIndex) {
      return nodeIndex >= firstIndex && nodeIndex < firstIndex + hostedCount;
    }
  }
}
