package io.qjfs.journal.client;

import io.qjfs.journal.JournalStatus;
import io.qjfs.journal.protocol.JournalServerStatus;
import io.qjfs.journal.protocol.LogPosition;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * The operator's permission to claim without a claim quorum.
 *
 * @param excludedIds the servers that the claim may omit while they are unreachable
 * @param checkpointTxid the txid of a checkpoint of the local state that has f + 1 copies
 */
record ClaimOverride(Set<String> excludedIds, long checkpointTxid) {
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
    // Continuing from the local state purges the logs, so that state must be durable first.
    return state.txid() == checkpointTxid
        || members.values().stream().anyMatch(member -> !state.isAheadOf(member.getLogEnd()));
  }
}
