package io.qjfs.protocol.server;

import io.netty.buffer.ByteBufUtil;
import io.qjfs.protocol.RpcCall;
import io.qjfs.protocol.wire.ErrorType;
import io.qjfs.protocol.wire.MalformedMessageException;
import io.qjfs.protocol.wire.RemoteError;
import java.nio.ByteBuffer;
import java.util.OptionalInt;

/**
 * Recognizes the calls of the Go client, colinmarc/hdfs. It has at most one outstanding call,
 * resends that only after a StandbyException, and then avoids the server for 5 s. See
 * journal/pause-detection.md.
 */
public final class GoClients {
  /** The bytes "hrpc", which start the preamble of a connection. */
  private static final int MAGIC = 0x68727063;

  private static final int PREAMBLE_BYTES = 7;

  private GoClients() {}

  public static boolean isSenderOf(RpcCall call) {
    return hasSignature(call.getRetryCount(), call.getClientIdHigh(), call.getClientIdLow());
  }

  /** Its client ID consists of letters and digits, which the variant byte of a UUID excludes. */
  static boolean hasSignature(int retryCount, long clientIdHigh, long clientIdLow) {
    return retryCount < 0 && isAlphanumeric(clientIdHigh) && isAlphanumeric(clientIdLow);
  }

  private static boolean isAlphanumeric(long bytes) {
    for (int shift = 0; shift < Long.SIZE; shift += Byte.SIZE) {
      if (!Character.isLetterOrDigit((byte) (bytes >> shift))) {
        return false;
      }
    }
    return true;
  }

  /** Returns the call ID if {@code input} is one whole call of it, after an optional handshake. */
  public static OptionalInt findCallId(byte[] input) {
    ByteBuffer frames = ByteBuffer.wrap(input);
    if (input.length >= PREAMBLE_BYTES && frames.getInt(0) == MAGIC) {
      frames.position(PREAMBLE_BYTES);
    }
    while (frames.remaining() > Integer.BYTES) {
      int length = frames.getInt();
      if (length == frames.remaining()) {
        return decodeCallId(input, frames.position(), length);
      }
      if (length <= 0 || length > frames.remaining() || frames.getInt(0) != MAGIC) {
        break;
      }
      frames.position(frames.position() + length);
    }
    return OptionalInt.empty();
  }

  private static OptionalInt decodeCallId(byte[] input, int offset, int length) {
    try {
      var decoder = new RequestDecoder();
      int callId = decoder.beginFrame(input, offset, length);
      return callId >= 0 && decoder.isFromGoClient() ? OptionalInt.of(callId) : OptionalInt.empty();
    } catch (MalformedMessageException _) {
      return OptionalInt.empty();
    }
  }

  /** Returns the frame that sends the call to the next server. */
  public static byte[] encodeRedirection(int callId) {
    var error = new RemoteError(ErrorType.STANDBY, "This namespace server is paused");
    return ByteBufUtil.getBytes(new ReplyEncoder(Runnable::run).encodeError(callId, error));
  }
}
