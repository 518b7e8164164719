package io.qjfs.store.encoding;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assertions.assertEquals;

import java.util.Random;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class BitReaderTest {
  @Test
  void readsNumbersOfEverySizeAtEveryBitOffset() {
    var random = new Random(1);
    long[] values =
        LongStream.generate(() -> random.nextInt(4) == 0 ? -1 : random.nextLong())
            .map(value -> value >>> random.nextInt(Long.SIZE))
            .limit(100_000)
            .toArray();
    BitReader input = encodeNumbers(values);

    for (long value : values) {
      assertEquals(value, input.skipZero() ? 0 : input.readVarint());
    }
    assertThat(input.getRemainingBytes()).isZero();
    assertThatThrownBy(input::readVarint).isInstanceOf(StoreFormatException.class);
  }

  @Test
  void numberOfTwentyFourBitsTakesTwentyEight() {
    assertThat(encodeNumbers(1 << 23, (1 << 24) - 1).getRemainingBytes()).isEqualTo(7);
  }

  private static BitReader encodeNumbers(long... values) {
    var output = new ByteWriter();
    BitWriter bits = new BitWriter().beginNumbers(output);
    LongStream.of(values).forEach(bits::writeVarint);
    bits.finishNumbers();
    var input = new ByteReader();
    input.wrapArray(output.getArray(), 0, output.getSize());
    return new BitReader().wrapRemainder(input);
  }
}
