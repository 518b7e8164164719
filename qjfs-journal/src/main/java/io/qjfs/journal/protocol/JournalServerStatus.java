package io.qjfs.journal.protocol;

import com.fasterxml.jackson.annotation.JsonIgnore;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * State of one journal server, as it reports it.
 *
 * @param voter false while the server is recovering
 * @param dataLost the disk was found empty or behind the durability record, and the server is not
 *     yet admitted
 * @param promisedEpoch highest epoch that the server has accepted
 * @param lastLogEpoch epoch of the record at {@code syncedTxid}
 * @param syncedTxid end of the durable log
 * @param commitTxid end of the log prefix that the server knows to be committed
 * @param purgedTxid the log starts after this txid
 * @param segmentCount number of segment files
 * @param damagedSegmentCount segments that failed verification and are not yet fetched again
 * @param syncLatencyMicros moving average of the duration of a group write and its sync
 * @param leaseHolderId namespace server that holds the lease, or null if the lease is free
 * @param standbys connected namespace servers that are ready to take over
 * @param supersessions the incarnations and admissions that the server has stored
 */
public record JournalServerStatus(
    boolean voter,
    boolean dataLost,
    long promisedEpoch,
    long lastLogEpoch,
    long syncedTxid,
    long commitTxid,
    long purgedTxid,
    int segmentCount,
    int damagedSegmentCount,
    long syncLatencyMicros,
    @Nullable String leaseHolderId,
    List<Standby> standbys,
    Supersessions supersessions) {

  public JournalServerStatus withSupersessions(Supersessions newSupersessions) {
    return copyWith(voter, newSupersessions);
  }

  public JournalServerStatus withoutVote() {
    return copyWith(false, supersessions);
  }

  private JournalServerStatus copyWith(boolean isVoter, Supersessions newSupersessions) {
    return new JournalServerStatus(
        isVoter,
        dataLost,
        promisedEpoch,
        lastLogEpoch,
        syncedTxid,
        commitTxid,
        purgedTxid,
        segmentCount,
        damagedSegmentCount,
        syncLatencyMicros,
        leaseHolderId,
        standbys,
        newSupersessions);
  }

  @JsonIgnore
  public LogPosition getLogEnd() {
    return new LogPosition(lastLogEpoch, syncedTxid);
  }

  /** An eligible standby, as described by its last heartbeat. */
  public record Standby(String id, long appliedTxid, boolean hasRetriedCalls) {}
}
