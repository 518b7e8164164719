package io.qjfs.storagesim;

import io.qjfs.storagesim.site.SiteModel;
import io.qjfs.storagesim.site.SiteParameters;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.LongAdder;
import org.jspecify.annotations.Nullable;

/** Settings, resources and counters that all nodes of a process share. Thread-safe. */
final class SimulatorContext implements AutoCloseable {
  /** Unacknowledged changes per namespace server, over all nodes: about 400 MB. */
  private static final int MAXIMUM_PENDING_CHANGES = 16 << 20;

  final SimulatorOptions options;
  final @Nullable SiteModel site;
  final int dataPort;
  final int maximumPendingChangesPerSession;

  /** One per namespace server, so that a frozen server does not delay reports to another. */
  final List<ReportBufferPool> reportBufferPools;

  /** Encodes full reports. The buffer pools bound its queue. */
  final ExecutorService reportExecutor;

  final LongAdder fullReportCount = new LongAdder();
  final LongAdder reportedReplicaCount = new LongAdder();
  final LongAdder incrementalReportCount = new LongAdder();
  final LongAdder deletedReplicaCount = new LongAdder();
  final LongAdder transferredReplicaCount = new LongAdder();
  final LongAdder recoveredBlockCount = new LongAdder();
  final LongAdder ignoredCommandCount = new LongAdder();
  volatile int incrementalReportIntervalMillis;

  SimulatorContext(SimulatorOptions options, int dataPort, int threadCount) {
    this.options = options;
    this.dataPort = dataPort;
    SiteParameters parameters = options.site();
    site = parameters == null ? null : new SiteModel(parameters);
    maximumPendingChangesPerSession = MAXIMUM_PENDING_CHANGES / options.nodes().hostedCount();
    reportBufferPools =
        options.addresses().namespaceServers().stream().map(_ -> new ReportBufferPool()).toList();
    reportExecutor =
        Executors.newFixedThreadPool(
            threadCount, Thread.ofPlatform().name("report-encoder-", 0).daemon().factory());
  }

  @Override
  public void close() {
    reportExecutor.close();
    reportBufferPools.forEach(ReportBufferPool::close);
  }
}
