package io.qjfs.server.dispatch;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class FairQueueTest {
  private static final long ESTIMATED_NANOS = 100_000;

  private final FairQueue<Integer> queue = new FairQueue<>();

  @Test
  void roundTakesLessThanAClientTimeoutAlthoughElementsGetAFifthOfTheTime() {
    int accountCount = 250;
    for (int index = 0; index < 50_000; index++) {
      queue.addElement(index % accountCount, index % accountCount, index, 10_000);
    }
    long[] servedNanos = new long[accountCount];
    long longestGapNanos = 0;

    for (long nowNanos = 0; nowNanos < 2_000_000_000; nowNanos += 50_000) {
      queue.recordTime(nowNanos);
      int account = queue.removeFirst();
      // The first round begins before anything is measured.
      if (nowNanos > 1_000_000_000) {
        longestGapNanos = Math.max(longestGapNanos, nowNanos - servedNanos[account]);
      }
      servedNanos[account] = nowNanos;
    }

    assertThat(longestGapNanos).isBetween(50_000_000L, 200_000_000L);
  }

  @Test
  void groupOfSlowElementsDelaysItsAccountByLessThanAClientTimeout() {
    for (int index = 0; index < 50_000; index++) {
      queue.addElement(index % 250, index % 250, index, ESTIMATED_NANOS);
    }
    for (int count = 0; count < 5000; count++) {
      queue.removeFirst();
    }

    for (int count = 0; count < 10; count++) {
      queue.correctCharge(7, 400_000);
    }

    long delayNanos = 0;
    while (queue.removeFirst() != 7) {
      delayNanos += ESTIMATED_NANOS;
    }
    assertThat(delayNanos).isLessThanOrEqualTo(200_000_000);
  }
}
