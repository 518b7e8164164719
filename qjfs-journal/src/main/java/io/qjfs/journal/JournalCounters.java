package io.qjfs.journal;

import java.util.EnumMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Counts {@link JournalEvent}s. Confined to the thread of the state machine that owns it. */
public final class JournalCounters {
  private final long[] counts = new long[JournalEvent.values().length];
  private long maxLeaseSilenceNanos;
  private long maxMachineSilenceNanos;
  private volatile @Nullable LeaseEnd lastLeaseEnd;

  /** Adds one occurrence of {@code event}. */
  public void countEvent(JournalEvent event) {
    counts[event.ordinal()]++;
  }

  /** Records the time between two messages of a lease holder that kept its lease. */
  public void recordLeaseSilence(long silenceNanos) {
    maxLeaseSilenceNanos = Math.max(maxLeaseSilenceNanos, silenceNanos);
  }

  public long getMaxLeaseSilenceNanos() {
    return maxLeaseSilenceNanos;
  }

  /** Records a silence of a lease holder's machine that did not end its lease. */
  public void recordMachineSilence(long silenceNanos) {
    maxMachineSilenceNanos = Math.max(maxMachineSilenceNanos, silenceNanos);
  }

  public long getMaxMachineSilenceNanos() {
    return maxMachineSilenceNanos;
  }

  public void recordLeaseEnd(LeaseEnd leaseEnd) {
    lastLeaseEnd = leaseEnd;
  }

  /** May be called on any thread. */
  public @Nullable LeaseEnd getLastLeaseEnd() {
    return lastLeaseEnd;
  }

  /** Returns a copy of all counts, zeros included. */
  public Map<JournalEvent, Long> getCounts() {
    Map<JournalEvent, Long> copy = new EnumMap<>(JournalEvent.class);
    for (JournalEvent event : JournalEvent.values()) {
      copy.put(event, counts[event.ordinal()]);
    }
    return copy;
  }
}
