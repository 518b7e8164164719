package io.qjfs.harness;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Map;

/**
 * A command that runs when this JVM exits, even by SIGKILL. A shell in its own session waits for
 * the end of a pipe that only this JVM holds.
 */
final class ExitCommand {
  private final Process shell;
  private final Thread shutdownHook = new Thread(this::runCommand);

  ExitCommand(List<String> command, Map<String, String> environment) {
    var builder = new ProcessBuilder("setsid", "sh", "-c", "read -r _ || exec \"$@\"", "sh");
    builder.command().addAll(command);
    builder.environment().putAll(environment);
    builder.redirectErrorStream(true).redirectOutput(ProcessBuilder.Redirect.DISCARD);
    try {
      shell = builder.start();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    Runtime.getRuntime().addShutdownHook(shutdownHook);
  }

  void cancelCommand() {
    Runtime.getRuntime().removeShutdownHook(shutdownHook);
    // destroy() would close the pipe.
    shell.toHandle().destroyForcibly();
    shell.onExit().join();
  }

  /** Makes an orderly exit wait for the command. */
  private void runCommand() {
    try {
      shell.getOutputStream().close();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    shell.onExit().join();
  }
}
