package io.qjfs.server.retry;

import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalInt;
import org.agrona.collections.LongArrayList;
import org.jspecify.annotations.Nullable;

/**
 * Outcomes of recent changes by client and call ID, in txid order. Only the sequencer calls it.
 *
 * <p>The active records outcomes before they commit, after a {@link #createSavepoint savepoint} per
 * batch. A standby applies committed edits only and needs no savepoints.
 */
public final class RetryTable {
  public static final int MAX_OUTCOME_BYTES = 32 * 1024;
  public static final int MIN_ENTRY_BYTES = OutcomeLog.HEADER_BYTES;
  public static final long CLIENT_RECORD_BYTES = ClientRows.ROW_BYTES;

  private static final long INITIAL_COUNTERS_HASH = Hashes.combine(Hashes.combine(0, 0), 0);

  private record ClientUndo(int clientIndex, @Nullable ClientRecord previous) {
    void restoreRecord(ClientTable table) {
      if (previous == null) {
        table.removeRecord(clientIndex);
      } else {
        table.putRecord(clientIndex, previous);
      }
    }

    void restoreRow(ClientRows rows) {
      if (previous == null) {
        rows.removeRecord(clientIndex);
      } else {
        rows.putRecord(clientIndex, previous);
      }
    }
  }

  private record Savepoint(Counters counters, List<ClientUndo> clientUndos) {}

  /** The table's scalar state. An ordinal counts the outcomes recorded since format. */
  record Counters(
      long startPosition,
      long endPosition,
      long firstOrdinal,
      long nextOrdinal,
      long outcomeDigest,
      long serviceMillis) {}

  private final RetryLimits limits;
  private final ClientTable clients;
  private final OutcomeLog log;

  private final OutcomeIndex outcomeIndex;
  private final ArrayDeque<Savepoint> savepoints = new ArrayDeque<>();
  private final SnapshotPins pins = new SnapshotPins();
  private long startPosition;
  private long firstOrdinal;
  private long nextOrdinal;
  private long outcomeDigest;
  private long serviceMillis;

  public RetryTable(RetryLimits limits) {
    this(limits, new ClientTable(), new OutcomeLog(PageSource.PRIVATE), 0, 0, 0);
  }

  /** Indexes the loaded log and recomputes its digest. */
  RetryTable(
      RetryLimits limits,
      ClientTable clients,
      OutcomeLog log,
      long startPosition,
      long firstOrdinal,
      long serviceMillis) {
    this.limits = limits;
    this.clients = clients;
    this.log = log;
    this.startPosition = startPosition;
    this.firstOrdinal = firstOrdinal;
    this.nextOrdinal = firstOrdinal;
    this.serviceMillis = serviceMillis;
    log.pageAllocator.enablePreallocation();
    // The log can exceed a lowered limit.
    long loadedCount = log.getEndPosition() / RetryLimits.MEAN_OUTCOME_BYTES;
    outcomeIndex = new OutcomeIndex(log, (int) Math.max(limits.maxOutcomeCount(), loadedCount));
    var keyDigests = new LongArrayList();
    for (int index = 0; (index = clients.rows.findUsedIndex(index)) >= 0; index++) {
      while (keyDigests.size() < index) {
        keyDigests.addLong(0);
      }
      keyDigests.addLong(clients.getRecord(index).keyDigest());
    }
    for (long position = startPosition;
        position < log.getEndPosition();
        position = log.getEntryEnd(position)) {
      position = log.skipPadding(position);
      int clientIndex = log.getClientIndex(position);
      if (!clients.rows.isUsed(clientIndex)) {
        throw new IndexOutOfBoundsException("No client record: index=" + clientIndex);
      }
      long sequence = log.getSequence(position);
      outcomeIndex.addEntry(position, clientIndex, sequence, startPosition);
      outcomeDigest +=
          log.hashOutcome(
              hashCall(keyDigests.getLong(clientIndex), nextOrdinal++, sequence), position);
    }
  }

  /** Loads the rows of the first keyCount clients into the cache. Affects speed only. */
  public void prefetchClients(long[] keyHashes, int keyCount) {
    clients.keyIndex.prefetchRows(keyHashes, keyCount);
  }

  /** Looks up a call. isRetry is false only if the client declares it a first attempt. */
  public RetryLookup findCall(ClientKey key, int callId, boolean isRetry) {
    int clientIndex = clients.keyIndex.findIndex(key);
    if (clientIndex < 0) {
      return RetryLookup.Absent.NEW_CLIENT;
    }
    ClientRecord client = clients.getRecord(clientIndex);
    long sequence = client.toSequence(callId);
    if (sequence > client.highestSequence()) {
      return RetryLookup.Absent.NEW_CALL;
    }
    RetryLookup.Recorded recorded = findOutcome(clientIndex, sequence);
    if (recorded != null) {
      return recorded;
    }
    return client.isPossiblyEvicted(sequence, isRetry)
        ? RetryLookup.Absent.POSSIBLY_EVICTED
        : RetryLookup.Absent.NEW_CALL;
  }

  /** Returns the service time of a known client's last eviction. */
  public long getEvictionServiceMillis(ClientKey key) {
    return clients.getRecord(clients.keyIndex.findIndex(key)).evictionServiceMillis();
  }

  /** Returns the outcome that callId had 2^31 call IDs before the one of {@link #findCall}. */
  public RetryLookup.@Nullable Recorded findCallOfPreviousCycle(ClientKey key, int callId) {
    int clientIndex = clients.keyIndex.findIndex(key);
    return clientIndex < 0
        ? null
        : findOutcome(clientIndex, clients.getRecord(clientIndex).toSequence(callId) - (1L << 31));
  }

  private RetryLookup.@Nullable Recorded findOutcome(int clientIndex, long sequence) {
    long position = outcomeIndex.findEntry(clientIndex, sequence, startPosition);
    return position == OutcomeIndex.NO_POSITION
        ? null
        : new RetryLookup.Recorded(
            readOutcome(position), position < getCommittedCounters().endPosition());
  }

  /** See {@link ClientRecord#findIntermediateCallId}. */
  public OptionalInt findIntermediateCallId(ClientKey key, int callId) {
    int clientIndex = clients.keyIndex.findIndex(key);
    return clientIndex < 0
        ? OptionalInt.empty()
        : clients.getRecord(clientIndex).findIntermediateCallId(callId);
  }

  private byte[] readOutcome(long position) {
    byte[] outcome = new byte[log.getOutcomeLength(position)];
    log.copyOutcome(position, ByteBuffer.wrap(outcome));
    return outcome;
  }

  /** Records the outcome that occupies length bytes of source at offset. */
  public void recordOutcome(ClientKey key, int callId, ByteBuffer source, int offset, int length) {
    int clientIndex = clients.keyIndex.findIndex(key);
    if (clientIndex < 0) {
      clientIndex = clients.rows.findFreeIndex();
      recordUndo(clientIndex, null);
      clients.putRecord(clientIndex, ClientRecord.create(key, callId));
    }
    ClientRecord client = clients.getRecord(clientIndex);
    long sequence = client.toSequence(callId);
    updateClient(clientIndex, client, client.addOutcome(sequence));
    indexEntry(log.append(clientIndex, sequence, source, offset, length), clientIndex, sequence);
    // The copy in the log is still on its way to the cache, so the source is hashed.
    outcomeDigest +=
        Hashes.combineBytes(
            hashCall(client.keyDigest(), nextOrdinal++, sequence), source, offset, length);
  }

  /** Sets the time for which the cluster has had an active. Outages do not count. */
  public void setServiceMillis(long serviceMillis) {
    this.serviceMillis = serviceMillis;
  }

  public long getServiceMillis() {
    return serviceMillis;
  }

  /** Returns whether long outcomes are about to displace many others. */
  public boolean exceedsMeanOutcomeSize() {
    return log.getEndPosition() - startPosition
        > RetryLimits.MEAN_OUTCOME_BYTES * getOutcomeCount() + limits.getMaxOutcomeBytes() / 16;
  }

  /** Returns whether the oldest outcome must be evicted, even if it is recent. */
  public boolean exceedsLimits() {
    return (exceedsRegularSize() && log.getEndPosition() - startPosition > limits.maxRecentBytes())
        || clients.getClientsWithOutcomes() > limits.getMaxClientsWithOutcomes();
  }

  /** Returns whether the table has grown for recent outcomes, and the oldest is no longer one. */
  public boolean hasExpiredOutcome() {
    if (!exceedsRegularSize()) {
      return false;
    }
    RequestFingerprint fingerprint =
        RequestFingerprint.readFrom(readOutcome(log.skipPadding(startPosition)));
    return fingerprint == null
        || fingerprint.getMinAgeMillis(serviceMillis) >= RetryLimits.RECENT_MILLIS;
  }

  private boolean exceedsRegularSize() {
    return getOutcomeCount() > limits.maxOutcomeCount()
        || log.getEndPosition() - startPosition > limits.getMaxOutcomeBytes();
  }

  public void evictOldestOutcome() {
    if (firstOrdinal == nextOrdinal) {
      throw new IllegalStateException("Eviction from an empty retry table: ordinal=" + nextOrdinal);
    }
    long position = log.skipPadding(startPosition);
    int clientIndex = log.getClientIndex(position);
    ClientRecord client = clients.getRecord(clientIndex);
    outcomeDigest -= computeEntryDigest(log, position, client, firstOrdinal++);
    updateClient(
        clientIndex, client, client.evictOutcome(log.getSequence(position), serviceMillis));
    startPosition = log.getEntryEnd(position);
  }

  /** Returns a cutoff that expires about one second's clients, or 0 if none is due. */
  public long findExpiryCutoffMillis() {
    if (clients.rows.getRowCount() <= limits.retainedClientCount()) {
      return 0;
    }
    long cutoffMillis = clients.expiryIndex.getFirstIntervalEndMillis();
    return cutoffMillis <= serviceMillis - limits.clientExpiryMillis() ? cutoffMillis : 0;
  }

  /** Removes evicted call IDs from before cutoffServiceMillis, and clients with no other state. */
  public void expireClients(long cutoffServiceMillis) {
    for (int index : clients.expiryIndex.collectRowsBefore(cutoffServiceMillis)) {
      ClientRecord client = clients.getRecord(index);
      if (client.evictionServiceMillis() < cutoffServiceMillis) {
        updateClient(index, client, client.clearEvictedSequence());
        if (client.outcomeCount() == 0) {
          clients.removeRecord(index);
        }
      }
    }
  }

  /** Starts a group of uncommitted changes. */
  public void createSavepoint() {
    savepoints.add(new Savepoint(getCounters(), new ArrayList<>()));
  }

  /** Commits the oldest group of changes. */
  public void releaseSavepoint() {
    savepoints.remove();
  }

  /** Reverts every uncommitted change. */
  public void rollback() {
    Counters committed = getCommittedCounters();
    outcomeIndex.truncate(committed.endPosition());
    getClientUndos().forEach(undo -> undo.restoreRecord(clients));
    savepoints.clear();
    log.truncate(committed.endPosition());
    startPosition = committed.startPosition();
    firstOrdinal = committed.firstOrdinal();
    nextOrdinal = committed.nextOrdinal();
    outcomeDigest = committed.outcomeDigest();
    serviceMillis = committed.serviceMillis();
  }

  /** Captures the committed state for a checkpoint, which another thread then writes. */
  public RetrySnapshot pinSnapshot() {
    ClientRows records = clients.rows.shareRows();
    getClientUndos().forEach(undo -> undo.restoreRow(records));
    Counters counters = getCommittedCounters();
    return new RetrySnapshot(
        counters, records, log.createReadView(), pins.addPin(counters.startPosition()));
  }

  public long getOutcomeCount() {
    return nextOrdinal - firstOrdinal;
  }

  /** Any thread. */
  public long getClientRecordBytes() {
    return CLIENT_RECORD_BYTES * clients.rows.getRowCount();
  }

  /** Returns the bytes of the client records that have the user of key. */
  public long getUserRecordBytes(ClientKey key) {
    return CLIENT_RECORD_BYTES * clients.getUserClientCount(key);
  }

  public long getFreeRecordBytes() {
    return CLIENT_RECORD_BYTES * limits.maxClientCount() - getClientRecordBytes();
  }

  /** Returns the digest of the latest state, uncommitted changes included; 0 for a new table. */
  public long getDigest() {
    return combineDigests(outcomeDigest + clients.getDigest(), nextOrdinal, serviceMillis);
  }

  static long combineDigests(long recordDigestSum, long nextOrdinal, long serviceMillis) {
    return recordDigestSum
        + Hashes.combine(Hashes.combine(0, nextOrdinal), serviceMillis)
        - INITIAL_COUNTERS_HASH;
  }

  static long computeEntryDigest(OutcomeLog log, long position, ClientRecord client, long ordinal) {
    return log.hashOutcome(
        hashCall(client.keyDigest(), ordinal, log.getSequence(position)), position);
  }

  private static long hashCall(long keyDigest, long ordinal, long sequence) {
    return Hashes.combine(Hashes.combine(keyDigest, ordinal), sequence);
  }

  private void indexEntry(long position, int clientIndex, long sequence) {
    long committedStartPosition =
        savepoints.isEmpty() ? startPosition : savepoints.element().counters().startPosition();
    outcomeIndex.addEntry(position, clientIndex, sequence, committedStartPosition);
    log.unpinPagesBefore(pins.getMinPosition());
    if (!pins.areClientsShared()) {
      clients.rows.endSharing();
    }
    log.releaseBefore(committedStartPosition);
  }

  private void updateClient(int clientIndex, ClientRecord previous, ClientRecord record) {
    recordUndo(clientIndex, previous);
    clients.replaceRecord(clientIndex, previous, record);
  }

  private void recordUndo(int clientIndex, @Nullable ClientRecord previous) {
    if (!savepoints.isEmpty()) {
      savepoints.getLast().clientUndos().add(new ClientUndo(clientIndex, previous));
    }
  }

  /** Returns the undo records of every uncommitted change, newest first. */
  private List<ClientUndo> getClientUndos() {
    return savepoints.stream()
        .flatMap(savepoint -> savepoint.clientUndos().stream())
        .toList()
        .reversed();
  }

  private Counters getCounters() {
    return new Counters(
        startPosition,
        log.getEndPosition(),
        firstOrdinal,
        nextOrdinal,
        outcomeDigest,
        serviceMillis);
  }

  private Counters getCommittedCounters() {
    return savepoints.isEmpty() ? getCounters() : savepoints.element().counters();
  }
}
