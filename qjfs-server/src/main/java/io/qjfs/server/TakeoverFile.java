package io.qjfs.server;

import io.qjfs.common.PrivateFiles;
import io.qjfs.common.ThreadScheduling;
import io.qjfs.common.admin.Json;
import io.qjfs.server.status.NamespaceServerStatus.Takeover;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;

/** Keeps the recent takeovers across restarts. A failing disk only loses that history. */
final class TakeoverFile implements AutoCloseable {
  private static final long CLOSE_TIMEOUT_SECONDS = 10;

  private final Path file;
  private final Logger log;
  private final ExecutorService writer =
      Executors.newSingleThreadExecutor(ThreadScheduling.newAuxiliaryFactory("takeover-file"));

  TakeoverFile(Path dataDirectory, Logger log) {
    file = dataDirectory.resolve("takeovers.json");
    this.log = log;
  }

  List<Takeover> readTakeovers() {
    try {
      List<Takeover> takeovers =
          List.of(Json.MAPPER.readValue(Files.readAllBytes(file), Takeover[].class));
      takeovers.forEach(takeover -> Objects.requireNonNull(takeover.phases(), "phases"));
      return takeovers;
    } catch (NoSuchFileException _) {
      return List.of();
    } catch (IOException | RuntimeException e) {
      log.warn("Ignoring the earlier takeovers in {}: {}", file, e.toString());
      return List.of();
    }
  }

  /** Returns at once, so that a stalled disk does not delay the active. */
  synchronized void submitTakeovers(List<Takeover> takeovers) {
    if (!writer.isShutdown()) {
      writer.execute(() -> writeTakeovers(takeovers));
    }
  }

  private void writeTakeovers(List<Takeover> takeovers) {
    try {
      PrivateFiles.writeFile(file, Json.MAPPER.writeValueAsString(takeovers));
    } catch (IOException e) {
      log.warn("Cannot write {}: {}", file, e.toString());
    }
  }

  @Override
  public synchronized void close() {
    writer.shutdown();
    try {
      writer.awaitTermination(CLOSE_TIMEOUT_SECONDS, TimeUnit.SECONDS);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }
}
