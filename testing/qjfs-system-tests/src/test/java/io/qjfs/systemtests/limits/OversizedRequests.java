package io.qjfs.systemtests.limits;

import static org.apache.hadoop.thirdparty.protobuf.Descriptors.FieldDescriptor.JavaType.BYTE_STRING;
import static org.apache.hadoop.thirdparty.protobuf.Descriptors.FieldDescriptor.JavaType.MESSAGE;
import static org.apache.hadoop.thirdparty.protobuf.Descriptors.FieldDescriptor.JavaType.STRING;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.qjfs.protocol.wire.ProtoWriter;
import java.util.Arrays;
import java.util.stream.Stream;
import org.apache.hadoop.thirdparty.protobuf.Descriptors.Descriptor;
import org.apache.hadoop.thirdparty.protobuf.Descriptors.FieldDescriptor;
import org.apache.hadoop.thirdparty.protobuf.DynamicMessage;

/** Messages in which one field is very long or is repeated millions of times. */
final class OversizedRequests {
  private static final int SIZE_BYTES = 6 << 20;
  private static final int MAX_DEPTH = 2;

  private OversizedRequests() {}

  /** Returns one message for each field, also a nested one, that can be oversized. */
  static Stream<byte[]> generateMessages(Descriptor type) {
    return generateMessages(type, 1);
  }

  private static Stream<byte[]> generateMessages(Descriptor type, int depth) {
    byte[] requiredFields = createMinimalMessage(type).toByteArray();
    return type.getFields().stream()
        .flatMap(field -> generateFields(field, depth))
        .map(fields -> ByteBufUtil.getBytes(Unpooled.wrappedBuffer(requiredFields, fields)));
  }

  private static Stream<byte[]> generateFields(FieldDescriptor field, int depth) {
    boolean isText = field.getJavaType() == STRING || field.getJavaType() == BYTE_STRING;
    if (!isText && field.getJavaType() != MESSAGE) {
      return Stream.empty();
    }
    Stream<byte[]> values =
        isText
            ? Stream.of(repeatBytes(new byte[] {'/', 'a'}))
            : depth < MAX_DEPTH
                ? generateMessages(field.getMessageType(), depth + 1)
                : Stream.empty();
    Stream<byte[]> repetitions =
        field.isRepeated()
            ? Stream.of(repeatBytes(encodeField(field, new byte[0])))
            : Stream.empty();
    return Stream.concat(values.map(value -> encodeField(field, value)), repetitions);
  }

  private static DynamicMessage createMinimalMessage(Descriptor type) {
    var message = DynamicMessage.newBuilder(type);
    for (FieldDescriptor field : type.getFields()) {
      if (field.isRequired()) {
        message.setField(
            field,
            switch (field.getJavaType()) {
              case MESSAGE -> createMinimalMessage(field.getMessageType());
              case STRING -> "/absent";
              default -> field.getDefaultValue();
            });
      }
    }
    return message.build();
  }

  private static byte[] encodeField(FieldDescriptor field, byte[] value) {
    ByteBuf output = Unpooled.buffer();
    ProtoWriter.writeBytesField(output, field.getNumber(), value);
    return ByteBufUtil.getBytes(output);
  }

  private static byte[] repeatBytes(byte[] unit) {
    byte[] result = Arrays.copyOf(unit, SIZE_BYTES);
    for (int index = unit.length; index < result.length; index++) {
      result[index] = result[index - unit.length];
    }
    return result;
  }
}
