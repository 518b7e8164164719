package io.qjfs.systemtests.limits;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.netty.channel.EventLoopGroup;
import io.qjfs.common.config.ClusterConfig;
import io.qjfs.common.net.Transport;
import io.qjfs.harness.LocalCluster;
import io.qjfs.protocol.client.ClientId;
import io.qjfs.protocol.client.RpcClient;
import io.qjfs.protocol.client.RpcTimeouts;
import io.qjfs.protocol.wire.Protocols;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.nio.channels.SocketChannel;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import org.apache.hadoop.ipc.protobuf.IpcConnectionContextProtos.IpcConnectionContextProto;
import org.apache.hadoop.ipc.protobuf.IpcConnectionContextProtos.UserInformationProto;
import org.apache.hadoop.ipc.protobuf.RpcHeaderProtos.RpcKindProto;
import org.apache.hadoop.ipc.protobuf.RpcHeaderProtos.RpcRequestHeaderProto;
import org.apache.hadoop.thirdparty.protobuf.ByteString;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** Fills the largest shares of the smallest supported heap at the same time. */
class FullHeapTest {
  private static final int CONTEXT_CALL_ID = -3;
  private static final int MAX_FRAME_BYTES = 16 << 20;
  private static final ByteBuffer FRAME_CONTENT = ByteBuffer.allocateDirect(MAX_FRAME_BYTES);

  private final EventLoopGroup eventLoops = Transport.newEventLoopGroup("full-heap", 1);
  private final RpcClient rpc = new RpcClient(eventLoops.next(), RpcTimeouts.STOCK_DEFAULTS);
  private final Map<SocketChannel, ByteBuffer> unsentContents = new LinkedHashMap<>();

  @AfterEach
  void closeConnections() throws IOException {
    for (SocketChannel channel : unsentContents.keySet()) {
      channel.close();
    }
    Transport.shutdownGroup(eventLoops);
  }

  @Test
  void servesWithOpenFilesDictionariesAndBothPortsFull(
      @TempDir(cleanup = CleanupMode.ON_SUCCESS) Path directory) throws Exception {
    try (LocalCluster cluster =
        LocalCluster.newBuilder(directory)
            .addArguments("--journal-servers=1", "--storage-nodes=0")
            .setEnvironment(
                "QJFS_NAMESPACE_SERVER_OPTS", "-Xms256m -XX:SoftMaxHeapSize=200m -Xmx256m")
            .setConfig("resources.client-threads", 8)
            .setConfig("journal.lease-timeout", "10s")
            .start()) {
      String activeId = cluster.waitForActive();
      var server = ClusterConfig.load(directory.resolve("qjfs.yaml")).getNamespaceServer(activeId);
      InetSocketAddress address = cluster.getStatus().getNode(activeId).getSocketAddress();
      RawClient client = new RawClient(rpc, address, System.getProperty("user.name"));

      fillDictionaries(client);
      assertThatThrownBy(() -> openFiles(client)).hasMessageContaining("limit for the open files");
      for (int port : List.of(server.clientPort(), server.storagePort())) {
        for (int frameBytes = MAX_FRAME_BYTES; frameBytes >= 1 << 20; frameBytes /= 4) {
          beginFrames(port, 16, frameBytes);
        }
        beginFrames(port, 250, 90 << 10);
      }
      sendFrameContents();

      client.callMethod("saveNamespace", "");
      client.callMethod("delete", "src: '/open' recursive: true");
      assertThat(cluster.getStatus().active()).isEqualTo(activeId);
      assertThat(cluster.readLog(activeId))
          .contains("maxBufferedBytes")
          .doesNotContain("OutOfMemoryError");
    }
  }

  /** Each call has a new owner and a new name template. */
  private static void fillDictionaries(RawClient client) throws IOException {
    ClientId clientId = ClientId.createRandom();
    Random random = new Random(1);
    for (int round = 0; round < 64; round++) {
      List<CompletableFuture<byte[]>> replies = new ArrayList<>();
      for (int index = 0; index < 1024; index++) {
        String name = new String(random.ints(40, 'g', 'z').toArray(), 0, 40);
        String method = index % 4 == 0 ? "mkdirs" : "setOwner";
        String format =
            index % 4 == 0
                ? "src: '/%s-1' masked { perm: 0777 } createParent: false"
                : "src: '/' username: '%s'";
        byte[] request = RawClient.encodeRequest(method, format.formatted(name));
        replies.add(client.submitCall(clientId, method, request));
      }
      replies.forEach(CompletableFuture::join);
    }
  }

  private static void openFiles(RawClient client) throws IOException {
    Random random = new Random(1);
    for (int index = 0; index < 100_000; index++) {
      GrowthScenario.OPEN_FILES.step().runStep(client, "/open/" + index, random);
    }
  }

  /** Opens connections that each announce a frame and will send all but its last byte. */
  private void beginFrames(int port, int connectionCount, int frameBytes) throws IOException {
    var context = new ByteArrayOutputStream();
    RpcRequestHeaderProto.newBuilder()
        .setRpcKind(RpcKindProto.RPC_PROTOCOL_BUFFER)
        .setCallId(CONTEXT_CALL_ID)
        .setClientId(ByteString.copyFrom(new byte[16]))
        .build()
        .writeDelimitedTo(context);
    IpcConnectionContextProto.newBuilder()
        .setUserInfo(UserInformationProto.newBuilder().setEffectiveUser("sender"))
        .setProtocol(Protocols.CLIENT)
        .build()
        .writeDelimitedTo(context);
    ByteBuffer prefix = ByteBuffer.allocate(1024).put(new byte[] {'h', 'r', 'p', 'c', 9, 0, 0});
    prefix.putInt(context.size()).put(context.toByteArray()).putInt(frameBytes).flip();
    for (int index = 0; index < connectionCount; index++) {
      var channel =
          SocketChannel.open(new InetSocketAddress(InetAddress.getLoopbackAddress(), port));
      unsentContents.put(channel, FRAME_CONTENT.slice(0, frameBytes - 1));
      channel.write(prefix.duplicate());
      channel.configureBlocking(false);
    }
  }

  /** Returns once the server has accepted no further byte for half a second. */
  private void sendFrameContents() throws InterruptedException {
    for (int idleRoundCount = 0; idleRoundCount < 50; idleRoundCount++) {
      for (var entry : unsentContents.entrySet()) {
        try {
          if (entry.getKey().write(entry.getValue()) > 0) {
            idleRoundCount = 0;
          }
        } catch (IOException closedByServer) {
          entry.getValue().limit(0);
        }
      }
      Thread.sleep(10);
    }
  }
}
