package io.qjfs.store.replay;

import io.qjfs.store.edit.EditBuilder;
import io.qjfs.store.encoding.Bytes;
import io.qjfs.store.inode.MemoryUsage;
import java.nio.ByteBuffer;

/**
 * Lets a standby estimate the {@link MemoryUsage#getUndoBytes undo bytes} of edits before it
 * applies them. Where these exceed a multiple of the edits' size, the active adds markers. A marker
 * frees zero units of the detached directories, so every release accepts it and it changes nothing.
 */
public final class ReplayCost {
  private static final int UNMARKED_BYTES_PER_EDIT_BYTE = 8;
  private static final int BYTES_PER_MARKER = 1 << 20;

  /** A directory row and its log entries. This covers the deletes of releases without markers. */
  private static final int BYTES_PER_FREED_UNIT = 96;

  private long unmarkedBytes;

  /** Returns the primitives, usually none, to append to a batch that has retained undoBytes. */
  public ByteBuffer createMarkers(long undoBytes, int batchBytes) {
    unmarkedBytes =
        Math.max(0, unmarkedBytes + undoBytes - (long) UNMARKED_BYTES_PER_EDIT_BYTE * batchBytes);
    if (unmarkedBytes < BYTES_PER_MARKER) {
      return ByteBuffer.wrap(Bytes.EMPTY);
    }
    EditBuilder markers = new EditBuilder();
    for (; unmarkedBytes >= BYTES_PER_MARKER; unmarkedBytes -= BYTES_PER_MARKER) {
      markers.freeDetached(0);
    }
    return markers.getPrimitives();
  }

  static long estimateUndoBytes(int freeWorkLimit) {
    return freeWorkLimit == 0 ? BYTES_PER_MARKER : (long) freeWorkLimit * BYTES_PER_FREED_UNIT;
  }
}
