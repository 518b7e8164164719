package io.qjfs.blocks.report;

import io.qjfs.blocks.wire.ReplicaBatch;
import io.qjfs.blocks.wire.ReplicaState;
import java.util.concurrent.atomic.AtomicReferenceArray;
import org.jspecify.annotations.Nullable;

/** Callbacks that await an incremental report, in a direct-mapped table. Thread-safe. */
public final class ReportWaiters {
  private static final int CAPACITY = 1 << 13;

  private final AtomicReferenceArray<@Nullable Runnable> callbacks =
      new AtomicReferenceArray<>(CAPACITY);

  public void setCallback(long blockId, Runnable callback) {
    callbacks.set(getIndex(blockId), callback);
  }

  /** May also return true for a block that shares its slot with an awaited one. */
  boolean hasCallback(long blockId) {
    return callbacks.get(getIndex(blockId)) != null;
  }

  /** Runs the callbacks of the finalized replicas in an applied batch. */
  void runCallbacks(ReplicaBatch batch) {
    for (int i = 0; i < batch.count; i++) {
      int index = getIndex(batch.getRowId(i));
      if (batch.getState(i) == ReplicaState.FINALIZED) {
        Runnable callback = callbacks.get(index);
        if (callback != null && callbacks.compareAndSet(index, callback, null)) {
          callback.run();
        }
      }
    }
  }

  private static int getIndex(long blockId) {
    return (int) blockId & (CAPACITY - 1);
  }
}
