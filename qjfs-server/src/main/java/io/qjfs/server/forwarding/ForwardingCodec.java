package io.qjfs.server.forwarding;

import io.qjfs.protocol.auth.AuthenticationMethod;
import io.qjfs.protocol.auth.Caller;
import io.qjfs.protocol.auth.CallerContext;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.util.HashSet;
import java.util.Set;
import org.apache.hadoop.thirdparty.protobuf.ByteString;
import org.apache.hadoop.thirdparty.protobuf.UnsafeByteOperations;
import org.jspecify.annotations.Nullable;

/**
 * Encodes a message as its type byte and its fields in declaration order. The format's version is
 * part of {@link AdminPortAcceptor#OPEN_PATH}.
 */
final class ForwardingCodec {
  static final int MAX_REQUEST_BYTES = 4 << 20;

  /** A type without a message. It ends each batch, and an empty batch is a heartbeat. */
  static final int END_OF_BATCH = 0;

  private static final int ACCEPTED = 1;
  private static final int CALL = 2;
  private static final int SUCCESS = 3;
  private static final int FAILURE = 4;
  private static final int DISCONNECT = 5;
  private static final int DIRECT_CONTACT = 6;

  /** Has the context after the caller. Release 0.3.0 cannot read it. */
  private static final int CALL_WITH_CONTEXT = 7;

  /** The largest response that Hadoop's client accepts by default. */
  private static final int MAX_FIELD_BYTES = 128 << 20;

  private ForwardingCodec() {}

  static void writeMessage(DataOutputStream output, ForwardingMessage message) throws IOException {
    switch (message) {
      case ForwardingMessage.Accepted _ -> output.writeByte(ACCEPTED);
      case ForwardingMessage.Call call -> {
        writeHeader(
            output, call.caller().context() == null ? CALL : CALL_WITH_CONTEXT, call.sequence());
        writeCaller(output, call.caller());
        writeString(output, call.method());
        output.writeLong(call.clientIdHigh());
        output.writeLong(call.clientIdLow());
        output.writeInt(call.callId());
        output.writeInt(call.retryCount());
        writeBytes(output, call.request());
      }
      case ForwardingMessage.Success(long sequence, ByteString response) -> {
        writeHeader(output, SUCCESS, sequence);
        writeBytes(output, response);
      }
      case ForwardingMessage.Failure(long sequence, String className, String text) -> {
        writeHeader(output, FAILURE, sequence);
        writeString(output, className);
        writeString(output, text);
      }
      case ForwardingMessage.Disconnect(long sequence) -> writeHeader(output, DISCONNECT, sequence);
      case ForwardingMessage.DirectContact(long sequence) ->
          writeHeader(output, DIRECT_CONTACT, sequence);
    }
  }

  /** Returns null at the end of a batch. */
  static @Nullable ForwardingMessage readMessage(DataInputStream input) throws IOException {
    int type = input.readByte();
    return switch (type) {
      case END_OF_BATCH -> null;
      case ACCEPTED -> new ForwardingMessage.Accepted();
      case CALL, CALL_WITH_CONTEXT ->
          new ForwardingMessage.Call(
              input.readLong(),
              readCaller(input).withContext(type == CALL ? null : readContext(input)),
              readString(input).intern(),
              input.readLong(),
              input.readLong(),
              input.readInt(),
              input.readInt(),
              readBytes(input));
      case SUCCESS -> new ForwardingMessage.Success(input.readLong(), readBytes(input));
      case FAILURE ->
          new ForwardingMessage.Failure(input.readLong(), readString(input), readString(input));
      case DISCONNECT -> new ForwardingMessage.Disconnect(input.readLong());
      case DIRECT_CONTACT -> new ForwardingMessage.DirectContact(input.readLong());
      default -> throw new IOException("Unknown forwarding message: type=" + type);
    };
  }

  private static void writeHeader(DataOutputStream output, int type, long sequence)
      throws IOException {
    output.writeByte(type);
    output.writeLong(sequence);
  }

  private static void writeCaller(DataOutputStream output, Caller caller) throws IOException {
    writeString(output, caller.user());
    output.writeInt(caller.groups().size());
    for (String group : caller.groups()) {
      writeString(output, group);
    }
    writeAddress(output, caller.remoteAddress());
    writeString(output, caller.authenticationMethod().name());
    String realUser = caller.realUser();
    output.writeBoolean(realUser != null);
    if (realUser != null) {
      writeString(output, realUser);
    }
    CallerContext context = caller.context();
    if (context != null) {
      writeString(output, context.text());
      output.writeBoolean(caller.isRelayed());
      if (caller.isRelayed()) {
        writeAddress(output, caller.clientAddress());
      }
    }
  }

  private static CallerContext readContext(DataInputStream input) throws IOException {
    return new CallerContext(readString(input), input.readBoolean() ? readAddress(input) : null);
  }

  private static void writeAddress(DataOutputStream output, InetAddress address)
      throws IOException {
    writeBytes(output, ByteString.copyFrom(address.getAddress()));
  }

  private static InetAddress readAddress(DataInputStream input) throws IOException {
    return InetAddress.getByAddress(readBytes(input).toByteArray());
  }

  private static Caller readCaller(DataInputStream input) throws IOException {
    String user = readString(input);
    Set<String> groups = new HashSet<>();
    for (int remainingCount = input.readInt(); remainingCount > 0; remainingCount--) {
      groups.add(readString(input));
    }
    return new Caller(
        user,
        groups,
        readAddress(input),
        AuthenticationMethod.valueOf(readString(input)),
        input.readBoolean() ? readString(input) : null);
  }

  private static void writeString(DataOutputStream output, String value) throws IOException {
    writeBytes(output, ByteString.copyFromUtf8(value));
  }

  private static String readString(DataInputStream input) throws IOException {
    return readBytes(input).toStringUtf8();
  }

  private static void writeBytes(DataOutputStream output, ByteString value) throws IOException {
    output.writeInt(value.size());
    value.writeTo(output);
  }

  private static ByteString readBytes(DataInputStream input) throws IOException {
    int length = input.readInt();
    if (length < 0 || length > MAX_FIELD_BYTES) {
      throw new IOException(
          "Field length=%d is outside the range 0..%d".formatted(length, MAX_FIELD_BYTES));
    }
    byte[] value = new byte[length];
    input.readFully(value);
    return UnsafeByteOperations.unsafeWrap(value);
  }
}
