package io.qjfs.store.table;

import io.qjfs.store.heap.NodeHeader;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicLongArray;

/**
 * Remembers, per hash bucket of directories, the last version that changed how a path resolves. The
 * sequencer records a change before it publishes its version; any thread reads.
 */
public final class DirectoryChangeTracker {
  private static final int BUCKET_COUNT = 4096;
  private static final AtomicLong LAST_STORE_NUMBER = new AtomicLong();

  /** Distinguishes the tokens of this store from those of a store that it replaces. */
  private final long tokenPrefix = LAST_STORE_NUMBER.incrementAndGet() << NodeHeader.VERSION_BITS;

  private final AtomicLongArray lastChangeVersions = new AtomicLongArray(BUCKET_COUNT);

  public long toToken(long version) {
    return tokenPrefix | version;
  }

  public void recordChange(int directory, long version) {
    lastChangeVersions.setOpaque(directory & (BUCKET_COUNT - 1), version);
  }

  public boolean isUnchangedSince(int directory, long token) {
    long version = token ^ tokenPrefix;
    return version >>> NodeHeader.VERSION_BITS == 0
        && lastChangeVersions.getOpaque(directory & (BUCKET_COUNT - 1)) <= version;
  }
}
