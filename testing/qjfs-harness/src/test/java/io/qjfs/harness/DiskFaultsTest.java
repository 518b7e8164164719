package io.qjfs.harness;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.util.function.ObjLongConsumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DiskFaultsTest {
  @TempDir Path directory;

  /** Waits for a byte on standard input, then writes and syncs a file as the servers do. */
  static final class Writer {
    static void main(String[] arguments) throws IOException {
      System.in.read();
      try (var file = new RandomAccessFile(arguments[0], "rw")) {
        file.getChannel().write(ByteBuffer.allocate(1), 0);
        long startNanos = System.nanoTime();
        file.getChannel().force(false);
        System.err.print((System.nanoTime() - startNanos) / 1_000_000);
      }
    }
  }

  @Test
  void injectsErrorsAndDelays() throws Exception {
    assumeTrue(DiskFaults.isSupported(), "No C compiler is installed");
    assertThat(writeAndSync((_, _) -> {})).containsOnlyDigits();
    assertThat(writeAndSync((faults, pid) -> faults.setSyncError(pid, DiskFaults.EIO)))
        .contains("Input/output error");
    assertThat(writeAndSync((faults, pid) -> faults.setWriteError(pid, DiskFaults.ENOSPC)))
        .contains("No space left");
    String syncMillis =
        writeAndSync((faults, pid) -> faults.setSyncDelay(pid, Duration.ofMillis(500)));
    assertThat(syncMillis).asInt().isGreaterThanOrEqualTo(500);
  }

  /** Returns the error output of a process that writes and syncs a file after {@code injection}. */
  private String writeAndSync(ObjLongConsumer<DiskFaults> injection) throws Exception {
    try (DiskFaults faults = DiskFaults.compileLibrary()) {
      var builder =
          new ProcessBuilder(
              Path.of(System.getProperty("java.home"), "bin", "java").toString(),
              "-cp",
              System.getProperty("java.class.path"),
              Writer.class.getName(),
              directory.resolve("file").toString());
      builder.environment().putAll(faults.getEnvironment());
      builder.environment().put("LC_ALL", "C");
      Process process = builder.start();
      injection.accept(faults, process.pid());
      try (var input = process.getOutputStream()) {
        input.write(1);
      }
      String errorOutput =
          new String(process.getErrorStream().readAllBytes(), StandardCharsets.UTF_8);
      process.waitFor();
      return errorOutput;
    }
  }
}
