package io.qjfs.blocks;

import org.jspecify.annotations.Nullable;

/** The storage node addresses in the replicated state. */
@FunctionalInterface
public interface StoredAddresses {
  StoredAddresses NONE = _ -> null;

  /**
   * Returns an encoded {@code DatanodeInfoProto}, or null if none is stored for {@code nodeKey}.
   */
  byte @Nullable [] findAddress(long nodeKey);

  /** Returns whether the node had another endpoint before its stored one. */
  default boolean hasMoved(long nodeKey) {
    return false;
  }

  /** Returns whether two results of {@link #findAddress} name the same host and data port. */
  static boolean haveSameEndpoint(byte[] address, byte[] otherAddress) {
    return NodeEndpoints.parseEndpoint(address).equals(NodeEndpoints.parseEndpoint(otherAddress));
  }
}
