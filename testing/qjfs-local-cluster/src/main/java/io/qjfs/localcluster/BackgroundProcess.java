package io.qjfs.localcluster;

import io.qjfs.common.PrivateFiles;
import io.qjfs.harness.LocalCluster;
import io.qjfs.harness.ProcessStat;
import io.qjfs.harness.ProcessStat.State;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.OptionalLong;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/**
 * The background process of the node in {@code directory}, found through its PID file and /proc.
 * The optional file {@code environment.properties} adds environment variables to the process.
 */
record BackgroundProcess(Path directory) {
  private static final Duration TERMINATION_TIMEOUT = Duration.ofSeconds(3);
  private static final Duration EXIT_TIMEOUT = Duration.ofMinutes(2);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(10);

  static String getLauncher() {
    return LocalCluster.findQjfsScript().toString();
  }

  Path getLogFile() {
    return directory.resolve("server.log");
  }

  OptionalLong readPid() {
    try {
      return OptionalLong.of(Long.parseLong(Files.readString(directory.resolve("pid")).strip()));
    } catch (IOException | NumberFormatException e) {
      return OptionalLong.empty();
    }
  }

  State getState() {
    return ProcessStat.readState(directory, readPid().orElse(0));
  }

  /**
   * Runs {@code bin/qjfs} with {@code arguments} in a new session, unless QJFS_SHARE_SESSION is
   * true; returns false if it is running.
   */
  boolean startIfStopped(List<String> arguments) throws IOException, InterruptedException {
    if (!waitUntil(() -> getState() != State.EXITING, EXIT_TIMEOUT)) {
      throw new IOException("The previous process of %s has not exited".formatted(directory));
    }
    if (getState() != State.ABSENT) {
      return false;
    }
    Files.createDirectories(directory);
    ProcessBuilder builder = new ProcessBuilder(getLauncher());
    if (!Boolean.parseBoolean(System.getenv("QJFS_SHARE_SESSION"))) {
      builder.command().addFirst("setsid");
    }
    builder.command().addAll(arguments);
    LauncherSettings.readProperties(directory.resolve("environment.properties"))
        .forEach((name, value) -> builder.environment().put(name.toString(), value.toString()));
    long pid =
        builder
            .directory(directory.toFile())
            .redirectInput(new File("/dev/null"))
            .redirectErrorStream(true)
            .redirectOutput(ProcessBuilder.Redirect.appendTo(getLogFile().toFile()))
            .start()
            .pid();
    PrivateFiles.writeFile(
        directory.resolve(ProcessStat.START_ID_FILE), ProcessStat.readStat(pid).getStartId());
    PrivateFiles.writeFile(directory.resolve("pid"), pid + "\n");
    return true;
  }

  /** Sends SIGTERM, or SIGKILL to a frozen or slow process, and waits until all have exited. */
  static void stopProcesses(List<BackgroundProcess> processes)
      throws IOException, InterruptedException {
    BooleanSupplier haveExited =
        () -> processes.stream().allMatch(process -> process.getState() == State.ABSENT);
    processes.forEach(
        process ->
            process.sendSignal(
                process.getState() == State.FROZEN
                    ? ProcessHandle::destroyForcibly
                    : ProcessHandle::destroy));
    if (waitUntil(haveExited, TERMINATION_TIMEOUT)) {
      return;
    }
    processes.forEach(process -> process.sendSignal(ProcessHandle::destroyForcibly));
    if (!waitUntil(haveExited, EXIT_TIMEOUT)) {
      throw new IOException(
          "A node has not exited %d s after SIGKILL".formatted(EXIT_TIMEOUT.toSeconds()));
    }
  }

  private void sendSignal(Consumer<ProcessHandle> sender) {
    if (getState() != State.ABSENT) {
      readPid().ifPresent(pid -> ProcessHandle.of(pid).ifPresent(sender));
    }
  }

  private static boolean waitUntil(BooleanSupplier condition, Duration timeout)
      throws InterruptedException {
    long deadlineNanos = System.nanoTime() + timeout.toNanos();
    while (!condition.getAsBoolean()) {
      if (System.nanoTime() - deadlineNanos > 0) {
        return false;
      }
      Thread.sleep(POLL_INTERVAL);
    }
    return true;
  }
}
