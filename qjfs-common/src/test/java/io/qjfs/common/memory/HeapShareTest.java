package io.qjfs.common.memory;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class HeapShareTest {
  @Test
  void sharesLeaveASixthOfEverySupportedHeapFree() {
    for (long heapBytes = HeapShare.MIN_HEAP_BYTES;
        heapBytes < 1L << 40;
        heapBytes += heapBytes / 8) {
      long reservedBytes = 0;
      for (HeapShare share : HeapShare.values()) {
        reservedBytes += share.getReservedBytes(heapBytes);
      }
      assertThat(reservedBytes).isBetween(heapBytes / 2, heapBytes / 6 * 5);
    }
  }
}
