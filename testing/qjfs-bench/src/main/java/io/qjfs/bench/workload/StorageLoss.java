package io.qjfs.bench.workload;

import java.time.Duration;
import java.util.concurrent.atomic.LongAdder;

/** The storage nodes that a scenario has silenced, as clients experience them. Thread-safe. */
public final class StorageLoss {
  private final LongAdder abandonedBlockCount = new LongAdder();
  private volatile int affectedNodeCount;
  private volatile int silentNodeCount;
  private volatile long connectTimeoutMillis;
  private volatile long lastSilentTargetNanos;

  /** Writers give up on one of the first {@code nodeCount} nodes after {@code connectTimeout}. */
  public void startLoss(int nodeCount, Duration connectTimeout) {
    connectTimeoutMillis = connectTimeout.toMillis();
    lastSilentTargetNanos = System.nanoTime();
    affectedNodeCount = nodeCount;
    silentNodeCount = nodeCount;
  }

  /** Lets writers use the nodes again. Locations may lack them until {@link #endRepair}. */
  public void endLoss() {
    silentNodeCount = 0;
  }

  public void endRepair() {
    affectedNodeCount = 0;
  }

  /** Returns how many blocks writers have abandoned since the previous call. */
  public long takeAbandonedBlockCount() {
    return abandonedBlockCount.sumThenReset();
  }

  /** Returns when a pipeline last had a silent node, or else when the loss started. */
  public long getLastSilentTargetNanos() {
    return lastSilentTargetNanos;
  }

  boolean isSilent(int nodeIndex) {
    return nodeIndex < silentNodeCount;
  }

  /** Returns the number of nodes, from index 0, that a block's locations may lack. */
  int getAffectedNodeCount() {
    return affectedNodeCount;
  }

  /** Returns the milliseconds that a writer needs to find that the node takes no block. */
  long recordFailedTarget(int nodeIndex) {
    abandonedBlockCount.increment();
    if (!isSilent(nodeIndex)) {
      return 0;
    }
    lastSilentTargetNanos = System.nanoTime();
    return connectTimeoutMillis;
  }
}
