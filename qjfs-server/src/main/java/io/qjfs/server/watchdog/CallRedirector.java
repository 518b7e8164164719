package io.qjfs.server.watchdog;

import static io.qjfs.server.watchdog.CFunctions.callFunction;
import static java.lang.foreign.ValueLayout.JAVA_BYTE;

import io.qjfs.protocol.server.GoClients;
import io.qjfs.protocol.socket.SocketVariable;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.util.OptionalInt;

/**
 * Answers a call of the Go client with StandbyException, because a reset would fail it. The paused
 * server must be unable to commit the call: it has not read it, or it has offered it as a read.
 */
final class CallRedirector {
  private static final int MSG_PEEK = 0x2;
  private static final int MSG_DONTWAIT = 0x40;
  private static final int BUFFER_BYTES = 64 << 10;

  private final MemorySegment buffer;

  CallRedirector(Arena arena) {
    buffer = arena.allocate(BUFFER_BYTES);
  }

  /** The caller must reset {@code socket} afterwards. */
  void redirectCall(int socket) {
    // A server that resumes can read the call after the peek, so only the removed bytes count.
    OptionalInt callId =
        receiveCall(socket, MSG_PEEK).isPresent() ? receiveCall(socket, 0) : claimOffer(socket);
    if (callId.isPresent()) {
      MemorySegment reply = MemorySegment.ofArray(GoClients.encodeRedirection(callId.getAsInt()));
      buffer.copyFrom(reply);
      callFunction(
          "send",
          socket,
          buffer.address(),
          reply.byteSize(),
          CFunctions.MSG_NOSIGNAL | MSG_DONTWAIT);
    }
  }

  private OptionalInt receiveCall(int socket, int flags) {
    int length = callFunction("recv", socket, buffer.address(), BUFFER_BYTES, flags | MSG_DONTWAIT);
    return length <= 0
        ? OptionalInt.empty()
        : GoClients.findCallId(buffer.asSlice(0, length).toArray(JAVA_BYTE));
  }

  private static OptionalInt claimOffer(int socket) {
    boolean isClaimed =
        SocketVariable.OFFERED_CALL_ID.getValue(socket) > 0
            && SocketVariable.MONITOR_CLAIM.setValue(socket, 1);
    int callId = isClaimed ? SocketVariable.OFFERED_CALL_ID.getValue(socket) : 0;
    return callId > 0 ? OptionalInt.of(callId) : OptionalInt.empty();
  }

  /** Loads the code, which would otherwise delay the first resets. */
  static void runSelfTest() {
    int[] sockets = Watchdog.createSocketPair();
    try (Arena arena = Arena.ofConfined()) {
      var redirector = new CallRedirector(arena);
      SocketVariable.OFFERED_CALL_ID.setValue(sockets[0], 1);
      for (int count = 0; count < DescriptorChannel.MAX_BATCH_SIZE; count++) {
        // The first turn sends a frame, which the others decode.
        redirector.redirectCall(sockets[Math.min(count, 1)]);
      }
    } finally {
      callFunction("close", sockets[0]);
      callFunction("close", sockets[1]);
    }
  }
}
