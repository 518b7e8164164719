package io.qjfs.harness;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ExitCommandTest {
  @TempDir Path directory;

  /** Registers two commands that each create a file, and cancels the first. */
  static final class Owner {
    private Owner() {}

    static void main(String[] arguments) {
      new ExitCommand(List.of("touch", arguments[0] + "/canceled"), Map.of()).cancelCommand();
      var _ = new ExitCommand(List.of("touch", arguments[0] + "/registered"), Map.of());
      if (Boolean.parseBoolean(arguments[1])) {
        Signal.KILL.sendTo(ProcessHandle.current().pid());
      }
    }
  }

  private int runOwner(boolean isKilled) {
    return Commands.runCommand(
            List.of(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-cp",
                System.getProperty("java.class.path"),
                Owner.class.getName(),
                directory.toString(),
                Boolean.toString(isKilled)),
            Map.of())
        .exitCode();
  }

  @Test
  void commandRunsBeforeAnOrderlyExit() {
    assertThat(runOwner(false)).isZero();
    assertThat(directory.toFile().list()).containsExactly("registered");
  }

  @Test
  void commandRunsAfterAKill() {
    assertThat(runOwner(true)).isEqualTo(128 + 9);
    Polling.waitUntil(
        "the command", Duration.ofMinutes(1), () -> Files.exists(directory.resolve("registered")));
    assertThat(directory.toFile().list()).containsExactly("registered");
  }
}
