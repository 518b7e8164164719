package io.qjfs.protocol;

import java.io.IOException;
import java.time.Duration;
import java.util.Collection;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Maps users to groups without blocking the caller. As in HDFS, a static entry replaces the
 * operating system's answer. A recently expired cache entry stays in use while it is refreshed, and
 * any entry when the refresh fails. Thread-safe.
 */
public final class GroupResolver {
  private static final Logger LOG = LoggerFactory.getLogger(GroupResolver.class);
  private static final Duration CACHE_TIME = Duration.ofMinutes(5);
  private static final int NEGATIVE_CACHE_TIME_DIVISOR = 10;
  private static final int MAX_STALE_CACHE_TIMES = 2;
  private static final int MAX_CACHED_USERS = 200_000;
  private static final int THREAD_COUNT = 8;
  private static final int REFRESH_DELAY_DIVISOR = 300;
  private static final int REFRESH_THREAD_COUNT = 2;

  /** A source of group memberships, which may block. An unknown user has no groups. */
  @FunctionalInterface
  interface GroupSource {
    Set<String> lookUpGroups(String user) throws IOException;
  }

  private static final class CacheEntry {
    volatile CompletableFuture<Set<String>> groups = new CompletableFuture<>();
    volatile @Nullable Set<String> lastGroups;
    volatile long expiryNanos = System.nanoTime();
    final AtomicBoolean refreshing = new AtomicBoolean();
  }

  private final Map<String, CompletableFuture<Set<String>>> staticGroups = new HashMap<>();
  private final Map<String, CacheEntry> cache = new ConcurrentHashMap<>();

  /** At most one per cache entry. */
  private final Queue<Runnable> dueRefreshes = new ConcurrentLinkedQueue<>();

  private final AtomicBoolean refreshScheduled = new AtomicBoolean();
  private final WorkerPool lookupWorkers = new WorkerPool("group-lookup", THREAD_COUNT);
  private final WorkerPool refreshWorkers = new WorkerPool("group-refresh", REFRESH_THREAD_COUNT);
  private final GroupSource source;
  private final long cacheNanos;

  /** Uses {@code staticGroups}, keyed by user, and the operating system for all other users. */
  public GroupResolver(Map<String, ? extends Collection<String>> staticGroups) {
    this(staticGroups, CACHE_TIME);
  }

  public GroupResolver(Map<String, ? extends Collection<String>> staticGroups, Duration cacheTime) {
    this(staticGroups, SystemGroups::lookUpGroups, cacheTime);
    // Links the native functions and loads the name service modules before the first client.
    resolveGroups("root");
  }

  GroupResolver(
      Map<String, ? extends Collection<String>> staticGroups,
      GroupSource source,
      Duration cacheTime) {
    staticGroups.forEach(
        (user, groups) ->
            this.staticGroups.put(user, CompletableFuture.completedFuture(Set.copyOf(groups))));
    this.source = source;
    cacheNanos = cacheTime.toNanos();
  }

  /** Caches the groups of users who may connect later, with one lookup at a time. Blocks. */
  public void prefetchGroups(Collection<String> users) throws InterruptedException {
    for (String user : users.stream().limit(MAX_CACHED_USERS / 2).toList()) {
      try {
        resolveGroups(user).get();
      } catch (ExecutionException e) {
        throw new IllegalStateException("A failed lookup must yield no groups: user=" + user, e);
      }
    }
  }

  /** Returns a completed future unless {@code user} has had no recent lookup. */
  CompletableFuture<Set<String>> resolveGroups(String user) {
    CompletableFuture<Set<String>> configured = staticGroups.get(user);
    if (configured != null) {
      return configured;
    }
    CacheEntry entry = cache.get(user);
    if (entry == null) {
      if (cache.size() >= MAX_CACHED_USERS) {
        cache.clear();
      }
      entry = cache.computeIfAbsent(user, _ -> new CacheEntry());
    }
    if (System.nanoTime() - entry.expiryNanos >= 0) {
      synchronized (entry) {
        if (entry.refreshing.compareAndSet(false, true)) {
          scheduleRefresh(user, entry);
        }
      }
    }
    return entry.groups;
  }

  Set<String> getCachedGroups(String user, Set<String> fallback) {
    CompletableFuture<Set<String>> groups = resolveGroups(user);
    if (groups.state() == Future.State.SUCCESS) {
      return groups.resultNow();
    }
    CacheEntry entry = cache.get(user);
    return entry == null ? fallback : Objects.requireNonNullElse(entry.lastGroups, fallback);
  }

  /** A first lookup starts at once. Refreshes wait, so that they do not prolong a failover. */
  private void scheduleRefresh(String user, CacheEntry entry) {
    if (entry.groups.isDone()
        && System.nanoTime() - entry.expiryNanos > MAX_STALE_CACHE_TIMES * cacheNanos) {
      entry.groups = new CompletableFuture<>();
    }
    if (!entry.groups.isDone()) {
      startRefresh(user, entry, lookupWorkers);
      return;
    }
    dueRefreshes.add(() -> startRefresh(user, entry, refreshWorkers));
    if (refreshScheduled.compareAndSet(false, true)) {
      CompletableFuture.delayedExecutor(
              cacheNanos / REFRESH_DELAY_DIVISOR, TimeUnit.NANOSECONDS, Runnable::run)
          .execute(this::startDueRefreshes);
    }
  }

  private void startDueRefreshes() {
    refreshScheduled.set(false);
    for (Runnable refresh = dueRefreshes.poll(); refresh != null; refresh = dueRefreshes.poll()) {
      refresh.run();
    }
  }

  private void startRefresh(String user, CacheEntry entry, WorkerPool workers) {
    workers
        .submitTask(0, () -> Set.copyOf(source.lookUpGroups(user)))
        .whenComplete(
            (found, failure) -> {
              CompletableFuture<Set<String>> previous = entry.groups;
              Set<String> groups =
                  failure == null ? found : Objects.requireNonNullElse(entry.lastGroups, Set.of());
              entry.lastGroups = groups;
              if (failure != null) {
                LOG.warn("Group lookup failed for user={}: {}", user, failure.toString());
              }
              boolean negative = failure != null || groups.isEmpty();
              long lifetimeNanos = negative ? cacheNanos / NEGATIVE_CACHE_TIME_DIVISOR : cacheNanos;
              // Jitter spreads the refreshes of users who all connected at one failover.
              lifetimeNanos -= ThreadLocalRandom.current().nextLong(lifetimeNanos / 2 + 1);
              entry.groups = CompletableFuture.completedFuture(groups);
              entry.expiryNanos = System.nanoTime() + lifetimeNanos;
              entry.refreshing.set(false);
              previous.complete(groups);
            });
  }
}
