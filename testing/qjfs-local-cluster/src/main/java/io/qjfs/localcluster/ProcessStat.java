package io.qjfs.localcluster;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/** The fields of {@code /proc/PID/stat} after the command name; see proc_pid_stat(5). */
record ProcessStat(List<String> fields) {
  private static final int STATE_FIELD = 3;
  private static final int FLAGS_FIELD = 9;
  private static final int THREAD_COUNT_FIELD = 20;
  private static final int START_TIME_FIELD = 22;
  private static final int PENDING_SIGNALS_FIELD = 31;
  private static final long EXITING_OR_SIGNALED_FLAGS = 0x4 | 0x400;
  private static final long SIGKILL_MASK = 1 << 8;

  static ProcessStat readStat(long pid) throws IOException {
    String text = Files.readString(Path.of("/proc/" + pid + "/stat"), StandardCharsets.ISO_8859_1);
    return new ProcessStat(List.of(text.substring(text.lastIndexOf(')') + 2).split(" ")));
  }

  /** Returns the boot ID and the start time since boot, which no change of the clock affects. */
  String getStartId() throws IOException {
    return Files.readAllLines(Path.of("/proc/sys/kernel/random/boot_id")).getFirst()
        + " "
        + getField(START_TIME_FIELD);
  }

  NodeProcess.State getState() {
    // The main thread becomes a zombie before the last thread has closed the descriptors.
    if (getField(STATE_FIELD).equals("Z") && getField(THREAD_COUNT_FIELD).equals("1")) {
      return NodeProcess.State.ABSENT;
    }
    if (hasAnyBit(FLAGS_FIELD, EXITING_OR_SIGNALED_FLAGS)
        || hasAnyBit(PENDING_SIGNALS_FIELD, SIGKILL_MASK)) {
      return NodeProcess.State.EXITING;
    }
    return getField(STATE_FIELD).equals("T") ? NodeProcess.State.FROZEN : NodeProcess.State.RUNNING;
  }

  private boolean hasAnyBit(int fieldNumber, long mask) {
    return (Long.parseLong(getField(fieldNumber)) & mask) != 0;
  }

  private String getField(int fieldNumber) {
    return fields.get(fieldNumber - STATE_FIELD);
  }
}
