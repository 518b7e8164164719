package io.qjfs.server.monitor;

import static org.assertj.core.api.Assertions.assertThat;

import io.qjfs.common.admin.Json;
import io.qjfs.common.config.ClusterConfig;
import io.qjfs.namespace.ChangeDescription;
import io.qjfs.protocol.Caller;
import io.qjfs.protocol.RemoteError;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

class AuditLogTest {
  private static final Caller CALLER = Caller.createLocal("alice");

  @TempDir Path directory;

  private AuditLog openLog(String settings) throws IOException {
    return AuditLog.open(
        ClusterConfig.parse(
            """
            cluster-id: test
            namespace-servers: [{id: ns1, host: h}]
            journal-servers: [{id: jn1, host: h}]
            audit: {directory: ., %s}
            """
                .formatted(settings),
            directory),
        "ns1");
  }

  private List<JsonNode> readEntries() throws IOException {
    List<JsonNode> entries = new ArrayList<>();
    try (Stream<Path> files = Files.list(directory)) {
      for (Path file : files.sorted().toList()) {
        assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(file)))
            .isEqualTo("rw-------");
        Files.readAllLines(file).forEach(line -> entries.add(Json.MAPPER.readTree(line)));
      }
    }
    return entries;
  }

  @Test
  void writesPathWithControlCharactersAsOneLine() throws IOException {
    String path = "/a\n{\"user\":\"root\"}\\é\u001b[2J";
    try (AuditLog log = openLog("")) {
      log.recordCall(
          CALLER,
          "rename",
          100,
          () -> new ChangeDescription(path, "/b", null),
          new RemoteError("a.b.AccessControlException", "denied"));
    }
    assertThat(readEntries())
        .singleElement()
        .satisfies(
            entry -> {
              assertThat(entry.get("user").asString()).isEqualTo("alice");
              assertThat(entry.get("source").asString()).isEqualTo(path);
              assertThat(entry.get("error").asString()).isEqualTo("AccessControlException");
            });
  }

  @Test
  void keepsNewestFilesAcrossRestarts() throws IOException {
    for (int runIndex = 0; runIndex < 2; runIndex++) {
      try (AuditLog log = openLog("max-file-bytes: 1024, max-files: 3")) {
        for (int index = 0; index < 4; index++) {
          ChangeDescription description =
              new ChangeDescription("/" + (4 * runIndex + index), null, "x".repeat(500));
          log.recordCall(CALLER, "mkdirs", 100, () -> description, null);
        }
      }
    }
    assertThat(readEntries())
        .map(entry -> entry.get("source").asString())
        .containsExactly("/2", "/3", "/4", "/5", "/6", "/7");
  }

  @Test
  void boundsQueuedBytesAndStillAcceptsSmallEntries() throws IOException {
    CompletableFuture<ChangeDescription> description = new CompletableFuture<>();
    CompletableFuture<Void> drained = new CompletableFuture<>();
    try (AuditLog log = openLog("")) {
      log.recordCall(CALLER, "mkdirs", 100, description::join, null);
      for (int index = 0; index < 100; index++) {
        log.recordCall(CALLER, "setXAttr", 10 << 20, description::join, null);
      }
      log.recordCall(
          CALLER,
          "mkdirs",
          100,
          () -> {
            drained.complete(null);
            return description.join();
          },
          null);
      assertThat(log.getDroppedCount()).isEqualTo(96);

      description.complete(new ChangeDescription("/a"));
      drained.join();
      log.recordCall(CALLER, "setXAttr", 10 << 20, description::join, null);
      assertThat(log.getDroppedCount()).isEqualTo(96);
    }
  }

  @Test
  void dropsAndCountsEntriesWhileWriterIsBlocked() throws IOException {
    CompletableFuture<ChangeDescription> description = new CompletableFuture<>();
    AuditLog log = openLog("");
    for (int index = 0; index < 300_000; index++) {
      log.recordCall(CALLER, "mkdirs", 100, description::join, null);
    }
    assertThat(log.getDroppedCount()).isBetween(300_000L - (1 << 18) - 1, 300_000L - (1 << 18));
    description.complete(new ChangeDescription("/a"));
    log.close();
  }
}
