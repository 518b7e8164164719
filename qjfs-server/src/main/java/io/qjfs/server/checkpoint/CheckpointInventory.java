package io.qjfs.server.checkpoint;

import io.qjfs.checkpoint.CheckpointInfo;
import io.qjfs.checkpoint.CheckpointListing;
import io.qjfs.checkpoint.CheckpointRepository;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Tracks which servers hold a usable checkpoint, and copies from any of them. It never blocks. Not
 * thread-safe.
 */
final class CheckpointInventory implements CopyTargets {
  private static final long LIST_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(1);
  private static final long RETRY_DELAY_NANOS = TimeUnit.SECONDS.toNanos(5);

  /** A silent server's copy is not replaced for this long, because the server may be restarting. */
  private static final long SILENCE_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(60);

  private record Copy(CheckpointInfo checkpoint, CompletableFuture<Boolean> reply) {}

  private final CheckpointServers servers;
  private final LongSupplier nanoClock;
  private List<Entry> entries = List.of();
  private Predicate<CheckpointInfo> isUsable = _ -> false;

  CheckpointInventory(CheckpointServers servers, LongSupplier nanoClock) {
    this.servers = servers;
    this.nanoClock = nanoClock;
  }

  /** Tracks the configured servers that match {@code filter}, and forgets the others. */
  void selectServers(Predicate<String> filter) {
    entries =
        servers.getServerIds().stream()
            .filter(filter)
            .map(id -> findEntry(id).orElseGet(() -> new Entry(id)))
            .toList();
  }

  private Optional<Entry> findEntry(String serverId) {
    return entries.stream().filter(entry -> entry.id.equals(serverId)).findAny();
  }

  Set<String> getReachableIds() {
    return streamReachable().map(entry -> entry.id).collect(Collectors.toSet());
  }

  /**
   * Processes the replies so far. Until the next call, only checkpoints that match filter count.
   */
  void updateListings(Predicate<CheckpointInfo> filter) {
    isUsable = filter;
    long nowNanos = nanoClock.getAsLong();
    for (Entry entry : entries) {
      entry.updateCopies(nowNanos);
      entry.updateListing(nowNanos);
    }
  }

  /** Returns the newest usable checkpoint of a reachable server. */
  Optional<CheckpointInfo> findNewest() {
    return streamReachable()
        .flatMap(entry -> entry.listing.checkpoints().stream())
        .filter(isUsable)
        .max(CheckpointRepository.AGE_ORDER);
  }

  /** Returns the reachable eligible servers with a usable checkpoint at or above {@code txid}. */
  Set<String> findHolders(Predicate<String> isEligible, long txid) {
    return streamReachable()
        .filter(entry -> isEligible.test(entry.id) && entry.holdsCheckpoint(txid))
        .map(entry -> entry.id)
        .collect(Collectors.toSet());
  }

  /** Counts the copies that exist, are in transfer, or are on a server that may be restarting. */
  long countExpectedCopies(Predicate<String> isEligible) {
    long nowNanos = nanoClock.getAsLong();
    return entries.stream()
        .filter(entry -> isEligible.test(entry.id))
        .filter(
            entry ->
                entry.isReachable
                    ? entry.holdsCheckpoint(0) || !entry.pendingCopies.isEmpty()
                    : entry.holdsCheckpoint(0)
                        && nowNanos - entry.answerNanos < SILENCE_TIMEOUT_NANOS)
        .count();
  }

  /**
   * Returns the servers without a usable checkpoint that can be asked now, preferred ones first.
   */
  List<String> findRepairTargets() {
    long nowNanos = nanoClock.getAsLong();
    return streamReachable()
        .filter(entry -> !entry.holdsCheckpoint(0) && entry.pendingCopies.isEmpty())
        .filter(
            entry -> entry.failureCount == 0 || nowNanos - entry.failureNanos >= RETRY_DELAY_NANOS)
        .sorted(Comparator.comparingInt(entry -> entry.failureCount))
        .map(entry -> entry.id)
        .toList();
  }

  /** Returns whether a reachable journal server has fewer than {@code sizeBytes} to spare. */
  boolean isSpaceBelow(long sizeBytes) {
    return streamReachable()
        .flatMap(entry -> Stream.ofNullable(entry.listing.spareBytes()))
        .anyMatch(spareBytes -> spareBytes < sizeBytes);
  }

  /**
   * Counts the reachable eligible servers that do not report fewer than {@code sizeBytes} to spare.
   */
  long countServersWithSpace(Predicate<String> isEligible, long sizeBytes) {
    return streamReachable()
        .filter(entry -> isEligible.test(entry.id))
        .filter(
            entry -> Objects.requireNonNullElse(entry.listing.spareBytes(), sizeBytes) >= sizeBytes)
        .count();
  }

  @Override
  public String getLocalId() {
    return servers.getLocalId();
  }

  /** A server whose last copy failed comes last, so that a hung disk delays only one round. */
  @Override
  public List<String> getServerIds() {
    long newestTxid = findNewest().map(CheckpointInfo::txid).orElse(0L);
    return entries.stream()
        .sorted(
            Comparator.comparing(
                entry -> entry.failureCount > 0 && !entry.holdsCheckpoint(newestTxid)))
        .map(entry -> entry.id)
        .toList();
  }

  /** Each failure selects the next source, because the cause may have been the source's disk. */
  @Override
  public CompletableFuture<Boolean> requestCopy(CheckpointInfo checkpoint, String serverId) {
    Entry target = findEntry(serverId).orElseThrow();
    List<Entry> sources =
        streamReachable()
            .filter(entry -> !entry.equals(target) && entry.holdsCheckpoint(checkpoint.txid()))
            .toList();
    Entry source = sources.isEmpty() ? target : sources.get(target.failureCount % sources.size());
    CompletableFuture<Boolean> reply = servers.requestCopy(checkpoint, source.id, serverId);
    target.pendingCopies.add(new Copy(checkpoint, reply));
    return reply;
  }

  private Stream<Entry> streamReachable() {
    return entries.stream().filter(entry -> entry.isReachable);
  }

  private final class Entry {
    final String id;
    final List<Copy> pendingCopies = new ArrayList<>();
    CheckpointListing listing = new CheckpointListing(List.of(), null);
    @Nullable CompletableFuture<Optional<CheckpointListing>> pendingListing;
    boolean isReachable;
    long requestNanos;
    long answerNanos;

    /** Copies that have failed since the last successful one. */
    int failureCount;

    long failureNanos;

    Entry(String id) {
      this.id = id;
      requestNanos = nanoClock.getAsLong() - LIST_INTERVAL_NANOS;
    }

    boolean holdsCheckpoint(long minimumTxid) {
      return listing.checkpoints().stream()
          .filter(isUsable)
          .anyMatch(checkpoint -> checkpoint.txid() >= minimumTxid);
    }

    void updateCopies(long nowNanos) {
      for (Copy copy :
          pendingCopies.stream().filter(pending -> pending.reply().isDone()).toList()) {
        pendingCopies.remove(copy);
        if (copy.reply().join()) {
          failureCount = 0;
          if (!holdsCheckpoint(copy.checkpoint().txid())) {
            listing = new CheckpointListing(List.of(copy.checkpoint()), listing.spareBytes());
            // That listing may precede the copy.
            pendingListing = null;
          }
        } else {
          failureCount++;
          failureNanos = nowNanos;
        }
      }
    }

    void updateListing(long nowNanos) {
      if (pendingListing == null && nowNanos - requestNanos >= LIST_INTERVAL_NANOS) {
        requestNanos = nowNanos;
        pendingListing = servers.requestListing(id);
      }
      if (pendingListing != null && pendingListing.isDone()) {
        Optional<CheckpointListing> answer = pendingListing.join();
        pendingListing = null;
        isReachable = answer.isPresent();
        if (answer.isPresent()) {
          listing = answer.get();
          answerNanos = nowNanos;
        }
      }
    }
  }
}
