package io.qjfs.namespace.lease;

import java.time.Duration;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import org.apache.hadoop.thirdparty.protobuf.ByteString;

/**
 * The time since each lease holder last renewed. This is soft state of the active. A holder's timer
 * starts when it is first queried, so requests alone cannot grow the table. Thread-safe.
 */
public final class LeaseTimers {
  private final AtomicLong clockMillis = new AtomicLong();
  private volatile Map<ByteString, AtomicLong> renewalTimes = new ConcurrentHashMap<>();

  /** The clock advances in steps. A timer starts at the end of the current one, never before. */
  private volatile long stepEndMillis;

  public void announceStep(long stepMillis) {
    stepEndMillis = getTimeMillis() + stepMillis;
  }

  private long getStartMillis() {
    return Math.max(getTimeMillis(), stepEndMillis);
  }

  public void advanceTime(long elapsedMillis) {
    clockMillis.addAndGet(elapsedMillis);
  }

  public long getTimeMillis() {
    return clockMillis.get();
  }

  void restartTimers() {
    renewalTimes = new ConcurrentHashMap<>();
  }

  void renewLease(LeaseHolder holder) {
    restartTimer(holder);
    // Leases of releases up to 0.2.0 name no user.
    restartTimer(new LeaseHolder(holder.name(), new byte[0]));
  }

  private void restartTimer(LeaseHolder holder) {
    AtomicLong renewalTime = renewalTimes.get(holder.getTimerKey());
    if (renewalTime != null) {
      renewalTime.accumulateAndGet(getStartMillis(), Math::max);
    }
  }

  boolean isExpired(LeaseHolder holder, Duration limit) {
    long nowMillis = getTimeMillis();
    AtomicLong renewalTime =
        renewalTimes.computeIfAbsent(holder.getTimerKey(), _ -> new AtomicLong(getStartMillis()));
    return nowMillis - renewalTime.get() > limit.toMillis();
  }

  void retainHolders(Set<ByteString> timerKeys) {
    renewalTimes.keySet().retainAll(timerKeys);
  }
}
