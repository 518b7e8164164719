package io.qjfs.common;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Test;

class ThreadSchedulingTest {
  /** Index in /proc/PID/stat, counted from the field after the command name. */
  private static final int NICE_FIELD_INDEX = 16;

  @Test
  void lowersPriorityOfBackgroundThreadOnly() throws Exception {
    int increment = Runtime.getRuntime().availableProcessors() > 8 ? 10 : 5;
    int initialNice = readNiceValue();

    assertThat(callInBackground(ThreadSchedulingTest::readNiceValue))
        .isEqualTo(Math.min(19, initialNice + increment));
    assertThat(readNiceValue()).isEqualTo(initialNice);
  }

  private static int callInBackground(Callable<Integer> function) throws Exception {
    FutureTask<Integer> task = new FutureTask<>(function);
    ThreadScheduling.newBackgroundFactory("test").newThread(task).start();
    return task.get();
  }

  private static int readNiceValue() throws IOException {
    String status = Files.readString(Path.of("/proc/thread-self/stat"));
    String[] fields = status.substring(status.lastIndexOf(')') + 2).split(" ", -1);
    return Integer.parseInt(fields[NICE_FIELD_INDEX]);
  }
}
