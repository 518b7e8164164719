package io.qjfs.blocks.node;

import io.qjfs.blocks.wire.ReportHeader;
import java.util.BitSet;
import java.util.Objects;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** Progress of one node's block reports. Thread-safe unless noted. */
public final class NodeReportState {

  /** A full report of which some RPCs have been received. */
  private record PartialReport(long reportId, long leaseId, BitSet rpcIndexes) {}

  public final DeferredReplicas deferredReplicas = new DeferredReplicas();

  /** Until this service time, a client call waits for a report of this node. */
  public volatile long priorityDeadlineMillis;

  private @Nullable PartialReport partialReport;
  private Runnable invalidationListener = () -> {};
  private boolean isRewriting;

  /** Whether the current report finds every omitted replica. */
  private boolean isExact;

  private long leaseId;
  private long leaseEpoch = StorageNode.NO_EPOCH;
  private volatile NodeProcess process = new NodeProcess(null);
  private @Nullable UUID registeredClientId;
  private volatile @Nullable UUID processId;
  private @Nullable ReportedProcess unconfirmedProcess;
  private long heartbeatCount;
  private volatile long verifiedEpoch = StorageNode.NO_EPOCH;
  private volatile int heartbeatsSinceReport;
  private volatile boolean hasReported;
  private volatile boolean hasEverReported;
  private volatile boolean isReportRequired;

  /** Whether only a proof needs the required report, so that the locations count as complete. */
  private boolean isReportOnlyForProof;

  private volatile boolean isRegistrationCopied;
  private volatile boolean isCopyUsable;
  private volatile boolean hasExpiredTarget;
  private boolean isLeaseAfterExpiry;

  /** {@code listener} precedes each change that no incremental report describes. Set it first. */
  void setInvalidationListener(Runnable listener) {
    invalidationListener = listener;
  }

  /** Returns whether a full report has been applied since the registration. */
  public boolean hasReported() {
    return hasReported;
  }

  public NodeProcess getProcess() {
    return process;
  }

  /** Implements {@code BlockService.findProcessId}. */
  public @Nullable UUID findProcessId() {
    return processId;
  }

  /**
   * Returns whether this server learns of the block by replaying edits that are older than the
   * node's first full report.
   */
  public boolean predatesInitialReport(long blockId) {
    return hasEverReported ? process.predatesInitialReport(blockId) : !isRegistrationCopied;
  }

  /**
   * Returns null until the registered process has sent a full report, and from {@link
   * #requireReport} or the first RPC of another until its last one has been applied.
   */
  public synchronized @Nullable ReportedProcess findReportedProcess() {
    boolean isReportPending = (isReportRequired && !isReportOnlyForProof) || partialReport != null;
    return registeredClientId != null
            && processId != null
            && process.hasReported()
            && !isReportPending
        ? new ReportedProcess(registeredClientId, processId, process)
        : null;
  }

  /**
   * Call it for a copied node's first call. The node may have restarted without the knowledge of
   * the copy's source, and have registered with this server's previous process.
   */
  synchronized void confirmCopiedProcess(UUID clientId) {
    ReportedProcess copied = unconfirmedProcess;
    if (copied == null) {
      return;
    }
    unconfirmedProcess = null;
    if (copied.clientId().equals(clientId)) {
      registeredClientId = clientId;
      processId = copied.processId();
      process = copied.process();
    } else {
      recordClientId(clientId);
      requireReport();
    }
  }

  /** Adopts the registration and the locations that another server had. */
  public synchronized void recordCopy(ReportedProcess copiedProcess) {
    unconfirmedProcess = copiedProcess;
    registeredClientId = null;
    processId = null;
    process = new NodeProcess(null);
    isRegistrationCopied = true;
    isCopyUsable = true;
  }

  /** Returns whether the node has neither registered nor sent a full report since the copy. */
  public boolean isRegistrationCopied() {
    return isRegistrationCopied;
  }

  /** Returns whether incremental reports suffice to keep the node's locations complete. */
  public boolean isTracked() {
    return isRegistrationCopied || hasReported;
  }

  /** Like {@link #isTracked}, but also true while a requested report replaces copied locations. */
  public boolean hasLocations() {
    return isCopyUsable || hasReported;
  }

  /** Returns whether a full report has been applied since this server started. */
  public boolean hasEverReported() {
    return hasEverReported;
  }

  /**
   * Returns whether the index reflects a full report whose lease was issued in {@code epoch}. The
   * node created that report after it had stopped obeying earlier epochs.
   */
  public boolean isVerifiedIn(long epoch) {
    return verifiedEpoch == epoch;
  }

  public boolean isReportRequired() {
    return isReportRequired;
  }

  /** Asks for a full report ahead of the node's own schedule. */
  public synchronized void requireReport() {
    if (!isReportRequired || isReportOnlyForProof) {
      invalidationListener.run();
    }
    isReportRequired = true;
    isReportOnlyForProof = false;
  }

  /**
   * Like {@link #requireReport}, if nothing suggests that the locations are wrong. A copy and a
   * restart keep them.
   */
  public synchronized void requireProof() {
    isReportOnlyForProof |= !isReportRequired;
    isReportRequired = true;
  }

  public synchronized void requireReportIfCopied() {
    if (isRegistrationCopied) {
      requireReport();
    }
  }

  /** Call it before the index forgets that this node was a target of a block. */
  public synchronized void recordExpiredTarget() {
    hasExpiredTarget = true;
    isLeaseAfterExpiry = false;
    // The source of a copy may not have received the report yet that this server's last process
    // did.
    requireReportIfCopied();
  }

  /** Returns whether the node may hold a replica whose report is late, and that has no entry. */
  public boolean hasExpiredTarget() {
    return hasExpiredTarget;
  }

  /** Discards what earlier reports and leases proved: the node may have lost replicas since. */
  synchronized void revokeVerification() {
    invalidationListener.run();
    verifiedEpoch = StorageNode.NO_EPOCH;
    leaseEpoch = StorageNode.NO_EPOCH;
  }

  /** The index does not record storages, so only a full report tells which replicas are lost. */
  public synchronized void recordStorageLoss() {
    process.recordStorageLoss();
    UUID oldId = processId;
    if (oldId != null) {
      // The disk may return with shorter replicas.
      processId = new UUID(oldId.getMostSignificantBits() + 1, oldId.getLeastSignificantBits());
    }
    revokeVerification();
    requireReport();
  }

  private void recordClientId(UUID clientId) {
    if (!clientId.equals(registeredClientId)) {
      registeredClientId = clientId;
      processId = clientId;
    }
    if (!process.hasClientId(clientId)) {
      process = new NodeProcess(clientId);
    }
  }

  synchronized void recordRegistration(UUID clientId) {
    isCopyUsable &= isReportRequired;
    confirmCopiedProcess(clientId);
    recordClientId(clientId);
    revokeVerification();
    isRegistrationCopied = false;
    hasReported = false;
    isReportRequired = false;
    isReportOnlyForProof = false;
  }

  public synchronized void recordHeartbeat() {
    heartbeatsSinceReport = Math.min(2, heartbeatsSinceReport + 1);
    heartbeatCount++;
  }

  public synchronized long getHeartbeatCount() {
    return heartbeatCount;
  }

  /**
   * Returns whether the changes made during the last full report have been reported. A node sends
   * its pending incremental reports between two heartbeats.
   */
  public boolean hasSentLaterChanges() {
    return heartbeatsSinceReport == 2;
  }

  public synchronized void recordLease(long newLeaseId, long epoch) {
    leaseId = newLeaseId;
    leaseEpoch = epoch;
    isLeaseAfterExpiry = true;
  }

  /** Starts one RPC of a full report. Returns whether it is the first RPC of that report. */
  public synchronized boolean beginReportRpc(ReportHeader header) {
    if (header.leaseId() == 0 || header.leaseId() != leaseId) {
      // The report may be older than those already applied.
      verifiedEpoch = StorageNode.NO_EPOCH;
    }
    if (partialReport != null
        && partialReport.reportId() == header.reportId()
        && partialReport.leaseId() == header.leaseId()) {
      return false;
    }
    isRewriting = false;
    isExact = true;
    partialReport = new PartialReport(header.reportId(), header.leaseId(), new BitSet());
    isReportRequired = header.leaseId() != 0 && header.leaseId() != leaseId;
    isReportOnlyForProof = false;
    return true;
  }

  /** Flips the node's parity, once per report. */
  public synchronized void beginRewrite(StorageNode node) {
    if (!isRewriting) {
      invalidationListener.run();
    }
    if (!isRewriting && !node.tryFlipParity()) {
      isExact = false;
      requireReport();
    }
    isRewriting = true;
  }

  /** Makes the next RPC the first of a report. */
  public synchronized void abandonReport() {
    partialReport = null;
  }

  /** Ends one RPC of a full report. Returns whether it was the last one. */
  public synchronized boolean finishReportRpc(ReportHeader header) {
    PartialReport report = Objects.requireNonNull(partialReport);
    report.rpcIndexes().set(header.rpcIndex());
    return report.rpcIndexes().nextClearBit(0) >= header.rpcCount();
  }

  public synchronized void finishReport(StorageNode node, ReportHeader header) {
    invalidationListener.run();
    partialReport = null;
    heartbeatsSinceReport = 0;
    node.omitUnreportedReplicas();
    if (leaseId != 0 && leaseId == header.leaseId()) {
      verifiedEpoch = isExact ? leaseEpoch : StorageNode.NO_EPOCH;
      hasExpiredTarget &= !isLeaseAfterExpiry;
      leaseId = 0;
    }
    hasReported = true;
    hasEverReported = true;
    isRegistrationCopied = false;
    isCopyUsable = false;
  }
}
