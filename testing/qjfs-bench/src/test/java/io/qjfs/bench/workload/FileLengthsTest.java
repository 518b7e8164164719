package io.qjfs.bench.workload;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import io.qjfs.storagesim.site.SiteAge;
import io.qjfs.storagesim.site.SiteModel;
import java.util.LongSummaryStatistics;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class FileLengthsTest {
  private static final int CREATES_PER_SECOND = 4500;

  @Test
  void keepsTheMeanBlockCountWithoutBursts() {
    var model = new SiteModel(1, 1, SiteAge.AGED);
    var lengths = new FileLengths(model, new SplittableRandom(1));
    LongSummaryStatistics blocksPerSecond =
        LongStream.generate(
                () ->
                    LongStream.generate(lengths::drawLength)
                        .limit(CREATES_PER_SECOND)
                        .map(length -> Math.ceilDiv(length, SiteModel.BLOCK_SIZE))
                        .sum())
            .limit(300)
            .summaryStatistics();

    double expected =
        (double) model.getBlockCount() / (double) model.getFileCount() * CREATES_PER_SECOND;
    assertThat(blocksPerSecond.getAverage()).isCloseTo(expected, withinPercentage(1));
    assertThat((double) blocksPerSecond.getMax()).isLessThan(1.15 * expected);
  }
}
