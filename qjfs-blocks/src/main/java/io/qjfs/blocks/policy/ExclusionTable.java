package io.qjfs.blocks.policy;

import io.qjfs.blocks.format.BlockRecord;
import io.qjfs.blocks.node.StorageNode;
import io.qjfs.blocks.policy.ReplicaExclusion.Reason;
import java.util.ArrayList;
import java.util.Collection;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The active's copy of the journaled {@link ReplicaExclusion}s, with the additions and removals
 * that await their commit. Each exclusion has at most one of those at a time. Thread-safe.
 */
public final class ExclusionTable {
  public static final int MAX_COUNT_PER_REASON = 1 << 16;
  public static final int MAX_COUNT_PER_NODE = 2048;

  public enum State {
    ADDING,
    /** Added in this epoch, which has issued no command for it. */
    COMMITTED,
    /** Added in an earlier epoch, which may have issued a command. */
    INHERITED,
    /** This epoch has issued a command. */
    ISSUED,
    REMOVING
  }

  private record NodeGroup(Reason reason, long nodeKey) {}

  private final Map<ReplicaExclusion, State> states = new LinkedHashMap<>();
  private final Map<NodeGroup, Set<ReplicaExclusion>> exclusionsByNode = new HashMap<>();
  private final Map<Reason, Integer> countsByReason = new EnumMap<>(Reason.class);

  /** The exclusions in the states ADDING and REMOVING. */
  private final Set<ReplicaExclusion> uncommitted = new LinkedHashSet<>();

  /** Returns whether the store should have a record of {@code exclusion}. */
  public synchronized boolean isRecordRequired(ReplicaExclusion exclusion) {
    return states.getOrDefault(exclusion, State.REMOVING) != State.REMOVING;
  }

  /**
   * Examines the {@code maxCount} oldest additions and removals, finishes those that are committed
   * and returns the others.
   */
  public synchronized List<ReplicaExclusion> collectUncommitted(
      Predicate<ReplicaExclusion> hasCommittedRecord, int maxCount) {
    List<ReplicaExclusion> remaining = new ArrayList<>();
    for (ReplicaExclusion exclusion : uncommitted.stream().limit(maxCount).toList()) {
      if (hasCommittedRecord.test(exclusion) != isRecordRequired(exclusion)) {
        remaining.add(exclusion);
        continue;
      }
      uncommitted.remove(exclusion);
      if (!states.replace(exclusion, State.ADDING, State.COMMITTED)) {
        removeEntry(exclusion);
      }
    }
    return remaining;
  }

  /** Starts an epoch. Returns the previous exclusions that have no record. */
  public synchronized List<ReplicaExclusion> replaceEntries(
      Collection<ReplicaExclusion> committed) {
    List<ReplicaExclusion> previous = getExclusions();
    states.clear();
    exclusionsByNode.clear();
    uncommitted.clear();
    countsByReason.clear();
    committed.forEach(exclusion -> addEntry(exclusion, State.INHERITED));
    return previous.stream().filter(exclusion -> !states.containsKey(exclusion)).toList();
  }

  public synchronized List<ReplicaExclusion> getExclusions() {
    return List.copyOf(states.keySet());
  }

  public synchronized List<ReplicaExclusion> getExclusions(Reason reason, long nodeKey) {
    return List.copyOf(exclusionsByNode.getOrDefault(new NodeGroup(reason, nodeKey), Set.of()));
  }

  public synchronized @Nullable State getState(ReplicaExclusion exclusion) {
    return states.get(exclusion);
  }

  public boolean isExcluded(Reason reason, BlockRecord block, StorageNode node) {
    return isExcluded(reason, block.blockId, block.generationStamp, node);
  }

  boolean isExcluded(Reason reason, long blockId, long generationStamp, StorageNode node) {
    return getState(new ReplicaExclusion(reason, blockId, generationStamp, node.getKey())) != null;
  }

  public synchronized boolean isHalfFull(Reason reason) {
    return getCount(reason) >= MAX_COUNT_PER_REASON / 2;
  }

  /** Returns how many more exclusions fit, apart from a reserve for damaged replicas. */
  public synchronized int getFreeCount(Reason reason) {
    return MAX_COUNT_PER_REASON - MAX_COUNT_PER_NODE - getCount(reason);
  }

  /** Has no effect if the exclusion exists in any state or a limit is reached. */
  public synchronized void requestAddition(ReplicaExclusion exclusion) {
    if (!states.containsKey(exclusion)
        && getCount(exclusion.reason()) < MAX_COUNT_PER_REASON
        && exclusionsByNode.getOrDefault(getGroup(exclusion), Set.of()).size()
            < MAX_COUNT_PER_NODE) {
      addEntry(exclusion, State.ADDING);
      uncommitted.add(exclusion);
    }
  }

  /** Standby only: an active may already have journaled the addition. */
  public synchronized void cancelAddition(ReplicaExclusion exclusion) {
    if (states.get(exclusion) == State.ADDING) {
      uncommitted.remove(exclusion);
      removeEntry(exclusion);
    }
  }

  /** Has no effect unless the exclusion is committed and still has {@code expectedState}. */
  public synchronized void requestRemoval(ReplicaExclusion exclusion, State expectedState) {
    if (!uncommitted.contains(exclusion)
        && states.replace(exclusion, expectedState, State.REMOVING)) {
      uncommitted.add(exclusion);
    }
  }

  /** Returns whether the exclusion is committed, so that its command may be sent. */
  synchronized boolean tryIssueCommand(ReplicaExclusion exclusion) {
    return !uncommitted.contains(exclusion) && states.replace(exclusion, State.ISSUED) != null;
  }

  private int getCount(Reason reason) {
    return countsByReason.getOrDefault(reason, 0);
  }

  private void addEntry(ReplicaExclusion exclusion, State state) {
    states.put(exclusion, state);
    countsByReason.merge(exclusion.reason(), 1, Integer::sum);
    exclusionsByNode
        .computeIfAbsent(getGroup(exclusion), _ -> new LinkedHashSet<>())
        .add(exclusion);
  }

  private void removeEntry(ReplicaExclusion exclusion) {
    states.remove(exclusion);
    countsByReason.merge(exclusion.reason(), -1, Integer::sum);
    exclusionsByNode.computeIfPresent(
        getGroup(exclusion),
        (_, group) -> group.remove(exclusion) && group.isEmpty() ? null : group);
  }

  private static NodeGroup getGroup(ReplicaExclusion exclusion) {
    return new NodeGroup(exclusion.reason(), exclusion.nodeKey());
  }
}
