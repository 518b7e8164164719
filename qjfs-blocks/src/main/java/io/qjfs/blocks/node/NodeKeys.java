package io.qjfs.blocks.node;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.UUID;

/** Derives the 64-bit storage node identifiers that edits and checkpoints contain. */
public final class NodeKeys {
  private NodeKeys() {}

  /** Returns the key of the node with this {@code datanodeUuid}. Part of the edit format. */
  public static long computeKey(String datanodeUuid) {
    UUID digest = UUID.nameUUIDFromBytes(datanodeUuid.getBytes(UTF_8));
    return digest.getMostSignificantBits() ^ digest.getLeastSignificantBits();
  }
}
