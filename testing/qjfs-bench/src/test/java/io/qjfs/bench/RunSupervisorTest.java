package io.qjfs.bench;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.qjfs.bench.report.ProgressLog;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.PrintStream;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class RunSupervisorTest {
  private final ByteArrayOutputStream output = new ByteArrayOutputStream();
  private final ProgressLog log = new ProgressLog(new PrintStream(output, true, UTF_8));

  @Test
  void returnsTheResultOfAHealthyRun() throws IOException {
    assertThat(RunSupervisor.superviseRun(() -> true, Optional::empty, log)).isTrue();
    assertThat(RunSupervisor.superviseRun(() -> false, Optional::empty, log)).isFalse();
  }

  @Test
  void stopsABlockedRunAfterAFailedCheck() throws IOException {
    assertThat(
            RunSupervisor.superviseRun(
                new CompletableFuture<Boolean>()::get, () -> Optional.of("The disk is full"), log))
        .isFalse();
    assertThat(output.toString(UTF_8)).contains("The run stops. The disk is full");
  }
}
