package io.qjfs.blocks;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Instant;
import org.junit.jupiter.api.Test;

class BlockIdsTest {
  private static final long TIME_MILLIS = Instant.parse("2027-06-01T00:00:00Z").toEpochMilli();
  private static final long BACKUP_COUNTER = BlockIds.composeId(7, 1000);
  private static final long RESTORED_COUNTER = BlockIds.markRestored(BACKUP_COUNTER);

  @Test
  void laterRestoreOfAnyBackupContinuesInLaterLap() {
    long firstId = BlockIds.skipLostIds(RESTORED_COUNTER, TIME_MILLIS) + 1;
    assertThat(BlockIds.skipLostIds(firstId, TIME_MILLIS + 60_000)).isEqualTo(firstId);

    long secondId = BlockIds.skipLostIds(BlockIds.markRestored(firstId), TIME_MILLIS + 60_000);
    long thirdId = BlockIds.skipLostIds(RESTORED_COUNTER, TIME_MILLIS + 120_000);

    assertThat(BlockIds.getLap(secondId))
        .isStrictlyBetween(BlockIds.getLap(firstId), BlockIds.getLap(thirdId));
  }

  @Test
  void skipsFixedLapCountIfClockIsImplausible() {
    for (long timeMillis : new long[] {0, Long.MAX_VALUE}) {
      assertThat(BlockIds.getLap(BlockIds.skipLostIds(RESTORED_COUNTER, timeMillis)))
          .isEqualTo(7 + 4096);
    }
  }
}
