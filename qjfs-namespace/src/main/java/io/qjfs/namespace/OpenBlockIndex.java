package io.qjfs.namespace;

import io.qjfs.store.Inode;
import java.util.concurrent.atomic.AtomicLongArray;

/**
 * Finds the open file whose last block a request names. A small direct-mapped cache of hints
 * usually avoids a scan of the open files. Every hint is verified against the view. Thread-safe.
 */
final class OpenBlockIndex {
  private static final int HINT_COUNT = 1024;

  private final AtomicLongArray inodeIds = new AtomicLongArray(HINT_COUNT);

  void putHint(long blockId, long inodeId) {
    inodeIds.set(getSlot(blockId), inodeId);
  }

  /** Returns the inode ID of the open file that ends with the block, or 0. */
  long findInodeId(CallContext context, long blockId) {
    long hint = inodeIds.get(getSlot(blockId));
    if (context.getView().readOpenFile(hint, context.inode)
        && endsWithBlock(context.inode, blockId)) {
      return hint;
    }
    long[] inodeId = {0};
    context
        .getView()
        .forEachOpenFile(
            context.inode,
            file -> {
              if (endsWithBlock(file, blockId)) {
                inodeId[0] = file.getId();
                putHint(blockId, file.getId());
              }
              return inodeId[0] == 0;
            });
    return inodeId[0];
  }

  static boolean endsWithBlock(Inode file, long blockId) {
    return file.getBlockCount() > 0 && file.getBlockId(file.getBlockCount() - 1) == blockId;
  }

  private static int getSlot(long blockId) {
    return (int) blockId & (HINT_COUNT - 1);
  }
}
