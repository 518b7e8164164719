package io.qjfs.namespace.token;

import io.qjfs.protocol.wire.ErrorType;
import io.qjfs.protocol.wire.RemoteError;
import io.qjfs.store.chunk.StoredRecord;
import io.qjfs.store.inode.NamespaceView;
import io.qjfs.store.inode.RecordType;
import java.nio.ByteBuffer;
import java.time.Instant;
import java.util.Arrays;
import java.util.List;

/**
 * The store record of a token: format (1 byte), expiry (8), password, identifier. The password has
 * 32 bytes in format 1, and 20 in format 2, which is for imported tokens.
 */
public record StoredToken(long expiryMillis, byte[] password, byte[] identifier) {
  static final RecordType RECORD_TYPE = RecordType.DELEGATION_TOKEN;
  static final int PASSWORD_BYTES = 32;
  private static final List<Integer> PASSWORD_BYTES_BY_FORMAT = List.of(PASSWORD_BYTES, 20);

  /** Returns the record whose identifier has exactly these bytes, expired or not. */
  static StoredToken findToken(NamespaceView view, byte[] identifier) throws RemoteError {
    TokenIdentifier parsed = TokenIdentifier.parseBytes(identifier);
    byte[] value = view.getRecord(RECORD_TYPE, parsed.toKey());
    StoredToken token = value == null ? null : parseBytes(value);
    if (token == null || !Arrays.equals(token.identifier, identifier)) {
      throw new RemoteError(
          ErrorType.INVALID_TOKEN,
          "The token is unknown, cancelled or expired: sequenceNumber=" + parsed.sequenceNumber());
    }
    return token;
  }

  static StoredToken parseBytes(byte[] value) {
    ByteBuffer input = ByteBuffer.wrap(value);
    int format = input.get();
    if (format < 1 || format > PASSWORD_BYTES_BY_FORMAT.size()) {
      throw new IllegalStateException("Unsupported token record: formatVersion=" + value[0]);
    }
    long expiryMillis = input.getLong();
    byte[] password = new byte[PASSWORD_BYTES_BY_FORMAT.get(format - 1)];
    input.get(password);
    return new StoredToken(
        expiryMillis, password, Arrays.copyOfRange(value, input.position(), value.length));
  }

  byte[] toBytes() {
    ByteBuffer output = ByteBuffer.allocate(1 + Long.BYTES + password.length + identifier.length);
    output.put((byte) (PASSWORD_BYTES_BY_FORMAT.indexOf(password.length) + 1));
    return output.putLong(expiryMillis).put(password).put(identifier).array();
  }

  public StoredRecord toRecord(TokenIdentifier parsedIdentifier) {
    return new StoredRecord(RECORD_TYPE, parsedIdentifier.toKey(), toBytes());
  }

  /** HDFS names a token's users by their Kerberos principals. */
  boolean isImported() {
    return password.length != PASSWORD_BYTES;
  }

  boolean isExpired(long timeMillis) {
    return timeMillis >= expiryMillis;
  }

  void checkNotExpired(long timeMillis) throws RemoteError {
    if (isExpired(timeMillis)) {
      throw new RemoteError(
          ErrorType.INVALID_TOKEN, "The token expired at " + Instant.ofEpochMilli(expiryMillis));
    }
  }
}
