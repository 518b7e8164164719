package io.qjfs.protocol.server;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.ByteBufUtil;
import io.qjfs.protocol.TestClient;
import io.qjfs.protocol.auth.UserNames;
import io.qjfs.protocol.wire.MalformedMessageException;
import io.qjfs.protocol.wire.ProtoReader;
import io.qjfs.protocol.wire.ProtoWriter;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.Arrays;
import java.util.Random;
import org.apache.hadoop.thirdparty.protobuf.CodedOutputStream;
import org.junit.jupiter.api.Test;

class CodecTest {
  static byte[] mutateBytes(byte[] original, Random random) {
    byte[] bytes = original.clone();
    for (int count = 1 + random.nextInt(3); count > 0; count--) {
      int start = random.nextInt(bytes.length);
      int length = random.nextInt(4) == 0 ? random.nextInt(12) : 1;
      Arrays.fill(bytes, start, Math.min(bytes.length, start + length), (byte) random.nextInt());
    }
    return random.nextInt(8) == 0 ? Arrays.copyOf(bytes, random.nextInt(bytes.length)) : bytes;
  }

  @Test
  void writerAndReaderAgreeWithTheProtobufLibrary() throws IOException {
    Random random = new Random(1);
    ProtoReader reader = new ProtoReader();
    for (int iteration = 0; iteration < 5000; iteration++) {
      int field = 1 + random.nextInt(1 << random.nextInt(28));
      long value = random.nextLong() >> random.nextInt(64);
      byte[] content = new byte[random.nextInt(1 << random.nextInt(17))];
      random.nextBytes(content);
      ByteArrayOutputStream expected = new ByteArrayOutputStream();
      CodedOutputStream library = CodedOutputStream.newInstance(expected);
      library.writeUInt64(field, value);
      library.writeByteArray(field, content);
      library.writeSInt64(field, value);
      library.flush();

      ByteBufAllocator allocator = ByteBufAllocator.DEFAULT;
      ByteBuf output = random.nextBoolean() ? allocator.heapBuffer(1) : allocator.directBuffer(1);
      ProtoWriter.writeVarintField(output, field, value);
      int contentIndex = ProtoWriter.beginMessage(output, field);
      ProtoWriter.endMessage(output.writeBytes(content), contentIndex);
      ProtoWriter.writeZigZagField(output, field, value);
      assertThat(ByteBufUtil.getBytes(output)).isEqualTo(expected.toByteArray());

      reader.reset(ByteBufUtil.getBytes(output, 0, output.writerIndex()));
      output.release();
      assertThat(reader.readTag()).isEqualTo(field << 3);
      assertThat(reader.readVarint()).isEqualTo(value);
      assertThat(reader.readTag()).isEqualTo(field << 3 | ProtoReader.LENGTH_DELIMITED);
      assertThat(reader.readBytes()).isEqualTo(content);
      assertThat(reader.readTag()).isEqualTo(field << 3);
      assertThat(reader.readZigZag()).isEqualTo(value);
      assertThat(reader.hasRemaining()).isFalse();
    }
  }

  @Test
  void mutatedFramesThrowOnlyMalformedMessageException() {
    Random random = new Random(2);
    RequestDecoder decoder = new RequestDecoder();
    byte[][] frames = {
      TestClient.encodeCall(70_000, "getFileInfo", new byte[20]), TestClient.encodeContext("a", "b")
    };
    int rejectedCount = 0;
    for (int iteration = 0; iteration < 500_000; iteration++) {
      byte[] frame = frames[iteration % 2];
      byte[] bytes = mutateBytes(Arrays.copyOfRange(frame, 4, frame.length), random);
      try {
        if (decoder.beginFrame(bytes, 0, bytes.length) >= 0) {
          decoder.readCall(null, null, null);
        } else {
          UserNames.parseConnectionContext(decoder.readMessage());
        }
      } catch (MalformedMessageException e) {
        rejectedCount++;
      }
    }
    assertThat(rejectedCount).isBetween(50_000, 450_000);
  }
}
