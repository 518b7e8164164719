package io.qjfs.systemtests.clients;

import static org.assertj.core.api.Assertions.assertThat;

import io.qjfs.harness.LocalCluster;
import io.qjfs.protocol.wire.Protocols;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.net.Socket;
import java.nio.file.Path;
import org.apache.hadoop.hdfs.protocol.proto.ClientNamenodeProtocolProtos.MsyncRequestProto;
import org.apache.hadoop.ipc.protobuf.IpcConnectionContextProtos.IpcConnectionContextProto;
import org.apache.hadoop.ipc.protobuf.IpcConnectionContextProtos.UserInformationProto;
import org.apache.hadoop.ipc.protobuf.ProtobufRpcEngine2Protos.RequestHeaderProto;
import org.apache.hadoop.ipc.protobuf.RpcHeaderProtos.RpcKindProto;
import org.apache.hadoop.ipc.protobuf.RpcHeaderProtos.RpcRequestHeaderProto;
import org.apache.hadoop.ipc.protobuf.RpcHeaderProtos.RpcResponseHeaderProto;
import org.apache.hadoop.thirdparty.protobuf.ByteString;
import org.apache.hadoop.thirdparty.protobuf.Message;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** A client that, like the Go client, sends no retry count and fails if its connection closes. */
@Timeout(300)
class UncountedClientTest {
  private static final int CONTEXT_CALL_ID = -3;

  @Test
  void stoppingActiveRejectsACallBeforeItClosesTheConnection(
      @TempDir(cleanup = CleanupMode.ON_SUCCESS) Path directory) throws Exception {
    try (LocalCluster cluster =
            LocalCluster.newBuilder(directory)
                .addArguments("--journal-servers=1")
                .setConfig("journal.lease-timeout", "10s")
                .start();
        var socket = new Socket()) {
      cluster.waitUntilHealthy();
      String id = cluster.waitForActive();
      socket.connect(cluster.getStatus().getNode(id).getSocketAddress());
      socket.getOutputStream().write(new byte[] {'h', 'r', 'p', 'c', 9, 0, 0});
      var context =
          IpcConnectionContextProto.newBuilder()
              .setProtocol(Protocols.CLIENT)
              .setUserInfo(UserInformationProto.newBuilder().setEffectiveUser("alice"));
      sendFrame(socket, CONTEXT_CALL_ID, context.build());
      String errorClass = callMsync(socket, 0);
      assertThat(errorClass).isEmpty();

      ProcessHandle.of(cluster.getPid(id)).orElseThrow().destroy();
      for (int callId = 1; errorClass.isEmpty(); callId++) {
        Thread.sleep(20);
        errorClass = callMsync(socket, callId);
      }
      assertThat(errorClass).endsWith("StandbyException");
    }
  }

  /** Returns the class name of the error, which is empty after a success. */
  private static String callMsync(Socket socket, int callId) throws IOException {
    var header =
        RequestHeaderProto.newBuilder()
            .setMethodName("msync")
            .setDeclaringClassProtocolName(Protocols.CLIENT)
            .setClientProtocolVersion(1);
    sendFrame(socket, callId, header.build(), MsyncRequestProto.getDefaultInstance());
    var input = new DataInputStream(socket.getInputStream());
    var reply = new ByteArrayInputStream(input.readNBytes(input.readInt()));
    return RpcResponseHeaderProto.parseDelimitedFrom(reply).getExceptionClassName();
  }

  private static void sendFrame(Socket socket, int callId, Message... messages) throws IOException {
    var frame = new ByteArrayOutputStream();
    RpcRequestHeaderProto.newBuilder()
        .setRpcKind(RpcKindProto.RPC_PROTOCOL_BUFFER)
        .setRpcOp(RpcRequestHeaderProto.OperationProto.RPC_FINAL_PACKET)
        .setCallId(callId)
        .setClientId(ByteString.copyFromUtf8("0123456789abcdef"))
        .build()
        .writeDelimitedTo(frame);
    for (Message message : messages) {
      message.writeDelimitedTo(frame);
    }
    var output = new DataOutputStream(socket.getOutputStream());
    output.writeInt(frame.size());
    frame.writeTo(output);
  }
}
