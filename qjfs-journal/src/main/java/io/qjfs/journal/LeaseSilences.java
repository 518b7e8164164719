package io.qjfs.journal;

import java.util.Collections;
import java.util.Map;
import java.util.TreeMap;

/**
 * Histograms of the silences that did not end a lease: counts by duration in milliseconds.
 *
 * @param holderCounts times between two messages of the lease holder
 * @param machineCounts for each of those, the longest time without a TCP acknowledgement
 */
public record LeaseSilences(Map<Long, Long> holderCounts, Map<Long, Long> machineCounts) {
  public static final LeaseSilences NONE = new LeaseSilences(Map.of(), Map.of());

  public LeaseSilences {
    holderCounts = Collections.unmodifiableMap(new TreeMap<>(holderCounts));
    machineCounts = Collections.unmodifiableMap(new TreeMap<>(machineCounts));
  }

  /** Returns the longest duration in {@code counts}, or 0. */
  public static long getMaxMillis(Map<Long, Long> counts) {
    return counts.isEmpty() ? 0 : Collections.max(counts.keySet());
  }

  /** Returns a copy with one more silence. */
  public LeaseSilences addSilence(long holderMillis, long machineMillis) {
    return new LeaseSilences(
        addCounts(holderCounts, Map.of(holderMillis, 1L), 1),
        addCounts(machineCounts, Map.of(machineMillis, 1L), 1));
  }

  /** Returns the silences that were recorded after {@code earlier}. */
  public LeaseSilences subtractSilences(LeaseSilences earlier) {
    return new LeaseSilences(
        addCounts(holderCounts, earlier.holderCounts, -1),
        addCounts(machineCounts, earlier.machineCounts, -1));
  }

  private static Map<Long, Long> addCounts(
      Map<Long, Long> counts, Map<Long, Long> addends, int sign) {
    Map<Long, Long> sums = new TreeMap<>(counts);
    addends.forEach((millis, count) -> sums.merge(millis, sign * count, Long::sum));
    sums.values().removeIf(count -> count <= 0);
    return sums;
  }
}
