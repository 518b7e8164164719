package io.qjfs.harness;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/** The fields of {@code /proc/PID/stat} after the command name; see proc_pid_stat(5). */
public record ProcessStat(List<String> fields) {
  private static final int STATE_FIELD = 3;
  private static final int FLAGS_FIELD = 9;
  private static final int THREAD_COUNT_FIELD = 20;
  private static final int START_TIME_FIELD = 22;
  private static final int PENDING_SIGNALS_FIELD = 31;
  private static final long EXITING_OR_SIGNALED_FLAGS = 0x4 | 0x400;
  private static final long SIGKILL_MASK = 1 << 8;

  /** The file in a node's directory that holds the {@link #getStartId} of its process. */
  public static final String START_ID_FILE = "start-id";

  /** The state of a node's process. */
  public enum State {
    ABSENT,
    RUNNING,
    FROZEN,
    /** Killed, but still holding its locks and ports. */
    EXITING
  }

  /**
   * Returns the state of the process {@code pid} of the node in {@code directory}. The start time
   * distinguishes it from a later process or thread with that PID, if the launcher has stored it.
   */
  public static State readState(Path directory, long pid) {
    try {
      ProcessStat stat = readStat(pid);
      Path file = directory.resolve(START_ID_FILE);
      return Files.notExists(file) || stat.getStartId().equals(Files.readString(file))
          ? stat.getState()
          : State.ABSENT;
    } catch (IOException e) {
      return State.ABSENT;
    }
  }

  public static ProcessStat readStat(long pid) throws IOException {
    String text = Files.readString(Path.of("/proc/" + pid + "/stat"), StandardCharsets.ISO_8859_1);
    return new ProcessStat(List.of(text.substring(text.lastIndexOf(')') + 2).split(" ")));
  }

  /** Returns the boot ID and the start time since boot, which no change of the clock affects. */
  public String getStartId() throws IOException {
    return Files.readAllLines(Path.of("/proc/sys/kernel/random/boot_id")).getFirst()
        + " "
        + getField(START_TIME_FIELD);
  }

  private State getState() {
    // The main thread becomes a zombie before the last thread has closed the descriptors.
    if (getField(STATE_FIELD).equals("Z") && getField(THREAD_COUNT_FIELD).equals("1")) {
      return State.ABSENT;
    }
    if (hasAnyBit(FLAGS_FIELD, EXITING_OR_SIGNALED_FLAGS)
        || hasAnyBit(PENDING_SIGNALS_FIELD, SIGKILL_MASK)) {
      return State.EXITING;
    }
    return getField(STATE_FIELD).equals("T") ? State.FROZEN : State.RUNNING;
  }

  private boolean hasAnyBit(int fieldNumber, long mask) {
    return (Long.parseLong(getField(fieldNumber)) & mask) != 0;
  }

  private String getField(int fieldNumber) {
    return fields.get(fieldNumber - STATE_FIELD);
  }
}
