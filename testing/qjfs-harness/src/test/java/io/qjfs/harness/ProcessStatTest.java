package io.qjfs.harness;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ProcessStatTest {
  @Test
  void laterProcessWithTheSamePidIsNotTheNode(@TempDir Path directory) throws IOException {
    long pid = ProcessHandle.current().pid();
    String startId = ProcessStat.readStat(pid).getStartId();
    Path file = Files.writeString(directory.resolve(ProcessStat.START_ID_FILE), startId);
    assertThat(ProcessStat.readState(directory, pid)).isEqualTo(ProcessStat.State.RUNNING);

    Files.writeString(file, startId + "0");

    assertThat(ProcessStat.readState(directory, pid)).isEqualTo(ProcessStat.State.ABSENT);
  }
}
