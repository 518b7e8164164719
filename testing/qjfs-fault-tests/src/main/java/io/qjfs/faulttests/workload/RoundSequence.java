package io.qjfs.faulttests.workload;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * Assigns one group's operations to rounds. An ended round stays in the namespace for a random time
 * before its final read, so that the read follows later faults. Thread-safe.
 */
final class RoundSequence {
  private static final int OPERATIONS_PER_ROUND = 400;

  /** Keeps probes from ending rounds while no client can proceed. */
  private static final int PROBES_PER_ROUND = 200;

  private static final int RETAINED_ROUND_COUNT = 16;

  /** The oldest retained rounds stay until the workload ends. */
  private static final int PERMANENT_ROUND_COUNT = 2;

  private final WorkloadContext context;
  private final String groupName;
  private final RandomGenerator random;
  private final Map<Round, Integer> userCounts = new HashMap<>();
  private final List<Round> endedRounds = new ArrayList<>();
  private Round currentRound;
  private long roundCount;
  private int operationCount;
  private int probeCount;

  RoundSequence(WorkloadContext context, String groupName, RandomGenerator random) {
    this.context = context;
    this.groupName = groupName;
    this.random = random;
    currentRound = createRound();
  }

  /** Returns the round for one operation. The caller releases it after its last call. */
  synchronized Round acquireRound() {
    if (++operationCount > OPERATIONS_PER_ROUND) {
      releaseRound(currentRound);
      currentRound = createRound();
    }
    userCounts.merge(currentRound, 1, Integer::sum);
    return currentRound;
  }

  /** Like {@link #acquireRound}, but returns null if the round has had its share of probes. */
  synchronized @Nullable Round acquireRoundForProbe() {
    return ++probeCount > PROBES_PER_ROUND ? null : acquireRound();
  }

  synchronized void releaseRound(Round round) {
    if (userCounts.merge(round, -1, Integer::sum) == 0) {
      userCounts.remove(round);
      endedRounds.add(round);
    }
  }

  /** Returns a round that is due for its final read and check, if there is one. */
  synchronized @Nullable Round pollExpiredRound() {
    return endedRounds.size() > RETAINED_ROUND_COUNT
        ? endedRounds.remove(random.nextInt(PERMANENT_ROUND_COUNT, RETAINED_ROUND_COUNT))
        : null;
  }

  /** Returns every unchecked round. All users must have released theirs. */
  synchronized List<Round> endAllRounds() {
    releaseRound(currentRound);
    return List.copyOf(endedRounds);
  }

  private Round createRound() {
    var round = new Round(context, groupName + "-round" + roundCount++);
    // The sequence itself is a user of the current round.
    userCounts.put(round, 1);
    operationCount = 0;
    probeCount = 0;
    return round;
  }
}
