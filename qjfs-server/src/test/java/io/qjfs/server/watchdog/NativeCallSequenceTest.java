package io.qjfs.server.watchdog;

import static java.lang.foreign.ValueLayout.JAVA_INT;
import static org.assertj.core.api.Assertions.assertThat;

import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class NativeCallSequenceTest {
  private static final int WAIT_ALL = 0x4000_0000;

  @Test
  void childProcessExecutesTheCallsInOrderAndExits(@TempDir Path directory) {
    try (Arena arena = Arena.ofConfined()) {
      NativeCallSequence calls = new NativeCallSequence(arena);
      Path nested = directory;
      for (int depth = 0; depth < 20; depth++) {
        nested = nested.resolve("child");
        calls.addCall("mkdir", arena.allocateFrom(nested.toString()).address(), 0700);
      }
      MemorySegment status = arena.allocateFrom(JAVA_INT, -1);
      CFunctions.callChecked("waitpid", calls.startProcess(0), status.address(), WAIT_ALL);

      assertThat(status.get(JAVA_INT, 0)).isZero();
      assertThat(nested).isDirectory();
    }
  }
}
