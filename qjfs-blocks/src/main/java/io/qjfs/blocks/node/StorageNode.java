package io.qjfs.blocks.node;

import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicLongArray;
import org.apache.hadoop.hdfs.protocol.proto.HdfsProtos.DatanodeInfoProto;
import org.apache.hadoop.hdfs.protocol.proto.HdfsProtos.DatanodeInfoProto.AdminState;
import org.jspecify.annotations.Nullable;

/**
 * One storage node, registered or only named by an edit. Thread-safe.
 *
 * <p>There is no list of a node's replicas. Each index entry carries a one-bit <em>report
 * parity</em>, and the node counts its entries per parity. A full report flips the current parity
 * and rewrites every entry that it contains. Entries that still have the other parity afterwards
 * were omitted: readers ignore them at once, and the index scan removes them.
 */
public final class StorageNode {
  /** Epoch of a standby, and of a node that no epoch has verified. */
  public static final long NO_EPOCH = -1;

  /** The size of a node index in a row. The index 0 is unused. */
  public static final int INDEX_BITS = 14;

  public static final int MAX_INDEX = (1 << INDEX_BITS) - 1;

  public enum Liveness {
    UNREGISTERED,
    LIVE,
    STALE,
    DEAD
  }

  private static final int NO_PARITY = -1;

  /**
   * Two counters per node, shared by all nodes. As fields, every new block would invalidate the
   * cache line that readers of locations need.
   */
  private final AtomicLongArray entryCounts;

  private final LocationTable locationTable;
  private final int index;
  private final NodeReportState reports = new NodeReportState();
  private final ReportQueue reportQueue = new ReportQueue();
  private final HeartbeatSchedule heartbeats = new HeartbeatSchedule();
  private final DeletionQueue deletions = new DeletionQueue();
  private final RegisterCommandBackoff registerBackoff = new RegisterCommandBackoff();
  private final OverdueCommands overdueCommands = new OverdueCommands();

  private final NodeConnection connection = new NodeConnection();
  private final DeletionRate deletionRate = new DeletionRate();

  private final ScheduledBytes scheduledBytes = new ScheduledBytes();
  private final long key;

  private volatile int reportParity;
  private volatile int omittedParity = NO_PARITY;
  private volatile Liveness liveness = Liveness.UNREGISTERED;
  private volatile @Nullable NodeLocation location;
  private volatile @Nullable NodeLocation storedLocation;
  private volatile @Nullable FaultDomain domain;
  private volatile boolean hasAgreedDomain;
  private volatile NodeUsage usage = NodeUsage.UNKNOWN;
  private volatile long lastContactMillis;
  private volatile long lastLifelineMillis;
  private volatile long transferIdleMillis;
  private volatile AdminState adminState = AdminState.NORMAL;
  private volatile boolean isForgotten;
  private volatile boolean isSilent;
  private volatile boolean isCountEstimated;

  public StorageNode(
      int index, long key, AtomicLongArray entryCounts, LocationTable locationTable) {
    this.index = index;
    this.key = key;
    this.entryCounts = entryCounts;
    this.locationTable = locationTable;
  }

  public static AtomicLongArray createEntryCounts() {
    return new AtomicLongArray(2 * (StorageNode.MAX_INDEX + 1));
  }

  public static long[] collectKeys(List<StorageNode> nodes) {
    long[] keys = new long[nodes.size()];
    for (int i = 0; i < keys.length; i++) {
      keys[i] = nodes.get(i).getKey();
    }
    return keys;
  }

  public int getIndex() {
    return index;
  }

  public long getKey() {
    return key;
  }

  public boolean isAmong(long[] nodeKeys) {
    return Arrays.stream(nodeKeys).anyMatch(nodeKey -> nodeKey == key);
  }

  public NodeReportState getReports() {
    return reports;
  }

  public ReportQueue getReportQueue() {
    return reportQueue;
  }

  public HeartbeatSchedule getHeartbeats() {
    return heartbeats;
  }

  public NodeConnection getConnection() {
    return connection;
  }

  public DeletionRate getDeletionRate() {
    return deletionRate;
  }

  public DeletionQueue getDeletions() {
    return deletions;
  }

  public RegisterCommandBackoff getRegisterBackoff() {
    return registerBackoff;
  }

  public OverdueCommands getOverdueCommands() {
    return overdueCommands;
  }

  public void setLiveness(Liveness liveness) {
    this.liveness = liveness;
    publishState();
  }

  private synchronized void publishState() {
    locationTable.updateNode(this);
  }

  /** Returns whether the node is registered and not dead. It may be stale. */
  public boolean isLive() {
    Liveness current = liveness;
    return current == Liveness.LIVE || current == Liveness.STALE;
  }

  /** Returns whether the node is live and not stale. */
  public boolean isResponsive() {
    return liveness == Liveness.LIVE;
  }

  /**
   * Returns whether the node is responsive and has not missed two heartbeats. Clients are sent to
   * such nodes first. No other decision depends on it, so it may change long before staleness.
   */
  public boolean hasTimelyHeartbeats() {
    return isResponsive() && !isSilent;
  }

  void setSilent(boolean isSilent) {
    if (this.isSilent != isSilent) {
      this.isSilent = isSilent;
      publishState();
    }
  }

  /** Returns whether the node is live, but stale or due to send a full report. */
  public boolean mayHaveUnreportedReplicas() {
    return isLive() && (!isResponsive() || !reports.isTracked() || reports.isReportRequired());
  }

  /** Returns whether the node has registered and its replicas are not known yet. */
  public boolean isUnreported() {
    return isLive() && !reports.isTracked();
  }

  public boolean isDead() {
    return liveness == Liveness.DEAD;
  }

  /** Returns whether the node was replaced or retired, so that it is not listed as dead. */
  boolean isForgotten() {
    return isForgotten;
  }

  void setForgotten(boolean isForgotten) {
    this.isForgotten = isForgotten;
  }

  public boolean isListedAsDead() {
    return isDead() && !isForgotten;
  }

  AdminState getAdminState() {
    return adminState;
  }

  void setAdminState(AdminState adminState) {
    this.adminState = adminState;
    publishState();
  }

  /** Returns false from the start of a decommissioning or a maintenance. */
  public boolean isInService() {
    return adminState == AdminState.NORMAL;
  }

  public boolean hasMaintenanceRule() {
    AdminState state = adminState;
    return state == AdminState.ENTERING_MAINTENANCE || state == AdminState.IN_MAINTENANCE;
  }

  /** Returns whether the operator may stop the node. */
  public boolean isDrained() {
    AdminState state = adminState;
    return state == AdminState.DECOMMISSIONED || state == AdminState.IN_MAINTENANCE;
  }

  public DatanodeInfoProto.Builder buildInfo() {
    return getLocation().info().toBuilder().setAdminState(adminState);
  }

  public boolean hasLocation() {
    return location != null;
  }

  public NodeLocation getLocation() {
    return Objects.requireNonNull(location, "The storage node has never registered");
  }

  void setLocation(NodeLocation location) {
    this.location = location;
    publishState();
  }

  /** Implements {@code BlockService.findUnstoredAddress}. */
  public byte @Nullable [] findUnstoredAddress(StoredAddresses committedAddresses) {
    NodeLocation current = location;
    if (current == null || Objects.equals(current, storedLocation)) {
      return null;
    }
    if (!Arrays.equals(current.encodedInfo(), committedAddresses.findAddress(key))) {
      return current.encodedInfo();
    }
    storedLocation = current;
    return null;
  }

  public void clearStoredAddress() {
    storedLocation = null;
  }

  public FaultDomain getDomain() {
    return Objects.requireNonNull(domain, "The storage node has never registered");
  }

  /** Returns whether the domain is journaled, or the cluster journals none yet. */
  public boolean hasAgreedDomain() {
    return hasAgreedDomain;
  }

  /** Takes the domain from {@code roster}, and otherwise from {@code configuredRack}. */
  void resolveDomain(NodeRoster roster, String configuredRack) {
    NodeRoster.KnownNode known = roster.knownNodes().get(key);
    FaultDomain resolved =
        FaultDomain.parseLocation(known == null ? configuredRack : known.info().getLocation());
    // Without a roster, a server of release 0.3.0 may take over, whose rules know no zone.
    domain = roster.isJournaled() ? resolved : resolved.removeZone();
    hasAgreedDomain = known != null || !roster.isJournaled();
  }

  public ScheduledBytes getScheduledBytes() {
    return scheduledBytes;
  }

  public NodeUsage getUsage() {
    return usage;
  }

  public void setUsage(NodeUsage usage) {
    this.usage = usage;
    scheduledBytes.recordHeartbeat();
  }

  public long getLastContactMillis() {
    return lastContactMillis;
  }

  void setLastContactMillis(long lastContactMillis) {
    this.lastContactMillis = lastContactMillis;
  }

  long getLastLifelineMillis() {
    return lastLifelineMillis;
  }

  public void setLastLifelineMillis(long lastLifelineMillis) {
    this.lastLifelineMillis = lastLifelineMillis;
  }

  /** Returns the time of the last heartbeat without a running transfer. */
  public long getTransferIdleMillis() {
    return transferIdleMillis;
  }

  public void setTransferIdleMillis(long transferIdleMillis) {
    this.transferIdleMillis = transferIdleMillis;
  }

  public int getReportParity() {
    return reportParity;
  }

  public boolean isOmittedParity(int reportParity) {
    return reportParity == omittedParity;
  }

  public void addReplicas(int reportParity, long delta) {
    entryCounts.getAndAdd(2 * index + reportParity, delta);
  }

  private long getEntryCount(int reportParity) {
    return entryCounts.get(2 * index + reportParity);
  }

  public long getOmittedReplicaCount() {
    int reportParity = omittedParity;
    return reportParity == NO_PARITY ? 0 : getEntryCount(reportParity);
  }

  /** Returns the number of index entries, including omitted replicas. */
  public long getEntryCount() {
    return getEntryCount(0) + getEntryCount(1);
  }

  public long getReplicaCount() {
    return getEntryCount() - getOmittedReplicaCount();
  }

  /** Returns whether the count of parity 0 and the checksums await a recount of retained rows. */
  public boolean isCountEstimated() {
    return isCountEstimated;
  }

  public void setCountEstimated(boolean isCountEstimated) {
    this.isCountEstimated = isCountEstimated;
  }

  /** Returns whether every index entry is known to have the current parity. */
  public boolean hasSingleParity() {
    int otherParity = 1 - reportParity;
    return !(isCountEstimated && otherParity == 0) && getEntryCount(otherParity) == 0;
  }

  /**
   * Starts a full report. Returns false if entries with the other parity remain from an earlier
   * report; this report then cannot detect every omitted replica.
   */
  boolean tryFlipParity() {
    int nextParity = 1 - reportParity;
    if (!hasSingleParity()) {
      return false;
    }
    omittedParity = NO_PARITY;
    publishState();
    reportParity = nextParity;
    return true;
  }

  /** Ends a full report. */
  void omitUnreportedReplicas() {
    omittedParity = 1 - reportParity;
    publishState();
  }

  @Override
  public String toString() {
    return hasLocation() ? getLocation().getEndpoint() : Long.toHexString(key);
  }
}
