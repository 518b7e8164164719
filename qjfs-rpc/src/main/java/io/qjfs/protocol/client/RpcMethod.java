package io.qjfs.protocol.client;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.qjfs.protocol.wire.ProtoMessages;
import org.apache.hadoop.ipc.protobuf.ProtobufRpcEngine2Protos.RequestHeaderProto;

/** A remote method with its pre-encoded method header. Immutable; keep instances in constants. */
public final class RpcMethod {
  private static final int PROTOCOL_VERSION = 1;

  private final String name;
  private final byte[] header;

  public RpcMethod(String protocol, String name) {
    this.name = name;
    ByteBuf output = Unpooled.buffer();
    ProtoMessages.writeDelimited(
        output,
        RequestHeaderProto.newBuilder()
            .setMethodName(name)
            .setDeclaringClassProtocolName(protocol)
            .setClientProtocolVersion(PROTOCOL_VERSION)
            .build());
    header = ByteBufUtil.getBytes(output);
  }

  public String getName() {
    return name;
  }

  void writeHeader(ByteBuf output) {
    output.writeBytes(header);
  }
}
