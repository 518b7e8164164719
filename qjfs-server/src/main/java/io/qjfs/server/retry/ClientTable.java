package io.qjfs.server.retry;

import java.util.Arrays;
import java.util.BitSet;

/**
 * Client records by dense index and by key, with their digest. Not thread-safe.
 *
 * <p>A record is stored as one row of longs, because each pointer in a map of objects would cost
 * the sequencer a cache miss per edit.
 */
final class ClientTable {
  private static final int ROW_LONGS = 8;
  private static final int KEY_DIGEST_COLUMN = 3;
  private static final int INITIAL_CAPACITY = 16;

  private long[] rows = new long[INITIAL_CAPACITY * ROW_LONGS];

  /** Hash chains of client indexes. Each element is an index plus 1, so 0 ends a chain. */
  private int[] chainHeads = new int[2 * INITIAL_CAPACITY];

  private int[] chainLinks = new int[INITIAL_CAPACITY];
  private final BitSet usedIndexes = new BitSet();
  private int clientCount;
  private int clientsWithOutcomes;
  private long digest;

  /** Written so that the compiler keeps the prefetching loads. */
  long prefetchedSum;

  /** Returns the index of the client, or -1. */
  int findIndex(ClientKey key) {
    int index = chainHeads[getChainIndex(key.computeDigest())] - 1;
    while (index >= 0 && !readKey(index).equals(key)) {
      index = chainLinks[index] - 1;
    }
    return index;
  }

  void prefetchRows(long[] keyDigests, int keyCount) {
    long sum = 0;
    for (int i = 0; i < keyCount; i++) {
      int offset = Math.max(chainHeads[getChainIndex(keyDigests[i])] - 1, 0) * ROW_LONGS;
      sum += rows[offset] + rows[offset + ROW_LONGS - 1];
    }
    prefetchedSum = sum;
  }

  int findFreeIndex() {
    return usedIndexes.nextClearBit(0);
  }

  /** Returns the first used index at or after fromIndex, or -1. */
  int findUsedIndex(int fromIndex) {
    return usedIndexes.nextSetBit(fromIndex);
  }

  ClientRecord getRecord(int index) {
    if (!usedIndexes.get(index)) {
      throw new IndexOutOfBoundsException("No client record: index=" + index);
    }
    int offset = index * ROW_LONGS + KEY_DIGEST_COLUMN;
    return new ClientRecord(
        readKey(index),
        rows[offset],
        (int) rows[offset + 1],
        rows[offset + 2],
        rows[offset + 3],
        rows[offset + 4]);
  }

  /** Inserts the record at a free index, or updates the record of the same client. */
  void putRecord(int index, ClientRecord record) {
    if (usedIndexes.get(index)) {
      addToTotals(getRecord(index), -1);
    } else {
      insertKey(index, record.key());
    }
    int offset = index * ROW_LONGS + KEY_DIGEST_COLUMN;
    rows[offset + 1] = record.outcomeCount();
    rows[offset + 2] = record.highestSequence();
    rows[offset + 3] = record.evictedSequence();
    rows[offset + 4] = record.evictionServiceMillis();
    addToTotals(record, 1);
  }

  void removeRecord(int index) {
    ClientRecord record = getRecord(index);
    addToTotals(record, -1);
    usedIndexes.clear(index);
    clientCount--;
    int[] links = chainHeads;
    int linkIndex = getChainIndex(record.keyDigest());
    while (links[linkIndex] != index + 1) {
      linkIndex = links[linkIndex] - 1;
      links = chainLinks;
    }
    links[linkIndex] = chainLinks[index];
  }

  ClientTable copyTable() {
    ClientTable copy = new ClientTable();
    copy.rows = rows.clone();
    copy.chainHeads = chainHeads.clone();
    copy.chainLinks = chainLinks.clone();
    copy.usedIndexes.or(usedIndexes);
    copy.clientCount = clientCount;
    copy.clientsWithOutcomes = clientsWithOutcomes;
    copy.digest = digest;
    return copy;
  }

  int getClientCount() {
    return clientCount;
  }

  int getClientsWithOutcomes() {
    return clientsWithOutcomes;
  }

  long getDigest() {
    return digest;
  }

  private ClientKey readKey(int index) {
    int offset = index * ROW_LONGS;
    return new ClientKey(rows[offset], rows[offset + 1], rows[offset + 2]);
  }

  private void addToTotals(ClientRecord record, int sign) {
    digest += sign * record.computeDigest();
    clientsWithOutcomes += sign * Integer.signum(record.outcomeCount());
  }

  private void insertKey(int index, ClientKey key) {
    if (index >= chainLinks.length) {
      int capacity = 2 * Integer.highestOneBit(index);
      rows = Arrays.copyOf(rows, capacity * ROW_LONGS);
      chainHeads = new int[2 * capacity];
      chainLinks = new int[capacity];
      usedIndexes.stream().forEach(this::linkRow);
    }
    int offset = index * ROW_LONGS;
    rows[offset] = key.clientIdHigh();
    rows[offset + 1] = key.clientIdLow();
    rows[offset + 2] = key.userHash();
    rows[offset + KEY_DIGEST_COLUMN] = key.computeDigest();
    usedIndexes.set(index);
    clientCount++;
    linkRow(index);
  }

  private void linkRow(int index) {
    int chainIndex = getChainIndex(rows[index * ROW_LONGS + KEY_DIGEST_COLUMN]);
    chainLinks[index] = chainHeads[chainIndex];
    chainHeads[chainIndex] = index + 1;
  }

  private int getChainIndex(long keyDigest) {
    return (int) keyDigest & (chainHeads.length - 1);
  }
}
