package io.qjfs.server.copy;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.qjfs.common.ChunkSink;
import io.qjfs.common.admin.AdminClient;
import io.qjfs.common.admin.AdminException;
import io.qjfs.common.admin.AdminServer;
import io.qjfs.common.config.ClusterConfig;
import io.qjfs.common.tls.CertificateAuthority;
import io.qjfs.common.tls.TlsIdentity;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(120)
class ChunkTransferTest {
  private static final String PATH = "/test";
  private static final int CHUNK_BYTES = 4 << 20;

  @AutoClose private AdminServer server;
  private ClusterConfig config;
  private Duration timeout = ChunkSender.TIMEOUT;
  private final CompletableFuture<IOException> senderFailure = new CompletableFuture<>();

  @BeforeEach
  void startServer(@TempDir Path directory) throws IOException {
    config =
        ClusterConfig.parse(
            """
            cluster-id: test
            namespace-servers: [{id: ns1, host: h}]
            journal-servers: [{id: jn1, host: h}]
            tls: {directory: .}
            """,
            directory);
    CertificateAuthority.issueClusterIdentities(config, Duration.ofDays(1), false);
    server =
        AdminServer.start(new InetSocketAddress("127.0.0.1", 0), TlsIdentity.load(config, "ns1"));
  }

  private ChunkReceiver createReceiver(String memberName, ChunkSource source) throws IOException {
    new ChunkSender(source, Set.of("ns1"), 2, timeout, () -> 0).addHandler(server, PATH);
    return new ChunkReceiver(
        TlsIdentity.load(config, memberName), server.getAddress(), PATH, "ns1", 2);
  }

  private void writeEndlessly(ChunkSource.Transfer transfer, int threadCount) throws IOException {
    ChunkSink sink = transfer.sendHeader(new byte[0]);
    try {
      CopyThreads.runLoops(
          "test",
          threadCount,
          () ->
              () -> {
                sink.acceptChunk(1, ByteBuffer.allocate(CHUNK_BYTES));
                return true;
              });
    } catch (IOException e) {
      senderFailure.complete(e);
      throw e;
    }
  }

  @Test
  void deliversEveryChunkOnceAlthoughTheSourceIsSlow() throws IOException {
    ChunkReceiver receiver =
        createReceiver(
            "ns1",
            (transfer, _) -> {
              ChunkSink sink = transfer.sendHeader(new byte[] {7});
              for (int type = 1; type <= 100; type++) {
                sink.acceptChunk(type, ByteBuffer.allocateDirect(1000 * type).putInt(0, type));
              }
              LockSupport.parkNanos(TimeUnit.SECONDS.toNanos(1));
            });
    assertThat(receiver.readHeader()).isEqualTo(ByteBuffer.wrap(new byte[] {7}));
    Queue<Integer> types = new ConcurrentLinkedQueue<>();
    receiver.readChunks(
        (type, chunk) -> {
          assertThat(chunk).isEqualTo(ByteBuffer.allocate(1000 * type).putInt(0, type));
          types.add(type);
        });
    assertThat(types).hasSize(100).doesNotHaveDuplicates();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void sendsTheNextPartOnlyOnRequest(boolean isRequested) throws IOException {
    var answer = new CompletableFuture<Boolean>();
    ChunkReceiver receiver =
        createReceiver(
            "ns1",
            (transfer, _) -> {
              ChunkSink sink = transfer.sendHeader(new byte[0]);
              sink.acceptChunk(1, ByteBuffer.allocate(1));
              answer.complete(transfer.offerNextPart());
              if (answer.join()) {
                sink.acceptChunk(2, ByteBuffer.allocate(1));
              }
            });
    receiver.readHeader();
    Queue<Integer> types = new ConcurrentLinkedQueue<>();
    receiver.readChunks((type, _) -> types.add(type));
    assertThat(types).containsExactly(1);
    if (isRequested) {
      receiver.requestNextPart();
      receiver.readChunks((type, _) -> types.add(type));
      assertThat(types).containsExactly(1, 2);
    } else {
      receiver.cancelTransfer();
    }
    assertThat(answer).succeedsWithin(Duration.ofMinutes(1)).isEqualTo(isRequested);
  }

  @Test
  void reportsFailureOfTheSource() throws IOException {
    ChunkReceiver receiver =
        createReceiver(
            "ns1",
            (transfer, _) -> {
              transfer.sendHeader(new byte[0]).acceptChunk(1, ByteBuffer.allocate(1));
              throw new IOException("The snapshot is closed");
            });
    receiver.readHeader();
    assertThatThrownBy(() -> receiver.readChunks((_, _) -> {}))
        .hasMessage("The snapshot is closed");
  }

  @Test
  void bothSidesFailWhenTheServerCloses() throws IOException {
    ChunkReceiver receiver = createReceiver("ns1", this::writeEndlessly);
    receiver.readHeader();
    assertThatThrownBy(() -> receiver.readChunks((_, _) -> server.close()))
        .isInstanceOf(IOException.class);
    assertThat(senderFailure).succeedsWithin(Duration.ofMinutes(1));
  }

  @Test
  void senderFailsWhenTheReceiverSendsNoRequest() throws IOException {
    timeout = Duration.ofSeconds(2);
    createReceiver("ns1", this::writeEndlessly).readHeader();
    assertThat(senderFailure.join()).hasMessageContaining("has sent no request");
  }

  @Test
  void senderFailsWhenTheReceiverStopsReading() throws IOException {
    timeout = Duration.ofSeconds(2);
    var hasEnded = new CompletableFuture<Boolean>();
    createReceiver(
        "ns1",
        (transfer, _) -> {
          try {
            transfer.sendHeader(new byte[16 * CHUNK_BYTES]);
          } finally {
            hasEnded.complete(true);
          }
        });
    var request = new ChunkSender.Request("ns1", 1, 1, ChunkSender.Action.START, false);
    try (InputStream body =
        new AdminClient(TlsIdentity.load(config, "ns1"))
            .openStream(server.getAddress(), PATH, request, Duration.ofMinutes(1))) {
      assertThat(hasEnded).succeedsWithin(Duration.ofMinutes(1));
      assertThatThrownBy(() -> ChunkFrame.readFrom(body, new byte[0]))
          .isInstanceOf(IOException.class);
    }
  }

  @Test
  void servesOnlyNamespaceServers() throws IOException {
    for (String memberName : List.of("jn1", ClusterConfig.ADMIN_NAME)) {
      assertThatThrownBy(createReceiver(memberName, this::writeEndlessly)::readHeader)
          .hasFieldOrPropertyWithValue("statusCode", AdminException.FORBIDDEN);
    }
  }

  @Test
  void detectsEveryFlippedByteOfAFrame() throws IOException {
    var output = new ByteArrayOutputStream();
    new ChunkFrame(1, ByteBuffer.allocate(20)).writeTo(_ -> output);
    for (int i = 0; i < output.size(); i++) {
      byte[] bytes = output.toByteArray();
      bytes[i] ^= 1;
      assertThatThrownBy(() -> ChunkFrame.readFrom(new ByteArrayInputStream(bytes), new byte[0]))
          .isInstanceOf(IOException.class);
    }
  }
}
