package io.qjfs.common;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class EpochsTest {
  private static final int RESTORE_COUNT = 10_000;

  @Test
  void blockGroupsHaveIdsAfter25RollbacksWithTheLongestStrides() {
    var longestStrides =
        new RandomGenerator() {
          @Override
          public long nextLong() {
            throw new UnsupportedOperationException();
          }

          @Override
          public long nextLong(long bound) {
            assertThat(bound).isGreaterThanOrEqualTo(1 << 18);
            return bound - 1;
          }
        };
    long incarnation = 0;
    for (int count = 0; count < 25; count++) {
      incarnation = Epochs.getIncarnation(Epochs.drawFirstEpoch(incarnation, longestStrides));
    }
    assertThat(incarnation).isLessThan(Epochs.GROUP_INCARNATION_LIMIT);
  }

  /** Restores with the same incarnation allocate the same block IDs. */
  @ExpectedFailure("distinct incarnations")
  void restoresOfOneBackupGetDistinctIncarnations() {
    var random = new SplittableRandom(1);
    long distinctCount =
        LongStream.generate(() -> Epochs.drawFirstEpoch(0, random))
            .limit(RESTORE_COUNT)
            .distinct()
            .count();
    assertThat(distinctCount).as("distinct incarnations").isEqualTo(RESTORE_COUNT);
  }
}
