package io.qjfs.protocol.server;

import io.netty.buffer.ByteBuf;
import io.qjfs.protocol.wire.ErrorType;
import io.qjfs.protocol.wire.RemoteError;

/**
 * Keeps the client of one connection from timing out in an overload, which would cost more than its
 * call. The protocol has no message that a client ignores, but each byte restarts its timeout, and
 * the length of a frame below 64 KiB begins with two zero bytes. Those can precede the reply. See
 * journal/overload-timeouts.md.
 */
final class KeepAlive {
  /** With {@link KeepAliveSweep#PERIOD_NANOS}, a byte follows at most 300 ms of silence. */
  private static final int VISITS_PER_BYTE = 3;

  private static final int MAX_PREFIX_BYTES = 2;

  /** Exceeds what a SASL security layer adds to a frame. */
  private static final int WRAPPING_BYTES = 1024;

  private int clientPrefixBytes;
  private int framePrefixBytes = MAX_PREFIX_BYTES;
  private int prefixBytes;

  /** The first call may have waited in the accept queue. */
  private int remainingVisits = 1;

  /** Returns the error that replaces a frame for which {@link #admitFrame} has returned false. */
  static RemoteError createRefusal() {
    return new RemoteError(ErrorType.RETRIABLE, "The reply is too long to follow a keep-alive");
  }

  /**
   * A client without a retry count has no timeout. Only one that is known to retry gets the second
   * byte, which excludes ordinary large replies.
   */
  void recordCall(int retryCount) {
    clientPrefixBytes =
        Math.max(clientPrefixBytes, Math.clamp(retryCount + 1L, 0, MAX_PREFIX_BYTES));
  }

  /** Returns whether to send a zero byte to the client, which is waiting for a reply. */
  boolean visitConnection() {
    if (prefixBytes >= Math.min(clientPrefixBytes, framePrefixBytes) || --remainingVisits > 0) {
      return false;
    }
    remainingVisits = VISITS_PER_BYTE;
    prefixBytes++;
    return true;
  }

  /** Avoids the refusal of a reply that is expensive to repeat. */
  void expectLongFrame() {
    framePrefixBytes = Math.min(framePrefixBytes, 1);
  }

  boolean hasPrefix() {
    return prefixBytes > 0;
  }

  /** Returns whether a frame can follow the prefix. If not, later prefixes leave room for it. */
  boolean admitFrame(int frameBytes) {
    int zeroBytes = Integer.numberOfLeadingZeros(frameBytes + WRAPPING_BYTES) / Byte.SIZE;
    framePrefixBytes = Math.min(framePrefixBytes, zeroBytes);
    return prefixBytes <= zeroBytes;
  }

  /** Returns the index of the first byte of {@code frame} that has not been sent yet. */
  int skipPrefix(ByteBuf frame) {
    int index = frame.readerIndex() + prefixBytes;
    prefixBytes = 0;
    remainingVisits = VISITS_PER_BYTE;
    return index;
  }
}
