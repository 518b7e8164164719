package io.qjfs.common.memory;

/**
 * Checks that an access lies within one open {@link NativeRegion}, if Java assertions are enabled.
 * Otherwise the JIT compiler removes the checks.
 *
 * <p>Checked regions start at a multiple of {@link #GRANULE_BYTES}, with at least one unused
 * granule between them, so a check is one array load. Thread-safe: an entry is published with its
 * region.
 */
final class RegionBounds {
  static final boolean IS_ENABLED = RegionBounds.class.desiredAssertionStatus();

  private static final int ADDRESS_BITS = 48;
  private static final int GRANULE_SHIFT = 30;
  static final long GRANULE_BYTES = 1L << GRANULE_SHIFT;

  /** By granule: the end address of the region that covers it, or 0. */
  private static final long[] END_ADDRESSES =
      new long[IS_ENABLED ? 1 << (ADDRESS_BITS - GRANULE_SHIFT) : 0];

  private RegionBounds() {}

  static void addRegion(long address, long sizeBytes) {
    setEndAddress(address, sizeBytes, address + sizeBytes);
  }

  static void removeRegion(long address, long sizeBytes) {
    setEndAddress(address, sizeBytes, 0);
  }

  /** Requires {@link #IS_ENABLED}. */
  static void checkAccess(long address, long lengthBytes) {
    long granule = address >>> GRANULE_SHIFT;
    boolean isInRegion =
        granule < END_ADDRESSES.length && lengthBytes <= END_ADDRESSES[(int) granule] - address;
    if (lengthBytes < 0 || (lengthBytes > 0 && !isInRegion)) {
      throw new IndexOutOfBoundsException(
          "Access outside every open native region: address=0x%x, lengthBytes=%d"
              .formatted(address, lengthBytes));
    }
  }

  private static void setEndAddress(long address, long sizeBytes, long endAddress) {
    for (long offset = 0; IS_ENABLED && offset < sizeBytes; offset += GRANULE_BYTES) {
      END_ADDRESSES[(int) ((address + offset) >>> GRANULE_SHIFT)] = endAddress;
    }
  }
}
