package io.qjfs.server.monitor;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import io.qjfs.common.admin.HttpListener;
import io.qjfs.common.config.JournalServerConfig;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Supplier;
import org.agrona.CloseHelper;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class MonitorServerTest {
  private static final byte[] REQUEST = "GET /ready HTTP/1.1\r\n\r\n".getBytes(UTF_8);

  /** Exceeds the socket buffers. */
  private static final int LARGE_RESPONSE_BYTES = 16 << 20;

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
    try (MonitorServer server = createServer(stateName)) {
      InetSocketAddress address = server.startServer();
      for (int index = 0; index < 2 * HttpListener.MAX_CONNECTIONS; index++) {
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
  void clientThatNeverReadsIsDisconnected() throws Exception {
    var arrivals = new Semaphore(0);
    var isFirst = new AtomicBoolean(true);
    Supplier<String> stateName =
        () -> {
          boolean isLarge = isFirst.getAndSet(false);
          arrivals.release();
          if (!isLarge) {
            // Keeps the connection busy until the server closes.
            LockSupport.parkNanos(Duration.ofHours(1).toNanos());
          }
          return isLarge ? "x".repeat(LARGE_RESPONSE_BYTES) : "up";
        };
    List<Socket> sockets = new ArrayList<>();
    try (MonitorServer server = createServer(stateName)) {
      InetSocketAddress address = server.startServer();
      for (int index = 0; index <= HttpListener.MAX_CONNECTIONS; index++) {
        sockets.add(new Socket(address.getAddress(), address.getPort()));
        sockets.getLast().getOutputStream().write(REQUEST);
        arrivals.acquire();
      }
      assertThatIOException()
          .isThrownBy(
              () -> {
                while (true) {
                  sockets.getFirst().getOutputStream().write(REQUEST);
                }
              });
    } finally {
      CloseHelper.closeAll(sockets);
    }
  }

  private static MonitorServer createServer(Supplier<String> stateName) throws IOException {
    var config =
        new JournalServerConfig("jn1", "127.0.0.1", Optional.empty(), 0, 0, 0, Path.of(""));
    return new MonitorServer(config, stateName, () -> null);
  }
}
