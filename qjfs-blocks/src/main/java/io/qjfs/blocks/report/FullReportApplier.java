package io.qjfs.blocks.report;

import static io.qjfs.blocks.index.ReplicaChecksums.RANGE_COUNT;

import io.qjfs.blocks.index.ReplicaChecksums;
import io.qjfs.blocks.node.NodeReportState;
import io.qjfs.blocks.node.StorageNode;
import io.qjfs.blocks.wire.ReplicaBatch;
import io.qjfs.blocks.wire.ReportDecoder;
import io.qjfs.blocks.wire.ReportHeader;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import org.agrona.collections.MutableLong;

/**
 * Applies full reports. A large one is collected in a {@link SortedReport} until its last RPC. Only
 * the ranges whose checksums differ from the node's are then applied. If that cannot prove that the
 * report omits no replica, every entry is rewritten instead. Callers hold the node's report lock.
 */
public final class FullReportApplier implements AutoCloseable {
  /** A block that is removed while its range is applied makes the range differ again. */
  private static final int MAX_PASS_COUNT = 3;

  private static final int MIN_ENTRY_BYTES = 8;

  private final ReplicaUpdater updater;
  private final ReplicaChecksums checksums;
  private final SortedReportPool pool;
  private final long minChecksumReplicas;
  private final Map<StorageNode, SortedReport> collectedReports = new ConcurrentHashMap<>();

  public FullReportApplier(
      ReplicaUpdater updater,
      ReplicaChecksums checksums,
      SortedReportPool pool,
      long minChecksumReplicas) {
    this.updater = updater;
    this.checksums = checksums;
    this.pool = pool;
    this.minChecksumReplicas = minChecksumReplicas;
  }

  /** Maintenance thread only. */
  void releaseIdleMemory() {
    pool.expireIdleReports();
  }

  /** Handles one RPC. Returns whether the report is now complete. */
  boolean applyRpc(
      StorageNode node, ReportHeader header, ByteBuffer request, ReportDecoder decoder) {
    NodeReportState reports = node.getReports();
    if (reports.beginReportRpc(header)) {
      discardEntries(node);
      updater.discardQueuedState(node);
      long maxEntryCount = (long) request.remaining() * header.rpcCount() / MIN_ENTRY_BYTES;
      if (Math.max(maxEntryCount, node.getEntryCount()) >= minChecksumReplicas) {
        collectedReports.put(node, pool.acquireReport());
      }
    }
    decoder.decodeFullReport(request, batch -> addBatch(node, batch));
    if (!reports.finishReportRpc(header)) {
      return false;
    }
    if (tryApplyByChecksums(node)) {
      discardEntries(node);
    } else {
      rewriteEntries(node);
    }
    reports.finishReport(node, header);
    return true;
  }

  private void addBatch(StorageNode node, ReplicaBatch batch) {
    node.getReports().getProcess().recordReplicas(batch, true);
    SortedReport report = collectedReports.get(node);
    if (report == null || !report.tryAddBatch(batch)) {
      rewriteEntries(node);
      applyBatch(node, batch);
    }
  }

  private void applyBatch(StorageNode node, ReplicaBatch batch) {
    updater.applyBatch(node, batch, true);
  }

  /** Returns whether {@link #rewriteEntries} must precede an incremental report of the node. */
  boolean hasEntries(StorageNode node) {
    return collectedReports.containsKey(node);
  }

  /** Applies the collected entries with a new parity. The rest of the report is not collected. */
  void rewriteEntries(StorageNode node) {
    node.getReports().beginRewrite(node);
    SortedReport report = collectedReports.get(node);
    if (report != null) {
      ReplicaBatch buffer = new ReplicaBatch();
      for (int rangeIndex = 0; rangeIndex < RANGE_COUNT; rangeIndex++) {
        report.readRange(rangeIndex, buffer, batch -> applyBatch(node, batch));
      }
      discardEntries(node);
    }
  }

  void discardEntries(StorageNode node) {
    SortedReport report = collectedReports.remove(node);
    if (report != null) {
      pool.releaseReport(report);
    }
  }

  /**
   * Returns true if the index now has no entry of the node other than reported replicas and valid
   * pipeline targets.
   */
  private boolean tryApplyByChecksums(StorageNode node) {
    SortedReport report = collectedReports.get(node);
    boolean isUnknownNode = node.getEntryCount() == 0 && !node.getReports().hasEverReported();
    if (report == null
        || node.isCountEstimated()
        || !node.hasSingleParity()
        || isUnknownNode
        || node.getEntryCount() < minChecksumReplicas) {
      return false;
    }
    ReplicaBatch buffer = new ReplicaBatch();
    MutableLong sum = new MutableLong();
    Consumer<ReplicaBatch> sink =
        batch -> {
          applyBatch(node, batch);
          sum.addAndGet(Arrays.stream(batch.hashes, 0, batch.count).sum());
        };
    for (int rangeIndex = 0; rangeIndex < RANGE_COUNT; rangeIndex++) {
      sum.set(report.getChecksum(rangeIndex));
      for (int pass = 0; sum.get() != checksums.getChecksum(node.getIndex(), rangeIndex); pass++) {
        if (pass == MAX_PASS_COUNT) {
          return false;
        }
        sum.set(0);
        report.readRange(rangeIndex, buffer, sink);
      }
    }
    return true;
  }

  /** No report may be running. */
  @Override
  public void close() {
    collectedReports.keySet().forEach(this::discardEntries);
    pool.close();
  }
}
