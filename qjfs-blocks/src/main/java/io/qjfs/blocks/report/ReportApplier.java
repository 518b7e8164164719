package io.qjfs.blocks.report;

import io.qjfs.blocks.event.CurrentIndex;
import io.qjfs.blocks.health.LocationCoverage;
import io.qjfs.blocks.index.IndexLifecycle;
import io.qjfs.blocks.node.NodeProcess;
import io.qjfs.blocks.node.NodeRegistry;
import io.qjfs.blocks.node.NodeReportState;
import io.qjfs.blocks.node.StorageNode;
import io.qjfs.blocks.wire.ReportDecoder;
import io.qjfs.blocks.wire.ReportHeader;
import java.nio.ByteBuffer;

/**
 * Applies the reports that the {@link ReportScheduler} starts. Callers hold the node's report lock.
 */
public final class ReportApplier {
  private static final ThreadLocal<ReportDecoder> DECODERS =
      ThreadLocal.withInitial(ReportDecoder::new);

  private final NodeRegistry registry;
  private final CurrentIndex index;
  private final IndexLifecycle lifecycle;
  private final LocationCoverage coverage;
  private final ReportLeases leases;
  private final ReportWaiters waiters;
  private final ReplicaUpdater updater;
  private final FullReportApplier fullReports;

  public ReportApplier(
      NodeRegistry registry,
      CurrentIndex index,
      IndexLifecycle lifecycle,
      LocationCoverage coverage,
      ReportLeases leases,
      ReportWaiters waiters,
      ReplicaUpdater updater,
      FullReportApplier fullReports) {
    this.registry = registry;
    this.index = index;
    this.lifecycle = lifecycle;
    this.coverage = coverage;
    this.leases = leases;
    this.waiters = waiters;
    this.updater = updater;
    this.fullReports = fullReports;
  }

  /**
   * Returns whether an incremental report would first have to apply a part of a full report. Needs
   * no lock.
   */
  boolean hasCollectedEntries(StorageNode node) {
    return fullReports.hasEntries(node);
  }

  /** {@code isInline} is true on the event loop. */
  void applyIncrementalReport(StorageNode node, ByteBuffer request, boolean isInline) {
    if (fullReports.hasEntries(node)) {
      fullReports.rewriteEntries(node);
    }
    // No lease is granted during the load, so the node's first full report supersedes this one.
    if (!lifecycle.isLoaded()) {
      return;
    }
    ReportDecoder decoder = DECODERS.get();
    decoder.decodeIncrementalReport(
        request,
        batch -> {
          if (isInline) {
            index.applyChangesFor(batch);
          }
          node.getReports().getProcess().recordReplicas(batch, false);
          updater.applyBatch(node, batch, false);
          registry.getEventLog().logReplicas(node.getIndex(), batch);
          waiters.runCallbacks(batch);
        });
  }

  void applyFullReport(StorageNode node, ReportHeader header, ByteBuffer request) {
    NodeReportState reports = node.getReports();
    boolean isInitialReport = !reports.hasReported();
    NodeProcess process = reports.getProcess();
    long lastBlockId = index.getPossiblyStaleIndex().getLastBlockId();
    boolean isComplete = fullReports.applyRpc(node, header, request, DECODERS.get());
    // A DataNode sends no heartbeat while it waits for this reply.
    registry.recordContact(node);
    if (isComplete) {
      process.finishFullReport(lastBlockId);
      leases.releaseLease(node, header.leaseId());
      coverage.recordFullReport(isInitialReport);
    }
  }

  /** Needs no lock. */
  boolean hasDeferredReplicas() {
    return updater.getDeferredCount() != 0;
  }

  void applyDeferredReplicas(StorageNode node, long lastBlockId) {
    updater.applyDeferredReplicas(node, lastBlockId);
  }

  void discardQueuedState(StorageNode node) {
    node.getReports().abandonReport();
    fullReports.discardEntries(node);
    updater.discardQueuedState(node);
  }

  /** Maintenance thread only. Needs no lock. */
  void releaseIdleMemory() {
    fullReports.releaseIdleMemory();
  }
}
