package io.qjfs.blocks.memory;

import io.qjfs.common.memory.NativeRegion;
import io.qjfs.common.memory.RegionSource;
import org.jspecify.annotations.Nullable;

/** A large region that takes no address space before its first use. Thread-safe. */
public final class LazyRegion implements AutoCloseable {
  private final RegionSource regions;
  private final String name;
  private final long sizeBytes;
  private @Nullable NativeRegion region;
  private long address;

  public LazyRegion(RegionSource regions, String name, long sizeBytes) {
    this.regions = regions;
    this.name = name;
    this.sizeBytes = sizeBytes;
  }

  public synchronized NativeRegion ensureReserved() {
    if (region == null) {
      region = regions.openRegion(name, sizeBytes);
      address = region.getAddress();
    }
    return region;
  }

  /** Opens a retained region, if the previous process has used it, and frees its end. */
  public void truncateAt(long offset) {
    if (regions.hasRegion(name)) {
      ensureReserved().truncateAt(offset);
    }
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
