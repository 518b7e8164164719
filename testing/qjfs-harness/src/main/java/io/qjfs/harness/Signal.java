package io.qjfs.harness;

import static java.lang.foreign.ValueLayout.JAVA_INT;

import io.qjfs.common.Libc;
import java.lang.foreign.FunctionDescriptor;
import java.lang.invoke.MethodHandle;

/** Linux signals, sent with kill(2) so that the time of a fault is exact. */
public enum Signal {
  HUP(1),
  KILL(9),
  TERM(15),
  CONT(18),
  STOP(19);

  private static final MethodHandle KILL_FUNCTION =
      Libc.linkFunction("kill", FunctionDescriptor.of(JAVA_INT, JAVA_INT, JAVA_INT));

  private final int number;

  Signal(int number) {
    this.number = number;
  }

  /** Sends this signal to one process, which must exist. */
  public void sendTo(long pid) {
    // kill(2) treats zero and negative values as process groups.
    if (pid <= 1) {
      throw new IllegalArgumentException("Invalid pid=" + pid);
    }
    int result;
    try {
      result = (int) KILL_FUNCTION.invokeExact(Math.toIntExact(pid), number);
    } catch (Throwable e) {
      throw new IllegalStateException("Cannot call kill(2)", e);
    }
    if (result != 0) {
      throw new IllegalStateException("Cannot send SIG%s to pid=%d".formatted(this, pid));
    }
  }
}
