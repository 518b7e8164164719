package io.qjfs.namespace.request;

import static io.qjfs.protocol.wire.ProtoWriter.writeStringField;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.qjfs.protocol.wire.ErrorType;
import io.qjfs.protocol.wire.ProtoReader;
import io.qjfs.protocol.wire.RemoteError;
import java.util.Arrays;
import org.apache.hadoop.hdfs.protocol.proto.ClientNamenodeProtocolProtos.DeleteResponseProto;

/**
 * Outcome encodings that several methods share. An outcome is a response message, or begins with a
 * format byte below 8, which is not a valid protobuf tag.
 */
public final class Outcomes {
  public static final byte[] EMPTY = {};

  /** Every response with a boolean result has the same encoding. */
  public static final byte[] TRUE =
      DeleteResponseProto.newBuilder().setResult(true).build().toByteArray();

  public static final byte[] FALSE =
      DeleteResponseProto.newBuilder().setResult(false).build().toByteArray();

  public static final byte CREATE_FORMAT = 1;
  public static final byte ADD_BLOCK_FORMAT = 2;
  private static final byte ERROR_FORMAT = 3;
  public static final byte APPEND_FORMAT = 4;
  private static final int ERROR_CLASS_FIELD = 1;
  private static final int ERROR_MESSAGE_FIELD = 2;

  private Outcomes() {}

  /** Encodes an error whose edit, unlike that of a thrown error, is applied. */
  public static byte[] encodeError(RemoteError error) {
    ByteBuf output = Unpooled.buffer().writeByte(ERROR_FORMAT);
    writeStringField(output, ERROR_CLASS_FIELD, error.getClassName());
    writeStringField(output, ERROR_MESSAGE_FIELD, error.getMessage());
    return ByteBufUtil.getBytes(output);
  }

  public static boolean copyResponse(byte[] outcome, ByteBuf reply) throws RemoteError {
    throwIfError(outcome);
    reply.writeBytes(outcome);
    return true;
  }

  /** Returns a reader of the bytes after the format byte. */
  public static ProtoReader openOutcome(byte[] outcome, byte expectedFormat) throws RemoteError {
    throwIfError(outcome);
    if (outcome.length == 0 || outcome[0] != expectedFormat) {
      throw new RemoteError(ErrorType.IO, "The call ID was already used for another method");
    }
    ProtoReader reader = new ProtoReader(outcome);
    reader.skipBytes(1);
    return reader;
  }

  public static void throwIfError(byte[] outcome) throws RemoteError {
    if (outcome.length > 0 && outcome[0] == ERROR_FORMAT) {
      MessageFields fields =
          new MessageFields(Arrays.copyOfRange(outcome, 1, outcome.length), ERROR_MESSAGE_FIELD);
      throw new RemoteError(
          fields.getString(ERROR_CLASS_FIELD), fields.getString(ERROR_MESSAGE_FIELD));
    }
  }
}
