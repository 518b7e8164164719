package io.qjfs.journal;

import io.qjfs.journal.protocol.JournalServerStatus;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;

/**
 * An incarnation and the earlier ones that it supersedes. Epochs order logs only within one
 * lineage: a forced claim that is unaware of an earlier one may draw a lower incarnation.
 *
 * @param upgradeNonce that of every log in the lineage, or 0 if a log may have any
 */
public record Lineage(long incarnation, Set<Long> knownIncarnations, long upgradeNonce) {
  /** Explains why no log can be adopted from servers of several lineages. */
  public static final String CONFLICT_DESCRIPTION =
      "the journal servers hold logs of forced claims that are unaware of each other; start all"
          + " journal servers, or stop those with the abandoned log and force a claim that excludes"
          + " them";

  /** Returns the lineages of those logs that no other log supersedes, highest first. */
  public static List<Lineage> findLineages(Collection<JournalServerStatus> servers) {
    return findLineages(servers, 0);
  }

  /** Ignores the logs that lack {@code upgradeNonce}, unless it is 0. */
  public static List<Lineage> findLineages(
      Collection<JournalServerStatus> servers, long upgradeNonce) {
    NavigableMap<Long, Set<Long>> knownByIncarnation = new TreeMap<>();
    for (JournalServerStatus server : servers) {
      if (!matchesNonce(server, upgradeNonce)) {
        continue;
      }
      knownByIncarnation
          .computeIfAbsent(server.getLogEnd().getIncarnation(), _ -> new HashSet<>())
          .addAll(server.supersessions().incarnations());
    }
    List<Lineage> lineages = new ArrayList<>();
    knownByIncarnation
        .descendingMap()
        .forEach(
            (incarnation, known) -> {
              if (lineages.stream().noneMatch(higher -> higher.includesIncarnation(incarnation))) {
                lineages.add(new Lineage(incarnation, known, upgradeNonce));
              }
            });
    return lineages;
  }

  public boolean includesLog(JournalServerStatus server) {
    return matchesNonce(server, upgradeNonce)
        && includesIncarnation(server.getLogEnd().getIncarnation());
  }

  private static boolean matchesNonce(JournalServerStatus server, long upgradeNonce) {
    return upgradeNonce == 0 || server.supersessions().upgradeNonce() == upgradeNonce;
  }

  public boolean includesIncarnation(long other) {
    return other == 0
        || other == incarnation
        || (other < incarnation && knownIncarnations.contains(other));
  }
}
