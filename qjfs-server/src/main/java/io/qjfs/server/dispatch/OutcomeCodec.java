package io.qjfs.server.dispatch;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.qjfs.protocol.wire.ErrorType;
import io.qjfs.protocol.wire.RemoteError;
import io.qjfs.server.retry.RequestFingerprint;
import java.nio.ByteBuffer;
import java.util.Arrays;

/**
 * Format of an outcome in edits and in the retry table: a 2-byte tag, then the method's result. The
 * tag is derived from the method name. Tag 0 marks an error: class name, a space and the message. A
 * recorded outcome ends with a {@link RequestFingerprint}.
 */
public final class OutcomeCodec {
  private static final char ERROR_TAG = 0;
  private static final int MAX_ERROR_CHARACTERS = 2000;
  private static final int MAX_SHORT_ERROR_BYTES = 256;

  private OutcomeCodec() {}

  public static byte[] encodeResult(String methodName, byte[] result) {
    return prependTag(getTag(methodName), result);
  }

  public static byte[] encodeError(RemoteError error) {
    String text = error.getClassName() + " " + error.getMessage();
    return prependTag(
        ERROR_TAG,
        text.substring(0, Math.min(text.length(), MAX_ERROR_CHARACTERS)).getBytes(UTF_8));
  }

  /** Like {@link #encodeError}, with a truncated message. */
  public static byte[] encodeShortError(RemoteError error) {
    byte[] outcome = encodeError(error);
    return Arrays.copyOf(outcome, Math.min(outcome.length, MAX_SHORT_ERROR_BYTES));
  }

  /** Returns the method's result, or throws the recorded error. */
  public static byte[] decodeResult(String methodName, byte[] outcome) throws RemoteError {
    if (isError(outcome)) {
      throw decodeError(outcome);
    }
    if (!isResultOf(methodName, outcome)) {
      throw new RemoteError(
          ErrorType.IO, "The call ID was already used for a method other than " + methodName);
    }
    return getBody(outcome);
  }

  public static boolean isResultOf(String methodName, byte[] outcome) {
    return ByteBuffer.wrap(outcome).getChar() == getTag(methodName);
  }

  public static boolean isError(byte[] outcome) {
    return ByteBuffer.wrap(outcome).getChar() == ERROR_TAG;
  }

  /** Returns whether outcome is an error after which clients resend the call with the same ID. */
  public static boolean isTemporaryRefusal(byte[] outcome) {
    return hasErrorType(outcome, ErrorType.SAFE_MODE) || hasErrorType(outcome, ErrorType.RETRIABLE);
  }

  public static boolean hasErrorType(byte[] outcome, ErrorType type) {
    return isError(outcome) && decodeError(outcome).hasType(type);
  }

  private static RemoteError decodeError(byte[] outcome) {
    String[] fields = new String(getBody(outcome), UTF_8).split(" ", 2);
    return new RemoteError(fields[0], fields[1]);
  }

  private static byte[] getBody(byte[] outcome) {
    int fingerprintBytes =
        RequestFingerprint.readFrom(outcome) == null ? 0 : RequestFingerprint.SIZE_BYTES;
    return Arrays.copyOfRange(outcome, Character.BYTES, outcome.length - fingerprintBytes);
  }

  private static char getTag(String methodName) {
    return (char) (Math.floorMod(methodName.hashCode(), Character.MAX_VALUE) + 1);
  }

  private static byte[] prependTag(char tag, byte[] body) {
    byte[] outcome = new byte[Character.BYTES + body.length];
    outcome[0] = (byte) (tag >>> Byte.SIZE);
    outcome[1] = (byte) tag;
    System.arraycopy(body, 0, outcome, Character.BYTES, body.length);
    return outcome;
  }
}
