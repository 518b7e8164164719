package io.qjfs.namespace.token;

import static io.qjfs.protocol.wire.Writables.MIN_SINGLE_BYTE_VALUE;
import static io.qjfs.protocol.wire.Writables.writeNumber;
import static io.qjfs.protocol.wire.Writables.writeText;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.qjfs.protocol.wire.ErrorType;
import io.qjfs.protocol.wire.RemoteError;
import java.nio.BufferUnderflowException;
import java.nio.ByteBuffer;

/**
 * The public part of a token. Clients such as YARN decode it, so it has Hadoop's encoding: a
 * version byte, the components in order and a master key ID, with Writable variable-length
 * integers.
 *
 * @param realUser the user that obtained the token by impersonating {@code owner}, or empty
 */
public record TokenIdentifier(
    String owner,
    String renewer,
    String realUser,
    long issueMillis,
    long maxExpiryMillis,
    int sequenceNumber) {
  private static final int VERSION = 0;
  private static final int MAX_BYTES = 8192;

  /** Returns the key of the store record. */
  byte[] toKey() {
    return ByteBuffer.allocate(Long.BYTES + Integer.BYTES)
        .putLong(issueMillis)
        .putInt(sequenceNumber)
        .array();
  }

  static long getIssueMillis(byte[] key) {
    return ByteBuffer.wrap(key).getLong();
  }

  byte[] toBytes() {
    return toBytes(0);
  }

  /** Only a token that HDFS has issued has a master key. */
  public byte[] toBytes(int masterKeyId) {
    ByteBuf output = Unpooled.buffer();
    output.writeByte(VERSION);
    writeText(output, owner);
    writeText(output, renewer);
    writeText(output, realUser);
    writeNumber(output, issueMillis);
    writeNumber(output, maxExpiryMillis);
    writeNumber(output, sequenceNumber);
    writeNumber(output, masterKeyId);
    return ByteBufUtil.getBytes(output);
  }

  static TokenIdentifier parseBytes(byte[] bytes) throws RemoteError {
    ByteBuffer input = ByteBuffer.wrap(bytes);
    try {
      if (bytes.length > MAX_BYTES || input.get() != VERSION) {
        throw createMalformedError();
      }
      return new TokenIdentifier(
          readText(input),
          readText(input),
          readText(input),
          readNumber(input),
          readNumber(input),
          (int) readNumber(input));
    } catch (BufferUnderflowException e) {
      throw createMalformedError();
    }
  }

  private static String readText(ByteBuffer input) throws RemoteError {
    long length = readNumber(input);
    if (length < 0 || length > input.remaining()) {
      throw createMalformedError();
    }
    byte[] bytes = new byte[(int) length];
    input.get(bytes);
    return new String(bytes, UTF_8);
  }

  private static long readNumber(ByteBuffer input) throws RemoteError {
    int marker = input.get();
    if (marker >= 0) {
      return marker;
    }
    int byteCount = MIN_SINGLE_BYTE_VALUE - marker;
    if (byteCount < 1 || byteCount > Long.BYTES) {
      throw createMalformedError();
    }
    long value = 0;
    for (int index = 0; index < byteCount; index++) {
      value = (value << Byte.SIZE) | Byte.toUnsignedInt(input.get());
    }
    return value;
  }

  private static RemoteError createMalformedError() {
    return new RemoteError(ErrorType.INVALID_TOKEN, "The token identifier is malformed");
  }
}
