package io.qjfs.simulation.invariant;

import java.util.HashMap;
import java.util.Map;

/**
 * P4: every attempt of a change gets the reply of its first execution. "Outcome unknown" is allowed
 * only once enough later changes exist to have evicted that outcome.
 */
public final class ExactlyOnce {
  /** The start of the error message for a call that is older than the retry table. */
  public static final String OUTCOME_UNKNOWN = "Outcome unknown";

  private final Map<Integer, String> firstReplies = new HashMap<>();

  /**
   * Checks a final reply.
   *
   * @param changeIndex identifies the change among all clients' changes
   * @param mayBeEvicted whether the retry table's limit allows the outcome to be forgotten
   */
  public void checkReply(int changeIndex, String reply, boolean mayBeEvicted) {
    if (reply.startsWith(OUTCOME_UNKNOWN)) {
      if (!mayBeEvicted) {
        throw new AssertionError(
            "P4: the outcome of changeIndex=%d was evicted early".formatted(changeIndex));
      }
      return;
    }
    String expected = firstReplies.computeIfAbsent(changeIndex, _ -> reply);
    if (!reply.equals(expected)) {
      throw new AssertionError("P4: a retry got reply=%s, expected=%s".formatted(reply, expected));
    }
  }

  /** Checks a change that succeeds if it and all earlier ones were each applied once. */
  public static void checkSuccess(boolean succeeded, Object reply) {
    if (!succeeded) {
      throw new AssertionError("P4: a change was lost or applied twice: reply=" + reply);
    }
  }
}
