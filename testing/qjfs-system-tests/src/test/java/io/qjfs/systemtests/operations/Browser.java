package io.qjfs.systemtests.operations;

import io.qjfs.common.admin.Json;
import io.qjfs.harness.Polling;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.WebSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.regex.Pattern;
import tools.jackson.databind.JsonNode;

/** One page in a headless Chromium, controlled through the DevTools protocol. */
final class Browser implements AutoCloseable, WebSocket.Listener {
  private static final Duration TIMEOUT = Duration.ofMinutes(2);

  private final HttpClient client = HttpClient.newHttpClient();
  private final StringBuilder partialMessage = new StringBuilder();
  private final BlockingQueue<String> messages = new LinkedBlockingQueue<>();
  private final Process process;
  private final WebSocket socket;

  Browser(Path profileDirectory) throws IOException {
    ProcessBuilder builder =
        new ProcessBuilder(
            "chromium",
            "--headless",
            "--disable-gpu",
            "--disable-quic",
            "--no-first-run",
            "--disable-background-networking",
            "--disable-component-update",
            "--disable-sync",
            "--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.0.0.1",
            "--user-data-dir=" + profileDirectory,
            "--remote-debugging-port=0",
            "about:blank");
    if (System.getProperty("user.name").equals("root")) {
      builder.command().add("--no-sandbox");
    }
    process =
        builder.redirectErrorStream(true).redirectOutput(ProcessBuilder.Redirect.DISCARD).start();
    String address =
        Polling.waitForValue(
            "the browser's page",
            TIMEOUT,
            () -> findPage(profileDirectory),
            page -> !page.isEmpty());
    socket = client.newWebSocketBuilder().buildAsync(URI.create(address), this).join();
  }

  private static String findPage(Path profileDirectory) throws IOException {
    Path portFile = profileDirectory.resolve("DevToolsActivePort");
    List<String> lines = Files.exists(portFile) ? Files.readAllLines(portFile) : List.of();
    if (lines.size() < 2) {
      return "";
    }
    try (var input =
        URI.create("http://127.0.0.1:" + lines.getFirst() + "/json").toURL().openStream()) {
      return Json.MAPPER
          .readTree(input)
          .valueStream()
          .filter(target -> target.get("type").asString().equals("page"))
          .map(target -> target.get("webSocketDebuggerUrl").asString())
          .findFirst()
          .orElse("");
    }
  }

  /** Returns the value of a JavaScript expression, as text. */
  String evaluateScript(String expression) throws InterruptedException {
    return sendCommand("Runtime.evaluate", Map.of("expression", "String(" + expression + ")"))
        .at("/result/value")
        .asString("");
  }

  /** Returns the result of a DevTools command. */
  JsonNode sendCommand(String method, Map<String, ?> parameters) throws InterruptedException {
    var request = Map.of("id", 1, "method", method, "params", parameters);
    socket.sendText(Json.MAPPER.writeValueAsString(request), true).join();
    JsonNode message;
    do {
      message = Json.MAPPER.readTree(messages.take());
    } while (!message.has("id"));
    return message.path("result");
  }

  /** Waits until an element's class and text, separated by a colon, contain {@code pattern}. */
  void waitForElement(String id, String pattern) {
    String expression =
        "(e => e.className + ':' + e.innerText)(document.getElementById('%s'))".formatted(id);
    Polling.waitForValue(
        "#" + id + " to match " + pattern,
        TIMEOUT,
        () -> evaluateScript(expression),
        Pattern.compile(pattern, Pattern.DOTALL).asPredicate());
  }

  @Override
  public CompletionStage<?> onText(WebSocket source, CharSequence text, boolean isLast) {
    partialMessage.append(text);
    if (isLast) {
      messages.add(partialMessage.toString());
      partialMessage.setLength(0);
    }
    return WebSocket.Listener.super.onText(source, text, isLast);
  }

  @Override
  public void close() {
    socket.abort();
    client.shutdownNow();
    List<ProcessHandle> children = process.descendants().toList();
    process.destroyForcibly().onExit().join();
    children.forEach(ProcessHandle::destroyForcibly);
  }
}
