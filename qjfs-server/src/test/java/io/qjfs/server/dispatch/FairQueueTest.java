package io.qjfs.server.dispatch;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class FairQueueTest {
  private static final long ESTIMATED_NANOS = 100_000;

  private final FairQueue<Integer> queue = new FairQueue<>();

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
