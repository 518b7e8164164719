package io.qjfs.common.memory;

/** Supplies the regions of one set of tables, in private or in {@link RetainedMemory}. */
public interface RegionSource {
  /** Memory that ends with the process. */
  RegionSource PRIVATE = (_, sizeBytes) -> NativeRegion.reserve(sizeBytes);

  /**
   * Returns a region with the content that an earlier process left under {@code name}, or else with
   * zeros. A name can be open only once.
   */
  NativeRegion openRegion(String name, long sizeBytes);

  /** Returns whether the region is open, or an earlier process has left it. */
  default boolean hasRegion(String name) {
    return false;
  }

  /** Returns the argument of {@link RetainedMemory#openGroup}, or 0 for private memory. */
  default long getGroupId() {
    return 0;
  }
}
