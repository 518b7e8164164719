package io.qjfs.protocol.client;

import java.util.UUID;

/** The 16-byte client ID of a request header, as two big-endian halves. */
public record ClientId(long high, long low) {
  public static ClientId createRandom() {
    UUID uuid = UUID.randomUUID();
    return new ClientId(uuid.getMostSignificantBits(), uuid.getLeastSignificantBits());
  }
}
