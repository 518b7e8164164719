package io.qjfs.journal.protocol;

import java.util.Comparator;

/** Orders member lists: the epoch of the writer that issued one, and its number in that epoch. */
public record MembershipVersion(long epoch, long sequence)
    implements Comparable<MembershipVersion> {
  /** That of a list which no writer has issued. */
  public static final MembershipVersion NONE = new MembershipVersion(0, 0);

  private static final Comparator<MembershipVersion> ORDER =
      Comparator.comparingLong(MembershipVersion::epoch)
          .thenComparingLong(MembershipVersion::sequence);

  @Override
  public int compareTo(MembershipVersion other) {
    return ORDER.compare(this, other);
  }

  public boolean isNewerThan(MembershipVersion other) {
    return compareTo(other) > 0;
  }
}
