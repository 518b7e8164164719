package io.qjfs.bench.driver;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class LatencyTimelineTest {
  private static final long SECOND_NANOS = 1_000_000_000;

  private final LatencyTimeline timeline = new LatencyTimeline();
  private final long startNanos = timeline.getStartNanos(0);

  @Test
  void normalServiceBeginsWithTheReplyToTheLastSlowCall() {
    timeline.recordLatency(startNanos, 900_000);
    timeline.recordLatency(startNanos + SECOND_NANOS, 200_000);
    timeline.recordLatency(startNanos + 2 * SECOND_NANOS, 100_000);

    assertThat(timeline.getNormalServiceMillis(startNanos, _ -> true)).isEqualTo(1200);
  }

  @Test
  void callThatWasDueBeforeTheTimelineBeganKeepsItsDueTime() {
    long faultNanos = startNanos - 10 * SECOND_NANOS;
    timeline.recordLatency(startNanos, 1000);
    timeline.recordLatency(faultNanos, 11_000_000);

    assertThat(timeline.getNormalServiceMillis(faultNanos, due -> due < startNanos))
        .isEqualTo(11_000);
    assertThat(timeline.getMaximumMillis(due -> due >= startNanos)).isEqualTo(1);
  }
}
