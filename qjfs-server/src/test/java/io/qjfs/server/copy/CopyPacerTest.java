package io.qjfs.server.copy;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.Arrays;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class CopyPacerTest {
  private static final double LINK_BYTES_PER_SECOND = 60e6;
  private static final int WRITE_BYTES = 60_000;

  private double linkBytesPerSecond = LINK_BYTES_PER_SECOND;
  private long p99Micros;
  private long timeNanos;

  @ParameterizedTest
  @CsvSource({
    "1000, 10000, 60e6",
    "1000, 10001, 40e6",
    "20000, 40000, 60e6",
    "20000, 40001, 40e6",
    "200000, 50001, 40e6"
  })
  void rateFallsByAThirdWhileTheLatencyExceedsItsLimit(
      long initialMicros, long laterMicros, double expectedRate) {
    CopyPacer pacer = createPacer(initialMicros);
    p99Micros = laterMicros;
    measureRate(pacer, 60);
    assertThat(measureRate(pacer, 5)).isCloseTo(expectedRate, withinPercentage(1));
  }

  @Test
  void rateReturnsGraduallyOnceTheLatencyIsNormal() {
    CopyPacer pacer = createPacer(1000);
    p99Micros = 50_000;
    measureRate(pacer, 5);
    p99Micros = 1000;
    assertThat(measureRate(pacer, 5)).isBetween(40e6, 50e6);
    measureRate(pacer, 10);
    assertThat(measureRate(pacer, 5)).isCloseTo(LINK_BYTES_PER_SECOND, withinPercentage(1));
  }

  @Test
  void slowFirstSecondDoesNotLimitTheRate() {
    CopyPacer pacer = createPacer(200_000);
    timeNanos += 1_000_000_000L;
    measureRate(pacer, 2);
    assertThat(measureRate(pacer, 5)).isGreaterThan(15e6);
  }

  @Test
  void coldStartDoesNotLimitTheRateWhileTheLatencyHasAnotherCause() {
    CopyPacer pacer = createPacer(200_000);
    measureRate(pacer, 2);
    linkBytesPerSecond = 1500e6;
    measureRate(pacer, 3);

    assertThat(measureRate(pacer, 10)).isGreaterThan(950e6);
  }

  @Test
  void streamWritesEverySliceInOrder() throws IOException {
    byte[] bytes = new byte[200_000];
    new Random(1).nextBytes(bytes);
    var output = new ByteArrayOutputStream();
    createPacer(0).paceStream(output).write(bytes, 7, 150_000);
    assertThat(output.toByteArray()).isEqualTo(Arrays.copyOfRange(bytes, 7, 150_007));
  }

  private CopyPacer createPacer(long initialMicros) {
    p99Micros = initialMicros;
    return new CopyPacer(() -> p99Micros, () -> timeNanos);
  }

  private double measureRate(CopyPacer pacer, int seconds) {
    long endNanos = timeNanos + seconds * 1_000_000_000L;
    long sentBytes = 0;
    for (; timeNanos < endNanos; sentBytes += WRITE_BYTES) {
      long delayNanos = pacer.reserveBytes(WRITE_BYTES);
      timeNanos += delayNanos + (long) (WRITE_BYTES * 1e9 / linkBytesPerSecond);
    }
    return (double) sentBytes / seconds;
  }
}
