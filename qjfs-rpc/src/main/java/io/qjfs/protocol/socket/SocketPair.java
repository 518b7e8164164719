package io.qjfs.protocol.socket;

import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import io.qjfs.common.Libc;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;

/** The descriptors of two connected non-blocking stream sockets, which have no address. */
public record SocketPair(int clientDescriptor, int serverDescriptor) {
  private static final int AF_UNIX = 1;
  private static final int SOCK_STREAM = 1;
  private static final int SOCK_NONBLOCK = 0x800;
  private static final int SOCK_CLOEXEC = 0x80000;
  private static final MethodHandle SOCKETPAIR =
      Libc.linkFunction(
          "socketpair", FunctionDescriptor.of(JAVA_INT, JAVA_INT, JAVA_INT, JAVA_INT, JAVA_LONG));

  public static SocketPair open() throws IOException {
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment descriptors = arena.allocate(JAVA_INT, 2);
      if (callSocketpair(descriptors.address()) != 0) {
        throw new IOException("socketpair(2) failed");
      }
      return new SocketPair(
          descriptors.getAtIndex(JAVA_INT, 0), descriptors.getAtIndex(JAVA_INT, 1));
    }
  }

  private static int callSocketpair(long resultAddress) {
    try {
      return (int)
          SOCKETPAIR.invokeExact(
              AF_UNIX, SOCK_STREAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0, resultAddress);
    } catch (Throwable e) {
      throw new IllegalStateException("Native call failed: socketpair", e);
    }
  }
}
