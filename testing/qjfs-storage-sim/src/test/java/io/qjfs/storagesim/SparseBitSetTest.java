package io.qjfs.storagesim;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class SparseBitSetTest {
  @Test
  void retainsBitsAcrossPageBoundariesAndGaps() {
    int[] indexes = {0, 63, 64, 8191, 8192, 100_000};
    var bits = new SparseBitSet();
    IntStream.of(indexes).forEach(bits::setBit);

    assertThat(IntStream.range(0, 200_000).filter(bits::getBit).toArray()).isEqualTo(indexes);
    assertThat(bits.toBitSet().stream().toArray()).isEqualTo(indexes);
  }
}
