package io.qjfs.server.retry;

import static io.qjfs.server.retry.ClientExpiryIndex.NO_INTERVAL;
import static io.qjfs.server.retry.ClientExpiryIndex.getInterval;

import org.agrona.collections.Int2IntCounterMap;

/** Changes client records together with their indexes, counts and digest. Not thread-safe. */
final class ClientTable {
  /** Bounds the heap. Users whose hashes agree in these bits share a count. */
  private static final int USER_HASH_MASK = (1 << 20) - 1;

  final ClientRows rows = new ClientRows();
  final ClientKeyIndex keyIndex = new ClientKeyIndex(rows);
  final ClientExpiryIndex expiryIndex = new ClientExpiryIndex(rows);
  private final Int2IntCounterMap clientCountsByUser = new Int2IntCounterMap(0);
  private int clientsWithOutcomes;
  private long digest;

  ClientRecord getRecord(int index) {
    return rows.getRecord(index);
  }

  /** Inserts the record at a free index, or updates the record of the same client. */
  void putRecord(int index, ClientRecord record) {
    if (rows.isUsed(index)) {
      replaceRecord(index, getRecord(index), record);
      return;
    }
    rows.putRecord(index, record);
    keyIndex.addRow(index);
    expiryIndex.moveRow(index, NO_INTERVAL, getInterval(record));
    clientCountsByUser.incrementAndGet(getUserKey(record.key()));
    addToTotals(record, 1);
  }

  void replaceRecord(int index, ClientRecord oldRecord, ClientRecord record) {
    rows.putRecord(index, record);
    expiryIndex.moveRow(index, getInterval(oldRecord), getInterval(record));
    addToTotals(oldRecord, -1);
    addToTotals(record, 1);
  }

  void removeRecord(int index) {
    ClientRecord record = getRecord(index);
    addToTotals(record, -1);
    clientCountsByUser.decrementAndGet(getUserKey(record.key()));
    expiryIndex.moveRow(index, getInterval(record), NO_INTERVAL);
    keyIndex.removeRow(index);
    rows.removeRecord(index);
  }

  /** Returns the number of clients that have the user of key. */
  int getUserClientCount(ClientKey key) {
    return clientCountsByUser.get(getUserKey(key));
  }

  int getClientsWithOutcomes() {
    return clientsWithOutcomes;
  }

  long getDigest() {
    return digest;
  }

  private static int getUserKey(ClientKey key) {
    return (int) key.userHash() & USER_HASH_MASK;
  }

  private void addToTotals(ClientRecord record, int sign) {
    digest += sign * record.computeDigest();
    clientsWithOutcomes += sign * Integer.signum(record.outcomeCount());
  }
}
