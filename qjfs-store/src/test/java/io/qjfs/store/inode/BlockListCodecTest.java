package io.qjfs.store.inode;

import static io.qjfs.store.StoreFixtures.BLOCK_SIZE;
import static io.qjfs.store.inode.NamespaceView.INITIAL_GENERATION_STAMP;
import static org.assertj.core.api.Assertions.assertThat;

import io.qjfs.store.encoding.BitReader;
import io.qjfs.store.encoding.BitWriter;
import io.qjfs.store.encoding.ByteReader;
import io.qjfs.store.encoding.ByteWriter;
import io.qjfs.store.encoding.IdRangeBases;
import io.qjfs.store.inode.BlockListCodec.Form;
import java.util.Arrays;
import java.util.EnumSet;
import java.util.Random;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class BlockListCodecTest {
  @AutoClose private final IdRangeBases bases = new IdRangeBases();
  private final BlockList blocks = new BlockList();
  private final BlockList decoded = new BlockList();
  private final BlockListCodec codec = new BlockListCodec(decoded);

  @Test
  void everyFormRoundTripsWithExtremeStamps() {
    Random random = new Random(1);
    var forms = EnumSet.noneOf(Form.class);
    for (int round = 0; round < 20_000; round++) {
      blocks.clear();
      long blockSize = random.nextInt(20) == 0 ? 1L << 41 : BLOCK_SIZE;
      long blockId = random.nextLong() >> random.nextInt(40);
      for (int remaining = random.nextInt(20); remaining > 0; remaining--) {
        blockId += random.nextLong() >> random.nextInt(50, 65);
        long stampDelta =
            random.nextInt(8) == 0
                ? (random.nextLong() >> random.nextInt(58, 65)) + ((long) random.nextInt(2) << 63)
                : 0;
        boolean isPartial = remaining == 1 || random.nextInt(40) == 0;
        long length = isPartial ? random.nextInt(3) : blockSize;
        blocks.addBlock(blockId, INITIAL_GENERATION_STAMP + stampDelta, length);
      }
      forms.add(BlockListCodec.chooseForm(blocks, blockSize));
      assertRoundTrip(blockSize, random.nextBoolean());
    }
    assertThat(forms).containsExactly(Form.values());
  }

  @Test
  void stampsThatFollowTheIdsTakeOneByteEach() {
    for (int i = 0; i < 1000; i++) {
      blocks.addBlock((1L << 30) + 50 * i, 4_000_000 + 51 * i, BLOCK_SIZE);
    }

    assertThat(assertRoundTrip(BLOCK_SIZE, false)).isBetween(2000, 2020);
  }

  @ParameterizedTest
  @ValueSource(longs = {1L << 30, 1L << 50})
  void appendStampDoesNotLengthenTheOtherBlocks(long firstBlockId) {
    long appendStamp = (1L << 36 << 20) | 0x9e377;
    for (int i = 0; i < 1000; i++) {
      blocks.addBlock(
          firstBlockId + i,
          i % 500 == 0 ? appendStamp + (i << 20) : INITIAL_GENERATION_STAMP,
          BLOCK_SIZE);
    }

    assertThat(assertRoundTrip(BLOCK_SIZE, true)).isBetween(1000, 1040);
    assertThat(assertRoundTrip(BLOCK_SIZE, false)).isBetween(2000, 2030);
  }

  @Test
  void leafPredictsImportedStampsAlsoFromCopiedBases() {
    for (long count = 1L << 41; blocks.getBlockCount() < 3; count += 13_000) {
      blocks.addBlock((1L << 30) + count, INITIAL_GENERATION_STAMP + count * 103 / 100, BLOCK_SIZE);
    }
    assertThat(assertRoundTrip(BLOCK_SIZE, true))
        .isEqualTo(assertRoundTrip(BLOCK_SIZE, false) - 10);

    ByteWriter output = new ByteWriter();
    bases.writeTo(output, 0);
    ByteReader input = new ByteReader();
    input.wrapArray(output.getArray(), 0, output.getSize());
    try (var copy = new IdRangeBases()) {
      copy.readFrom(input);
      assertThat(copy.predictStamp(blocks.getBlockId(0)))
          .isEqualTo(bases.predictStamp(blocks.getBlockId(0)));
    }
  }

  @Test
  void openFileReplacesAListThatWasNeverDecoded() {
    Inode file = new Inode();
    file.id = 1;
    file.blocks.addBlock(7, INITIAL_GENERATION_STAMP, 1);
    decoded.deferBlocks(1, 1, () -> decoded.addBlock(8, INITIAL_GENERATION_STAMP, 1));

    decoded.setBlocks(new OpenFile(file, 1));

    assertThat(decoded.getBlockId(0)).isEqualTo(7);
  }

  /** Returns the encoded size. */
  private int assertRoundTrip(long blockSize, boolean isLeaf) {
    Form form = BlockListCodec.chooseForm(blocks, blockSize);
    ByteWriter output = new ByteWriter();
    BitWriter bits = new BitWriter().beginNumbers(output);
    BlockListCodec.writeBlocks(blocks, form, 7, isLeaf ? bases : null, isLeaf ? bits : output);
    bits.finishNumbers();
    ByteReader input = new ByteReader();
    input.wrapArray(output.getArray(), 0, output.getSize());
    codec.readBlocks(
        isLeaf ? new BitReader().wrapRemainder(input) : input,
        form == Form.REGULAR,
        true,
        7,
        blockSize,
        isLeaf ? bases : null);
    Arrays.fill(output.getArray(), (byte) 0);

    assertThat(decoded.getBlockCount()).isEqualTo(blocks.getBlockCount());
    assertThat(decoded.getTotalLength()).isEqualTo(blocks.getTotalLength());
    assertThat(decoded.computeHash()).isEqualTo(blocks.computeHash());
    return output.getSize();
  }
}
