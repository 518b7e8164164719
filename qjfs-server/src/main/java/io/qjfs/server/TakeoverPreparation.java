package io.qjfs.server;

import io.qjfs.common.Libc;
import io.qjfs.protocol.GroupResolver;

/** Decides when a server warms up its code and its group cache. Thread-safe. */
final class TakeoverPreparation {

  /** The warm-up takes seconds of CPU time, which a trial cluster's traffic would not repay. */
  private static final long MIN_WARM_UP_INODES = 100_000;

  /** A former active that has served this many changes needs no warm-up. */
  private static final long WARM_CHANGE_COUNT = 50_000;

  /** From this rate on, real calls warm an active up, and a warm-up would delay them. */
  private static final long BUSY_CALLS_PER_SECOND = 1000;

  private final ServerContext context;
  private volatile boolean isWarmedUp;
  private volatile long nextGroupPrefetchNanos = System.nanoTime();

  TakeoverPreparation(ServerContext context) {
    this.context = context;
  }

  boolean needsWarmUp(NamespaceService service) {
    return !isWarmedUp
        && service.getInodeCount() >= MIN_WARM_UP_INODES
        && context.recorders().changes().getCalls().count() < WARM_CHANGE_COUNT;
  }

  /** Blocks during the warm-up. */
  void warmUpIfNeeded(NamespaceService service) {
    if (needsWarmUp(service) && !isBusy()) {
      StandbyWarmUp.runWarmUp(context, this::isBusy);
      if (!isBusy()) {
        // Returns about 200 MiB that the JIT compiler has freed. It blocks malloc meanwhile.
        Libc.mallocTrim();
      }
      isWarmedUp = true;
    }
  }

  /** The owners of files are the likely clients, whose first lookups would prolong a takeover. */
  void prefetchGroupsIfDue(NamespaceService service) {
    if (service.isActive() || System.nanoTime() - nextGroupPrefetchNanos < 0) {
      return;
    }
    try {
      context
          .security()
          .getClientAuthentication()
          .getGroupResolver()
          .prefetchGroups(service.getKnownOwners());
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
    nextGroupPrefetchNanos = System.nanoTime() + GroupResolver.PREFETCH_INTERVAL.toNanos();
  }

  private boolean isBusy() {
    CallRecorders recorders = context.recorders();
    return recorders.reads().getCalls().perSecond() + recorders.changes().getCalls().perSecond()
        >= BUSY_CALLS_PER_SECOND;
  }
}
