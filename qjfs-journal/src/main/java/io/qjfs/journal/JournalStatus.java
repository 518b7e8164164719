package io.qjfs.journal;

import com.fasterxml.jackson.annotation.JsonIgnore;
import io.qjfs.common.Epochs;
import io.qjfs.common.JournalId;
import io.qjfs.journal.protocol.JournalServerStatus;
import io.qjfs.journal.protocol.LogPosition;
import io.qjfs.journal.protocol.Membership;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Snapshot of a {@link JournalClient}.
 *
 * @param journalId the journal that the client uses
 * @param role what the client is doing
 * @param epoch the epoch that it writes, or else the highest promised epoch that it has seen
 * @param commitTxid highest txid known to be committed
 * @param appliedTxid highest txid applied here; the lag is {@code commitTxid - appliedTxid}
 * @param appliedEpoch epoch of the last edit that was received or written here
 * @param leaseHolderId namespace server that holds the lease on a majority, or null
 * @param claimObstacle what a claim would wait for if the lease were free, or null if nothing
 * @param servers the members of the journal, in configuration order
 * @param standbys other namespace servers that are ready to take over
 * @param lastTakeover phases of this client's most recent successful claim, or null
 * @param eventCounts occurrences of each {@link JournalEvent} since the process started
 * @param otherServers the configured journal servers that are no members
 */
public record JournalStatus(
    JournalId journalId,
    Role role,
    long epoch,
    long commitTxid,
    long appliedTxid,
    long appliedEpoch,
    @Nullable String leaseHolderId,
    @Nullable String claimObstacle,
    List<Server> servers,
    List<JournalServerStatus.Standby> standbys,
    @Nullable Takeover lastTakeover,
    Map<JournalEvent, Long> eventCounts,
    List<Server> otherServers) {

  /** The status of release 0.3.0 has no other servers. */
  public JournalStatus {
    otherServers = Objects.requireNonNullElse(otherServers, List.of());
  }

  /** Returns the members, without their version. */
  @JsonIgnore
  public Membership getMembership() {
    return Membership.createConfigured(servers.stream().map(Server::id).toList());
  }

  public boolean containsOtherServer(String serverId) {
    return otherServers.stream().anyMatch(server -> server.id().equals(serverId));
  }

  @JsonIgnore
  public LogPosition getAppliedPosition() {
    return new LogPosition(appliedEpoch, appliedTxid);
  }

  /** Returns whether {@code serverId} is a member of the journal. */
  public boolean containsServer(String serverId) {
    return servers.stream().anyMatch(server -> server.id().equals(serverId));
  }

  /** Returns whether a majority of voters has promised the incarnation of the applied edits. */
  @JsonIgnore
  public boolean isIncarnationCurrent() {
    long incarnation = Epochs.getIncarnation(appliedEpoch);
    long voterCount =
        servers.stream()
            .map(Server::status)
            .filter(
                status ->
                    status != null
                        && status.voter()
                        && Epochs.getIncarnation(status.promisedEpoch()) == incarnation)
            .count();
    return voterCount >= getMembership().getMajority();
  }

  /** Roles in the order of a takeover. */
  public enum Role {
    STANDBY,
    CANDIDATE,
    RECOVERING,
    ACTIVE
  }

  /**
   * A journal server and its latest report.
   *
   * @param status null while the server is unreachable or refuses this client
   * @param refusal how the server's journal ID or member list differs from this client's, or null
   */
  public record Server(String id, @Nullable JournalServerStatus status, @Nullable String refusal) {}

  /**
   * Durations of the phases of one takeover.
   *
   * @param epoch the claimed epoch
   * @param detectionMicros from the previous holder's last message to a journal server until the
   *     claim started
   * @param claimMicros probe, promise and confirm rounds
   * @param recoveryMicros until the epoch-start record was committed
   * @param replayMicros until the last recovered edit was delivered to the listener
   * @param replayedEditCount edits that were not yet applied when the claim started
   */
  public record Takeover(
      long epoch,
      long detectionMicros,
      long claimMicros,
      long recoveryMicros,
      long replayMicros,
      long replayedEditCount) {}
}
