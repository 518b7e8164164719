package io.qjfs.common.memory;

import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.junit.jupiter.api.Test;

class NativeRegionTest {
  @Test
  void reservesMoreThanPhysicalMemory() {
    long sizeBytes = 1L << 40;
    try (NativeRegion region = NativeRegion.reserve(sizeBytes)) {
      assertThat(region.getSegment().get(JAVA_BYTE, sizeBytes - 1)).isZero();
      NativeMemory.putByte(region.getAddress() + sizeBytes - 1, 7);
      assertThat(region.getSegment().get(JAVA_BYTE, sizeBytes - 1)).isEqualTo((byte) 7);
    }
  }

  @Test
  void pretouchPreservesConcurrentWrites() {
    try (NativeRegion region = NativeRegion.reserve(32 << 20)) {
      for (long offset = 0; offset < region.getSizeBytes(); offset += 4096) {
        region.pretouchAfter(offset);
        NativeMemory.putLong(region.getAddress() + offset, offset);
      }
      for (long offset = 0; offset < region.getSizeBytes(); offset += 4096) {
        assertThat(NativeMemory.getLong(region.getAddress() + offset)).isEqualTo(offset);
      }
    }
  }

  @Test
  void reportsExhaustedAddressSpace() {
    assertThatThrownBy(() -> NativeRegion.reserve(1L << 60))
        .hasMessageContaining("Cannot reserve address space");
  }
}
