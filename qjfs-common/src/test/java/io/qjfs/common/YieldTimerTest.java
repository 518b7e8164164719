package io.qjfs.common;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class YieldTimerTest {
  private long timeNanos;
  private int yieldCount;

  @ParameterizedTest
  @CsvSource({"0, 1000", "400, 1000", "8000, 50", "1000000, 10"})
  void yieldsLessOftenTheLongerAYieldTakes(long yieldMicros, int expectedCountIn100Millis) {
    var timer =
        new YieldTimer(
            () -> timeNanos,
            () -> {
              timeNanos += yieldMicros * 1000;
              yieldCount++;
            });
    for (int step = 0; step < 10_000; step++) {
      timer.yieldIfDue();
      timeNanos += 10_000;
    }
    assertThat(yieldCount).isEqualTo(expectedCountIn100Millis);
  }
}
