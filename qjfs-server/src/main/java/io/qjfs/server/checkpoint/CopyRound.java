package io.qjfs.server.checkpoint;

import io.qjfs.checkpoint.CheckpointInfo;
import io.qjfs.journal.JournalStatus;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;

/**
 * One attempt to have f + 1 eligible servers confirm a checkpoint. It never blocks, and it replaces
 * a server that the journal reports as silent instead of waiting for it. Not thread-safe.
 */
public final class CopyRound {
  /** The state of a round. */
  public enum Result {
    CONFIRMED,
    PENDING,
    /** Every eligible server was asked, and too few of those that respond can still confirm. */
    EXHAUSTED
  }

  private final CopyTargets targets;
  private final CheckpointInfo checkpoint;
  private final Predicate<String> isEligible;
  private final Map<String, CompletableFuture<Boolean>> repliesByServerId = new HashMap<>();

  /** Counts the copies of all servers. */
  public CopyRound(CopyTargets targets, CheckpointInfo checkpoint) {
    this(targets, checkpoint, _ -> true);
  }

  /** Counts only the copies of servers whose ID matches {@code isEligible}. */
  CopyRound(CopyTargets targets, CheckpointInfo checkpoint, Predicate<String> isEligible) {
    this.targets = targets;
    this.checkpoint = checkpoint;
    this.isEligible = isEligible;
  }

  CheckpointInfo getCheckpoint() {
    return checkpoint;
  }

  void requestAllCopies() {
    targets.getServerIds().forEach(this::requestCopy);
  }

  /** Counts the replies so far, and asks further servers if they are needed. */
  public Result advanceRound(JournalStatus journal) {
    return advanceRound(
        targets.getServerIds().stream().filter(id -> !journal.containsOtherServer(id)).toList(),
        findResponsiveIds(journal),
        journal.getMembership().getMajority());
  }

  /** Asks {@code serverIds} in their order, the responsive ones first. */
  Result advanceRound(List<String> serverIds, Set<String> responsiveIds, int requiredCount) {
    List<String> remainingIds =
        serverIds.stream()
            .filter(id -> isEligible.test(id) && !repliesByServerId.containsKey(id))
            .sorted(Comparator.comparing(id -> !responsiveIds.contains(id)))
            .toList();
    for (String serverId : remainingIds) {
      if (countCopies(responsiveIds) < requiredCount) {
        requestCopy(serverId);
      }
    }
    if (countCopies(Set.of()) >= requiredCount) {
      return Result.CONFIRMED;
    }
    boolean areAllAsked = repliesByServerId.keySet().containsAll(remainingIds);
    return areAllAsked && countCopies(responsiveIds) < requiredCount
        ? Result.EXHAUSTED
        : Result.PENDING;
  }

  private void requestCopy(String serverId) {
    repliesByServerId.put(serverId, targets.requestCopy(checkpoint, serverId));
  }

  /** Counts the confirmed copies, and the outstanding replies of {@code awaitedIds}. */
  private long countCopies(Set<String> awaitedIds) {
    return repliesByServerId.entrySet().stream()
        .filter(reply -> isEligible.test(reply.getKey()))
        .filter(reply -> reply.getValue().getNow(awaitedIds.contains(reply.getKey())))
        .count();
  }

  private Set<String> findResponsiveIds(JournalStatus journal) {
    Set<String> ids = new HashSet<>(Set.of(targets.getLocalId()));
    journal.standbys().forEach(standby -> ids.add(standby.id()));
    journal.servers().stream()
        .filter(server -> server.status() != null)
        .forEach(server -> ids.add(server.id()));
    return ids;
  }
}
