package io.qjfs.harness;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;

/** Runs external programs. */
public final class Commands {
  private static final Duration TIMEOUT = Duration.ofMinutes(30);

  /** The outcome of a program that has exited. */
  public record Result(List<String> command, int exitCode, String output, String errorOutput) {
    /** Returns the standard output, or throws if {@code exitCode} is not 0. */
    public String getOutputOrThrow() {
      if (exitCode != 0) {
        throw new IllegalStateException(
            "'%s' exited with %d: %s%s"
                .formatted(String.join(" ", command), exitCode, output, errorOutput));
      }
      return output;
    }
  }

  private Commands() {}

  /** Runs {@code command} with additional environment variables and waits until it exits. */
  public static Result runCommand(List<String> command, Map<String, String> environment) {
    try {
      // Files instead of pipes, which a background child of the program could keep open.
      Path outputFile = Files.createTempFile("qjfs-command", ".out");
      Path errorFile = Files.createTempFile("qjfs-command", ".err");
      try {
        ProcessBuilder builder = new ProcessBuilder(command);
        builder.redirectOutput(outputFile.toFile()).redirectError(errorFile.toFile());
        builder.environment().putAll(environment);
        int exitCode = waitForExit(builder.start(), command);
        CompletedSteps.recordStep();
        return new Result(
            command, exitCode, Files.readString(outputFile), Files.readString(errorFile));
      } finally {
        Files.delete(outputFile);
        Files.delete(errorFile);
      }
    } catch (IOException e) {
      throw new UncheckedIOException("Cannot run " + command + ": " + e.getMessage(), e);
    }
  }

  private static int waitForExit(Process process, List<String> command) throws IOException {
    try {
      process.getOutputStream().close();
      if (!process.waitFor(TIMEOUT.toSeconds(), TimeUnit.SECONDS)) {
        throw new IllegalStateException("Timeout of %s expired for %s".formatted(TIMEOUT, command));
      }
      return process.exitValue();
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new IllegalStateException("Interrupted while running " + command, e);
    } finally {
      process.destroy();
    }
  }
}
