package io.qjfs.namespace.token;

import io.qjfs.protocol.ErrorType;
import io.qjfs.protocol.RemoteError;
import io.qjfs.store.NamespaceView;
import java.nio.ByteBuffer;
import java.time.Instant;
import java.util.Arrays;

/** The store record of a token: format version (1), expiry (8), password (32), identifier. */
record StoredToken(long expiryMillis, byte[] password, byte[] identifier) {
  static final int RECORD_TYPE = 1;
  static final int PASSWORD_BYTES = 32;
  private static final byte FORMAT_VERSION = 1;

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
    if (input.get() != FORMAT_VERSION) {
      throw new IllegalStateException("Unsupported token record: formatVersion=" + value[0]);
    }
    long expiryMillis = input.getLong();
    byte[] password = new byte[PASSWORD_BYTES];
    input.get(password);
    return new StoredToken(
        expiryMillis, password, Arrays.copyOfRange(value, input.position(), value.length));
  }

  byte[] toBytes() {
    ByteBuffer output = ByteBuffer.allocate(1 + Long.BYTES + PASSWORD_BYTES + identifier.length);
    return output.put(FORMAT_VERSION).putLong(expiryMillis).put(password).put(identifier).array();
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
