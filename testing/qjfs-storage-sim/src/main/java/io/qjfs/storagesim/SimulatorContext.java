package io.qjfs.storagesim;

import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.qjfs.common.ThreadScheduling;
import io.qjfs.common.net.Transport;
import io.qjfs.protocol.client.RpcClient;
import io.qjfs.storagesim.site.NodeTopology;
import io.qjfs.storagesim.site.SiteModel;
import io.qjfs.storagesim.site.SiteParameters;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.LongAdder;
import org.jspecify.annotations.Nullable;

/** Settings, resources and counters that all nodes of a process share. Thread-safe. */
final class SimulatorContext implements AutoCloseable {
  /** Unacknowledged changes per namespace server, over all nodes: about 400 MB. */
  private static final int MAXIMUM_PENDING_CHANGES = 16 << 20;

  final SimulatorOptions options;
  final @Nullable SiteModel site;
  final NodeTopology topology;
  final ClusterIdFile clusterIdFile;
  final StorageLayout storageLayout;
  final int dataPort;
  final int maximumPendingChangesPerSession;

  /** One per namespace server, so that a frozen server does not delay reports to another. */
  final List<ReportBufferPool> reportBufferPools;

  /** One per namespace server. */
  final List<ConnectionThrottle> connectionThrottles;

  /** Encode and send full reports. The buffer pools bound their queues. */
  private final EventLoopGroup reportLoops;

  private final List<RpcClient> reportClients = new ArrayList<>();
  private final AtomicInteger nextReportClient = new AtomicInteger();

  private final BitSet refusingNodes = new BitSet();

  final LongAdder fullReportCount = new LongAdder();
  final LongAdder reportedReplicaCount = new LongAdder();
  final LongAdder incrementalReportCount = new LongAdder();
  final LongAdder deletedReplicaCount = new LongAdder();
  final LongAdder transferredReplicaCount = new LongAdder();
  final LongAdder addedSiteReplicaCount = new LongAdder();
  final LongAdder recoveredBlockCount = new LongAdder();
  final LongAdder ignoredCommandCount = new LongAdder();
  final LongAdder lateHeartbeatCount = new LongAdder();
  volatile int incrementalReportIntervalMillis;

  SimulatorContext(SimulatorOptions options, int dataPort, int threadCount) {
    this.options = options;
    this.dataPort = dataPort;
    clusterIdFile = new ClusterIdFile(options.dataDirectory());
    SiteParameters parameters = options.site();
    site = parameters == null ? null : new SiteModel(parameters);
    topology =
        new NodeTopology(
            options.nodes().totalCount(), parameters == null ? 1 : parameters.age().getZoneCount());
    storageLayout = new StorageLayout(site);
    maximumPendingChangesPerSession = MAXIMUM_PENDING_CHANGES / options.nodes().hostedCount();
    reportBufferPools =
        options.addresses().namespaceServers().stream().map(_ -> new ReportBufferPool()).toList();
    connectionThrottles = reportBufferPools.stream().map(_ -> new ConnectionThrottle()).toList();
    reportLoops = Transport.newEventLoopGroup("full-report", threadCount);
    for (int index = 0; index < threadCount; index++) {
      EventLoop eventLoop = reportLoops.next();
      eventLoop.execute(ThreadScheduling::setBackgroundPolicy);
      reportClients.add(new RpcClient(eventLoop, options.timeouts()));
    }
  }

  synchronized void setRefusal(int nodeIndex, boolean refusesBlocks) {
    refusingNodes.set(nodeIndex, refusesBlocks);
  }

  /** Returns the bitmap of the nodes that are stopped or full. */
  synchronized byte[] encodeRefusingNodes() {
    return refusingNodes.toByteArray();
  }

  RpcClient chooseReportClient() {
    return reportClients.get(
        Math.floorMod(nextReportClient.getAndIncrement(), reportClients.size()));
  }

  @Override
  public void close() {
    Transport.shutdownGroup(reportLoops);
    reportBufferPools.forEach(ReportBufferPool::close);
  }
}
