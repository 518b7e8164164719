package io.qjfs.server.watchdog;

import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemoryLayout;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.util.Arrays;
import java.util.Collections;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/** Calls C library functions by name, with integer or pointer arguments. Missing ones are 0. */
public final class CFunctions {
  static final int ARGUMENT_COUNT = 7;

  // These numbers are the same on every architecture.
  static final int SYS_PIDFD_SEND_SIGNAL = 424;
  static final int SYS_PIDFD_OPEN = 434;
  static final int SYS_CLOSE_RANGE = 436;

  static final int SIGKILL = 9;
  static final int SHUT_RDWR = 2;
  static final int MSG_NOSIGNAL = 0x4000;

  @SuppressWarnings("restricted")
  private static final MethodHandle C_FUNCTION =
      Linker.nativeLinker()
          .downcallHandle(
              FunctionDescriptor.of(
                  JAVA_INT,
                  Collections.nCopies(ARGUMENT_COUNT, JAVA_LONG).toArray(MemoryLayout[]::new)))
          .asSpreader(long[].class, ARGUMENT_COUNT);

  private static final Map<String, MemorySegment> FUNCTIONS = new ConcurrentHashMap<>();

  private CFunctions() {}

  /** Throws on a negative result. */
  static int callChecked(String name, long... arguments) {
    int result = callFunction(name, arguments);
    if (result < 0) {
      throw new IllegalStateException(
          "%s failed: arguments=%s".formatted(name, Arrays.toString(arguments)));
    }
    return result;
  }

  public static int callFunction(String name, long... arguments) {
    MemorySegment function = findFunction(name);
    try {
      return (int) C_FUNCTION.invokeExact(function, Arrays.copyOf(arguments, ARGUMENT_COUNT));
    } catch (Throwable e) {
      throw new IllegalStateException("Cannot call the C function " + name, e);
    }
  }

  static MemorySegment findFunction(String name) {
    return FUNCTIONS.computeIfAbsent(
        name, key -> Linker.nativeLinker().defaultLookup().findOrThrow(key));
  }
}
