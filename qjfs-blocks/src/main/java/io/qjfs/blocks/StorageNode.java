package io.qjfs.blocks;

import java.util.Arrays;
import java.util.Objects;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicLongArray;
import org.jspecify.annotations.Nullable;

/**
 * One storage node, registered or only named by an edit. Thread-safe.
 *
 * <p>There is no list of a node's replicas. Each index entry carries a one-bit <em>mark</em>, and
 * the node counts its entries per mark. A full report flips the current mark and rewrites every
 * entry that it contains. Entries that still have the other mark afterwards were omitted: readers
 * ignore them at once, and the index scan removes them.
 */
final class StorageNode {
  /** Epoch of a standby, and of a node that no epoch has verified. */
  static final long NO_EPOCH = -1;

  enum Liveness {
    UNREGISTERED,
    LIVE,
    STALE,
    DEAD
  }

  private static final int NO_MARK = -1;

  /**
   * Two counters per node, shared by all nodes. As fields, every new block would invalidate the
   * cache line that readers of locations need.
   */
  private final AtomicLongArray entryCounts;

  private final LocationTable locationTable;
  private final int index;
  private final NodeReportState reports = new NodeReportState();
  private final HeartbeatSchedule heartbeats = new HeartbeatSchedule();
  private final DeletionQueue deletions = new DeletionQueue();
  private final RegisterCommandBackoff registerBackoff = new RegisterCommandBackoff();
  private final long key;

  private volatile int currentMark;
  private volatile int omittedMark = NO_MARK;
  private volatile Liveness liveness = Liveness.UNREGISTERED;
  private volatile @Nullable NodeLocation location;
  private volatile @Nullable NodeLocation storedLocation;
  private volatile NodeUsage usage = NodeUsage.UNKNOWN;
  private volatile long lastContactMillis;
  private volatile boolean isReplaced;

  StorageNode(int index, long key, AtomicLongArray entryCounts, LocationTable locationTable) {
    this.index = index;
    this.key = key;
    this.entryCounts = entryCounts;
    this.locationTable = locationTable;
  }

  static AtomicLongArray createEntryCounts() {
    return new AtomicLongArray(2 * (RowFormat.MAX_NODE_INDEX + 1));
  }

  int getIndex() {
    return index;
  }

  long getKey() {
    return key;
  }

  boolean isAmong(long[] nodeKeys) {
    return Arrays.stream(nodeKeys).anyMatch(nodeKey -> nodeKey == key);
  }

  NodeReportState getReports() {
    return reports;
  }

  /** Returns the ID of the current process if it provably has run since the block was opened. */
  @Nullable UUID findOpeningProcessId(BlockRecord block, StoredProcesses storedProcesses) {
    UUID processId = reports.findProcessId();
    return processId != null
            && storedProcesses.predatesOpening(key, processId, block.blockId, block.generationStamp)
        ? processId
        : null;
  }

  HeartbeatSchedule getHeartbeats() {
    return heartbeats;
  }

  DeletionQueue getDeletions() {
    return deletions;
  }

  RegisterCommandBackoff getRegisterBackoff() {
    return registerBackoff;
  }

  void setLiveness(Liveness liveness) {
    this.liveness = liveness;
    publishState();
  }

  private synchronized void publishState() {
    locationTable.updateNode(this);
  }

  /** Returns whether the node is registered and not dead. It may be stale. */
  boolean isLive() {
    Liveness current = liveness;
    return current == Liveness.LIVE || current == Liveness.STALE;
  }

  /** Returns whether the node is live and not stale. */
  boolean isResponsive() {
    return liveness == Liveness.LIVE;
  }

  /** Returns whether the node is live, but stale or due to send a full report. */
  boolean mayHaveUnreportedReplicas() {
    return isLive() && (!isResponsive() || !reports.hasReported() || reports.isReportRequired());
  }

  boolean isDead() {
    return liveness == Liveness.DEAD;
  }

  /** Omits the former identity of a node that has returned with an empty disk. */
  boolean isListedAsDead() {
    return isDead() && !isReplaced;
  }

  void setReplaced(boolean isReplaced) {
    this.isReplaced = isReplaced;
  }

  boolean hasLocation() {
    return location != null;
  }

  NodeLocation getLocation() {
    return Objects.requireNonNull(location, "The storage node has never registered");
  }

  void setLocation(NodeLocation location) {
    this.location = location;
    publishState();
  }

  /** Implements {@link BlockService#findUnstoredAddress}. */
  byte @Nullable [] findUnstoredAddress(StoredAddresses committedAddresses) {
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

  void clearStoredAddress() {
    storedLocation = null;
  }

  String getRack() {
    return getLocation().rack();
  }

  NodeUsage getUsage() {
    return usage;
  }

  void setUsage(NodeUsage usage) {
    this.usage = usage;
  }

  long getLastContactMillis() {
    return lastContactMillis;
  }

  void setLastContactMillis(long lastContactMillis) {
    this.lastContactMillis = lastContactMillis;
  }

  int getCurrentMark() {
    return currentMark;
  }

  boolean isOmittedMark(int mark) {
    return mark == omittedMark;
  }

  void addReplicas(int mark, long delta) {
    entryCounts.getAndAdd(2 * index + mark, delta);
  }

  private long getEntryCount(int mark) {
    return entryCounts.get(2 * index + mark);
  }

  long getOmittedReplicaCount() {
    int mark = omittedMark;
    return mark == NO_MARK ? 0 : getEntryCount(mark);
  }

  /** Returns the number of index entries, including omitted replicas. */
  long getEntryCount() {
    return getEntryCount(0) + getEntryCount(1);
  }

  long getReplicaCount() {
    return getEntryCount() - getOmittedReplicaCount();
  }

  /** Returns whether every index entry has the current mark. */
  boolean hasSingleMark() {
    return getEntryCount(1 - currentMark) == 0;
  }

  /**
   * Starts a full report. Returns false if entries with the other mark remain from an earlier
   * report; this report then cannot detect every omitted replica.
   */
  boolean tryFlipMark() {
    int nextMark = 1 - currentMark;
    if (!hasSingleMark()) {
      return false;
    }
    omittedMark = NO_MARK;
    publishState();
    currentMark = nextMark;
    return true;
  }

  /** Ends a full report. */
  void omitUnmarkedReplicas() {
    omittedMark = 1 - currentMark;
    publishState();
  }

  @Override
  public String toString() {
    return hasLocation() ? getLocation().getEndpoint() : Long.toHexString(key);
  }
}
