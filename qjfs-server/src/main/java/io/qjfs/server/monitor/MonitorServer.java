package io.qjfs.server.monitor;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import com.sun.net.httpserver.Headers;
import io.qjfs.common.admin.HttpListener;
import io.qjfs.common.admin.Json;
import io.qjfs.common.admin.SocketExchange;
import io.qjfs.common.config.ClusterConfig;
import io.qjfs.common.config.ServerConfig;
import io.qjfs.server.report.ClusterReporter;
import io.qjfs.server.report.ServerStates;
import io.qjfs.server.status.JournalProcessStatus;
import java.io.IOException;
import java.io.InputStream;
import java.net.HttpURLConnection;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.TreeSet;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A server's read-only HTTP port: {@code /health}, {@code /ready}, {@code /metrics} and, on a
 * namespace server, {@code /jmx} and the status page. These have no authentication, and reveal no
 * path of the namespace. Only {@code security.user-metrics} adds names of users and jobs. {@link
 * FsckHandler} authenticates its callers.
 */
public final class MonitorServer implements AutoCloseable {
  /** The response header that identifies the process. */
  public static final String PID_HEADER = "Qjfs-Pid";

  private static final Duration REPORT_MAX_AGE = Duration.ofMillis(250);

  /** The page shows a frozen server within 2 s. A false alarm ends with the next report. */
  private static final Duration REPORT_TIMEOUT = Duration.ofSeconds(1);

  private static final String TEXT_TYPE = "text/plain";
  private static final String PLOT_LIBRARY = "/META-INF/resources/webjars/uplot/1.6.30/dist/";

  private record Response(int statusCode, String contentType, byte[] body) {
    Response(String contentType, byte[] body) {
      this(HttpURLConnection.HTTP_OK, contentType, body);
    }

    Response(int statusCode, String line) {
      this(statusCode, TEXT_TYPE, (line + "\n").getBytes(UTF_8));
    }
  }

  private interface Route {
    /** {@code query} is the raw query of the URI, or empty. */
    Response getResponse(String query) throws IOException;
  }

  private final Map<String, Route> routes = new HashMap<>();
  private final HttpListener httpServer;
  private @Nullable FsckHandler fsck;
  private @Nullable Response cachedReport;
  private long cachedReportNanos;

  MonitorServer(
      ServerConfig server, Supplier<String> stateName, Supplier<PrometheusMetrics> metrics)
      throws IOException {
    routes.put("/health", _ -> new Response(HttpURLConnection.HTTP_OK, "ok"));
    routes.put("/ready", _ -> getReadiness(stateName.get()));
    routes.put(
        "/metrics", _ -> new Response(TEXT_TYPE + "; version=0.0.4", metrics.get().formatText()));
    httpServer =
        new HttpListener(server.getBindAddress(server.httpPort()), null, this::handleExchange);
  }

  public static MonitorServer startForNamespaceServer(
      ClusterConfig config,
      String id,
      MonitoredServer server,
      FsckHandler fsck,
      ClusterReporter reporter)
      throws IOException {
    ClusterReporter pageReporter = reporter.withTimeout(REPORT_TIMEOUT);
    MonitorServer monitor =
        new MonitorServer(
            config.getServer(id),
            () -> ServerStates.getStateName(server.getStatus().state()),
            () -> ServerMetrics.collectMetrics(config, server.getStatus(), server.getUsage()));
    monitor.routes.put("/status.json", _ -> monitor.getReport(pageReporter));
    var beans = new NameNodeBeans(config, server);
    monitor.routes.put("/jmx", query -> getBeans(beans, query));
    monitor.routes.put("/id", _ -> new Response(HttpURLConnection.HTTP_OK, id));
    monitor.fsck = fsck;
    monitor.addResource("/", "text/html", "status.html");
    monitor.addResource("/status.css", "text/css", "status.css");
    monitor.addResource("/status.js", "text/javascript", "status.js");
    monitor.addResource("/uplot.css", "text/css", PLOT_LIBRARY + "uPlot.min.css");
    monitor.addResource("/uplot.js", "text/javascript", PLOT_LIBRARY + "uPlot.iife.min.js");
    monitor.startServer();
    return monitor;
  }

  public static MonitorServer startForJournalServer(
      ClusterConfig config, String id, Supplier<JournalProcessStatus> status) throws IOException {
    MonitorServer monitor =
        new MonitorServer(
            config.getServer(id),
            () -> ServerStates.getStateName(status.get()),
            () -> ServerMetrics.collectMetrics(config, status.get()));
    monitor.startServer();
    return monitor;
  }

  InetSocketAddress startServer() {
    httpServer.start();
    return httpServer.getAddress();
  }

  @Override
  public void close() {
    httpServer.close();
  }

  private static Response getReadiness(String stateName) {
    return new Response(
        ServerStates.isReady(stateName)
            ? HttpURLConnection.HTTP_OK
            : HttpURLConnection.HTTP_UNAVAILABLE,
        stateName);
  }

  private static Response getBeans(NameNodeBeans beans, String query) {
    try {
      return new Response(
          "application/json", Json.MAPPER.writeValueAsBytes(beans.queryBeans(query)));
    } catch (IllegalArgumentException e) {
      return new Response(HttpURLConnection.HTTP_BAD_REQUEST, "Invalid query: " + e.getMessage());
    }
  }

  /** The cache makes the load on the cluster independent of the number of open pages. */
  private synchronized Response getReport(ClusterReporter reporter) {
    if (cachedReport == null || System.nanoTime() - cachedReportNanos > REPORT_MAX_AGE.toNanos()) {
      cachedReport =
          new Response("application/json", Json.MAPPER.writeValueAsBytes(reporter.collectReport()));
      cachedReportNanos = System.nanoTime();
    }
    return cachedReport;
  }

  private void addResource(String path, String contentType, String resourceName) {
    routes.put(
        path,
        _ -> {
          try (InputStream input =
              requireNonNull(MonitorServer.class.getResourceAsStream(resourceName), resourceName)) {
            return new Response(contentType, input.readAllBytes());
          }
        });
  }

  private void handleExchange(SocketExchange exchange) throws IOException {
    if (fsck != null && "/fsck".equals(exchange.getRequestUri().getPath())) {
      fsck.handleExchange(exchange);
      return;
    }
    try (exchange) {
      boolean isHead = exchange.getRequestMethod().equals("HEAD");
      Response response =
          isHead || exchange.getRequestMethod().equals("GET")
              ? routes
                  .getOrDefault(
                      exchange.getRequestUri().getPath(),
                      _ ->
                          new Response(
                              HttpURLConnection.HTTP_NOT_FOUND,
                              "Paths: " + new TreeSet<>(routes.keySet())))
                  .getResponse(requireNonNullElse(exchange.getRequestUri().getRawQuery(), ""))
              : new Response(HttpURLConnection.HTTP_BAD_METHOD, "This port is read-only");
      Headers headers = exchange.getResponseHeaders();
      headers.set("Allow", "GET, HEAD");
      headers.set("Cache-Control", "no-store");
      headers.set("Content-Type", response.contentType() + "; charset=utf-8");
      headers.set("Content-Security-Policy", "default-src 'self'; img-src data:");
      headers.set("X-Content-Type-Options", "nosniff");
      headers.set(PID_HEADER, Long.toString(ProcessHandle.current().pid()));
      exchange.sendResponseHeaders(response.statusCode(), isHead ? -1 : response.body().length);
      if (!isHead) {
        exchange.sendBody(response.body());
      }
    }
  }
}
