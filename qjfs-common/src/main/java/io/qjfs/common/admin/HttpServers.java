package io.qjfs.common.admin;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.SocketException;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.FutureTask;
import java.util.concurrent.SynchronousQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;

/** Settings shared by every JDK HTTP server of a process. */
public final class HttpServers {
  public static final int MAX_CONNECTIONS = 512;

  static {
    // The JDK reads these properties once, when it creates the first server.
    System.setProperty("sun.net.httpserver.nodelay", "true");
    System.setProperty("sun.net.httpserver.maxReqTime", "30");
    System.setProperty("jdk.httpserver.maxConnections", Integer.toString(MAX_CONNECTIONS));
  }

  /** {@code HttpServer::create} or {@code HttpsServer::create}. */
  public interface Factory<T extends HttpServer> {
    T createServer(InetSocketAddress address, int backlog) throws IOException;
  }

  private HttpServers() {}

  public static <T extends HttpServer> T bindServer(Factory<T> factory, InetSocketAddress address)
      throws IOException {
    try {
      return factory.createServer(address, 128);
    } catch (SocketException e) {
      throw new IOException(
          "Cannot listen on %s:%d: %s"
              .formatted(address.getHostString(), address.getPort(), e.getMessage()),
          e);
    }
  }

  /**
   * Returns a pool without a queue: the server closes connections beyond {@code maxThreadCount}.
   */
  public static ExecutorService newExecutor(String name, int maxThreadCount) {
    return new ThreadPoolExecutor(
        0,
        maxThreadCount,
        1,
        TimeUnit.MINUTES,
        new SynchronousQueue<>(),
        Thread.ofPlatform().daemon().name(name + "-", 0).factory());
  }

  /** Interrupts each task after {@code timeout}, which closes the socket that blocks it. */
  public static Executor addTimeout(Executor executor, Duration timeout) {
    return task -> {
      var future = new FutureTask<>(task, true);
      var completion = new CompletableFuture<Boolean>();
      executor.execute(
          () -> {
            future.run();
            completion.complete(true);
          });
      completion
          .orTimeout(timeout.toNanos(), TimeUnit.NANOSECONDS)
          .exceptionally(_ -> future.cancel(true));
    };
  }

  /**
   * Replaces {@link HttpExchange#close}, which hides a failure from the server. The connection
   * would then count toward {@link #MAX_CONNECTIONS} for ever. The handler must propagate the
   * exception.
   */
  public static void finishExchange(HttpExchange exchange) throws IOException {
    exchange.getRequestBody().close();
    exchange.getResponseBody().close();
  }
}
