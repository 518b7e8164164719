package io.qjfs.journal.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import io.qjfs.common.JournalId;
import io.qjfs.common.tls.CertificateAuthority;
import io.qjfs.common.tls.TlsIdentity;
import io.qjfs.journal.JournalMember;
import io.qjfs.journal.JournalOptions;
import io.qjfs.journal.protocol.JournalServerStatus;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** Three journal servers in this process, on real sockets, mutual TLS and real files. */
final class RuntimeCluster implements AutoCloseable {
  static final int SERVER_COUNT = 3;
  private static final int MAX_BIND_ATTEMPTS = 3;

  final String clusterId = UUID.randomUUID().toString();
  final CertificateAuthority authority = CertificateAuthority.generate(clusterId);
  final List<JournalEndpoint> endpoints = new ArrayList<>();
  final List<Throwable> fatalErrors = new CopyOnWriteArrayList<>();
  final JournalOptions options;

  /** The journal ID with which the next client starts. */
  JournalId checkpointJournalId = JournalId.createUnassigned(0, 1);

  private final Path directory;
  private final Path markDirectory = Files.createTempDirectory(Path.of("/dev/shm"), "qjfs-test");
  private final JournalServerRuntime[] servers = new JournalServerRuntime[SERVER_COUNT];
  private final List<RecordingClient> clients = new ArrayList<>();

  RuntimeCluster(Path directory, JournalOptions options) throws IOException {
    this.directory = directory;
    this.options = options;
    for (int index = 0; index < SERVER_COUNT; index++) {
      JournalFormatter.format(getDirectory(index), clusterId);
      startOnFreePort(index);
    }
  }

  /** Another process can bind a free port before the server does. */
  private void startOnFreePort(int index) throws IOException {
    // Outgoing connections use 127.0.0.1, so they cannot take the port of a stopped server.
    String host = "127.0.0." + (index + 2);
    for (int attempt = 1; ; attempt++) {
      try (ServerSocket socket = new ServerSocket(0, 1, InetAddress.getByName(host))) {
        endpoints.add(new JournalEndpoint("jn" + index, host, socket.getLocalPort()));
      }
      try {
        startServer(index);
        return;
      } catch (IOException e) {
        if (attempt == MAX_BIND_ATTEMPTS || !e.getMessage().contains("Address already in use")) {
          throw e;
        }
        endpoints.removeLast();
      }
    }
  }

  Path getDirectory(int index) {
    return directory.resolve("jn" + index);
  }

  JournalServerRuntime getServer(int index) {
    return servers[index];
  }

  void startServer(int index) throws IOException {
    JournalEndpoint endpoint = endpoints.get(index);
    servers[index] =
        JournalServerRuntime.start(
            new JournalMember(clusterId, endpoint.id(), List.of("jn0", "jn1", "jn2")),
            new InetSocketAddress(endpoint.host(), endpoint.port()),
            getDirectory(index),
            markDirectory,
            authority.issueIdentity(endpoint.id()).trackContext(TlsIdentity::newNettyServerContext),
            options,
            _ -> {},
            fatalErrors::add);
  }

  void stopServer(int index) {
    servers[index].close();
  }

  RecordingClient addClient(String clientId) throws IOException {
    return addClient(clientId, authority, endpoints);
  }

  RecordingClient addClient(
      String clientId, CertificateAuthority issuer, List<JournalEndpoint> targets)
      throws IOException {
    clients.add(
        new RecordingClient(
            this, clientId, issuer.issueIdentity(clientId).newNettyClientContext(), targets));
    return clients.getLast();
  }

  void waitUntil(BooleanSupplier condition) {
    long deadlineNanos = System.nanoTime() + TimeUnit.SECONDS.toNanos(60);
    while (!condition.getAsBoolean()) {
      assertThat(fatalErrors).isEmpty();
      assertThat(System.nanoTime()).as("timeout").isLessThan(deadlineNanos);
      LockSupport.parkNanos(1_000_000);
    }
  }

  void waitForStatus(int index, Predicate<JournalServerStatus> condition) {
    waitUntil(() -> Optional.ofNullable(servers[index].getStatus()).filter(condition).isPresent());
  }

  @Override
  public void close() throws IOException {
    clients.forEach(RecordingClient::close);
    Arrays.stream(servers).forEach(JournalServerRuntime::close);
    deleteDirectory(markDirectory);
    assertThat(fatalErrors).isEmpty();
  }

  static void deleteDirectory(Path directory) throws IOException {
    try (Stream<Path> files = Files.list(directory)) {
      for (Path file : files.toList()) {
        Files.delete(file);
      }
    }
    Files.delete(directory);
  }
}
