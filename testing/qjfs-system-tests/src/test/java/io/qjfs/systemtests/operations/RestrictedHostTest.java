package io.qjfs.systemtests.operations;

import static org.assertj.core.api.Assertions.assertThat;

import io.qjfs.common.config.ClusterConfig;
import io.qjfs.common.config.NamespaceServerConfig;
import io.qjfs.harness.LocalCluster;
import io.qjfs.harness.Polling;
import io.qjfs.systemtests.TestClusters;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse.BodyHandlers;
import java.nio.ByteBuffer;
import java.nio.channels.SocketChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.agrona.CloseHelper;
import org.apache.hadoop.fs.FileSystem;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A server on a host with few file descriptors and a temporary directory without execution. */
class RestrictedHostTest {
  private static final int DESCRIPTOR_LIMIT = 2048;
  private static final int MAX_CLIENT_CONNECTIONS = 555;
  private static final Duration TIMEOUT = Duration.ofMinutes(1);

  @AutoClose private static LocalCluster cluster;

  @BeforeAll
  static void startCluster(@TempDir Path directory) {
    cluster =
        TestClusters.newBuilder(directory)
            .setLauncher(
                List.of(
                    "prlimit",
                    "--nofile=" + DESCRIPTOR_LIMIT,
                    LocalCluster.findQjfsScript().toString(),
                    "cluster"))
            .addArguments("--journal-servers=1", "--namespace-servers=1", "--storage-nodes=0")
            .start();
  }

  @Test
  void executesNoFileInTheTemporaryDirectory() throws IOException {
    for (String id : List.of("jn1", "ns1")) {
      assertThat(Files.readAllLines(Path.of("/proc/%d/maps".formatted(cluster.getPid(id)))))
          .filteredOn(mapping -> mapping.contains(" r-xp "))
          .anyMatch(mapping -> mapping.contains("/lib/native/libnetty_transport_native_epoll"))
          .anyMatch(mapping -> mapping.contains("/lib/native/libnetty_tcnative"))
          .noneMatch(mapping -> mapping.endsWith("(deleted)"));
    }
  }

  @Test
  void closesExcessConnectionsAndKeepsServing() throws Exception {
    NamespaceServerConfig server =
        ClusterConfig.load(cluster.getDirectory().resolve("qjfs.yaml"), List.of())
            .getNamespaceServer("ns1");
    InetAddress floodAddress = InetAddress.ofLiteral("127.0.0.2");
    List<SocketChannel> sockets = new ArrayList<>();
    try (HttpClient http = HttpClient.newHttpClient()) {
      while (sockets.size() < DESCRIPTOR_LIMIT) {
        sockets.add(SocketChannel.open().bind(new InetSocketAddress(floodAddress, 0)));
        sockets.getLast().connect(new InetSocketAddress(server.host(), server.clientPort()));
        sockets.getLast().configureBlocking(false);
      }
      // A new connection replaces a silent one. The others would time out only after a minute.
      Polling.waitUntil(
          "at most " + MAX_CLIENT_CONNECTIONS + " open connections",
          TIMEOUT.dividedBy(2),
          () -> countOpenSockets(sockets) <= MAX_CLIENT_CONNECTIONS);

      for (String path : List.of("/ready", "/metrics")) {
        URI uri = URI.create("http://%s:%d%s".formatted(server.host(), server.httpPort(), path));
        HttpRequest request = HttpRequest.newBuilder(uri).timeout(TIMEOUT).build();
        assertThat(http.send(request, BodyHandlers.discarding()).statusCode()).isEqualTo(200);
      }
      try (FileSystem fileSystem = cluster.openFileSystem()) {
        assertThat(fileSystem.mkdirs(new org.apache.hadoop.fs.Path("/other-host"))).isTrue();
      }
      LocalCluster.runQjfs("admin", "checkpoint", "--dir", cluster.getDirectory().toString())
          .getOutputOrThrow();
    } finally {
      CloseHelper.closeAll(sockets);
    }
  }

  private static int countOpenSockets(List<SocketChannel> sockets) throws IOException {
    int openCount = 0;
    for (SocketChannel socket : sockets) {
      openCount += socket.read(ByteBuffer.allocate(1)) < 0 ? 0 : 1;
    }
    return openCount;
  }
}
