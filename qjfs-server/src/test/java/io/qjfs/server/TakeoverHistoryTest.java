package io.qjfs.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.slf4j.helpers.NOPLogger.NOP_LOGGER;

import io.qjfs.common.admin.Json;
import io.qjfs.server.status.NamespaceServerStatus.Takeover;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class TakeoverHistoryTest {
  @TempDir Path directory;

  @Test
  @Timeout(120)
  void takeoversSurviveARestart() throws InterruptedException {
    Takeover takeover =
        Json.MAPPER.readValue("{\"timeMillis\":5,\"phases\":{\"epoch\":7}}", Takeover.class);
    try (var history = new TakeoverHistory(directory, NOP_LOGGER)) {
      history.putTakeover(takeover);
      while (Files.notExists(directory.resolve("takeovers.json"))) {
        Thread.sleep(10);
      }
    }
    try (var history = new TakeoverHistory(directory, NOP_LOGGER)) {
      assertThat(history.getTakeovers()).containsExactly(takeover);
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "null", "[{", "[{}]", "[null]"})
  void damagedFileIsIgnored(String content) throws IOException {
    Files.writeString(directory.resolve("takeovers.json"), content);
    try (var history = new TakeoverHistory(directory, NOP_LOGGER)) {
      assertThat(history.getTakeovers()).isEmpty();
    }
  }
}
