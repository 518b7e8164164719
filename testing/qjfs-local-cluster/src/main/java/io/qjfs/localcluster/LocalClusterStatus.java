package io.qjfs.localcluster;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.qjfs.cli.support.TextTable;
import io.qjfs.server.monitor.MonitorServer;
import java.io.IOException;
import java.io.InputStream;
import java.io.StringWriter;
import java.net.HttpURLConnection;
import java.net.Proxy;
import java.net.Socket;
import java.net.URI;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import tools.jackson.core.JsonGenerator;
import tools.jackson.core.ObjectWriteContext;
import tools.jackson.core.json.JsonFactory;

/** The state of every process of a local cluster. */
record LocalClusterStatus(List<NodeStatus> nodes) {
  static final String DOWN = "down";
  static final String UNREACHABLE = "unreachable";

  private static final int PROBE_TIMEOUT_MILLIS = 1000;

  record NodeStatus(LocalNode node, String state, OptionalLong pid) {}

  /** Probes all nodes concurrently. */
  static LocalClusterStatus probeNodes(List<LocalNode> nodes) {
    try (ExecutorService executor = Executors.newCachedThreadPool()) {
      List<CompletableFuture<NodeStatus>> probes =
          nodes.stream()
              .map(node -> CompletableFuture.supplyAsync(() -> probeNode(node), executor))
              .toList();
      return new LocalClusterStatus(probes.stream().map(CompletableFuture::join).toList());
    }
  }

  private static NodeStatus probeNode(LocalNode node) {
    return switch (node.process().getState()) {
      case ABSENT, EXITING -> new NodeStatus(node, DOWN, OptionalLong.empty());
      case FROZEN -> new NodeStatus(node, UNREACHABLE, node.process().readPid());
      case RUNNING -> new NodeStatus(node, requestState(node), node.process().readPid());
    };
  }

  private static String requestState(LocalNode node) {
    try {
      if (node.httpPort().isPresent()) {
        return requestReadiness(node.getHttpAddress(), node.process().readPid().orElse(0));
      }
      try (Socket socket = new Socket(Proxy.NO_PROXY)) {
        socket.connect(node.getSocketAddress(), PROBE_TIMEOUT_MILLIS);
        return "up";
      }
    } catch (IOException e) {
      return UNREACHABLE;
    }
  }

  private static String requestReadiness(String httpAddress, long expectedPid) throws IOException {
    URI uri = URI.create("http://" + httpAddress + "/ready");
    HttpURLConnection connection = (HttpURLConnection) uri.toURL().openConnection(Proxy.NO_PROXY);
    connection.setConnectTimeout(PROBE_TIMEOUT_MILLIS);
    connection.setReadTimeout(PROBE_TIMEOUT_MILLIS);
    try (InputStream body =
        connection.getResponseCode() == HttpURLConnection.HTTP_UNAVAILABLE
            ? connection.getErrorStream()
            : connection.getInputStream()) {
      // Another cluster may own the port.
      boolean isExpectedProcess =
          connection.getHeaderFieldLong(MonitorServer.PID_HEADER, -1) == expectedPid;
      return body == null || !isExpectedProcess
          ? UNREACHABLE
          : new String(body.readNBytes(64), UTF_8).strip();
    }
  }

  Optional<String> findActiveId() {
    return nodes.stream()
        .filter(status -> status.state().equals("active"))
        .map(status -> status.node().id())
        .findFirst();
  }

  /** Uses the streaming API: tools poll this command, and the object mapper is slow to load. */
  String formatJson() {
    StringWriter text = new StringWriter();
    try (JsonGenerator json = new JsonFactory().createGenerator(ObjectWriteContext.empty(), text)) {
      json.writeStartObject()
          .writeStringProperty("active", findActiveId().orElse(null))
          .writeArrayPropertyStart("nodes");
      for (NodeStatus status : nodes) {
        json.writeStartObject()
            .writeStringProperty("id", status.node().id())
            .writeStringProperty("role", status.node().role())
            .writeStringProperty("state", status.state())
            .writeName("pid");
        status.pid().ifPresentOrElse(json::writeNumber, json::writeNull);
        json.writeStringProperty("address", status.node().getAddress());
        status
            .node()
            .httpPort()
            .ifPresent(
                _ -> json.writeStringProperty("httpAddress", status.node().getHttpAddress()));
        json.writeEndObject();
      }
      json.writeEndArray().writeEndObject();
    }
    return text.toString();
  }

  String formatTable() {
    TextTable table = new TextTable("ID", "ROLE", "STATE", "PID", "ADDRESS");
    for (NodeStatus status : nodes) {
      table.addRow(
          status.node().id(),
          status.node().role(),
          status.state(),
          status.pid().isPresent() ? status.pid().getAsLong() : "-",
          status.node().getAddress());
    }
    return table.toString();
  }
}
