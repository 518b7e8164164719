package io.qjfs.blocks;

import java.util.ArrayDeque;
import java.util.BitSet;
import java.util.Objects;
import java.util.Queue;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** Progress and ordering of one node's block reports. Thread-safe unless noted. */
final class NodeReportState {

  /** A full report of which some RPCs have been applied. */
  private record PartialReport(long reportId, long leaseId, boolean isExact, BitSet rpcIndexes) {}

  final DeferredReplicas deferredReplicas = new DeferredReplicas();
  final OverdueCommands overdueCommands = new OverdueCommands();

  /** Until this service time, a client call waits for a report of this node. */
  volatile long priorityDeadlineMillis;

  private final Queue<Runnable> queuedTasks = new ArrayDeque<>(1);
  private boolean isRunning;
  private @Nullable PartialReport partialReport;
  private long leaseId;
  private long leaseEpoch = StorageNode.NO_EPOCH;
  private volatile NodeProcess process = new NodeProcess(null);
  private @Nullable UUID registeredClientId;
  private volatile @Nullable UUID processId;
  private volatile long verifiedEpoch = StorageNode.NO_EPOCH;
  private volatile int heartbeatsSinceReport;
  private long heartbeatCount;
  private volatile boolean hasReported;
  private volatile boolean hasEverReported;
  private volatile boolean isReportRequired;

  /** Acquires the exclusive right to apply this node's reports, until {@link #pollTask} ends it. */
  synchronized boolean tryAcquire() {
    boolean wasIdle = !isRunning;
    isRunning = true;
    return wasIdle;
  }

  /** Queues a task and returns the result of {@link #tryAcquire}. */
  synchronized boolean enqueueTask(Runnable task) {
    queuedTasks.add(task);
    return tryAcquire();
  }

  /** Returns the next task, or releases the exclusive right and returns null. */
  synchronized @Nullable Runnable pollTask() {
    isRunning = !queuedTasks.isEmpty();
    return queuedTasks.poll();
  }

  /** Returns whether a full report has been applied since the registration. */
  boolean hasReported() {
    return hasReported;
  }

  /** Returns whether a full report has been applied since this server started. */
  boolean hasEverReported() {
    return hasEverReported;
  }

  /**
   * Returns whether the index reflects a full report whose lease was issued in {@code epoch}. The
   * node created that report after it had stopped obeying earlier epochs.
   */
  boolean isVerifiedIn(long epoch) {
    return verifiedEpoch == epoch;
  }

  boolean isReportRequired() {
    return isReportRequired;
  }

  /** Asks for a full report ahead of the node's own schedule. */
  void requireReport() {
    isReportRequired = true;
  }

  /** Discards what earlier reports and leases proved: the node may have lost replicas since. */
  synchronized void revokeVerification() {
    verifiedEpoch = StorageNode.NO_EPOCH;
    leaseEpoch = StorageNode.NO_EPOCH;
  }

  NodeProcess getProcess() {
    return process;
  }

  /** Implements {@link BlockService#findProcessId}. */
  @Nullable UUID findProcessId() {
    return processId;
  }

  /** Changes the process ID, because the disk may return with shorter replicas. */
  synchronized void recordStorageLoss() {
    process.recordStorageLoss();
    UUID oldId = processId;
    if (oldId != null) {
      processId = new UUID(oldId.getMostSignificantBits() + 1, oldId.getLeastSignificantBits());
    }
  }

  synchronized void recordRegistration(UUID clientId) {
    if (!clientId.equals(registeredClientId)) {
      registeredClientId = clientId;
      processId = clientId;
    }
    if (!process.hasClientId(clientId)) {
      process = new NodeProcess(clientId);
    }
    revokeVerification();
    hasReported = false;
    isReportRequired = false;
  }

  synchronized void recordHeartbeat() {
    heartbeatsSinceReport = Math.min(2, heartbeatsSinceReport + 1);
    heartbeatCount++;
    if (overdueCommands.takeReportRequest()) {
      requireReport();
    }
  }

  synchronized long getHeartbeatCount() {
    return heartbeatCount;
  }

  /**
   * Returns whether the changes made during the last full report have been reported. A node sends
   * its pending incremental reports between two heartbeats.
   */
  boolean hasSentLaterChanges() {
    return heartbeatsSinceReport == 2;
  }

  synchronized void recordLease(long newLeaseId, long epoch) {
    leaseId = newLeaseId;
    leaseEpoch = epoch;
  }

  /**
   * Starts one RPC of a full report. Returns whether it is the first RPC of that report.
   *
   * @param usesMarks false if the caller proves the absence of omissions or abandons the report
   */
  synchronized boolean beginReportRpc(StorageNode node, ReportHeader header, boolean usesMarks) {
    if (header.leaseId() == 0 || header.leaseId() != leaseId) {
      // The report may be older than those already applied.
      verifiedEpoch = StorageNode.NO_EPOCH;
    }
    if (partialReport != null
        && partialReport.reportId() == header.reportId()
        && partialReport.leaseId() == header.leaseId()) {
      return false;
    }
    boolean isExact = !usesMarks || node.tryFlipMark();
    partialReport = new PartialReport(header.reportId(), header.leaseId(), isExact, new BitSet());
    isReportRequired = !isExact || (header.leaseId() != 0 && header.leaseId() != leaseId);
    return true;
  }

  /** Makes the next RPC the first of a report. */
  synchronized void abandonReport() {
    partialReport = null;
  }

  /** Ends one RPC of a full report. Returns whether the report is now complete. */
  synchronized boolean finishReportRpc(StorageNode node, ReportHeader header) {
    PartialReport report = Objects.requireNonNull(partialReport);
    report.rpcIndexes().set(header.rpcIndex());
    if (report.rpcIndexes().nextClearBit(0) < header.rpcCount()) {
      return false;
    }
    partialReport = null;
    heartbeatsSinceReport = 0;
    node.omitUnmarkedReplicas();
    if (leaseId != 0 && leaseId == header.leaseId()) {
      verifiedEpoch = report.isExact() ? leaseEpoch : StorageNode.NO_EPOCH;
      leaseId = 0;
    }
    hasReported = true;
    hasEverReported = true;
    return true;
  }
}
