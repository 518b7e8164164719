package io.qjfs.protocol.socket;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import io.qjfs.common.Libc;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.MemoryLayout;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.lang.invoke.VarHandle;

/**
 * Integers of one socket that the server shares with its pause monitor, initially 0. They are the
 * seconds of the socket's timeouts, which a non-blocking socket ignores.
 *
 * <p>Before it replies to an offered call, each process writes one variable and then reads the
 * other, so at most one of them replies.
 */
public enum SocketVariable {
  /** The ID of an outstanding call that changes nothing, to which the monitor may reply. */
  OFFERED_CALL_ID(20), // SO_RCVTIMEO

  /** 1 once the monitor has begun to end the connection. */
  MONITOR_CLAIM(21); // SO_SNDTIMEO

  private static final int SOL_SOCKET = 1;
  private static final int TIMEVAL_BYTES = 2 * Long.BYTES;
  private static final MethodHandle GETSOCKOPT = linkFunction("getsockopt", ADDRESS);
  private static final MethodHandle SETSOCKOPT = linkFunction("setsockopt", JAVA_INT);

  private final int option;

  SocketVariable(int option) {
    this.option = option;
  }

  /** Returns 0 if {@code descriptor} is not a socket. */
  public int getValue(int descriptor) {
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment timeout = arena.allocate(JAVA_LONG, 2);
      MemorySegment length = arena.allocateFrom(JAVA_INT, TIMEVAL_BYTES);
      int _ = (int) GETSOCKOPT.invokeExact(descriptor, SOL_SOCKET, option, timeout, length);
      return (int) timeout.get(JAVA_LONG, 0);
    } catch (Throwable e) {
      throw new IllegalStateException("Native call failed: getsockopt", e);
    }
  }

  /** Returns whether the kernel has stored {@code value}, which must not be negative. */
  public boolean setValue(int descriptor, int value) {
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment timeout = arena.allocateFrom(JAVA_LONG, value, 0);
      int result =
          (int) SETSOCKOPT.invokeExact(descriptor, SOL_SOCKET, option, timeout, TIMEVAL_BYTES);
      VarHandle.fullFence();
      return result == 0;
    } catch (Throwable e) {
      throw new IllegalStateException("Native call failed: setsockopt", e);
    }
  }

  private static MethodHandle linkFunction(String name, MemoryLayout length) {
    return Libc.linkFunction(
        name, FunctionDescriptor.of(JAVA_INT, JAVA_INT, JAVA_INT, JAVA_INT, ADDRESS, length));
  }
}
