package io.qjfs.blocks.format;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class PackedRowsTest {
  private static final int ROW_COUNT = 300;

  private final SplittableRandom random = new SplittableRandom(1);

  @ParameterizedTest
  @ValueSource(ints = {0, 8, 24})
  void restoresEveryBit(int wrapNumberBits) {
    var rows = new PackedRows(ROW_COUNT, wrapNumberBits);
    var decoded = new PackedRows(ROW_COUNT, wrapNumberBits);
    for (int round = 0; round < 500; round++) {
      // Sparse masks make free rows and repeated fields likely.
      long mask = random.longs(round % 6).reduce(-1, (first, second) -> first & second);
      for (int i = 0; i < ROW_COUNT; i++) {
        rows.words[i] = random.nextLong() & mask;
        int fieldMask = rows.words[i] == 0 ? 0 : (int) mask;
        rows.extensions[i] = random.nextInt(1 << RowFormat.EXTENSION_BITS) & fieldMask;
        rows.wrapNumbers[i] = random.nextInt(1 << wrapNumberBits) & fieldMask;
      }
      ByteBuffer stream = encodeRows(rows);
      decoded.readFrom(stream);
      assertThat(stream.remaining()).isZero();
      assertThat(decoded.words).isEqualTo(rows.words);
      assertThat(decoded.extensions).isEqualTo(rows.extensions);
      assertThat(decoded.wrapNumbers).isEqualTo(rows.wrapNumbers);
    }
  }

  @Test
  void filesOfThreeBlocksNeedLessThanSevenBytesPerRow() {
    var rows = new PackedRows(ROW_COUNT, 8);
    for (int i = 0; i < ROW_COUNT; i++) {
      int length = i % 3 == 2 ? random.nextInt(128 << 20) : 128 << 20;
      rows.words[i] = RowFormat.encodeBlock(3, length);
      rows.extensions[i] = (int) (length & RowFormat.EXTENSION_MASK);
      for (int position = 0; position < 3; position++) {
        int code = RowFormat.encodeReplica(random.nextInt(1, 4000), 0, true);
        rows.words[i] = RowFormat.setCode(rows.words[i], position, code);
      }
    }
    assertThat(encodeRows(rows).remaining()).isLessThan(7 * ROW_COUNT);
  }

  private static ByteBuffer encodeRows(PackedRows rows) {
    byte[] bytes = new byte[3 + rows.getMaxSizeBytes()];
    Arrays.fill(bytes, (byte) -1);
    ByteBuffer stream = ByteBuffer.wrap(bytes).position(3).slice();
    rows.writeTo(stream);
    return stream.flip();
  }
}
