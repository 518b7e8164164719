package io.qjfs.server.watchdog;

import static io.qjfs.server.watchdog.CFunctions.MSG_NOSIGNAL;
import static io.qjfs.server.watchdog.CFunctions.callFunction;
import static java.lang.foreign.ValueLayout.JAVA_BYTE;

import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.time.Duration;
import java.util.Optional;

/**
 * One end of the socket pair on which the server and the monitor exchange heartbeats, each with one
 * byte. Never blocks. Not thread-safe.
 */
final class HeartbeatChannel {
  /** Both ends count time in ticks, so their own pauses count toward no timeout. */
  static final Duration TICK = Duration.ofMillis(10);

  private static final int MSG_DONTWAIT = 0x40;

  private final int socket;
  private final MemorySegment message = Arena.ofAuto().allocate(JAVA_BYTE);

  HeartbeatChannel(int socket) {
    this.socket = socket;
  }

  /** Drops the heartbeat if the peer's queue is full. */
  void sendHeartbeat(int value) {
    message.set(JAVA_BYTE, 0, (byte) value);
    callFunction("send", socket, message.address(), 1, MSG_DONTWAIT | MSG_NOSIGNAL);
  }

  /** Empties the queue, and returns the value of its last heartbeat. */
  Optional<Byte> receiveHeartbeats() {
    Optional<Byte> value = Optional.empty();
    while (callFunction("recv", socket, message.address(), 1, MSG_DONTWAIT) > 0) {
      value = Optional.of(message.get(JAVA_BYTE, 0));
    }
    return value;
  }
}
