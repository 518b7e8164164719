package io.qjfs.journal.protocol;

import io.qjfs.common.Epochs;

/** Identifies a record and, by log matching, the whole log up to it. Ordered by epoch first. */
public record LogPosition(long epoch, long txid) implements Comparable<LogPosition> {
  /** The end of an empty log. */
  public static final LogPosition ORIGIN = new LogPosition(0, 0);

  @Override
  public int compareTo(LogPosition other) {
    return epoch != other.epoch ? Long.compare(epoch, other.epoch) : Long.compare(txid, other.txid);
  }

  public long getIncarnation() {
    return Epochs.getIncarnation(epoch);
  }

  /**
   * Returns whether a state at this position is more recent than a log that ends at {@code end}.
   * The txids decide too, because the state's epoch is 0 if its checkpoint does not record one.
   */
  public boolean isAheadOf(LogPosition end) {
    return compareTo(end) > 0 || (getIncarnation() == end.getIncarnation() && txid > end.txid);
  }

  /** Compares epochs. A backup or an old checkpoint has the epoch 0 for any of incarnation 0. */
  public boolean matchesEpoch(long otherEpoch) {
    return epoch == otherEpoch
        || (Math.min(epoch, otherEpoch) == 0
            && getIncarnation() == Epochs.getIncarnation(otherEpoch));
  }
}
