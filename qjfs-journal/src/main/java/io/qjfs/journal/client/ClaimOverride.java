package io.qjfs.journal.client;

import io.qjfs.common.Majority;
import io.qjfs.journal.JournalStatus;
import io.qjfs.journal.protocol.JournalServerStatus;
import io.qjfs.journal.protocol.LogPosition;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * The operator's permission to claim without a claim quorum. After a loss of contact it only
 * repeats its own claim, so that it cannot apply to a later failure.
 */
final class ClaimOverride {
  private final Set<String> excludedIds;
  private final long checkpointTxid;
  private final Set<Long> claimedEpochs = new HashSet<>();
  private LogPosition requiredLogEnd = LogPosition.ORIGIN;
  private boolean isInterrupted;

  /**
   * Creates a permission for one forced claim.
   *
   * @param excludedIds the servers that the claim may omit while they are unreachable
   * @param checkpointTxid the txid of a checkpoint of the local state that has f + 1 copies
   */
  ClaimOverride(Set<String> excludedIds, long checkpointTxid) {
    this.excludedIds = excludedIds;
    this.checkpointTxid = checkpointTxid;
  }

  boolean isCheckpointed(LogPosition state) {
    return state.txid() == checkpointTxid;
  }

  /** Records that {@code servers} are asked to promise {@code epoch}. */
  void recordClaim(long epoch, List<JournalServerStatus> servers) {
    claimedEpochs.add(epoch);
    for (JournalServerStatus server : servers) {
      if (server.getLogEnd().isAheadOf(requiredLogEnd)) {
        requiredLogEnd = server.getLogEnd();
      }
    }
  }

  /** Records a loss of contact, and returns whether there is a claim to repeat. */
  boolean recordInterruption() {
    isInterrupted = true;
    return !claimedEpochs.isEmpty();
  }

  /**
   * Returns whether {@code members} include every server that may hold the best log. A slow server
   * looks like a stopped one, so only the operator can waive it.
   */
  boolean permitsClaim(
      Map<ServerLink, JournalServerStatus> members,
      List<JournalStatus.Server> servers,
      LogPosition state) {
    Set<String> memberIds =
        members.keySet().stream().map(link -> link.serverId).collect(Collectors.toSet());
    for (JournalStatus.Server server : servers) {
      boolean isWaived = server.status() == null && excludedIds.contains(server.id());
      if (!isWaived && !memberIds.contains(server.id())) {
        return false;
      }
    }
    if (isInterrupted
        && !isRepetition(members.values(), Majority.computeSize(servers.size()), state)) {
      return false;
    }
    // Continuing from the local state purges the logs, so that state must be durable first.
    return isCheckpointed(state) || reachesPosition(members.values(), state);
  }

  /**
   * Returns whether no other claim has succeeded since this override's own, and a repetition loses
   * no more edits than that one.
   */
  private boolean isRepetition(
      Collection<JournalServerStatus> members, int majority, LogPosition state) {
    long promiseCount =
        members.stream().filter(member -> claimedEpochs.contains(member.promisedEpoch())).count();
    return promiseCount >= majority
        && (!requiredLogEnd.isAheadOf(state) || reachesPosition(members, requiredLogEnd));
  }

  private static boolean reachesPosition(
      Collection<JournalServerStatus> members, LogPosition position) {
    return members.stream().anyMatch(member -> !position.isAheadOf(member.getLogEnd()));
  }
}
