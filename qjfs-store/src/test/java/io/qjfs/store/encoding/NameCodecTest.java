package io.qjfs.store.encoding;

import static io.qjfs.store.StoreFixtures.toBytes;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;

import io.qjfs.common.memory.NativeMemory;
import io.qjfs.common.memory.NativeRegion;
import java.util.Arrays;
import java.util.Random;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

class NameCodecTest {
  @AutoClose private final NativeRegion region = NativeRegion.reserve(4096);
  private final NameCodec codec = new NameCodec(new NameTemplates(1 << 17), new AdmissionFilter());

  @Test
  void roundTripsAndComparesInSignedByteOrder() {
    Random random = new Random(1);
    Name decoded = new Name();
    Name other = new Name();
    // Enough templates for indexes of one, two and three bytes.
    for (int i = 0; i < 40_000; i++) {
      byte[] name = generateBoundaryName(random);
      byte[] similarName = Arrays.copyOf(name, random.nextInt(Math.min(256, name.length + 3)));
      if (similarName.length > 0 && random.nextBoolean()) {
        similarName[random.nextInt(similarName.length)] = (byte) random.nextInt();
      }
      other.setBytes(similarName);
      // The first encodings are literal, and the fourth uses a template.
      for (int occurrence = 0; occurrence < 4; occurrence++) {
        assertEquals(encodeName(name), codec.getEncodedLength(region.getAddress()));
        codec.decodeName(region.getAddress(), 0, decoded);
        assertArrayEquals(name, decoded.toArray());
        assertEquals(
            Integer.signum(Arrays.compare(name, similarName)),
            Integer.signum(codec.compareEncoded(region.getAddress(), 0, other)));
      }
    }
  }

  @Test
  void storesOnlyTheDigitsOfRepeatedTemplate() {
    assertThat(encodeName(toBytes("part-00001-3fa9c1d2.parquet"))).isEqualTo(2 + 27);
    encodeName(toBytes("part-00002-00000000.parquet"));
    encodeName(toBytes("part-00003-abcdefab.parquet"));
    assertThat(encodeName(toBytes("part-99999-ffff0fff.parquet"))).isEqualTo(1 + 7);
  }

  @Test
  void upperCaseIdentifiersShareOneTemplate() {
    encodeName(toBytes("reads-HGX04217.bam"));
    encodeName(toBytes("reads-3FA9C1D2.bam"));
    encodeName(toBytes("reads-ACGTACGT.bam"));

    assertThat(encodeName(toBytes("reads-0Z0Z0Z0Z.bam"))).isEqualTo(1 + 6);
  }

  /** Returns a name of bytes at the edges of the ranges that the codec distinguishes. */
  private static byte[] generateBoundaryName(Random random) {
    byte[] alphabet = toBytes("/09:@AOPZ[`afg\0\177\260\341\377");
    byte[] name = new byte[random.nextInt(random.nextInt(8) == 0 ? 256 : 40)];
    for (int i = 0; i < name.length; i++) {
      name[i] = alphabet[random.nextInt(alphabet.length)];
    }
    return name;
  }

  private int encodeName(byte[] bytes) {
    Name name = new Name();
    name.setBytes(bytes);
    ByteWriter output = new ByteWriter();
    codec.encodeName(name, null, output);
    NativeMemory.putBytes(region.getAddress(), output.getArray(), 0, output.getSize());
    return output.getSize();
  }
}
