package io.qjfs.server.monitor;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.sun.net.httpserver.Headers;
import io.qjfs.common.Failures;
import io.qjfs.common.admin.SocketExchange;
import io.qjfs.namespace.fsck.FileSystemCheck;
import io.qjfs.namespace.fsck.FsckOption;
import io.qjfs.namespace.request.ChangeDescription;
import io.qjfs.protocol.auth.Caller;
import io.qjfs.protocol.wire.ErrorType;
import io.qjfs.protocol.wire.RemoteError;
import io.qjfs.server.admin.FsckRunner;
import io.qjfs.server.audit.AuditLog;
import io.qjfs.server.http.HttpAuthenticator;
import java.io.IOException;
import java.net.HttpURLConnection;
import java.net.URLDecoder;
import java.util.Arrays;
import java.util.EnumSet;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;

/** Serves {@code /fsck} to Hadoop's {@code hdfs fsck}. */
public final class FsckHandler {
  /** Each run occupies one thread of the HTTP port. */
  private static final int MAX_CONCURRENT_RUNS = 4;

  private static final int MAX_QUERY_CHARACTERS = 1 << 17;
  private static final int MAX_PARAMETER_COUNT = 64;
  private static final long TIMEOUT_SECONDS = 30;

  /** Far below the client's read timeout of 60 s. */
  private static final long KEEP_ALIVE_NANOS = TimeUnit.SECONDS.toNanos(5);

  private final HttpAuthenticator authenticator;
  private final AuditLog auditLog;
  private final Function<FileSystemCheck, CompletableFuture<String>> roundRunner;
  private final Semaphore permits = new Semaphore(MAX_CONCURRENT_RUNS);

  /** {@code roundRunner} runs the next slices after a confirm round. */
  public FsckHandler(
      HttpAuthenticator authenticator,
      AuditLog auditLog,
      Function<FileSystemCheck, CompletableFuture<String>> roundRunner) {
    this.authenticator = authenticator;
    this.auditLog = auditLog;
    this.roundRunner = roundRunner;
  }

  /** After an exception the connection closes without the final chunk, so the client fails too. */
  void handleExchange(SocketExchange exchange) throws IOException {
    Headers headers = exchange.getResponseHeaders();
    headers.set("Allow", "GET, OPTIONS");
    headers.set("Cache-Control", "no-store");
    headers.set("Content-Type", "text/plain; charset=utf-8");
    headers.set("X-Content-Type-Options", "nosniff");
    switch (exchange.getRequestMethod()) {
      case "GET" -> handleQuery(exchange);
      // A Kerberos client probes with this. The JDK then answers the challenge of its GET request.
      case "OPTIONS" -> exchange.sendResponseHeaders(HttpURLConnection.HTTP_OK, -1);
      default -> exchange.sendResponseHeaders(HttpURLConnection.HTTP_BAD_METHOD, -1);
    }
    exchange.close();
  }

  private void handleQuery(SocketExchange exchange) throws IOException {
    String query = Objects.requireNonNullElse(exchange.getRequestUri().getRawQuery(), "");
    if (query.length() > MAX_QUERY_CHARACTERS) {
      exchange.sendResponseHeaders(HttpURLConnection.HTTP_REQ_TOO_LONG, -1);
      return;
    }
    Map<String, String> parameters = new TreeMap<>();
    for (String parameter : query.split("&", MAX_PARAMETER_COUNT)) {
      String[] parts = parameter.split("=", 2);
      parameters.put(parts[0], parts.length == 1 ? "" : URLDecoder.decode(parts[1], UTF_8));
    }
    String path = Objects.requireNonNullElse(parameters.remove("path"), "/");
    String user = Objects.requireNonNullElse(parameters.remove("ugi"), "");
    boolean isListing =
        parameters.containsKey(FsckOption.LIST_CORRUPT_FILE_BLOCKS.getParameterName());
    if (!permits.tryAcquire()) {
      sendFailure(
          exchange,
          path,
          isListing,
          new RemoteError(
              ErrorType.RETRIABLE,
              "Too many concurrent runs of fsck: limit=" + MAX_CONCURRENT_RUNS));
      return;
    }
    try {
      Caller caller = waitForResult(authenticator.authenticateCaller(exchange, user));
      runAuditedCheck(exchange, caller, path, parseOptions(parameters.keySet()));
    } catch (RemoteError e) {
      sendFailure(exchange, path, isListing, e);
    } finally {
      permits.release();
    }
  }

  private static Set<FsckOption> parseOptions(Set<String> names) throws RemoteError {
    Set<FsckOption> options = EnumSet.noneOf(FsckOption.class);
    for (String name : names) {
      options.add(
          Arrays.stream(FsckOption.values())
              .filter(option -> option.getParameterName().equals(name))
              .findAny()
              .orElseThrow(
                  () ->
                      new RemoteError(
                          ErrorType.ILLEGAL_ARGUMENT,
                          "qjfs does not support the fsck option -"
                              + name
                              + ". It supports -files, -blocks, -locations, -racks,"
                              + " -openforwrite, -includeSnapshots and -list-corruptfileblocks.")));
    }
    return options;
  }

  /** The first entry precedes all output. A run that fails gets a second one. */
  private void runAuditedCheck(
      SocketExchange exchange, Caller caller, String path, Set<FsckOption> options)
      throws IOException, RemoteError {
    var description = new ChangeDescription(path, null, options.toString());
    auditLog.recordCommand(caller, "fsck", description, null);
    try {
      sendReport(exchange, new FileSystemCheck(caller, path, options, FsckRunner.MAX_PART_COUNT));
    } catch (RemoteError e) {
      auditLog.recordCommand(caller, "fsck", description, e);
      throw e;
    }
  }

  private void sendReport(SocketExchange exchange, FileSystemCheck check)
      throws IOException, RemoteError {
    long lastOutputNanos = System.nanoTime();
    while (!check.isFinished()) {
      String text = waitForResult(roundRunner.apply(check));
      if (!text.isEmpty() || System.nanoTime() - lastOutputNanos > KEEP_ALIVE_NANOS) {
        sendText(exchange, HttpURLConnection.HTTP_OK, text.isEmpty() ? "\n" : text);
        lastOutputNanos = System.nanoTime();
      }
    }
  }

  /**
   * The client prints the body only of a successful response, and counts each line of a listing as
   * a corrupt block.
   */
  private static void sendFailure(
      SocketExchange exchange, String path, boolean isListing, RemoteError error)
      throws IOException {
    String text = FileSystemCheck.formatFailure(path, error.getMessage());
    if (exchange.getResponseHeaders().containsKey(HttpAuthenticator.CHALLENGE_HEADER)) {
      sendText(exchange, HttpURLConnection.HTTP_UNAUTHORIZED, text);
    } else if (!isListing) {
      sendText(exchange, HttpURLConnection.HTTP_OK, text);
    } else if (error.hasType(ErrorType.ACCESS_CONTROL)) {
      sendText(exchange, HttpURLConnection.HTTP_OK, "Access denied for user" + text);
    } else if (exchange.getResponseCode() < 0) {
      boolean isTemporary = error.hasType(ErrorType.RETRIABLE) || error.hasType(ErrorType.STANDBY);
      sendText(
          exchange,
          isTemporary ? HttpURLConnection.HTTP_UNAVAILABLE : HttpURLConnection.HTTP_BAD_REQUEST,
          text);
    } else {
      throw new IOException(text, error);
    }
  }

  private static void sendText(SocketExchange exchange, int statusCode, String text)
      throws IOException {
    if (exchange.getResponseCode() < 0) {
      exchange.sendResponseHeaders(statusCode, 0);
    }
    exchange.sendBody(text.getBytes(UTF_8));
  }

  private static <T> T waitForResult(CompletableFuture<T> future) throws RemoteError {
    try {
      return future.orTimeout(TIMEOUT_SECONDS, TimeUnit.SECONDS).join();
    } catch (CompletionException e) {
      Throwable failure = Failures.unwrapFailure(e);
      throw failure instanceof RemoteError error
          ? error
          : new RemoteError(
              ErrorType.RETRIABLE,
              "This server cannot continue the check: " + Failures.describeFailure(failure));
    }
  }
}
