package io.qjfs.faulttests.history;

/**
 * One logical call with all its attempts. Times come from one monotonic clock: {@code startNanos}
 * before the first attempt, {@code endNanos} after the last.
 */
public record Call(
    String client, Operation operation, Result result, long startNanos, long endNanos) {
  public boolean hasUnknownResult() {
    return result instanceof Result.Unknown;
  }

  /** Returns whether the call changed nothing, whatever state it was applied to. */
  public boolean hasNoEffect() {
    return operation instanceof Operation.Read
        || result instanceof Result.Failure
        || result.equals(Result.FALSE);
  }

  /** Returns the latest time at which the call can take effect. */
  long getDeadlineNanos() {
    return hasUnknownResult() ? Long.MAX_VALUE : endNanos;
  }
}
