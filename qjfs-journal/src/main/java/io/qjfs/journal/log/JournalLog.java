package io.qjfs.journal.log;

import io.qjfs.common.Epochs;
import io.qjfs.journal.JournalCounters;
import io.qjfs.journal.JournalEvent;
import io.qjfs.journal.JournalOptions;
import io.qjfs.journal.protocol.Batch;
import io.qjfs.journal.protocol.BatchCache;
import io.qjfs.journal.protocol.EpochHistory;
import io.qjfs.journal.protocol.JournalIdentity;
import io.qjfs.journal.protocol.LogPosition;
import io.qjfs.journal.protocol.Membership;
import io.qjfs.journal.protocol.MembershipVersion;
import io.qjfs.journal.protocol.Supersessions;
import io.qjfs.journal.storage.LogFiles;
import io.qjfs.journal.storage.PersistentState;
import io.qjfs.journal.storage.RollbackCopies;
import io.qjfs.journal.storage.SegmentRange;
import io.qjfs.journal.storage.SegmentReader;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The promise and the log of one journal server. Changes take effect in memory at once and become
 * durable in order. Confined to the state machine's thread.
 *
 * <p>{@code purgedTxid <= finalTxid <= commitTxid <= lastTxid}. Every batch that is uncommitted or
 * unsynced stays in memory, so a batch that is unreadable here is committed and has other copies.
 */
public final class JournalLog {
  private static final Logger LOG = LoggerFactory.getLogger(JournalLog.class);

  private final JournalOptions options;
  private final JournalCounters counters;
  private final LogEnvironment.CheckpointArchiver checkpointArchiver;
  private final DiskTasks tasks;
  private final WriteQueue queue;
  private final SegmentRoller roller;
  private final SegmentReader reader;
  private final SegmentRepairer repairer;
  private final BatchCache cache = new BatchCache();
  private final NavigableSet<Long> segments;

  private @Nullable JournalIdentity identity;
  private long promisedEpoch;
  private long syncedPromisedEpoch;
  private MembershipVersion syncedMembershipVersion;
  private Supersessions supersessions;
  private boolean dataLost;
  private EpochHistory history;
  private long purgedTxid;
  private long finalTxid;
  private long commitTxid;
  private long lastTxid;
  private LogPosition syncedPosition;

  /** Incremented when segments are truncated, deleted or replaced; invalidates reads in flight. */
  private long generation;

  public JournalLog(
      LogEnvironment environment,
      LogFiles files,
      LogFiles.Recovered recovered,
      LogListener listener) {
    options = environment.options();
    counters = environment.counters();
    checkpointArchiver = environment.checkpointArchiver();
    tasks = new DiskTasks(environment.scheduler(), environment.executors(), environment.disk());
    queue =
        new WriteQueue(files, environment.executors().writer(), environment.scheduler(), listener);
    roller = new SegmentRoller(tasks, queue, options.segmentBytes());
    reader = new SegmentReader(environment.disk());
    segments = recovered.segments();

    PersistentState state = recovered.state();
    identity = state.identity();
    supersessions = state.supersessions();
    dataLost = state.dataLost();
    history = state.history();
    purgedTxid = state.purgedTxid();
    finalTxid = state.finalTxid();
    commitTxid = finalTxid;
    lastTxid = finalTxid;
    for (Batch batch : recovered.batches()) {
      addToMemory(batch);
    }
    syncedPosition = history.getPositionAt(lastTxid);
    // The log is ahead of the promise if the newer state file was damaged.
    promisedEpoch = Math.max(state.promisedEpoch(), syncedPosition.epoch());
    syncedPromisedEpoch = promisedEpoch;
    syncedMembershipVersion = supersessions.membership().version();
    repairer = new SegmentRepairer(this, tasks, options, counters);
  }

  /** Raises the promise; {@code onDurable} runs once it and all accepted batches are synced. */
  public void promiseEpoch(long epoch, Runnable onDurable) {
    if (epoch == promisedEpoch) {
      queue.submitWrite(_ -> {}, onDurable);
    } else {
      promisedEpoch = epoch;
      supersessions = supersessions.withIncarnation(Epochs.getIncarnation(epoch));
      persistState(onDurable);
    }
  }

  /**
   * Persists a writer's supersessions in both state files. Must follow the truncation to a prefix
   * of its log, or an abandoned log would appear to supersede the current one.
   */
  public void adoptSupersessions(Supersessions writer, Runnable onDurable) {
    // The writer knows every completed admission of its lineage.
    var adopted =
        new Supersessions(
            supersessions.mergeWith(writer).incarnations(),
            writer.admissions(),
            supersessions.upgradeNonce(),
            supersessions.membership().selectNewer(writer.membership()));
    setSupersessions(adopted, onDurable);
  }

  /** Persists the upgrade nonce in both state files. */
  public void setUpgradeNonce(long nonce, Runnable onDurable) {
    setSupersessions(supersessions.withUpgradeNonce(nonce), onDurable);
  }

  private void setSupersessions(Supersessions adopted, Runnable onDurable) {
    if (!adopted.equals(supersessions)) {
      supersessions = adopted;
      refreshState();
      refreshState();
    }
    queue.submitWrite(_ -> {}, onDurable);
  }

  /** Persists the identity in both state files, so that damage to one cannot remove it. */
  public void setIdentity(@Nullable JournalIdentity newIdentity) {
    identity = newIdentity;
    refreshState();
    refreshState();
  }

  /** Persists the {@code dataLost} flag. */
  public void setDataLost(boolean lost, Runnable onDurable) {
    dataLost = lost;
    persistState(onDurable);
  }

  /** Appends the batch that starts after {@link #getLastTxid}. */
  public void appendBatch(Batch batch) {
    if (roller.reserveSpace(batch)) {
      segments.add(batch.getFirstTxid());
    }
    addToMemory(batch);
    queue.submitWrite(files -> files.appendBatch(batch), () -> handleBatchSynced(batch));
  }

  private void addToMemory(Batch batch) {
    if (batch.getFirstTxid() != lastTxid + 1) {
      throw new IllegalStateException("Non-contiguous %s: lastTxid=%d".formatted(batch, lastTxid));
    }
    history = history.withBatch(batch);
    lastTxid = batch.getLastTxid();
    cache.addBatch(batch);
  }

  private void handleBatchSynced(Batch batch) {
    syncedPosition = new LogPosition(batch.getEpoch(), batch.getLastTxid());
    finalizeSegments();
  }

  /** Removes the uncommitted batches after {@code txid}. All batches must be synced. */
  public void truncateAfter(long txid) {
    if (txid < commitTxid || syncedPosition.txid() != lastTxid) {
      throw new IllegalStateException(
          "Invalid truncation: txid=%d, commitTxid=%d, syncedPosition=%s, lastTxid=%d"
              .formatted(txid, commitTxid, syncedPosition, lastTxid));
    }
    counters.countEvent(JournalEvent.SUFFIX_TRUNCATED);
    generation++;
    lastTxid = txid;
    history = history.selectRange(purgedTxid, txid);
    syncedPosition = history.getPositionAt(txid);
    cache.truncateAfter(txid);
    roller.sealSegment();
    List<Long> removed = List.copyOf(segments.tailSet(txid, false));
    if (!removed.isEmpty()) {
      removed.forEach(segments::remove);
      queue.submitWrite(files -> files.deleteSegments(removed), () -> {});
    }
    if (txid > purgedTxid && !removed.contains(txid + 1)) {
      long segmentTxid = segments.last();
      queue.submitWrite(files -> files.truncateSegment(segmentTxid, txid), () -> {});
    }
  }

  /**
   * Removes the batches after {@code end}, committed or not, and keeps a copy of them. All batches
   * must be synced, and {@code end} must be in the log or be {@link LogPosition#ORIGIN}.
   */
  public void rollBackTo(LogPosition end) {
    long txid = end.txid();
    LOG.warn(
        "Rolling back the log, with a copy in {}{}-*: txid={}, commitTxid={}, lastTxid={}",
        RollbackCopies.NAME_PREFIX,
        promisedEpoch,
        txid,
        commitTxid,
        lastTxid);
    counters.countEvent(JournalEvent.LOG_ROLLED_BACK);
    boolean becomesEmpty = txid <= purgedTxid;
    NavigableSet<Long> affected =
        new TreeSet<>(
            becomesEmpty ? segments : segments.tailSet(getSegmentRange(txid + 1).segmentTxid()));
    long epoch = promisedEpoch;
    queue.submitWrite(
        files -> files.saveSegments(affected, becomesEmpty ? 0 : txid, epoch), () -> {});
    repairer.handlePurge(List.copyOf(becomesEmpty ? segments : segments.tailSet(txid, false)));
    if (becomesEmpty) {
      // A purged segment whose deletion failed would be above the lowered purge point.
      queue.submitWrite(files -> files.deleteSegmentsExcept(affected), () -> {});
      segments.clear();
      purgedTxid = txid;
      history = EpochHistory.startAt(end);
    }
    commitTxid = Math.min(commitTxid, txid);
    finalTxid = Math.min(finalTxid, txid);
    persistState(() -> {});
    if (becomesEmpty) {
      queue.submitWrite(files -> files.deleteSegments(affected), () -> {});
    }
    truncateAfter(txid);
  }

  /** Sets aside this server's checkpoints, before any later change becomes durable. */
  public void archiveCheckpoints() {
    long epoch = promisedEpoch;
    queue.submitWrite(_ -> checkpointArchiver.archiveCheckpoints(epoch), () -> {});
  }

  /** Runs {@code task} once the background operations submitted so far have ended. */
  public void runAfterMaintenance(Runnable task) {
    tasks.submitMaintenance(_ -> {}, task, _ -> {});
  }

  /** Records the commit txid of a writer whose log contains this one. */
  public void advanceCommit(long announcedTxid) {
    long txid = Math.min(announcedTxid, lastTxid);
    if (txid > commitTxid) {
      commitTxid = txid;
      finalizeSegments();
    }
  }

  /** Marks the sealed segments that are committed and synced as final, and trims the cache. */
  private void finalizeSegments() {
    long stableTxid = Math.min(commitTxid, syncedPosition.txid());
    cache.evictThrough(stableTxid, options.cacheBytes());
    long boundaryTxid = findSegmentBoundary(stableTxid);
    if (boundaryTxid > finalTxid) {
      finalTxid = boundaryTxid;
      persistState(() -> {});
    }
  }

  /** Returns the highest txid at or below {@code txid} at which a sealed segment ends. */
  private long findSegmentBoundary(long txid) {
    if (txid == lastTxid && !roller.isSegmentOpen()) {
      return txid;
    }
    Long nextSegmentTxid = segments.floor(txid + 1);
    return nextSegmentTxid == null ? 0 : nextSegmentTxid - 1;
  }

  /** Deletes the final segments that end at or before {@code txid}. */
  public void purgeSegments(long txid) {
    long boundaryTxid = findSegmentBoundary(Math.min(txid, finalTxid));
    if (boundaryTxid > purgedTxid) {
      counters.countEvent(JournalEvent.SEGMENTS_PURGED);
      movePurgePoint(boundaryTxid, () -> {});
    }
  }

  /** Adopts a peer's purge point. A log that ends before it continues from there, empty. */
  public void skipTo(LogPosition purgePoint) {
    long txid = purgePoint.txid();
    if (txid > lastTxid) {
      counters.countEvent(JournalEvent.RESUMED_FROM_PURGE_POINT);
      history = EpochHistory.startAt(purgePoint);
      finalTxid = txid;
      commitTxid = txid;
      lastTxid = txid;
      roller.sealSegment();
      movePurgePoint(txid, () -> syncedPosition = purgePoint);
    } else if (Math.min(txid, finalTxid) > purgedTxid) {
      movePurgePoint(Math.min(txid, finalTxid), () -> {});
    }
  }

  /**
   * Undoes any purge beyond {@code txid}. The missing batches are repaired like a damaged segment.
   *
   * @param writerHistory that of a log which contains this one
   */
  public void lowerPurgePoint(long txid, EpochHistory writerHistory) {
    if (txid >= purgedTxid) {
      return;
    }
    generation++;
    purgedTxid = txid;
    history = writerHistory.selectRange(txid, lastTxid);
    Set<Long> retained = Set.copyOf(segments);
    queue.submitWrite(files -> files.deleteSegmentsExcept(retained), () -> {});
    if (segments.floor(txid + 1) == null) {
      segments.add(txid + 1);
    }
    repairer.handlePurge(List.of());
    // The read reports the damage. An earlier repair would race with the deletion.
    persistState(() -> readBatches(txid, finalTxid, 1, _ -> {}));
  }

  private void movePurgePoint(long txid, Runnable onDurable) {
    List<Long> removed = new ArrayList<>();
    while (!segments.isEmpty() && getSegmentRange(segments.first()).lastTxid() <= txid) {
      removed.add(segments.removeFirst());
    }
    generation++;
    purgedTxid = txid;
    history = history.selectRange(txid, lastTxid);
    cache.evictThrough(txid, 0);
    repairer.handlePurge(removed);
    persistState(
        () -> {
          onDurable.run();
          removed.forEach(this::deleteSegmentFile);
        });
  }

  private void deleteSegmentFile(long segmentTxid) {
    tasks.submitMaintenance(
        maintenance -> maintenance.deleteSegment(segmentTxid),
        () -> {},
        cause -> LOG.warn("Cannot delete a purged journal segment: {}", cause.toString()));
  }

  /** Writes the state again, so that damage to an idle server's state file does not persist. */
  void refreshState() {
    persistState(() -> {});
  }

  private void persistState(Runnable onDurable) {
    EpochHistory finalHistory = history.selectRange(purgedTxid, finalTxid);
    var state =
        new PersistentState(
            identity, promisedEpoch, dataLost, purgedTxid, finalTxid, finalHistory, supersessions);
    queue.submitWrite(
        files -> files.writeState(state),
        () -> {
          syncedPromisedEpoch = state.promisedEpoch();
          syncedMembershipVersion = state.supersessions().membership().version();
          onDurable.run();
        });
  }

  /**
   * Passes about {@code maxBytes} of the batches after {@code afterTxid} through {@code limitTxid}
   * to {@code onRead}: at once from memory, or later from disk. The list is empty if the first
   * batch is absent, purged or damaged.
   */
  public void readBatches(
      long afterTxid, long limitTxid, int maxBytes, Consumer<List<Batch>> onRead) {
    if (afterTxid < purgedTxid || afterTxid >= Math.min(limitTxid, lastTxid)) {
      onRead.accept(List.of());
      return;
    }
    List<Batch> batches = new ArrayList<>();
    long sizeBytes = 0;
    Batch batch = cache.findBatch(afterTxid + 1);
    while (batch != null && batch.getLastTxid() <= limitTxid && sizeBytes < maxBytes) {
      batches.add(batch);
      sizeBytes += batch.getSizeBytes();
      batch = cache.findBatch(batch.getLastTxid() + 1);
    }
    if (batches.isEmpty()) {
      readFromDisk(afterTxid, limitTxid, maxBytes, onRead);
    } else {
      onRead.accept(batches);
    }
  }

  private void readFromDisk(
      long afterTxid, long limitTxid, int maxBytes, Consumer<List<Batch>> onRead) {
    SegmentRange segment = getSegmentRange(afterTxid + 1);
    long stableTxid = Math.min(commitTxid, syncedPosition.txid());
    long rangeEndTxid = Math.min(Math.min(limitTxid, stableTxid), segment.lastTxid());
    var range = new SegmentRange(segment.segmentTxid(), afterTxid, rangeEndTxid);
    long readGeneration = generation;
    tasks.submitRead(
        () -> reader.readBatches(range, maxBytes, readGeneration),
        onRead,
        cause -> {
          if (readGeneration == generation) {
            repairer.reportDamage(range, cause);
            onRead.accept(List.of());
          } else {
            readBatches(afterTxid, limitTxid, maxBytes, onRead);
          }
        });
  }

  /** Returns the unpurged range of the segment that is responsible for {@code txid}. */
  SegmentRange getSegmentRange(long txid) {
    long segmentTxid = Objects.requireNonNull(segments.floor(txid), "No segment for txid");
    Long nextSegmentTxid = segments.higher(segmentTxid);
    long endTxid = nextSegmentTxid == null ? lastTxid : nextSegmentTxid - 1;
    return new SegmentRange(segmentTxid, Math.max(segmentTxid - 1, purgedTxid), endTxid);
  }

  /** Stops appending to a damaged segment, so that it becomes final and can be replaced. */
  void sealSegment(long segmentTxid) {
    if (segmentTxid == segments.last()) {
      roller.sealSegment();
      finalizeSegments();
    }
  }

  /** Records that a segment file was replaced; if it is shorter, its remainder is a new segment. */
  void handleSegmentReplaced(SegmentRange segment, long replacedThroughTxid) {
    generation++;
    if (replacedThroughTxid < segment.lastTxid()) {
      segments.add(replacedThroughTxid + 1);
    }
  }

  /** Abandons this log after a disk failure. */
  public void cancelTasks() {
    tasks.cancelCompletions();
  }

  /** Returns whether the log holds the record at {@code position}, or is purged beyond it. */
  public boolean containsPosition(LogPosition position) {
    long txid = position.txid();
    return txid < purgedTxid || (txid <= lastTxid && history.getPositionAt(txid).equals(position));
  }

  /** Returns whether the log is synced, and has only epoch-start records that are not committed. */
  public boolean hasOnlyUncommittedEpochStarts() {
    return commitTxid == purgedTxid
        && syncedPosition.txid() == lastTxid
        && lastTxid - purgedTxid == history.entries().size() - 1;
  }

  long getGeneration() {
    return generation;
  }

  long getFinalTxid() {
    return finalTxid;
  }

  public SegmentRepairer getRepairer() {
    return repairer;
  }

  /** Returns the identity of the first writer, or null if there has been none. */
  public @Nullable JournalIdentity getIdentity() {
    return identity;
  }

  public Supersessions getSupersessions() {
    return supersessions;
  }

  public long getPromisedEpoch() {
    return promisedEpoch;
  }

  public long getSyncedPromisedEpoch() {
    return syncedPromisedEpoch;
  }

  public Membership getMembership() {
    return supersessions.membership();
  }

  public MembershipVersion getSyncedMembershipVersion() {
    return syncedMembershipVersion;
  }

  public boolean isDataLost() {
    return dataLost;
  }

  public EpochHistory getHistory() {
    return history;
  }

  public long getPurgedTxid() {
    return purgedTxid;
  }

  public long getCommitTxid() {
    return commitTxid;
  }

  public long getLastTxid() {
    return lastTxid;
  }

  public LogPosition getSyncedPosition() {
    return syncedPosition;
  }

  /** Assumes that {@code error}, of the log's previous instance, lasts until a write succeeds. */
  public void setWriteError(@Nullable String error) {
    roller.setWriteError(error);
  }

  /** Returns why a batch could not be appended, such as a full disk, or null. */
  public @Nullable String getWriteError() {
    return roller.getWriteError();
  }

  public int getSegmentCount() {
    return segments.size();
  }

  public long getSyncLatencyNanos() {
    return queue.getSyncLatencyNanos();
  }

  /**
   * Writes the state after {@code idleNanos} without a write. Returns the age of a pending write.
   */
  public long probeDisk(long idleNanos) {
    if (queue.getIdleNanos() >= idleNanos) {
      refreshState();
    }
    return queue.getPendingNanos();
  }
}
