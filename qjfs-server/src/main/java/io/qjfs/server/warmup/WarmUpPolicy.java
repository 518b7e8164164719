package io.qjfs.server.warmup;

/**
 * Decides how many warm-up calls a server needs. Those that readiness does not require wait until
 * it is ready, because they would take the compilers from the load. Thread-safe.
 */
final class WarmUpPolicy {
  /**
   * The full warm-up takes seconds of CPU time, which a trial cluster's traffic would not repay.
   */
  private static final long MIN_INODE_COUNT = 100_000;

  /** With fewer, the compiler would delay the first block reports for half a minute. */
  private static final int MIN_FULL_WARM_UP_CORES = 4;

  /** From this rate on, a takeover needs the code of the optimizing compiler. */
  private static final long FULL_WARM_UP_CALLS_PER_SECOND = 10_000;

  /** From this rate on, real calls warm an active up, and a warm-up would delay them. */
  private static final long BUSY_CALLS_PER_SECOND = 1000;

  private final boolean hasManyCores;
  private volatile long activeCallsPerSecond;
  private volatile boolean isSmall;
  private volatile boolean hasBeenBusy;
  private volatile boolean hasBeenReady;

  WarmUpPolicy(int coreCount) {
    hasManyCores = coreCount >= MIN_FULL_WARM_UP_CORES;
  }

  /** Sets the load that a takeover would inherit. */
  void setActiveCallRate(long callsPerSecond) {
    activeCallsPerSecond = callsPerSecond;
  }

  /** {@code servedCallsPerSecond} is 0 on a standby. */
  void observeService(long inodeCount, boolean isReady, long servedCallsPerSecond) {
    isSmall = inodeCount < MIN_INODE_COUNT;
    if (isReady) {
      hasBeenReady = true;
    }
    if (servedCallsPerSecond >= BUSY_CALLS_PER_SECOND) {
      hasBeenBusy = true;
    }
  }

  /** Returns the count that readiness requires. */
  int getRequiredCallCount() {
    return getCallCount(hasManyCores && activeCallsPerSecond >= FULL_WARM_UP_CALLS_PER_SECOND);
  }

  /** Returns the count at which the warm-up pauses. */
  int getTargetCallCount() {
    boolean isWorthwhile = hasManyCores || activeCallsPerSecond >= BUSY_CALLS_PER_SECOND;
    return Math.max(getRequiredCallCount(), getCallCount(hasBeenReady && isWorthwhile));
  }

  private int getCallCount(boolean isFull) {
    if (isSmall || hasBeenBusy) {
      return 0;
    }
    return isFull ? WarmUp.FULL_CALL_COUNT : WarmUp.MIN_CALL_COUNT;
  }
}
