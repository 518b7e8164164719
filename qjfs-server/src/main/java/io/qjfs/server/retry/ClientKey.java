package io.qjfs.server.retry;

import java.nio.ByteBuffer;

/**
 * Scope of call IDs. The authenticated user is part of the key, so a user who sends another user's
 * client ID cannot obtain that user's replies.
 */
public record ClientKey(long clientIdHigh, long clientIdLow, long userHash) {
  public static final int SIZE_BYTES = 3 * Long.BYTES;

  public static ClientKey of(long clientIdHigh, long clientIdLow, String userName) {
    long userHash = userName.length();
    for (int index = 0; index < userName.length(); index++) {
      userHash = Hashes.combine(userHash, userName.charAt(index));
    }
    return new ClientKey(clientIdHigh, clientIdLow, userHash);
  }

  public static ClientKey readFrom(ByteBuffer buffer) {
    return new ClientKey(buffer.getLong(), buffer.getLong(), buffer.getLong());
  }

  public void writeTo(ByteBuffer buffer) {
    buffer.putLong(clientIdHigh).putLong(clientIdLow).putLong(userHash);
  }

  /** Returns a key that only one request of this client has. */
  public ClientKey deriveKey(int callId, long requestHash) {
    return new ClientKey(
        Hashes.combine(clientIdHigh, callId), Hashes.combine(clientIdLow, requestHash), userHash);
  }

  /** Returns the hash for {@link RetryTable#prefetchClients}. */
  public long computeLocalHash() {
    return Hashes.hashLocally(clientIdHigh, clientIdLow, userHash);
  }

  long computeDigest() {
    return Hashes.combine(Hashes.combine(Hashes.combine(0, clientIdHigh), clientIdLow), userHash);
  }
}
