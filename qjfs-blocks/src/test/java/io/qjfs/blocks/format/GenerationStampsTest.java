package io.qjfs.blocks.format;

import static io.qjfs.store.inode.NamespaceView.INITIAL_GENERATION_STAMP;
import static org.assertj.core.api.Assertions.assertThat;

import io.qjfs.blocks.format.GenerationStamps.BlockState;
import io.qjfs.common.ExpectedFailure;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class GenerationStampsTest {
  private static final BlockState BLOCK = createBlock(INITIAL_GENERATION_STAMP);
  private static final GenerationStamps RESTORED = GenerationStamps.forIncarnation(900_000);

  private static BlockState createBlock(long stamp) {
    return new BlockState(BlockIds.FIRST_ID, stamp, 100, 0);
  }

  private static long countAcceptedUntaggedStamps(long stampCount) {
    return LongStream.rangeClosed(1, stampCount)
        .filter(distance -> !RESTORED.mayBeRewritten(BLOCK, INITIAL_GENERATION_STAMP + distance))
        .count();
  }

  @ParameterizedTest
  @ValueSource(longs = {0, 70_000})
  void distinguishesLostAppendsFromLostTruncations(long incarnation) {
    GenerationStamps stamps = GenerationStamps.forIncarnation(incarnation);
    long stamp = INITIAL_GENERATION_STAMP;
    for (int truncationCount = 0; truncationCount < 1 << 15; truncationCount++) {
      BlockState block = createBlock(stamp);
      long appendStamp = stamps.computeNextStamp(stamp, block, stamp, false);
      assertThat(appendStamp).isGreaterThan(stamp);
      assertThat(RESTORED.mayBeRewritten(block, appendStamp)).isFalse();
      assertThat(RESTORED.mayBeRewritten(BLOCK, appendStamp)).isEqualTo(truncationCount > 0);
      stamp = stamps.computeNextStamp(appendStamp, createBlock(appendStamp), appendStamp, true);
      assertThat(RESTORED.mayBeRewritten(block, stamp)).isTrue();
    }
  }

  @Test
  void truncationAfterRollbackDiffersFromLostTruncation() {
    long stamp = INITIAL_GENERATION_STAMP;
    long lostStamp = GenerationStamps.forIncarnation(0).computeNextStamp(stamp, BLOCK, stamp, true);
    long recoveryId = RESTORED.computeNextStamp(RESTORED.floor(), BLOCK, lostStamp, true);

    var truncatedBlock = new BlockState(BLOCK.blockId(), stamp, 50, recoveryId);

    assertThat(RESTORED.mayBeRewritten(truncatedBlock, lostStamp)).isTrue();
  }

  /** The operator brings back the data directories from before the restore. */
  @Test
  void originalNamespaceRefusesReplicaThatARestoreHasTruncated() {
    long stamp = RESTORED.computeNextStamp(RESTORED.floor(), BLOCK, 0, false);
    var extendedBlock = new BlockState(BLOCK.blockId(), INITIAL_GENERATION_STAMP, 200, 0);

    assertThat(GenerationStamps.forIncarnation(0).mayBeRewritten(extendedBlock, stamp)).isTrue();
  }

  /** An earlier release takes over twice, and continues from the stamp of another block. */
  @Test
  void refusesStampsOfEarlierReleaseDuringRollingUpgrade() {
    GenerationStamps stamps = GenerationStamps.forIncarnation(0);
    long firstStamp = stamps.computeNextStamp(INITIAL_GENERATION_STAMP, BLOCK, 0, false);
    long secondStamp = stamps.computeNextStamp(firstStamp + 100, BLOCK, 0, false);

    for (int distance = 1; distance <= 100; distance++) {
      long lostStamp = secondStamp + distance;
      assertThat(RESTORED.mayBeRewritten(BLOCK, lostStamp)).isTrue();
      assertThat(RESTORED.mayBeRewritten(createBlock(firstStamp + distance), lostStamp)).isTrue();
    }
  }

  @Test
  void acceptsFewerThanOneOf50000UntaggedStamps() {
    assertThat(countAcceptedUntaggedStamps(5_000_000)).isLessThan(100);
  }

  @ExpectedFailure("accepted stamps")
  void refusesEveryUntaggedStamp() {
    assertThat(countAcceptedUntaggedStamps(5_000_000)).as("accepted stamps").isZero();
  }
}
