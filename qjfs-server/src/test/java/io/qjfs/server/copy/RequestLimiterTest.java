package io.qjfs.server.copy;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class RequestLimiterTest {
  private long timeNanos;
  private final RequestLimiter limiter = new RequestLimiter(() -> timeNanos);

  @Test
  void limitFollowsTheThroughput() throws InterruptedException {
    assertThat(runOneSecond(3_000_000_000L)).isEqualTo(4);
    assertThat(runOneSecond(100_000_000)).isEqualTo(79);
    assertThat(runOneSecond(0)).isEqualTo(6);
  }

  /** Returns the number of concurrent requests. */
  private int runOneSecond(long receivedBytes) throws InterruptedException {
    int requestCount = 0;
    while (limiter.tryBeginRequest(0)) {
      requestCount++;
    }
    for (int i = 1; i < requestCount; i++) {
      limiter.finishRequest(0);
    }
    timeNanos += TimeUnit.SECONDS.toNanos(1);
    limiter.finishRequest(receivedBytes);
    return requestCount;
  }
}
