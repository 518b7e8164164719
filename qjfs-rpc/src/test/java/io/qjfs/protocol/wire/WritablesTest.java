package io.qjfs.protocol.wire;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class WritablesTest {
  /** The ID of an internal block is negative. */
  @ParameterizedTest
  @CsvSource({
    "0, 00",
    "127, 7f",
    "128, 8f80",
    "256, 8e0100",
    "-112, 90",
    "-113, 8770",
    "-257, 860100",
    "-9223372036854775792, 807fffffffffffffef"
  })
  void encodesNumbersAsHadoopDoes(long value, String expectedHex) {
    ByteBuf output = Unpooled.buffer();
    Writables.writeNumber(output, value);

    assertThat(ByteBufUtil.hexDump(output)).isEqualTo(expectedHex);
  }
}
