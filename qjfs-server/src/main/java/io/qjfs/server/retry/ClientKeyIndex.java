package io.qjfs.server.retry;

import static io.qjfs.server.retry.ClientRows.HASH_LINK;
import static io.qjfs.server.retry.ClientRows.NO_INDEX;

import java.util.Arrays;

/**
 * Hash chains through {@link ClientRows}, by key. Linear hashing splits a few chains per insertion,
 * so growth never pauses the sequencer. Not thread-safe.
 */
final class ClientKeyIndex {
  /** Bounds the heap at 32 MiB. A full table has four rows per chain. */
  private static final int MAX_CHAIN_COUNT = 1 << 23;

  private final ClientRows rows;
  private int[] chainHeads = {NO_INDEX};
  private int chainCount = 1;

  /** Written so that the compiler keeps the prefetching loads. */
  long prefetchedSum;

  ClientKeyIndex(ClientRows rows) {
    this.rows = rows;
  }

  /** Returns the index of the client, or {@link ClientRows#NO_INDEX}. */
  int findIndex(ClientKey key) {
    int index = chainHeads[getChain(key.computeLocalHash())];
    while (index != NO_INDEX && !rows.getKey(index).equals(key)) {
      index = rows.getLink(index, HASH_LINK);
    }
    return index;
  }

  void prefetchRows(long[] keyHashes, int keyCount) {
    long sum = 0;
    for (int i = 0; i < keyCount; i++) {
      int index = chainHeads[getChain(keyHashes[i])];
      if (index != NO_INDEX) {
        sum += rows.getKey(index).clientIdHigh() + rows.getLink(index, HASH_LINK);
      }
    }
    prefetchedSum = sum;
  }

  void addRow(int index) {
    linkRow(index);
    while (chainCount < Math.min(2 * rows.getRowCount(), MAX_CHAIN_COUNT)) {
      splitChain();
    }
  }

  void removeRow(int index) {
    int chain = getChain(rows.getKey(index).computeLocalHash());
    int previous = chainHeads[chain];
    if (previous == index) {
      chainHeads[chain] = rows.getLink(index, HASH_LINK);
      return;
    }
    while (rows.getLink(previous, HASH_LINK) != index) {
      previous = rows.getLink(previous, HASH_LINK);
    }
    rows.setLink(previous, HASH_LINK, rows.getLink(index, HASH_LINK));
  }

  private void splitChain() {
    if (chainCount == chainHeads.length) {
      chainHeads = Arrays.copyOf(chainHeads, 2 * chainCount);
    }
    int oldChain = chainCount - Integer.highestOneBit(chainCount);
    int index = chainHeads[oldChain];
    chainHeads[oldChain] = NO_INDEX;
    chainHeads[chainCount++] = NO_INDEX;
    while (index != NO_INDEX) {
      int nextIndex = rows.getLink(index, HASH_LINK);
      linkRow(index);
      index = nextIndex;
    }
  }

  private void linkRow(int index) {
    int chain = getChain(rows.getKey(index).computeLocalHash());
    rows.setLink(index, HASH_LINK, chainHeads[chain]);
    chainHeads[chain] = index;
  }

  private int getChain(long keyHash) {
    int baseCount = Integer.highestOneBit(chainCount);
    int chain = (int) keyHash & (2 * baseCount - 1);
    return chain < chainCount ? chain : chain - baseCount;
  }
}
