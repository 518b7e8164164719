package io.qjfs.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ProbeScheduleTest {
  private static final long CHECK_NANOS = 20_000_000;

  @ParameterizedTest
  @CsvSource({"1, 80", "2, 80", "3, 40", "7, 4", "100, 4"})
  void lateRepliesReduceTheProbesOfEightyChecks(int lateReplyCount, long expectedProbeCount) {
    ProbeSchedule schedule = new ProbeSchedule(0);
    for (int count = 0; count < lateReplyCount; count++) {
      schedule.recordLateReply(0);
    }

    assertThat(LongStream.rangeClosed(1, 80).filter(i -> schedule.pollProbe(i * CHECK_NANOS)))
        .hasSize((int) expectedProbeCount);
    assertThat(schedule.hasExpired(99 * CHECK_NANOS)).isFalse();
    assertThat(schedule.hasExpired(100 * CHECK_NANOS)).isTrue();
  }
}
