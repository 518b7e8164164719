package io.qjfs.namespace;

import static io.qjfs.protocol.ProtoWriter.writeStringField;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.qjfs.protocol.ErrorType;
import io.qjfs.protocol.ProtoReader;
import io.qjfs.protocol.RemoteError;
import java.util.Arrays;

/**
 * Outcome encodings that several methods share. An outcome is a response message, or begins with a
 * format byte below 8, which is not a valid protobuf tag.
 */
final class Outcomes {
  static final byte[] EMPTY = {};
  static final byte[] TRUE = {1 << 3, 1};
  static final byte[] FALSE = {1 << 3, 0};

  static final byte CREATE_FORMAT = 1;
  static final byte ADD_BLOCK_FORMAT = 2;
  private static final byte ERROR_FORMAT = 3;
  static final byte APPEND_FORMAT = 4;

  private Outcomes() {}

  /** Encodes an error whose edit, unlike that of a thrown error, is applied. */
  static byte[] encodeError(RemoteError error) {
    ByteBuf output = Unpooled.buffer().writeByte(ERROR_FORMAT);
    writeStringField(output, 1, error.getClassName());
    writeStringField(output, 2, error.getMessage());
    return ByteBufUtil.getBytes(output);
  }

  static boolean copyResponse(byte[] outcome, ByteBuf reply) throws RemoteError {
    throwIfError(outcome);
    reply.writeBytes(outcome);
    return true;
  }

  /** Returns a reader of the bytes after the format byte. */
  static ProtoReader openOutcome(byte[] outcome, byte expectedFormat) throws RemoteError {
    throwIfError(outcome);
    if (outcome.length == 0 || outcome[0] != expectedFormat) {
      throw new RemoteError(ErrorType.IO, "The call ID was already used for another method");
    }
    ProtoReader reader = new ProtoReader(outcome);
    reader.skipBytes(1);
    return reader;
  }

  static void throwIfError(byte[] outcome) throws RemoteError {
    if (outcome.length > 0 && outcome[0] == ERROR_FORMAT) {
      MessageFields fields = new MessageFields(Arrays.copyOfRange(outcome, 1, outcome.length), 2);
      throw new RemoteError(fields.getString(1), fields.getString(2));
    }
  }
}
