package io.qjfs.journal.protocol;

import java.util.List;

/** The journal protocol. docs/internals/journal-protocol.md describes the exchanges. */
public sealed interface Message {

  /** A request that is valid only on the connection that holds {@code epoch}. */
  sealed interface WriterRequest extends Message {
    long epoch();
  }

  /** A server's message to the candidate or writer of {@code epoch}. */
  sealed interface WriterReply extends Message {
    long epoch();
  }

  /**
   * First message of a client.
   *
   * @param serverId the server that it expects to reach
   * @param isIdAgreed whether a majority of the servers has answered with the client's journal ID
   * @param leaseTimeoutNanos the timeout from which the client derives its heartbeat period
   */
  record Hello(
      String clusterId,
      String serverId,
      String clientId,
      JournalIdentity identity,
      boolean isIdAgreed,
      long leaseTimeoutNanos)
      implements Message {}

  /**
   * A server's first message, with its highest protocol version, or the client's answer, with the
   * version that both use from then on. Without it they use {@link MessageCodec#MIN_VERSION}.
   */
  record Version(int version) implements Message {}

  /** A server's answer to {@link Hello}, or a client's notice that it now has a journal ID. */
  record Identity(JournalIdentity identity) implements Message {}

  /**
   * A client's heartbeat, and its question whether a claim would succeed.
   *
   * @param incarnation that of the client's state, to which {@code purgeTxid} refers
   */
  record Probe(
      long probeId,
      boolean eligible,
      long appliedTxid,
      boolean hasRetriedCalls,
      long purgeTxid,
      long incarnation)
      implements Message {}

  /**
   * Answers a {@link Probe}; also pushed when the lease ends or the eligible standbys change.
   *
   * @param probeId the latest probe received on this connection
   * @param holderSilenceNanos time since the last message of the current or last lease holder
   */
  record Status(
      long probeId, long holderSilenceNanos, JournalServerStatus server, boolean isDiskFull)
      implements Message {}

  /** Names the member list by which the client counts the copies that permit its purges. */
  record KnownMembership(MembershipVersion version) implements Message {}

  /** Asks for a promise. */
  record NewEpoch(long epoch) implements Message {}

  /** The promise and the whole log described by {@code server} are synced. */
  record Promise(long epoch, JournalServerStatus server, EpochHistory history)
      implements WriterReply {}

  /** Refuses a {@link NewEpoch} or an {@link OpenStream}. */
  record Rejected(long epoch) implements WriterReply {}

  /** Asks whether this connection still holds the epoch, and announces the commit txid. */
  record Confirm(long epoch, long round, long commitTxid) implements WriterRequest {}

  /** Answers a {@link Confirm} from memory. */
  record Confirmed(long epoch, long round, boolean voter) implements WriterReply {}

  /**
   * Opens the stream of a writer that has won {@code epoch}. Answered by {@link Synced}.
   *
   * @param purgedTxid the highest purge point that the writer's checkpoints cover
   * @param supersessions those of the claim quorum, and the writer's own admissions
   * @param requiresNonce a majority has the writer's upgrade nonce, and any other log is set aside
   */
  record OpenStream(
      long epoch,
      EpochHistory history,
      long purgedTxid,
      Supersessions supersessions,
      boolean requiresNonce)
      implements Message {}

  /** Appends the next batch, and announces the commit txid. */
  record Append(long epoch, long commitTxid, Batch batch) implements WriterRequest {}

  /** The server's log equals the writer's through {@code syncedTxid} and is durable. */
  record Synced(long epoch, long syncedTxid, long purgedTxid, boolean voter)
      implements WriterReply {}

  /**
   * Asks the server to persist the writer's admissions and member list; {@code sequence} numbers
   * them.
   */
  record StoreAdmissions(long epoch, long sequence, Supersessions supersessions)
      implements WriterRequest {}

  /**
   * Answers {@link StoreAdmissions} after the sync. Like {@link Confirmed}, it confirms the epoch.
   */
  record AdmissionsStored(long epoch, long sequence, boolean voter) implements WriterReply {}

  /** Lets a recovering server vote once it has synced the writer's log through {@code txid}. */
  record Admit(long epoch, long txid) implements WriterRequest {}

  /** Moves the server's purge point, because the batches that it needs are purged on a peer. */
  record SkipTo(long epoch, LogPosition purgePoint) implements WriterRequest {}

  /** Reads batches, committed or not, that the writer forwards to another server. */
  record Fetch(long epoch, long afterTxid) implements WriterRequest {}

  /** Answers a {@link Fetch}; empty if the batches are purged or damaged. */
  record Fetched(long epoch, long afterTxid, List<Batch> batches) implements WriterReply {}

  /** The server needs the batches after {@code afterTxid} to replace a damaged segment. */
  record RepairNeeded(long epoch, long afterTxid) implements WriterReply {}

  /** Answers {@link RepairNeeded}. */
  record Repair(long epoch, List<Batch> batches) implements WriterRequest {}

  /** Ends the stream and reserves the lease for {@code successorId}. */
  record Release(long epoch, long commitTxid, String successorId) implements WriterRequest {}

  /** Lets the server push a bounded run of {@link Edits}, once it has committed batches. */
  record Tail(LogPosition state) implements Message {}

  /** Answers a {@link Tail} from a state that is no prefix of the committed log. */
  record RolledBack(Rollback rollback) implements Message {}

  /**
   * Committed batches after {@code afterTxid}; empty if they are purged or damaged.
   *
   * @param continued whether another message follows for the same {@link Tail} request
   */
  record Edits(long afterTxid, long commitTxid, boolean continued, List<Batch> batches)
      implements Message {}

  /** Replaces the sender's report. {@code sentNanos} is on the sender's clock. */
  record Publish(long sentNanos, PeerReport report) implements Message {}

  /**
   * Answers a {@link Publish} with the reports of all namespace servers that are not silent. Sent
   * again when the preference in one changes.
   */
  record Published(long sentNanos, long commitTxid, List<PeerReport> reports) implements Message {}
}
