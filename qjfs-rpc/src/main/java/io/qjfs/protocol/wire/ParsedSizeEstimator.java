package io.qjfs.protocol.wire;

import org.apache.hadoop.thirdparty.protobuf.Descriptors.Descriptor;
import org.apache.hadoop.thirdparty.protobuf.Descriptors.FieldDescriptor;

/** Estimates the heap that a generated message needs: two bytes of input can become an object. */
final class ParsedSizeEstimator {
  private static final int OBJECT_BYTES = 256;
  private static final int VALUE_BYTES = 64;
  private static final int MAX_DEPTH = 16;

  private ParsedSizeEstimator() {}

  /** Reads the rest of the current message. The result excludes the contents of strings. */
  static long estimateBytes(ProtoReader reader, Descriptor type) {
    return estimateBytes(reader, type, 0);
  }

  private static long estimateBytes(ProtoReader reader, Descriptor type, int depth) {
    if (depth > MAX_DEPTH) {
      throw new MalformedMessageException("messages are nested too deeply: limit=" + MAX_DEPTH);
    }
    long sizeBytes = OBJECT_BYTES;
    while (reader.hasRemaining()) {
      int tag = reader.readTag();
      FieldDescriptor field = type.findFieldByNumber(tag >>> 3);
      boolean isExpected = field != null && field.getLiteType().getWireType() == (tag & 7);
      if (field != null && isExpected && field.getType() == FieldDescriptor.Type.MESSAGE) {
        int enclosingLimit = reader.beginMessage();
        sizeBytes += estimateBytes(reader, field.getMessageType(), depth + 1);
        reader.endMessage(enclosingLimit);
        continue;
      }
      int start = reader.getPosition();
      reader.skipField(tag);
      // Each byte of a packed field can be one value.
      long valueCount = field != null && field.isPackable() ? reader.getPosition() - start : 1;
      sizeBytes += VALUE_BYTES * valueCount + (isExpected ? 0 : OBJECT_BYTES);
    }
    return sizeBytes;
  }
}
