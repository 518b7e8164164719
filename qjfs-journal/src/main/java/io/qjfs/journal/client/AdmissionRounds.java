package io.qjfs.journal.client;

import io.qjfs.journal.protocol.Admission;
import io.qjfs.journal.protocol.Membership;
import io.qjfs.journal.protocol.Message;
import io.qjfs.journal.protocol.Supersessions;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Set;

/**
 * Admits recovering servers. Each admission is first stored on the others. That confirms the epoch,
 * because the server may have forgotten a higher promise, and it ends the vote of a replaced disk.
 */
final class AdmissionRounds {
  /** The state of one open stream. */
  private static final class Member {
    boolean isVoter;
    long sentSequence;
    long storedSequence;
    long votedSequence;
    long admissionSequence;
    long admissionTxid;
    boolean isAdmissionPending;
  }

  private final WriterLog log;
  private final Quorums quorums;
  private Set<ServerLink> claimMembers;
  private final Map<ServerLink, Member> members = new LinkedHashMap<>();
  private Supersessions supersessions;
  private long lastSequence;
  private boolean isClaimMemberLost;

  AdmissionRounds(
      WriterLog log, Quorums quorums, Set<ServerLink> claimMembers, Supersessions supersessions) {
    this.log = log;
    this.quorums = quorums;
    this.claimMembers = claimMembers;
    this.supersessions = supersessions;
  }

  Supersessions getSupersessions() {
    return supersessions;
  }

  void addIncarnation(long incarnation) {
    supersessions = supersessions.withIncarnation(incarnation);
  }

  void handleSynced(ServerLink link, boolean isVoter) {
    Member member = members.get(link);
    if (member != null && member.isVoter == isVoter) {
      return;
    }
    if (member == null) {
      member = new Member();
      members.put(link, member);
    }
    member.isVoter = isVoter;
    // What a server has stored while it was recovering counts only once it repeats that as a voter.
    member.sentSequence = 0;
    if (!isVoter) {
      member.admissionSequence = ++lastSequence;
      // The last assigned txid covers everything that the server may have acknowledged and lost.
      member.admissionTxid = log.getLastTxid();
      member.isAdmissionPending = true;
      supersessions =
          supersessions.withAdmission(link.serverId, new Admission(log.getEpoch(), lastSequence));
    }
    members.forEach(this::sendAdmissions);
  }

  /** Sends {@code membership} to every stream, and returns the sequence of that request. */
  long storeMembership(Membership membership) {
    supersessions = supersessions.withMembership(membership);
    lastSequence++;
    members.forEach(this::sendAdmissions);
    return lastSequence;
  }

  boolean hasStoredAsVoter(ServerLink link, long sequence) {
    Member member = members.get(link);
    return member != null && member.votedSequence >= sequence;
  }

  /** After changes of the members, the claim's quorum need not intersect a majority. */
  void forgetClaimQuorum() {
    claimMembers = Set.of();
  }

  private void sendAdmissions(ServerLink link, Member member) {
    if (member.sentSequence < lastSequence) {
      member.sentSequence = lastSequence;
      link.connection.send(
          new Message.StoreAdmissions(log.getEpoch(), lastSequence, supersessions));
    }
  }

  void handleStored(ServerLink link, Message.AdmissionsStored stored) {
    Member member = Objects.requireNonNull(members.get(link));
    member.storedSequence = stored.sequence();
    if (stored.voter()) {
      member.votedSequence = stored.sequence();
    }
    members.forEach(this::admitIfStored);
  }

  private void admitIfStored(ServerLink link, Member member) {
    long sequence = member.admissionSequence;
    if (member.isAdmissionPending
        && member.storedSequence >= sequence
        && isStoredOnQuorum(link, sequence)) {
      member.isAdmissionPending = false;
      link.connection.send(new Message.Admit(log.getEpoch(), member.admissionTxid));
    }
  }

  private boolean isStoredOnQuorum(ServerLink link, long sequence) {
    long voterCount =
        members.keySet().stream()
            .filter(other -> other.isMember() && hasStoredAsVoter(other, sequence))
            .count();
    return voterCount >= quorums.getMajority()
        || (claimMembers.contains(link)
            && claimMembers.stream().allMatch(other -> hasStored(other, sequence)));
  }

  private boolean hasStored(ServerLink link, long sequence) {
    Member member = members.get(link);
    return member != null && member.storedSequence >= sequence;
  }

  void handleLinkClosed(ServerLink link) {
    members.remove(link);
    isClaimMemberLost |= claimMembers.contains(link);
  }

  /**
   * Returns whether the open streams can form no majority of voters. A new connection may lead to
   * another disk, so it cannot stand in for a member of the claim.
   */
  boolean isBlocked() {
    long admittedCount =
        members.values().stream()
            .filter(member -> member.isVoter || !member.isAdmissionPending)
            .count();
    return isClaimMemberLost && admittedCount < quorums.getMajority();
  }
}
