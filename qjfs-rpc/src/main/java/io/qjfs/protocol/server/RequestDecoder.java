package io.qjfs.protocol.server;

import static io.qjfs.protocol.wire.ProtoReader.LENGTH_DELIMITED;
import static io.qjfs.protocol.wire.ProtoReader.VARINT;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.qjfs.protocol.auth.Caller;
import io.qjfs.protocol.auth.CallerContext;
import io.qjfs.protocol.wire.FrameArrayPool;
import io.qjfs.protocol.wire.MalformedMessageException;
import io.qjfs.protocol.wire.PooledRequest;
import io.qjfs.protocol.wire.ProtoReader;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;
import org.apache.hadoop.ipc.protobuf.ProtobufRpcEngine2Protos.RequestHeaderProto;
import org.apache.hadoop.ipc.protobuf.RpcHeaderProtos.RPCCallerContextProto;
import org.apache.hadoop.ipc.protobuf.RpcHeaderProtos.RpcRequestHeaderProto;
import org.jspecify.annotations.Nullable;

/** Decodes the frames of one event loop. Invalid input throws MalformedMessageException. */
final class RequestDecoder {
  static final int CONNECTION_CONTEXT_CALL_ID = -3;
  static final int PING_CALL_ID = -4;
  static final int SASL_CALL_ID = -33;

  private static final int PROTOBUF_RPC_KIND = 2;
  private static final int CLIENT_ID_BYTES = 16;
  private static final int METHOD_TABLE_SIZE = 1024;
  private static final int MAX_METHOD_HEADER_BYTES = 1024;
  private static final int HASHED_PREFIX_BYTES = 16;

  /** Holds the Router's fields and the 128 bytes that HDFS logs of a client's own context. */
  private static final int MAX_CONTEXT_BYTES = 512;

  private static final byte[] EMPTY = new byte[0];
  private static final VarHandle BIG_ENDIAN_LONG =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.BIG_ENDIAN);

  /** A decoded method header with interned names. */
  record MethodHeader(byte[] encoding, String protocol, String method) {}

  private final ProtoReader reader = new ProtoReader();
  private final @Nullable MethodHeader[] methodTable = new MethodHeader[METHOD_TABLE_SIZE];
  private int methodCount;

  private int callId;
  private int rpcKind;
  private int retryCount;
  private boolean hasStateId;
  private int clientIdOffset;
  private int clientIdLength;
  private String contextText = "";

  /** Decodes the request header of a frame and returns its call ID. */
  int beginFrame(byte[] array, int offset, int length) {
    reader.reset(array, offset, length);
    int frameLimit = reader.beginMessage();
    boolean hasCallId = false;
    rpcKind = PROTOBUF_RPC_KIND;
    retryCount = -1;
    hasStateId = false;
    clientIdLength = 0;
    contextText = "";
    while (reader.hasRemaining()) {
      int tag = reader.readTag();
      switch (tag) {
        case (RpcRequestHeaderProto.RPCKIND_FIELD_NUMBER << 3) | VARINT ->
            rpcKind = reader.readInt();
        case (RpcRequestHeaderProto.CALLID_FIELD_NUMBER << 3) | VARINT -> {
          callId = (int) reader.readZigZag();
          hasCallId = true;
        }
        case (RpcRequestHeaderProto.CLIENTID_FIELD_NUMBER << 3) | LENGTH_DELIMITED -> {
          clientIdLength = reader.readLength();
          clientIdOffset = reader.getPosition();
          reader.skipBytes(clientIdLength);
        }
        case (RpcRequestHeaderProto.RETRYCOUNT_FIELD_NUMBER << 3) | VARINT ->
            retryCount = (int) reader.readZigZag();
        case (RpcRequestHeaderProto.STATEID_FIELD_NUMBER << 3) | VARINT -> {
          reader.skipField(tag);
          hasStateId = true;
        }
        case (RpcRequestHeaderProto.CALLERCONTEXT_FIELD_NUMBER << 3) | LENGTH_DELIMITED ->
            readCallerContext();
        default -> reader.skipField(tag);
      }
    }
    reader.endMessage(frameLimit);
    if (!hasCallId) {
      throw new MalformedMessageException("the request header has no callId");
    }
    return callId;
  }

  /** Returns the retry count of the frame, which for a relayed call is that of the relay. */
  int getRetryCount() {
    return retryCount;
  }

  private void readCallerContext() {
    int headerLimit = reader.beginMessage();
    while (reader.hasRemaining()) {
      int tag = reader.readTag();
      if (tag == ((RPCCallerContextProto.CONTEXT_FIELD_NUMBER << 3) | LENGTH_DELIMITED)) {
        int length = reader.readLength();
        contextText =
            new String(
                reader.getArray(),
                reader.getPosition(),
                Math.min(length, MAX_CONTEXT_BYTES),
                UTF_8);
        reader.skipBytes(length);
      } else {
        reader.skipField(tag);
      }
    }
    reader.endMessage(headerLimit);
  }

  private long readClientId(int byteOffset) {
    return (long) BIG_ENDIAN_LONG.get(reader.getArray(), clientIdOffset + byteOffset);
  }

  /** Drops the reference to the frame's array, which may be large. */
  void endFrame() {
    reader.reset(EMPTY);
  }

  /** Returns the next length-prefixed message of the frame. */
  byte[] readMessage() {
    return reader.readBytes();
  }

  /**
   * Decodes the rest of a frame whose call ID is not negative.
   *
   * @param pool if not null, the call takes over the frame's array
   */
  ServerCall readCall(ServerConnection connection, Caller caller, @Nullable FrameArrayPool pool) {
    if (rpcKind != PROTOBUF_RPC_KIND) {
      throw new MalformedMessageException("unsupported rpcKind=" + rpcKind);
    }
    if (clientIdLength != CLIENT_ID_BYTES) {
      throw new MalformedMessageException("clientId has " + clientIdLength + " bytes, expected 16");
    }
    MethodHeader header = readMethodHeader();
    RelayHeader relay = contextText.isEmpty() ? null : RelayHeader.parseContext(contextText);
    return new ServerCall(
        connection,
        header,
        callId,
        relay != null && relay.identity() != null
            ? relay.identity()
            : new CallIdentity(readClientId(0), readClientId(Long.BYTES), callId, retryCount),
        hasStateId,
        contextText.isEmpty()
            ? caller
            : caller.withContext(
                new CallerContext(
                    contextText,
                    relay != null && connection.permitsRelaying() ? relay.clientAddress() : null)),
        pool == null ? reader.readBytes() : EMPTY,
        pool == null ? null : readPooledRequest(pool));
  }

  private PooledRequest readPooledRequest(FrameArrayPool pool) {
    int length = reader.readLength();
    return new PooledRequest(pool, reader.getArray(), reader.getPosition(), length);
  }

  /** Looks the encoded header up in a linear-probing table, so a known method costs no decoding. */
  private MethodHeader readMethodHeader() {
    int length = reader.readLength();
    if (length > MAX_METHOD_HEADER_BYTES) {
      throw new MalformedMessageException(
          "the method header has " + length + " bytes, limit=" + MAX_METHOD_HEADER_BYTES);
    }
    byte[] array = reader.getArray();
    int start = reader.getPosition();
    reader.skipBytes(length);
    int hash = length;
    for (int index = 0; index < Math.min(length, HASHED_PREFIX_BYTES); index++) {
      hash = 31 * hash + array[start + index];
    }
    int slot = hash & (METHOD_TABLE_SIZE - 1);
    for (MethodHeader known = methodTable[slot]; known != null; known = methodTable[slot]) {
      if (Arrays.equals(known.encoding, 0, known.encoding.length, array, start, start + length)) {
        return known;
      }
      slot = (slot + 1) & (METHOD_TABLE_SIZE - 1);
    }
    MethodHeader header = decodeMethodHeader(Arrays.copyOfRange(array, start, start + length));
    if (++methodCount > METHOD_TABLE_SIZE / 4) {
      // Only a client that invents names fills the table.
      Arrays.fill(methodTable, null);
      methodCount = 0;
    } else {
      methodTable[slot] = header;
    }
    return header;
  }

  private static MethodHeader decodeMethodHeader(byte[] encoding) {
    ProtoReader headerReader = new ProtoReader(encoding);
    String method = null;
    String protocol = null;
    while (headerReader.hasRemaining()) {
      int tag = headerReader.readTag();
      switch (tag) {
        case (RequestHeaderProto.METHODNAME_FIELD_NUMBER << 3) | LENGTH_DELIMITED ->
            method = headerReader.readString();
        case (RequestHeaderProto.DECLARINGCLASSPROTOCOLNAME_FIELD_NUMBER << 3) | LENGTH_DELIMITED ->
            protocol = headerReader.readString();
        default -> headerReader.skipField(tag);
      }
    }
    if (method == null || protocol == null) {
      throw new MalformedMessageException("the method header lacks the method or protocol name");
    }
    return new MethodHeader(encoding, protocol.intern(), method.intern());
  }
}
