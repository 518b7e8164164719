package io.qjfs.journal.protocol;

/** Identifies a record and, by log matching, the whole log up to it. Ordered by epoch first. */
public record LogPosition(long epoch, long txid) implements Comparable<LogPosition> {
  @Override
  public int compareTo(LogPosition other) {
    return epoch != other.epoch ? Long.compare(epoch, other.epoch) : Long.compare(txid, other.txid);
  }
}
