package io.qjfs.journal.client;

import io.qjfs.journal.Lineage;
import io.qjfs.journal.protocol.Admission;
import io.qjfs.journal.protocol.JournalServerStatus;
import io.qjfs.journal.protocol.Membership;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.Supplier;

/** The sets of journal servers that may decide. A majority is one of all current members. */
record Quorums(Supplier<Membership> membership) {
  int getMemberCount() {
    return membership.get().memberIds().size();
  }

  int getMajority() {
    return membership.get().getMajority();
  }

  /** Returns the fewest members without which the others are no majority. */
  int getBlockingCount() {
    return getMemberCount() - getMajority() + 1;
  }

  /** Returns the statuses, without the vote of a disk that another member knows to be replaced. */
  static List<JournalServerStatus> revokeReplacedVotes(
      Map<ServerLink, JournalServerStatus> members) {
    List<JournalServerStatus> statuses = new ArrayList<>();
    members.forEach(
        (link, status) -> {
          Admission own = status.supersessions().getAdmission(link.serverId);
          boolean isReplaced =
              members.values().stream()
                  .anyMatch(
                      other ->
                          other.supersessions().getAdmission(link.serverId).compareTo(own) > 0);
          statuses.add(isReplaced ? status.withoutVote() : status);
        });
    return statuses;
  }

  boolean hasVoterMajority(List<JournalServerStatus> members) {
    int voterCount = 0;
    for (JournalServerStatus member : members) {
      voterCount += member.voter() ? 1 : 0;
    }
    return voterCount >= getMajority();
  }

  boolean isClaimQuorum(List<JournalServerStatus> members) {
    return findClaimLineage(members).isPresent();
  }

  /** Returns the lineage for which {@code members} are a claim quorum, if there is exactly one. */
  Optional<Lineage> findClaimLineage(List<JournalServerStatus> members) {
    OptionalLong nonce = findUpgradeNonce(members);
    if (nonce.isEmpty()) {
      return Optional.empty();
    }
    List<Lineage> lineages =
        Lineage.findLineages(members, nonce.getAsLong()).stream()
            .filter(lineage -> isClaimQuorumFor(lineage, members))
            .toList();
    return lineages.size() == 1 ? Optional.of(lineages.getFirst()) : Optional.empty();
  }

  /**
   * Returns the lineage of a claim quorum or else, for a forced claim, that of a whole majority.
   */
  Optional<Lineage> findCurrentLineage(List<JournalServerStatus> servers) {
    List<Lineage> lineages = Lineage.findLineages(servers, findUpgradeNonce(servers).orElse(0));
    return lineages.size() == 1 && servers.size() >= getMajority()
        ? Optional.of(lineages.getFirst())
        : findClaimLineage(servers);
  }

  /**
   * A claim quorum is a majority of voters, or all servers if at most a minority has lost data. No
   * smaller set with recovering servers suffices: the absent server may hold the only copy. A
   * server with the log of another lineage counts as having lost data.
   */
  private boolean isClaimQuorumFor(Lineage lineage, List<JournalServerStatus> members) {
    List<JournalServerStatus> intact =
        members.stream()
            .filter(member -> lineage.includesLog(member) && !member.dataLost())
            .toList();
    return hasVoterMajority(intact)
        || (members.size() == getMemberCount() && intact.size() >= getMajority());
  }

  /**
   * Returns the upgrade nonce that a log of this journal must have: that of a majority. Returns 0
   * if no majority has one, and nothing if that depends on the absent servers.
   */
  OptionalLong findUpgradeNonce(List<JournalServerStatus> servers) {
    Map<Long, Integer> serverCounts = new HashMap<>();
    for (JournalServerStatus server : servers) {
      // Such a server is the permitted bad disk, so one without the nonce has only missed the
      // upgrade.
      if (server.dataLost() && servers.size() == getMemberCount()) {
        continue;
      }
      long nonce = server.supersessions().upgradeNonce();
      if (serverCounts.merge(nonce, 1, Integer::sum) >= getMajority()) {
        return OptionalLong.of(nonce);
      }
    }
    return servers.size() == getMemberCount() ? OptionalLong.of(0) : OptionalLong.empty();
  }

  boolean hasLostMajority(List<JournalServerStatus> members) {
    return members.stream().filter(JournalServerStatus::dataLost).count() >= getBlockingCount();
  }

  /**
   * Returns the highest value that a majority has reached; sorts {@code values}, one per server.
   */
  long findMajorityValue(long[] values) {
    Arrays.sort(values);
    return values[getMemberCount() - getMajority()];
  }
}
