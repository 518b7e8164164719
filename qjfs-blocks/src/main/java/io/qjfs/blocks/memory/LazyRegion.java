package io.qjfs.blocks.memory;

import io.qjfs.common.memory.NativeRegion;
import org.jspecify.annotations.Nullable;

/** A large region that takes no address space before its first use. Thread-safe. */
public final class LazyRegion implements AutoCloseable {
  private final long sizeBytes;
  private @Nullable NativeRegion region;
  private long address;

  public LazyRegion(long sizeBytes) {
    this.sizeBytes = sizeBytes;
  }

  public synchronized NativeRegion ensureReserved() {
    if (region == null) {
      region = NativeRegion.reserve(sizeBytes);
      address = region.getAddress();
    }
    return region;
  }

  /** Some call of {@link #ensureReserved} must happen before this one. */
  public long getAddress() {
    return address;
  }

  @Override
  public synchronized void close() {
    if (region != null) {
      region.close();
    }
  }
}
