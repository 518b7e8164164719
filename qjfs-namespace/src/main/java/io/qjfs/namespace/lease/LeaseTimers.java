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

  public void advanceTime(long elapsedMillis) {
    clockMillis.addAndGet(elapsedMillis);
  }

  public long getTimeMillis() {
    return clockMillis.get();
  }

  void restartTimers() {
    renewalTimes = new ConcurrentHashMap<>();
  }

  void renewLease(byte[] holder) {
    AtomicLong renewalTime = renewalTimes.get(ByteString.copyFrom(holder));
    if (renewalTime != null) {
      renewalTime.set(getTimeMillis());
    }
  }

  boolean isExpired(byte[] holder, Duration limit) {
    long nowMillis = getTimeMillis();
    AtomicLong renewalTime =
        renewalTimes.computeIfAbsent(ByteString.copyFrom(holder), _ -> new AtomicLong(nowMillis));
    return nowMillis - renewalTime.get() > limit.toMillis();
  }

  void retainHolders(Set<ByteString> holders) {
    renewalTimes.keySet().retainAll(holders);
  }
}
