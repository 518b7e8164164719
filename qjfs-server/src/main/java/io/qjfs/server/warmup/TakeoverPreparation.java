package io.qjfs.server.warmup;

import io.qjfs.protocol.auth.GroupResolver;
import io.qjfs.server.failover.Readiness;
import io.qjfs.server.service.NamespaceService;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** Decides when a server warms up its code and its group cache. Thread-safe. */
public final class TakeoverPreparation {
  private final GroupResolver groups;
  private final LongSupplier ownCallsPerSecond;
  private final WarmUp warmUp;
  private final WarmUpPolicy policy = new WarmUpPolicy(Runtime.getRuntime().availableProcessors());
  private volatile long nextGroupPrefetchNanos = System.nanoTime();

  public TakeoverPreparation(GroupResolver groups, LongSupplier ownCallsPerSecond, WarmUp warmUp) {
    this.groups = groups;
    this.ownCallsPerSecond = ownCallsPerSecond;
    this.warmUp = warmUp;
    warmUp.setUrgency(() -> policy.getRequiredCallCount() == WarmUp.FULL_CALL_COUNT);
  }

  /** {@code callsPerSecond} is the load that a takeover would inherit. */
  public boolean needsWarmUp(NamespaceService service, long callsPerSecond) {
    policy.setActiveCallRate(callsPerSecond);
    observeService(service);
    return !warmUp.hasReached(policy.getRequiredCallCount());
  }

  /** Sets that load while the namespace loads. */
  public void setActiveCallRate(long callsPerSecond) {
    policy.setActiveCallRate(callsPerSecond);
  }

  /** {@code service} is null while the namespace loads. */
  public int getWarmUpTarget(@Nullable NamespaceService service) {
    if (service != null) {
      observeService(service);
    }
    return policy.getTargetCallCount();
  }

  /** The owners of files are the likely clients, whose first lookups would prolong a takeover. */
  public void prefetchGroupsIfDue(NamespaceService service) {
    if (service.isActive() || System.nanoTime() - nextGroupPrefetchNanos < 0) {
      return;
    }
    try {
      groups.prefetchGroups(service.getKnownOwners());
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
    nextGroupPrefetchNanos = System.nanoTime() + GroupResolver.PREFETCH_INTERVAL.toNanos();
  }

  private void observeService(NamespaceService service) {
    policy.observeService(
        service.getInodeCount(),
        service.getReadiness() instanceof Readiness.Ready,
        service.isActive() ? ownCallsPerSecond.getAsLong() : 0);
  }
}
