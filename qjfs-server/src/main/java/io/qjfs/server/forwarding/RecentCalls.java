package io.qjfs.server.forwarding;

import io.qjfs.protocol.RpcCall;
import java.util.concurrent.atomic.AtomicLongArray;

/**
 * A direct-mapped cache of when calls were seen. It takes no lock and allocates nothing, because a
 * failover passes every client's call through it. A lost or false entry affects only the route of a
 * call. Thread-safe.
 */
final class RecentCalls {
  static final long ABSENT = -1;

  private static final int ENTRY_COUNT = 1 << 17;
  private static final long MULTIPLIER = 0x9E37_79B9_7F4A_7C15L;

  /** An entry has 32 bits of the call's hash above the time in units of 2^TIME_SHIFT ns. */
  private static final long TIME_MASK = 0xFFFF_FFFFL;

  private static final int TIME_SHIFT = 20;

  private final AtomicLongArray entries = new AtomicLongArray(ENTRY_COUNT);

  /** Adds an entry that only the same {@code scope} finds. */
  void addCall(RpcCall call, long scope, long nowNanos) {
    long hash = hashCall(call, scope);
    entries.setRelease(
        getIndex(hash), (hash & ~TIME_MASK) | ((nowNanos >> TIME_SHIFT) & TIME_MASK));
  }

  /** Returns the age of the removed entry in nanoseconds, or {@link #ABSENT}. */
  long removeCall(RpcCall call, long scope, long nowNanos) {
    long hash = hashCall(call, scope);
    long entry = entries.getAcquire(getIndex(hash));
    if (((entry ^ hash) & ~TIME_MASK) != 0) {
      return ABSENT;
    }
    entries.setRelease(getIndex(hash), 0);
    return (((nowNanos >> TIME_SHIFT) - entry) & TIME_MASK) << TIME_SHIFT;
  }

  private static int getIndex(long hash) {
    return (int) hash & (ENTRY_COUNT - 1);
  }

  /** The sign bit is set, so no hash matches an empty entry. */
  private static long hashCall(RpcCall call, long scope) {
    long hash = mixValue(mixValue(0, scope), call.getClientIdHigh());
    hash = mixValue(mixValue(hash, call.getClientIdLow()), call.getCallId());
    return mixValue(hash, call.getCaller().user().hashCode()) | Long.MIN_VALUE;
  }

  private static long mixValue(long hash, long value) {
    long product = (hash ^ value) * MULTIPLIER;
    return product ^ (product >>> Integer.SIZE);
  }
}
