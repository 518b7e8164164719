package io.qjfs.journal.protocol;

import java.util.Comparator;

/** Identifies one admission of a server as a voter: the writer's epoch and its sequence number. */
public record Admission(long epoch, long sequence) implements Comparable<Admission> {
  /** Precedes every admission. The state file of release 0.2.0 records none. */
  public static final Admission NONE = new Admission(0, 0);

  private static final Comparator<Admission> ORDER =
      Comparator.comparingLong(Admission::epoch).thenComparingLong(Admission::sequence);

  @Override
  public int compareTo(Admission other) {
    return ORDER.compare(this, other);
  }
}
