package io.qjfs.server.checkpoint;

import static org.assertj.core.api.Assertions.assertThat;

import io.qjfs.common.config.CheckpointConfig;
import io.qjfs.common.config.ClusterConfig;
import java.time.Duration;
import java.util.concurrent.TimeUnit;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The default intervals at the site's 26,000 edits per second, and at ten times that rate. */
class CheckpointIntervalTest {
  private static final CheckpointConfig DEFAULTS =
      ClusterConfig.createDefaultSection(CheckpointConfig.class);

  @ParameterizedTest
  @CsvSource({
    "26000, 25, 1, 770",
    "260000, 25, 1, 391",
    "260000, 25, 3, 1172",
    "260000, 1, 1, 77",
    "1, 25, 1, 3600"
  })
  void largeCheckpointsAreWrittenLessOftenThanTheirEditsAskFor(
      long editsPerSecond, long sizeGigabytes, double factor, long expectedSeconds) {
    assertThat(
            LongStream.iterate(0, second -> second + 1)
                .filter(
                    second ->
                        Checkpointer.isIntervalOver(
                            DEFAULTS,
                            factor,
                            sizeGigabytes * 1_000_000_000,
                            second * 1000,
                            second * editsPerSecond))
                .findFirst())
        .hasValue(expectedSeconds);
  }

  @Test
  void recentEditsCoverTheRetentionAtAnyRate() {
    Duration retention = DEFAULTS.getRetention();
    var recentEdits = new RecentEdits(retention);
    for (long second = 0; second < 1000; second++) {
      assertThat(recentEdits.updateCount(260_000 * second, TimeUnit.SECONDS.toNanos(second)))
          .isBetween(260_000 * Math.min(second, 300), 260_000 * 305L);
    }
  }
}
