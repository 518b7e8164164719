package io.qjfs.systemtests.limits;

import io.qjfs.protocol.client.ClientConnection;
import io.qjfs.protocol.client.ClientId;
import io.qjfs.protocol.client.RpcClient;
import io.qjfs.protocol.client.RpcMethod;
import io.qjfs.protocol.wire.Protocols;
import io.qjfs.protocol.wire.RemoteError;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.atomic.AtomicInteger;
import org.apache.hadoop.hdfs.protocol.proto.ClientNamenodeProtocolProtos.AddBlockResponseProto;
import org.apache.hadoop.hdfs.protocol.proto.ClientNamenodeProtocolProtos.ClientNamenodeProtocol;
import org.apache.hadoop.hdfs.protocol.proto.HdfsProtos.ExtendedBlockProto;
import org.apache.hadoop.hdfs.protocol.proto.HdfsProtos.LocatedBlockProto;
import org.apache.hadoop.thirdparty.protobuf.DynamicMessage;
import org.apache.hadoop.thirdparty.protobuf.TextFormat;

/** One user's connection, without retries. Requests are in protobuf text format. Thread-safe. */
final class RawClient {
  static final long BLOCK_SIZE = 1 << 20;

  private final ClientConnection connection;
  private final ClientId clientId = ClientId.createRandom();
  private final AtomicInteger nextCallId = new AtomicInteger();

  /** The server answered a call of {@code method} with an error. */
  static final class CallFailure extends IOException {
    private static final long serialVersionUID = 1;
    final String method;

    CallFailure(String method, RemoteError error) {
      super(method + ": " + error.getMessage());
      this.method = method;
    }
  }

  RawClient(RpcClient rpc, InetSocketAddress address, String user) {
    connection = rpc.newConnection(address, Protocols.CLIENT, user);
  }

  static byte[] encodeRequest(String method, String text) throws IOException {
    var type = ClientNamenodeProtocol.getDescriptor().findMethodByName(method).getInputType();
    var request = DynamicMessage.newBuilder(type);
    TextFormat.merge(text, request);
    return request.build().toByteArray();
  }

  static byte[] waitForReply(String method, CompletableFuture<byte[]> reply) throws IOException {
    try {
      return reply.join();
    } catch (CompletionException e) {
      throw e.getCause() instanceof RemoteError error
          ? new CallFailure(method, error)
          : new IOException("No reply: method=" + method, e.getCause());
    }
  }

  CompletableFuture<byte[]> submitCall(ClientId senderId, String method, byte[] request) {
    return connection.submitCall(
        new RpcMethod(Protocols.CLIENT, method),
        senderId,
        nextCallId.getAndIncrement(),
        0,
        request);
  }

  byte[] sendRequest(String method, byte[] request) throws IOException {
    return waitForReply(method, submitCall(clientId, method, request));
  }

  byte[] callMethod(String method, String format, Object... arguments) throws IOException {
    return sendRequest(method, encodeRequest(method, format.formatted(arguments)));
  }

  void makeDirectory(String path) throws IOException {
    callMethod("mkdirs", "src: '%s' masked { perm: 0777 } createParent: true", path);
  }

  void createFile(String path, int replication) throws IOException {
    callMethod(
        "create",
        "src: '%s' masked { perm: 0644 } clientName: 'writer' createFlag: 1 createParent: true"
            + " replication: %d blockSize: %d",
        path,
        replication,
        BLOCK_SIZE);
  }

  LocatedBlockProto addBlock(String path, ExtendedBlockProto previous) throws IOException {
    String field = previous == null ? "" : "previous {" + previous + "}";
    return AddBlockResponseProto.parseFrom(
            callMethod("addBlock", "src: '%s' clientName: 'writer' %s", path, field))
        .getBlock();
  }

  /** Adds full blocks to an empty open file. Returns the last one, or null. */
  ExtendedBlockProto addBlocks(String path, int blockCount) throws IOException {
    ExtendedBlockProto last = null;
    for (int index = 0; index < blockCount; index++) {
      last = addBlock(path, last).getB().toBuilder().setNumBytes(BLOCK_SIZE).build();
    }
    return last;
  }

  void writeFile(String path, int replication, int blockCount) throws IOException {
    createFile(path, replication);
    ExtendedBlockProto last = addBlocks(path, blockCount);
    String field = last == null ? "" : "last {" + last + "}";
    callMethod("complete", "src: '%s' clientName: 'writer' %s", path, field);
  }
}
