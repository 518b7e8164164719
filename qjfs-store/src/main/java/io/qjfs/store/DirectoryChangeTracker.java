package io.qjfs.store;

import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicLongArray;

/**
 * Remembers, per hash bucket of directories, the last version that changed how a path resolves. The
 * sequencer records a change before it publishes its version; any thread reads.
 */
final class DirectoryChangeTracker {
  private static final int BUCKET_COUNT = 4096;
  private static final AtomicLong LAST_STORE_NUMBER = new AtomicLong();

  /** Distinguishes the tokens of this store from those of a store that it replaces. */
  private final long tokenPrefix = LAST_STORE_NUMBER.incrementAndGet() << NodeHeader.VERSION_BITS;

  private final AtomicLongArray lastChangeVersions = new AtomicLongArray(BUCKET_COUNT);

  long toToken(long version) {
    return tokenPrefix | version;
  }

  void recordChange(int directory, long version) {
    lastChangeVersions.setOpaque(directory & (BUCKET_COUNT - 1), version);
  }

  boolean isUnchangedSince(int directory, long token) {
    long version = token ^ tokenPrefix;
    return version >>> NodeHeader.VERSION_BITS == 0
        && lastChangeVersions.getOpaque(directory & (BUCKET_COUNT - 1)) <= version;
  }
}
