package io.qjfs.server.copy;

import static org.assertj.core.api.Assertions.assertThat;

import io.qjfs.common.ClusterIdentity;
import io.qjfs.server.state.StateVersion;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The site on 8 cores: an index of 15 GB, a namespace of 21 GB and a checkpoint of 18 GB. */
class CopyEstimatorTest {
  private static final long INDEX_MB = 15_000;
  private static final int CHECKPOINT_MB = 18_000;
  private static final int MB = 1_000_000;

  private long timeNanos;
  private final LinkMeter link = new LinkMeter(() -> timeNanos);

  @ParameterizedTest
  @CsvSource({
    "100, 400, 10000000, true",
    "1200, 400, 10000000, false",
    "100, 20, 10000000, false",
    "100, 400, 200000000, false",
    "250, 400, 0, true"
  })
  void choosesTheFasterSourceOfTheNamespace(
      int linkMbPerSecond, int loadMbPerSecond, long editCount, boolean expectedChoice) {
    CopyEstimator estimator = createEstimator(editCount);
    int remainingMb = CHECKPOINT_MB;
    for (int second = 0; second < INDEX_MB / linkMbPerSecond; second++) {
      int loadedMb = estimator.shouldLoadCheckpoint() ? Math.min(loadMbPerSecond, remainingMb) : 0;
      remainingMb -= loadedMb;
      runOneSecond(estimator, linkMbPerSecond, loadedMb);
    }
    assertThat(estimator.shouldLoadCheckpoint()).isEqualTo(expectedChoice);
  }

  @Test
  void pausesTheLoadOnceTheLinkIsFast() {
    CopyEstimator estimator = createEstimator(0);
    assertThat(estimator.shouldLoadCheckpoint()).isFalse();
    runOneSecond(estimator, 50, 0);
    assertThat(estimator.shouldLoadCheckpoint()).isTrue();
    runOneSecond(estimator, 2000, 100);
    runOneSecond(estimator, 50, 0);
    assertThat(estimator.shouldLoadCheckpoint()).isFalse();
  }

  private CopyEstimator createEstimator(long editCount) {
    var header =
        new CopyHeader(
            ClusterIdentity.LEGACY, 1, new StateVersion(editCount, 0), INDEX_MB * MB, 21_000L * MB);
    return new CopyEstimator(
        header, link, (long) CHECKPOINT_MB * MB, editCount, 240.0 * MB, () -> timeNanos);
  }

  private void runOneSecond(CopyEstimator estimator, int receivedMb, int loadedMb) {
    timeNanos += TimeUnit.SECONDS.toNanos(1);
    link.addReceivedBytes(receivedMb * MB);
    estimator.addLoadedBytes(loadedMb * MB);
  }
}
