package io.qjfs.common.admin;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.qjfs.common.config.ClusterConfig;
import io.qjfs.common.tls.CertificateAuthority;
import io.qjfs.common.tls.TlsIdentity;
import java.io.IOException;
import java.io.InputStream;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.SocketTimeoutException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CyclicBarrier;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;
import org.agrona.CloseHelper;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class AdminServerTest {
  private static final Duration TIMEOUT = Duration.ofSeconds(60);
  private static final CertificateAuthority AUTHORITY = CertificateAuthority.generate("test");

  record Message(String text, long number) {}

  private final AdminClient client = new AdminClient(AUTHORITY.issueIdentity("admin"));
  private AdminServer server;

  @BeforeEach
  void startServer() throws IOException {
    server =
        AdminServer.start(new InetSocketAddress("127.0.0.1", 0), AUTHORITY.issueIdentity("ns1"));
  }

  @AfterEach
  void stopServer() {
    server.close();
  }

  @Test
  void refusesCallThatIsAddressedToAnotherServer() throws IOException {
    ClusterConfig config =
        ClusterConfig.parse(
            """
            cluster-id: test
            namespace-servers: [{id: ns1, host: localhost, admin-port: %1$d}]
            journal-servers: [{id: jn1, host: 127.0.0.1, admin-port: %1$d}]
            """
                .formatted(server.getAddress().getPort()),
            Path.of("."));
    var clusterClient = new AdminClient(config, AUTHORITY.issueIdentity("admin"));
    server.addHandler("/id", () -> "ns1");
    InetSocketAddress ownAddress = config.getServer("ns1").getAdminAddress();
    InetSocketAddress otherAddress = config.getServer("jn1").getAdminAddress();
    assertThat(clusterClient.call(ownAddress, "/id", String.class, TIMEOUT)).isEqualTo("ns1");
    assertThatThrownBy(() -> clusterClient.call(otherAddress, "/id", String.class, TIMEOUT))
        .hasMessageContaining("The address of jn1 leads to ns1");
  }

  @Test
  void servesCallsConcurrently() throws Exception {
    CyclicBarrier barrier = new CyclicBarrier(8);
    server.addHandler(
        "/increment",
        Message.class,
        request -> {
          barrier.await(60, TimeUnit.SECONDS);
          return new Message(request.text(), request.number() + 1);
        });
    try (ExecutorService executor = Executors.newCachedThreadPool()) {
      List<Future<Message>> replies =
          IntStream.range(0, 8)
              .mapToObj(
                  index ->
                      executor.submit(
                          () ->
                              client.call(
                                  server.getAddress(),
                                  "/increment",
                                  new Message("é", index),
                                  Message.class,
                                  TIMEOUT)))
              .toList();
      for (int index = 0; index < 8; index++) {
        assertThat(replies.get(index).get()).isEqualTo(new Message("é", index + 1));
      }
    }
  }

  @Test
  void propagatesErrorStatusAndMessage() {
    server.addHandler(
        "/fail",
        () -> {
          throw new ExecutionException(new AdminException(AdminException.CONFLICT, "not active"));
        });
    assertThatThrownBy(() -> client.call(server.getAddress(), "/fail", Message.class, TIMEOUT))
        .hasMessage("not active")
        .hasFieldOrPropertyWithValue("statusCode", AdminException.CONFLICT);
    assertThatThrownBy(() -> client.call(server.getAddress(), "/missing", Message.class, TIMEOUT))
        .hasFieldOrPropertyWithValue("statusCode", AdminException.NOT_FOUND);
  }

  @Test
  void refusesLargeRequest() {
    server.addHandler("/echo", Message.class, request -> request);
    var request = new Message("x".repeat(64 << 10), 0);
    assertThatThrownBy(
            () -> client.call(server.getAddress(), "/echo", request, Message.class, TIMEOUT))
        .hasMessageContaining("exceeds");
  }

  @Test
  void streamsBytesAndDetectsTruncation() throws IOException {
    byte[] content = new byte[8 << 20];
    new Random(1).nextBytes(content);
    server.addStreamHandler(
        "/bytes",
        Integer.class,
        (length, reply) -> reply.openBody(content.length).write(content, 0, length));
    try (InputStream input =
        client.openStream(server.getAddress(), "/bytes", content.length, TIMEOUT)) {
      assertThat(Arrays.mismatch(input.readAllBytes(), content)).isEqualTo(-1);
    }
    try (InputStream input = client.openStream(server.getAddress(), "/bytes", 100_000, TIMEOUT)) {
      assertThatThrownBy(input::readAllBytes)
          .isInstanceOf(IOException.class)
          .isNotInstanceOf(SocketTimeoutException.class);
    }
  }

  @Test
  void rejectsClientOfAnotherAuthority(@TempDir Path directory) throws IOException {
    AtomicBoolean called = new AtomicBoolean();
    server.addHandler("/status", () -> called.getAndSet(true));
    // The client trusts both authorities, so only the server can reject the handshake.
    CertificateAuthority otherAuthority = CertificateAuthority.generate("test");
    Path tlsDirectory = directory.resolve("tls");
    otherAuthority.save(tlsDirectory);
    otherAuthority.issueIdentity("admin").save(tlsDirectory);
    AUTHORITY.save(directory);
    Files.write(
        tlsDirectory.resolve("ca.crt"),
        Files.readAllBytes(directory.resolve("ca.crt")),
        StandardOpenOption.APPEND);
    ClusterConfig config =
        ClusterConfig.parse(
            "{cluster-id: test, namespace-servers: [{id: n, host: h}], journal-servers: [{id: j,"
                + " host: h}]}",
            directory);
    AdminClient otherClient = new AdminClient(TlsIdentity.load(config, "admin"));

    assertThatThrownBy(
            () -> otherClient.call(server.getAddress(), "/status", Boolean.class, TIMEOUT))
        .isInstanceOf(IOException.class);
    assertThat(called).isFalse();
  }

  @Test
  void answersBesideIdleConnectionsAndIncompleteHandshakes() throws Exception {
    var finish = new CompletableFuture<Integer>();
    server.addHandler("/status", () -> true);
    server.addStreamHandler(
        "/slow", Integer.class, (_, reply) -> reply.openBody(1).write(finish.get()));
    List<Socket> sockets = new ArrayList<>();
    try (InputStream slowReply = client.openStream(server.getAddress(), "/slow", 0, TIMEOUT)) {
      for (int index = 0; index < 800; index++) {
        sockets.add(new Socket("127.0.0.1", server.getAddress().getPort()));
        // The first byte of a TLS handshake record.
        sockets.getLast().getOutputStream().write(new byte[] {22}, 0, index % 2);
      }

      assertThat(client.call(server.getAddress(), "/status", Boolean.class, TIMEOUT)).isTrue();
      finish.complete(7);
      assertThat(slowReply.read()).isEqualTo(7);
    } finally {
      CloseHelper.quietCloseAll(sockets);
    }
  }

  @Test
  void reusesAConnectionAfterAnUnreadBodyAndAnError() throws IOException {
    Set<Thread> threads = ConcurrentHashMap.newKeySet();
    server.addHandler("/thread", () -> threads.add(Thread.currentThread()));

    for (int index = 0; index < 3; index++) {
      client.call(server.getAddress(), "/thread", Boolean.class, TIMEOUT);
      assertThatThrownBy(
              () -> client.sendBytes(server.getAddress(), "/missing", new byte[1 << 20], TIMEOUT))
          .hasFieldOrPropertyWithValue("statusCode", AdminException.NOT_FOUND);
    }

    assertThat(threads).hasSize(1);
  }
}
