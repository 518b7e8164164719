package io.qjfs.server.retry;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Client records by dense index and by key, with their digest. Not thread-safe. */
final class ClientTable {
  private final List<@Nullable ClientRecord> records = new ArrayList<>();
  private final Map<ClientKey, Integer> indexesByKey = new HashMap<>();
  private final BitSet usedIndexes = new BitSet();
  private int clientsWithOutcomes;
  private long digest;

  /** Returns the index of the client, or -1. */
  int findIndex(ClientKey key) {
    return indexesByKey.getOrDefault(key, -1);
  }

  int findFreeIndex() {
    return usedIndexes.nextClearBit(0);
  }

  /** Returns the first used index at or after fromIndex, or -1. */
  int findUsedIndex(int fromIndex) {
    return usedIndexes.nextSetBit(fromIndex);
  }

  ClientRecord getRecord(int index) {
    ClientRecord record = records.get(index);
    if (record == null) {
      throw new IndexOutOfBoundsException("No client record: index=" + index);
    }
    return record;
  }

  /** Inserts, updates or (with null) removes the record at index, and returns the previous one. */
  @Nullable ClientRecord setRecord(int index, @Nullable ClientRecord record) {
    while (records.size() <= index) {
      records.add(null);
    }
    ClientRecord previous = records.set(index, record);
    if (previous != null) {
      digest -= previous.computeDigest();
      clientsWithOutcomes -= Integer.signum(previous.outcomeCount());
      if (record == null) {
        indexesByKey.remove(previous.key());
        usedIndexes.clear(index);
      }
    }
    if (record != null) {
      digest += record.computeDigest();
      clientsWithOutcomes += Integer.signum(record.outcomeCount());
      if (previous == null) {
        indexesByKey.put(record.key(), index);
        usedIndexes.set(index);
      }
    }
    return previous;
  }

  List<@Nullable ClientRecord> copyRecords() {
    return new ArrayList<>(records);
  }

  int getClientCount() {
    return indexesByKey.size();
  }

  int getClientsWithOutcomes() {
    return clientsWithOutcomes;
  }

  long getDigest() {
    return digest;
  }
}
