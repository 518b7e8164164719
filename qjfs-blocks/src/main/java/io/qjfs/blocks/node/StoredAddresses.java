package io.qjfs.blocks.node;

import org.jspecify.annotations.Nullable;

/** The storage node addresses in the replicated state. */
@FunctionalInterface
public interface StoredAddresses {
  StoredAddresses NONE = _ -> null;

  /**
   * Returns an encoded {@code DatanodeInfoProto}, or null if none is stored for {@code nodeKey}.
   */
  byte @Nullable [] findAddress(long nodeKey);
}
