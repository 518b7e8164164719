package io.qjfs.faulttests.history;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/**
 * Searches for an order of the calls that respects real time and in which {@link NamespaceModel}
 * gives every recorded result: Wing and Gong's depth-first search, with Lowe's memoization. The
 * recursion depth is the number of calls, so a history should have at most a few thousand.
 */
public final class LinearizabilityChecker {
  private static final int MAXIMUM_FAILED_CONFIGURATIONS = 1_000_000;

  private record Configuration(BitSet linearized, ModelNode state) {}

  private final List<Call> calls;
  private final BitSet linearized = new BitSet();
  private final Set<Configuration> failedConfigurations = new HashSet<>();
  private int fewestRemainingCount = Integer.MAX_VALUE;
  private ModelNode furthestState = NamespaceModel.INITIAL_STATE;
  private List<Integer> furthestCandidates = List.of();

  private LinearizabilityChecker(List<Call> history) {
    calls = history.stream().sorted(Comparator.comparingLong(Call::startNanos)).toList();
  }

  /**
   * Returns an explanation unless {@code history}, which starts from an empty root, is shown to be
   * linearizable. A search that reaches its memory limit is reported too, never passed.
   */
  public static Optional<String> findViolation(List<Call> history) {
    var checker = new LinearizabilityChecker(history);
    int knownCount = (int) history.stream().filter(call -> !call.hasUnknownResult()).count();
    return checker.searchOrder(NamespaceModel.INITIAL_STATE, knownCount)
        ? Optional.empty()
        : Optional.of(checker.describeFailure());
  }

  /**
   * Returns whether the {@code remainingCount} calls with a known result can follow {@code state}.
   */
  private boolean searchOrder(ModelNode state, int remainingCount) {
    if (remainingCount == 0) {
      return true;
    }
    if (hasReachedLimit() || failedConfigurations.contains(new Configuration(linearized, state))) {
      return false;
    }
    List<Integer> candidates = findCandidates();
    if (remainingCount < fewestRemainingCount) {
      fewestRemainingCount = remainingCount;
      furthestState = state;
      furthestCandidates = candidates;
    }
    if (searchSuccessors(state, remainingCount, candidates)) {
      return true;
    }
    failedConfigurations.add(new Configuration((BitSet) linearized.clone(), state));
    return false;
  }

  private boolean searchSuccessors(ModelNode state, int remainingCount, List<Integer> candidates) {
    for (int index : candidates) {
      Call call = calls.get(index);
      for (NamespaceModel.Transition transition : NamespaceModel.listTransitions(state, call)) {
        if (!NamespaceModel.matchesResult(transition.expected(), call.result())
            || (call.hasUnknownResult() && transition.state().equals(state))) {
          continue;
        }
        linearized.set(index);
        if (searchOrder(transition.state(), remainingCount - (call.hasUnknownResult() ? 0 : 1))) {
          return true;
        }
        linearized.clear(index);
        // Whether a complete that returns false has an effect depends on the state.
        boolean isDeferredComplete =
            call.operation() instanceof Operation.Complete && call.result().equals(Result.FALSE);
        if (call.hasNoEffect() && !isDeferredComplete) {
          // Any valid order would remain valid with this call moved to the front.
          return false;
        }
      }
    }
    for (ModelNode recovered : FileModel.finishOneRecovery(state)) {
      if (searchOrder(recovered, remainingCount)) {
        return true;
      }
    }
    return false;
  }

  /** Returns the remaining calls that no other remaining call precedes, in order of reply. */
  private List<Integer> findCandidates() {
    List<Integer> candidates = new ArrayList<>();
    long earliestDeadlineNanos = Long.MAX_VALUE;
    for (int index = linearized.nextClearBit(0);
        index < calls.size() && calls.get(index).startNanos() <= earliestDeadlineNanos;
        index = linearized.nextClearBit(index + 1)) {
      candidates.add(index);
      earliestDeadlineNanos = Math.min(earliestDeadlineNanos, calls.get(index).getDeadlineNanos());
    }
    candidates.sort(Comparator.comparingLong(index -> calls.get(index).getDeadlineNanos()));
    return candidates;
  }

  private boolean hasReachedLimit() {
    return failedConfigurations.size() >= MAXIMUM_FAILED_CONFIGURATIONS;
  }

  private String describeFailure() {
    var text =
        new StringBuilder(
            hasReachedLimit()
                ? "The search for a linearization reached its limit."
                : "The history is not linearizable.");
    text.append(" No call can follow the longest valid prefix.");
    for (int index : furthestCandidates) {
      Call call = calls.get(index);
      text.append("\n  ").append(call);
      text.append("\n    expected ")
          .append(NamespaceModel.applyCall(furthestState, call).expected());
    }
    return text.append("\n  State after the prefix: ").append(furthestState).toString();
  }
}
