package io.qjfs.systemtests.operations;

import static org.assertj.core.api.Assertions.assertThat;

import io.qjfs.harness.Commands;
import io.qjfs.harness.LocalCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LauncherTest {
  @Test
  void resolvesRelativePathInUnreadableWorkingDirectory(@TempDir Path directory)
      throws IOException {
    Files.writeString(directory.resolve("checkpoint-1"), "not a checkpoint");
    List<String> command = new ArrayList<>(List.of("env", "--chdir=" + directory));
    if (System.getProperty("user.name").equals("root")) {
      // Without these capabilities, permission bits also apply to root.
      command.addAll(List.of("setpriv", "--bounding-set=-dac_override,-dac_read_search"));
    }
    command.addAll(List.of(LocalCluster.findQjfsScript().toString(), "inspect", "checkpoint-1"));
    Commands.Result expected = Commands.runCommand(command, Map.of());

    Files.setPosixFilePermissions(directory, PosixFilePermissions.fromString("-wx------"));
    Commands.Result actual = Commands.runCommand(command, Map.of());

    assertThat(expected.output() + expected.errorOutput())
        .contains("checkpoint-1")
        .doesNotContain("no such file");
    assertThat(actual.output() + actual.errorOutput())
        .isEqualTo(expected.output() + expected.errorOutput());
  }
}
