package io.qjfs.journal;

import io.qjfs.journal.protocol.LogPosition;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * A namespace server's access to the quorum journal. It tails as a standby, claims an epoch by
 * itself when the lease is free, and writes as the active.
 *
 * <p>Not thread-safe: every method must be called on the client's executor. The {@link
 * JournalListener} runs on that executor too, possibly inside one of these methods, and must not
 * call the client except through the executor.
 *
 * <p>A batch is atomic: commit, truncation and tailing never split it.
 */
public interface JournalClient {
  /**
   * Starts tailing after {@code applied}, which must be the end of a batch or the position at which
   * the journal was formatted. May be called again after a checkpoint load; an active steps down
   * first.
   */
  void start(LogPosition applied);

  /**
   * Appends one batch. Ignored unless this client is active in {@code epoch} and is not draining
   * for a handover; {@link JournalListener#onStepDown} then reports the batch as not sent. The
   * caller bounds the uncommitted bytes.
   *
   * @param firstTxid the previous batch's last txid plus 1
   * @param editCount number of txids that the batch occupies, at least 1
   * @param payload 1 to {@code Batch.MAX_PAYLOAD_BYTES} remaining bytes, copied before the call
   *     returns
   */
  void append(long epoch, long firstTxid, int editCount, ByteBuffer payload);

  /**
   * Requests a confirm round that is sent after this call. Request sequences increase; one round
   * serves all waiting requests. Ignored unless this client is active in {@code epoch}.
   */
  void confirm(long epoch, long requestSequence);

  /**
   * Asks, on a standby, when the applied edits include every commit that precedes this call.
   * Request sequences increase, and {@link JournalListener#onStandbyConfirm} answers each one.
   */
  void confirmStandby(long requestSequence);

  /** Reports that tailed edits are applied through {@code txid}. Tailing pauses without it. */
  void reportApplied(long txid);

  /**
   * Reports that the request path is alive. Call it about every 100 ms in every role. After {@link
   * JournalOptions#progressTimeout} without it an active steps down and a standby does not claim.
   */
  void reportProgress();

  /** Allows or forbids claims; initially forbidden. Cancels a takeover, but deposes no active. */
  void setEligible(boolean eligible);

  /**
   * Stops sending appends, waits until those already sent are committed, steps down and passes the
   * lease to a standby.
   *
   * @param successorId the standby, or null for the most caught-up one
   * @return false, with no effect, if this client is not active or no such standby is eligible
   */
  boolean handOver(@Nullable String successorId);

  /** Sends this server's {@code PeerReport}. Call it several times per second in every role. */
  void publishReport(boolean isPreferred, List<Long> values);

  /** Returns the current view. Its lag is as precise as the interval between calls. */
  PeerView samplePeerView();

  /** Reports, on the active, that a client call has arrived since the last report. */
  void reportClientContact();

  /** Reports, on a standby, that a call has returned to it after failing at the active. */
  void reportRetriedCalls();

  /**
   * Lets journal servers delete segments that end at or before {@code txid}, which need not end a
   * batch. Valid in any role. The caller has confirmed the checkpoint copies and subtracted the
   * edits to retain.
   */
  void purge(long txid);

  /** Does nothing unless the members are still those whose checkpoint copies were counted. */
  default void purge(long txid, List<String> memberIds) {
    if (getStatus().getMembership().memberIds().equals(memberIds)) {
      purge(txid);
    }
  }

  /** Sets the configured journal servers, to which this client connects. No member changes. */
  void setServerIds(List<String> serverIds);

  /** Lets this client, as an active, journal the member list. Every server must support that. */
  void enableMemberChanges();

  /**
   * Takes the next step of {@code change} on the active. Repeat the call until it returns null,
   * after a failover on the new active.
   *
   * @param checkpoint must cover the purged edits, on a majority of the resulting members
   * @return what the change waits for, or null once it is committed
   */
  @Nullable String changeMembers(MemberChange change, StoredCheckpoint checkpoint);

  /**
   * Operator override: lets the next claim succeed on journal servers that are recovering or have
   * lost data. It adopts their best log and starts an incarnation. Acknowledged edits may be lost.
   * An interrupted claim is repeated, unless another has succeeded or the best log is gone.
   *
   * @param excludedIds journal servers that the claim may omit while they are unreachable; it needs
   *     the promises of all others, and of a majority
   * @param checkpointTxid the txid of a checkpoint of the local state that has f + 1 copies, or -1;
   *     needed if that state is ahead of every log
   * @return false, with no effect, if a claim quorum exists or the claim could not succeed
   */
  boolean forceClaim(Set<String> excludedIds, long checkpointTxid);

  /** Reports that IDs of {@code incarnation} are in use, so that a new one starts above it. */
  void reportUsedIncarnation(long incarnation);

  /** Makes this client, as an active, claim again in a higher incarnation than {@code epoch}'s. */
  void endIncarnation(long epoch);

  /** Returns an immutable snapshot of this client's state and its view of the journal servers. */
  JournalStatus getStatus();
}
