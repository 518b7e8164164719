package io.qjfs.blocks.recovery;

import io.qjfs.store.history.BlockCopy;
import io.qjfs.store.inode.NamespaceView;
import org.jspecify.annotations.Nullable;

/**
 * The blocks under truncation that are copied from a snapshot's block, in one namespace version.
 */
public interface CopySources {
  CopySources NONE = new CopySources() {};

  /** Returns false if the version precedes the allocation of the block. */
  default boolean knowsBlock(long blockId) {
    return true;
  }

  default @Nullable BlockCopy findCopy(long blockId) {
    return null;
  }

  static CopySources fromView(NamespaceView view) {
    return new CopySources() {
      @Override
      public boolean knowsBlock(long blockId) {
        return blockId <= view.getLastBlockId();
      }

      @Override
      public @Nullable BlockCopy findCopy(long blockId) {
        return BlockCopy.findCopy(view, blockId);
      }
    };
  }
}
