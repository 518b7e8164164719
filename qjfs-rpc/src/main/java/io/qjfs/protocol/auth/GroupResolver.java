package io.qjfs.protocol.auth;

import io.qjfs.common.memory.HeapShare;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Maps users to groups without blocking the caller. As in HDFS, a static entry replaces the
 * operating system's answer. An entry that is in use is refreshed before it expires, and a new
 * connection never gets an expired one. Thread-safe.
 */
public final class GroupResolver {
  private static final Logger LOG = LoggerFactory.getLogger(GroupResolver.class);
  private static final Duration CACHE_TIME = Duration.ofMinutes(5);
  private static final int NEGATIVE_CACHE_TIME_DIVISOR = 10;
  private static final int MAX_FALLBACK_CACHE_TIMES = 2;
  private static final double MIN_REFRESH_FRACTION = 0.5;
  private static final double MAX_REFRESH_FRACTION = 0.75;
  private static final int MAX_CACHED_USERS = HeapShare.GROUP_CACHE.getEntryLimit(1024, 200_000);
  private static final int THREAD_COUNT = 8;
  private static final int REFRESH_DELAY_DIVISOR = 300;
  private static final int REFRESH_THREAD_COUNT = 2;
  private static final Set<String> UNKNOWN = Set.of(Caller.UNKNOWN_GROUPS);

  /** Accompanies {@link Caller#UNKNOWN_GROUPS} if the user resolves, but a group ID has no name. */
  static final String NAMELESS_GROUP = Caller.UNCONFIRMED_PREFIX + "?";

  /** Calling {@link #prefetchGroups} at this interval refreshes each entry before it expires. */
  public static final Duration PREFETCH_INTERVAL = CACHE_TIME.dividedBy(5);

  /** A source of group memberships, which may block. */
  @FunctionalInterface
  interface GroupSource {
    /**
     * The primary group is first. Includes {@link Caller#UNKNOWN_GROUPS} if the user or a group ID
     * does not resolve.
     */
    Set<String> lookUpGroups(String user) throws IOException;

    default boolean isGroupKnown(String group) throws IOException {
      return true;
    }
  }

  /**
   * The outcome of a lookup.
   *
   * @param groups a completed future
   * @param primaryGroup the first name that the source returned
   * @param sourceNanos when the source returned the groups, which was in an earlier lookup if this
   *     one has failed
   */
  private record LookupResult(
      CompletableFuture<Set<String>> groups,
      @Nullable String primaryGroup,
      long sourceNanos,
      long expiryNanos,
      long refreshNanos) {}

  private record PendingLookup(
      CompletableFuture<Set<String>> groups, long startNanos, boolean isAwaited) {}

  private static final class CacheEntry {
    volatile @Nullable LookupResult result;
    final AtomicReference<@Nullable PendingLookup> pending = new AtomicReference<>();
  }

  private volatile Map<String, CompletableFuture<Set<String>>> staticGroups = Map.of();
  private volatile Map<String, ? extends Collection<String>> staticGroupLists = Map.of();
  private final Map<String, CacheEntry> cache = new ConcurrentHashMap<>();

  /** At most one per cache entry. */
  private final Queue<Runnable> dueRefreshes = new ConcurrentLinkedQueue<>();

  private final AtomicBoolean refreshScheduled = new AtomicBoolean();
  private final WorkerPool lookupWorkers =
      new WorkerPool("group-lookup", THREAD_COUNT, HeapShare.GROUP_LOOKUPS.getLimitBytes());
  private final WorkerPool refreshWorkers =
      new WorkerPool(
          "group-refresh", REFRESH_THREAD_COUNT, HeapShare.GROUP_LOOKUPS.getLimitBytes());
  private final StoredGroups storedGroups = new StoredGroups(MAX_CACHED_USERS / 2);
  private final GroupSource source;
  private final long cacheNanos;
  private final LongSupplier nanoClock;

  /** Uses {@code staticGroups}, keyed by user, and the operating system for all other users. */
  public GroupResolver(Map<String, ? extends Collection<String>> staticGroups) {
    this(staticGroups, CACHE_TIME);
  }

  GroupResolver(Map<String, ? extends Collection<String>> staticGroups, Duration cacheTime) {
    this(
        staticGroups,
        new OutageAwareGroups(new SystemGroups(), LocalAccounts::readSystemAccounts),
        cacheTime,
        System::nanoTime);
    // Links the native functions and loads the name service modules before the first client.
    resolveGroups("root");
  }

  GroupResolver(
      Map<String, ? extends Collection<String>> staticGroups,
      GroupSource source,
      Duration cacheTime,
      LongSupplier nanoClock) {
    this.source = source;
    this.nanoClock = nanoClock;
    cacheNanos = cacheTime.toNanos();
    reloadGroups(staticGroups);
  }

  /** Replaces the static groups, and looks every other user up again at the next use. */
  public void reloadGroups(Map<String, ? extends Collection<String>> groupsByUser) {
    Map<String, CompletableFuture<Set<String>>> futures = new HashMap<>();
    groupsByUser.forEach(
        (user, groups) -> futures.put(user, CompletableFuture.completedFuture(Set.copyOf(groups))));
    staticGroups = futures;
    staticGroupLists = groupsByUser;
    long nowNanos = nanoClock.getAsLong();
    for (CacheEntry entry : cache.values()) {
      entry.pending.set(null);
      LookupResult result = entry.result;
      if (result != null) {
        // The expired result remains the fallback if the name service is down.
        entry.result =
            new LookupResult(
                result.groups(), result.primaryGroup(), result.sourceNanos(), nowNanos, nowNanos);
      }
    }
  }

  /** Reads the memberships that {@link #saveGroups} wrote. Call it before the first client. */
  public void loadGroups(Path file) {
    storedGroups.loadFile(file);
    cache.clear();
  }

  /** Writes the last known memberships if they have changed. Blocks. */
  public void saveGroups(Path file) {
    storedGroups.saveChanges(file);
  }

  /** Returns the groups that grant access: as configured, or else with the primary one first. */
  public CompletableFuture<List<String>> listGroups(String user) {
    Collection<String> configured = staticGroupLists.get(user);
    if (configured != null) {
      return CompletableFuture.completedFuture(List.copyOf(configured));
    }
    return resolveGroups(user)
        .thenApply(
            groups -> {
              CacheEntry entry = cache.get(user);
              LookupResult result = entry == null ? null : entry.result;
              String primaryGroup = result == null ? null : result.primaryGroup();
              return groups.stream()
                  .filter(group -> !group.startsWith(Caller.UNCONFIRMED_PREFIX))
                  .sorted()
                  .sorted(Comparator.comparing(group -> !group.equals(primaryGroup)))
                  .toList();
            });
  }

  /** Caches the groups of users who may connect later, with one lookup at a time. Blocks. */
  public void prefetchGroups(Collection<String> users) throws InterruptedException {
    for (String user : users.stream().limit(MAX_CACHED_USERS / 2).toList()) {
      try {
        resolveGroups(user).get();
      } catch (ExecutionException e) {
        throw new IllegalStateException(
            "A failed lookup must yield unknown groups: user=" + user, e);
      }
    }
  }

  /** Returns a completed future unless {@code user} has had no recent lookup. */
  public CompletableFuture<Set<String>> resolveGroups(String user) {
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
    long nowNanos = nanoClock.getAsLong();
    LookupResult result = entry.result;
    return result != null && nowNanos - result.refreshNanos() < 0
        ? result.groups()
        : refreshEntry(user, entry, nowNanos);
  }

  /**
   * Returns the groups for an open connection, which cannot wait. It keeps {@code currentGroups}
   * during a lookup, but they are unknown once that has taken longer than the cache time.
   */
  Set<String> getCachedGroups(String user, Set<String> currentGroups) {
    CompletableFuture<Set<String>> groups = resolveGroups(user);
    if (groups.isDone()) {
      return groups.resultNow();
    }
    CacheEntry entry = cache.get(user);
    PendingLookup pending = entry == null ? null : entry.pending.get();
    return pending != null && nanoClock.getAsLong() - pending.startNanos() > cacheNanos
        ? UNKNOWN
        : currentGroups;
  }

  private CompletableFuture<Set<String>> refreshEntry(
      String user, CacheEntry entry, long nowNanos) {
    LookupResult result = entry.result;
    CompletableFuture<Set<String>> unexpired =
        result != null && nowNanos - result.expiryNanos() < 0 ? result.groups() : null;
    boolean isAwaited = unexpired == null;
    PendingLookup lookup = entry.pending.get();
    // A connection must not wait for the queue of refreshes.
    if (lookup == null || (isAwaited && !lookup.isAwaited())) {
      PendingLookup replaced = lookup;
      long startNanos = replaced == null ? nowNanos : replaced.startNanos();
      lookup = new PendingLookup(new CompletableFuture<>(), startNanos, isAwaited);
      if (!entry.pending.compareAndSet(replaced, lookup)) {
        return resolveGroups(user);
      }
      if (isAwaited) {
        startLookup(user, entry, lookup);
      } else {
        scheduleRefresh(user, entry, lookup);
      }
    }
    return unexpired == null ? lookup.groups() : unexpired;
  }

  /** Delays a lookup for which nobody waits, so that it does not prolong a failover. */
  private void scheduleRefresh(String user, CacheEntry entry, PendingLookup lookup) {
    dueRefreshes.add(() -> startLookup(user, entry, lookup));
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

  private void startLookup(String user, CacheEntry entry, PendingLookup lookup) {
    (lookup.isAwaited() ? lookupWorkers : refreshWorkers)
        .submitTask(0, () -> lookUpGroups(user, entry.result))
        .whenComplete(
            (found, failure) -> {
              if (failure != null) {
                LOG.warn("Group lookup failed for user={}: {}", user, failure.toString());
              }
              LookupResult result = createResult(failure == null ? found : UNKNOWN, entry.result);
              if (lookup.equals(entry.pending.get())) {
                entry.result = result;
                entry.pending.compareAndSet(lookup, null);
              }
              lookup.groups().complete(result.groups().resultNow());
            });
  }

  /**
   * The C library silently omits the groups of a module that is down. A previous membership
   * therefore counts as revoked only if its group still resolves.
   */
  private Set<String> lookUpGroups(String user, @Nullable LookupResult previous)
      throws IOException {
    Set<String> groups = new LinkedHashSet<>(source.lookUpGroups(user));
    Set<String> previousGroups = new HashSet<>(storedGroups.getGroups(user));
    if (previous != null) {
      previousGroups.addAll(StoredGroups.extractNames(previous.groups().resultNow()));
    }
    for (String group : previousGroups) {
      if (!groups.contains(group) && !source.isGroupKnown(group)) {
        groups.add(Caller.UNCONFIRMED_PREFIX + group);
      }
    }
    if (!isUserUnresolved(groups)) {
      storedGroups.recordLookup(user, groups);
    }
    return groups;
  }

  /** Keeps the previous groups if they are recent and {@code groups} has a new uncertainty. */
  private LookupResult createResult(Set<String> groups, @Nullable LookupResult previous) {
    long nowNanos = nanoClock.getAsLong();
    List<String> unconfirmed =
        groups.stream().filter(group -> group.startsWith(Caller.UNCONFIRMED_PREFIX)).toList();
    long lifetimeNanos =
        unconfirmed.isEmpty() ? cacheNanos : cacheNanos / NEGATIVE_CACHE_TIME_DIVISOR;
    // Jitter spreads the refreshes of users who all connected at one failover.
    double fraction =
        ThreadLocalRandom.current().nextDouble(MIN_REFRESH_FRACTION, MAX_REFRESH_FRACTION);
    long refreshDelayNanos = (long) (fraction * lifetimeNanos);
    if (previous != null
        && !isUserUnresolved(previous.groups().resultNow())
        && (isUserUnresolved(groups) || !previous.groups().resultNow().containsAll(unconfirmed))) {
      long remainingNanos =
          previous.sourceNanos() + MAX_FALLBACK_CACHE_TIMES * cacheNanos - nowNanos;
      if (remainingNanos > 0) {
        return new LookupResult(
            previous.groups(),
            previous.primaryGroup(),
            previous.sourceNanos(),
            nowNanos + Math.min(cacheNanos, remainingNanos),
            nowNanos + Math.min(refreshDelayNanos, remainingNanos));
      }
    }
    return new LookupResult(
        CompletableFuture.completedFuture(Set.copyOf(groups)),
        groups.stream().findFirst().orElse(null),
        nowNanos,
        nowNanos + cacheNanos,
        nowNanos + refreshDelayNanos);
  }

  private static boolean isUserUnresolved(Set<String> groups) {
    return groups.contains(Caller.UNKNOWN_GROUPS) && !groups.contains(NAMELESS_GROUP);
  }
}
