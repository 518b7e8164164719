package io.qjfs.faulttests.timeline;

/** Receives every call as it ends, on the caller's thread. */
@FunctionalInterface
public interface CallListener {
  /** Records a call that began at the {@link System#nanoTime} value {@code startNanos}. */
  void recordCall(CallKind kind, long startNanos, boolean hasFailed);
}
