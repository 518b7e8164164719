package io.qjfs.server.monitor;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import io.qjfs.common.admin.HttpServers;
import io.qjfs.common.config.JournalServerConfig;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class MonitorServerTest {
  private static final byte[] REQUEST = "GET /ready HTTP/1.1\r\n\r\n".getBytes(UTF_8);

  @Test
  void abortedRequestsReleaseTheirConnections() throws Exception {
    var arrivals = new Semaphore(0);
    var resets = new Semaphore(0);
    Supplier<String> stateName =
        () -> {
          arrivals.release();
          resets.acquireUninterruptibly();
          return "up";
        };
    try (MonitorServer server = createServer(Duration.ofHours(1), stateName)) {
      InetSocketAddress address = server.startServer();
      for (int index = 0; index < 2 * HttpServers.MAX_CONNECTIONS; index++) {
        try (var socket = new Socket(address.getAddress(), address.getPort())) {
          socket.setSoLinger(true, 0);
          socket.getOutputStream().write(REQUEST);
          assertThat(arrivals.tryAcquire(1, TimeUnit.MINUTES)).as("request %d", index).isTrue();
        }
        resets.release();
      }
    }
  }

  @Test
  void clientThatNeverReadsIsDisconnected() throws IOException {
    try (MonitorServer server = createServer(Duration.ofSeconds(1), () -> "x".repeat(1 << 20))) {
      InetSocketAddress address = server.startServer();
      try (var socket = new Socket(address.getAddress(), address.getPort())) {
        assertThatIOException()
            .isThrownBy(
                () -> {
                  while (true) {
                    socket.getOutputStream().write(REQUEST);
                  }
                });
      }
    }
  }

  private static MonitorServer createServer(Duration requestTimeout, Supplier<String> stateName)
      throws IOException {
    var config =
        new JournalServerConfig("jn1", "127.0.0.1", Optional.empty(), 0, 0, 0, Path.of(""));
    return new MonitorServer(config, requestTimeout, stateName, () -> null);
  }
}
