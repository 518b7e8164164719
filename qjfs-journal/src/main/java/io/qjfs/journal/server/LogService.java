package io.qjfs.journal.server;

import io.qjfs.common.Epochs;
import io.qjfs.journal.JournalCounters;
import io.qjfs.journal.JournalEvent;
import io.qjfs.journal.JournalMember;
import io.qjfs.journal.JournalOptions;
import io.qjfs.journal.LeaseEnd;
import io.qjfs.journal.io.Connection;
import io.qjfs.journal.io.TickClock;
import io.qjfs.journal.log.JournalLog;
import io.qjfs.journal.log.LogEnvironment;
import io.qjfs.journal.protocol.Batch;
import io.qjfs.journal.protocol.JournalIdentity;
import io.qjfs.journal.protocol.JournalServerStatus;
import io.qjfs.journal.protocol.LogPosition;
import io.qjfs.journal.protocol.Message;
import io.qjfs.journal.protocol.MessageCodec;
import io.qjfs.journal.protocol.PeerReport;
import io.qjfs.journal.protocol.Rollback;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Serves an open log to connected namespace servers: status, lease, epochs and tailing. */
final class LogService {
  private static final Logger LOG = LoggerFactory.getLogger(LogService.class);

  /** A connection is closed after this many confirm timeouts of silence. */
  private static final int IDLE_TIMEOUT_FACTOR = 60;

  /** Reading, encrypting and decrypting overlap across the messages for one request. */
  private static final int MESSAGES_PER_TAIL_REQUEST = 16;

  private final Map<Connection, Peer> peers = new LinkedHashMap<>();
  private final JournalLog log;
  private final VoterState voterState;
  private final IdentityGuard identityGuard;
  private final TickClock clock;
  private final JournalOptions options;
  private final JournalCounters counters;
  private final Lease lease;

  /** The only connection that may confirm the promised epoch or change the log. */
  private @Nullable WriterSession session;

  /** Streams that wait for background operations before they roll back the log. */
  private int deferredStreamCount;

  LogService(
      JournalMember member,
      JournalLog log,
      VoterState voterState,
      TickClock clock,
      LogEnvironment environment) {
    this.log = log;
    this.voterState = voterState;
    this.identityGuard = new IdentityGuard(member, log, environment.counters());
    this.clock = clock;
    this.options = environment.options();
    this.counters = environment.counters();
    this.lease = new Lease(clock, options, counters);
  }

  void addPeer(Connection connection, Message.Hello hello) {
    if (hello.isIdAgreed() && identityGuard.isInterruptedFirstStart(hello.identity())) {
      List.copyOf(peers.values()).forEach(this::closePeer);
      voterState.revokeVote();
      identityGuard.discardIdentity();
    }
    Peer peer = new Peer(connection, hello, clock.getNanos(), options.leaseTimeout().toNanos());
    if (peers.putIfAbsent(connection, peer) == null) {
      connection.send(new Message.Version(MessageCodec.VERSION));
      handleIdentity(peer, hello.identity());
    }
  }

  /** Answers also a refused client, so that it can report the reason. */
  private void handleIdentity(Peer peer, JournalIdentity client) {
    boolean accepted = identityGuard.acceptClient(peer.clientId, client);
    peer.connection.send(new Message.Identity(getIdentity()));
    if (accepted) {
      peer.journalId = client.journalId();
    } else {
      closePeer(peer);
    }
  }

  JournalIdentity getIdentity() {
    return identityGuard.getIdentity();
  }

  void handleMessage(Connection connection, Message message) {
    Peer peer = peers.get(connection);
    if (peer == null) {
      connection.close();
      return;
    }
    peer.lastMessageNanos = clock.getNanos();
    if (isWriter(peer)) {
      if (lease.getHolderId() != null) {
        counters.recordLeaseSilence(lease.getSilenceNanos());
      }
      lease.grantTo(peer.clientId, peer.leaseTimeoutNanos);
    }
    switch (message) {
      case Message.WriterRequest request -> handleWriterRequest(peer, request);
      case Message.Tail tail -> peer.pendingTail = tail;
      case Message.Publish publish -> handlePublish(peer, publish);
      case Message.Probe probe -> handleProbe(peer, probe);
      case Message.NewEpoch request -> handleNewEpoch(peer, request.epoch());
      case Message.OpenStream request -> handleOpenStream(peer, request);
      case Message.Identity notice -> handleIdentity(peer, notice.identity());
      case Message.Version(int version) -> handleVersion(peer, version);
      case Message.KnownMembership known -> peer.membershipVersion = known.version();
      default -> rejectMessage(peer, message);
    }
    pushEdits();
  }

  void handleMachineHeartbeat(String clientId) {
    for (Peer peer : peers.values()) {
      if (peer.clientId.equals(clientId)) {
        peer.lastMachineHeartbeatNanos = clock.getNanos();
        if (isWriter(peer)) {
          lease.recordMachineContact();
        }
      }
    }
  }

  private void handleVersion(Peer peer, int version) {
    boolean wasWaiting = !canReadStatus(peer);
    peer.protocolVersion = version;
    if (wasWaiting) {
      sendStatus(List.of(peer));
    }
  }

  /**
   * Release 0.3.0 knows no member list or full disk. Without a status, it does not use this server.
   */
  private boolean canReadStatus(Peer peer) {
    return peer.protocolVersion > MessageCodec.MIN_VERSION
        || (!log.getMembership().isJournaled() && log.getWriteError() == null);
  }

  private void handlePublish(Peer sender, Message.Publish publish) {
    boolean wasPreferred = sender.lastPublish != null && sender.lastPublish.report().isPreferred();
    sender.lastPublish = publish;
    List<PeerReport> reports = new ArrayList<>();
    for (Peer peer : peers.values()) {
      if (peer.lastPublish != null && !isSilent(peer)) {
        reports.add(peer.lastPublish.report());
      }
    }
    // The preference decides who claims, so the others must not wait for their next report.
    boolean isPushed = wasPreferred != publish.report().isPreferred();
    for (Peer peer : peers.values()) {
      if (peer.lastPublish != null && (peer.equals(sender) || isPushed)) {
        List<PeerReport> encodable =
            reports.stream().map(report -> report.restrictTo(peer.protocolVersion)).toList();
        peer.connection.send(
            new Message.Published(peer.lastPublish.sentNanos(), log.getCommitTxid(), encodable));
      }
    }
  }

  private boolean isSilent(Peer peer) {
    return clock.hasElapsed(peer.lastMessageNanos, peer.leaseTimeoutNanos);
  }

  private void handleProbe(Peer peer, Message.Probe probe) {
    boolean eligibilityChanged = probe.eligible() != peer.lastProbe.eligible();
    peer.lastProbe = probe;
    // The checkpoints of another incarnation do not cover this log.
    boolean coversLog = probe.incarnation() == log.getSyncedPosition().getIncarnation();
    // A rollback reuses segment names, so a purge's deletions must not overlap it.
    boolean isRollbackPending = Epochs.getIncarnation(log.getPromisedEpoch()) > probe.incarnation();
    // The servers that hold the checkpoints of an earlier list may have been removed.
    boolean hasOldList = log.getMembership().version().isNewerThan(peer.membershipVersion);
    if (coversLog && !isRollbackPending && !hasOldList && deferredStreamCount == 0) {
      log.purgeSegments(probe.purgeTxid());
    }
    sendStatus(eligibilityChanged ? peers.values() : List.of(peer));
  }

  private void handleNewEpoch(Peer peer, long epoch) {
    if (epoch <= log.getPromisedEpoch() || !lease.isAvailableTo(peer.clientId)) {
      rejectEpoch(peer, epoch);
      return;
    }
    startSession(
        peer,
        epoch,
        _ -> {
          voterState.recordDurability(log.getSyncedPosition());
          peer.connection.send(new Message.Promise(epoch, getStatus(), log.getHistory()));
        });
  }

  /** The sender has won its epoch, so it displaces a failed candidate that holds the lease here. */
  private void handleOpenStream(Peer peer, Message.OpenStream request) {
    if (request.epoch() < log.getPromisedEpoch()) {
      rejectEpoch(peer, request.epoch());
      return;
    }
    long logIncarnation = Epochs.getIncarnation(log.getHistory().entries().getLast().epoch());
    if (!peer.journalId.hasNonce()
        || request.supersessions().omitsIncarnation(logIncarnation, request.epoch())) {
      rejectMessage(peer, request);
      return;
    }
    if (identityGuard.bindToWriter(peer.journalId)) {
      // The others were accepted by a server without an ID, and must compare again.
      for (Peer other : List.copyOf(peers.values())) {
        if (!other.journalId.equals(peer.journalId)) {
          closePeer(other);
        } else {
          other.connection.send(new Message.Identity(getIdentity()));
        }
      }
    }
    startSession(peer, request.epoch(), started -> openStream(started, request));
  }

  private void openStream(WriterSession started, Message.OpenStream request) {
    if (!started.startsIncarnation() && !started.lacksRequiredNonce(request)) {
      started.openStream(request);
      return;
    }
    // A pending repair or deletion must not affect a new segment with the same name.
    deferredStreamCount++;
    log.runAfterMaintenance(
        () -> {
          deferredStreamCount--;
          if (started.equals(session)) {
            started.openStream(request);
            started.reportProgress();
          }
        });
  }

  private void rejectEpoch(Peer peer, long epoch) {
    counters.countEvent(JournalEvent.EPOCH_REJECTED);
    peer.connection.send(new Message.Rejected(epoch));
  }

  /**
   * Fences the previous writer, and runs {@code onPromised} once the promise and log are synced.
   */
  private void startSession(Peer peer, long epoch, Consumer<WriterSession> onPromised) {
    WriterSession previous = session;
    WriterSession started = new WriterSession(peer, epoch, log, voterState, clock, options);
    session = started;
    lease.grantTo(peer.clientId, peer.leaseTimeoutNanos);
    log.promiseEpoch(
        epoch,
        () -> {
          if (started.equals(session)) {
            onPromised.accept(started);
          }
        });
    if (previous != null && !previous.peer.equals(peer)) {
      counters.countEvent(JournalEvent.WRITER_REPLACED);
      closePeer(previous.peer);
    }
  }

  private void handleWriterRequest(Peer peer, Message.WriterRequest request) {
    if (session == null || !isWriter(peer) || !session.handleRequest(request)) {
      rejectMessage(peer, request);
    } else if (request instanceof Message.Release release) {
      session = null;
      lease.grantTo(release.successorId(), peer.leaseTimeoutNanos);
      recordLeaseEnd(peer, LeaseEnd.Reason.HANDOVER);
      sendStatus(peers.values());
    }
  }

  private void rejectMessage(Peer peer, Message message) {
    LOG.warn("Closing the connection of clientId={}: unexpected {}", peer.clientId, message);
    counters.countEvent(JournalEvent.PROTOCOL_VIOLATION);
    closePeer(peer);
  }

  /** Answers the tail requests for which committed batches exist. */
  private void pushEdits() {
    long commitTxid = log.getCommitTxid();
    for (Peer peer : peers.values()) {
      Message.Tail tail = peer.pendingTail;
      if (tail == null) {
        continue;
      }
      Rollback rollback = findRollback(tail.state());
      if (rollback != null) {
        peer.pendingTail = null;
        peer.connection.send(new Message.RolledBack(rollback));
      } else if (tail.state().txid() < commitTxid) {
        peer.pendingTail = null;
        sendEdits(peer.connection, tail.state().txid(), commitTxid, MESSAGES_PER_TAIL_REQUEST);
      }
    }
  }

  /** Returns null unless the committed log contradicts {@code state}. */
  private @Nullable Rollback findRollback(LogPosition state) {
    if (state.epoch() == log.getHistory().entries().getLast().epoch()
        && log.getCommitTxid() <= state.txid()) {
      return null;
    }
    long purgedTxid = log.getPurgedTxid();
    long commitTxid = log.getCommitTxid();
    var rollback =
        new Rollback(
            state, purgedTxid, commitTxid, log.getHistory().selectRange(purgedTxid, commitTxid));
    return rollback.dropsPosition(state) ? rollback : null;
  }

  private void sendEdits(Connection connection, long afterTxid, long limitTxid, int messageLimit) {
    log.readBatches(
        afterTxid,
        limitTxid,
        options.readBytes(),
        read -> {
          // After a rollback during the read, the range may hold uncommitted batches.
          List<Batch> batches = log.getCommitTxid() < limitTxid ? List.of() : read;
          long lastTxid = batches.isEmpty() ? limitTxid : batches.getLast().getLastTxid();
          // A message with a large batch counts as several.
          long sizeBytes = batches.stream().mapToLong(Batch::getSizeBytes).sum();
          int remainingCount = messageLimit - (int) Math.max(1, sizeBytes / options.readBytes());
          boolean continued = lastTxid < limitTxid && remainingCount > 0;
          long commitTxid = Math.min(limitTxid, log.getCommitTxid());
          connection.send(new Message.Edits(afterTxid, commitTxid, continued, batches));
          if (continued) {
            sendEdits(connection, lastTxid, limitTxid, remainingCount);
          }
        });
  }

  void handleSync() {
    if (session != null) {
      session.reportProgress();
    }
  }

  void handleTick() {
    if (lease.pollExpiry(session == null ? null : session.peer, peers.values())) {
      LOG.warn(
          "The lease has expired: holderId={}, silenceMillis={}, machineSilenceMillis={}",
          lease.getHolderId(),
          TimeUnit.NANOSECONDS.toMillis(lease.getSilenceNanos()),
          TimeUnit.NANOSECONDS.toMillis(lease.getMachineSilenceNanos()));
      counters.countEvent(JournalEvent.LEASE_EXPIRED);
      if (session != null) {
        recordLeaseEnd(session.peer, LeaseEnd.Reason.EXPIRED);
      }
      endLease();
    }
    long idleTimeoutNanos = IDLE_TIMEOUT_FACTOR * options.confirmTimeout().toNanos();
    for (Peer peer : List.copyOf(peers.values())) {
      if (clock.hasElapsed(peer.lastMessageNanos, idleTimeoutNanos)) {
        closePeer(peer);
      }
    }
    log.getRepairer().scrubSegments(clock.getNanos());
    if (session != null) {
      session.requestRepair();
    }
  }

  private void closePeer(Peer peer) {
    peer.connection.close();
    handleClose(peer.connection);
  }

  void handleClose(Connection connection) {
    Peer peer = peers.remove(connection);
    if (peer != null && isWriter(peer)) {
      session = null;
      if (lease.getHolderId() != null) {
        recordLeaseEnd(peer, LeaseEnd.Reason.CONNECTION_CLOSED);
      }
      endLease();
    }
  }

  void closeConnections() {
    session = null;
    peers.keySet().forEach(Connection::close);
    peers.clear();
  }

  private boolean isWriter(Peer peer) {
    return session != null && session.peer.equals(peer);
  }

  /** Ignores a failed candidate, which has written nothing. */
  private void recordLeaseEnd(Peer writer, LeaseEnd.Reason reason) {
    if (log.getSyncedPosition().epoch() == log.getPromisedEpoch()) {
      counters.recordLeaseEnd(new LeaseEnd(log.getPromisedEpoch(), writer.clientId, reason));
    }
  }

  private void endLease() {
    lease.release();
    sendStatus(peers.values());
  }

  private void sendStatus(Collection<Peer> recipients) {
    JournalServerStatus status = getStatus();
    boolean isDiskFull = log.getWriteError() != null;
    for (Peer peer : recipients) {
      if (canReadStatus(peer)) {

        peer.connection.send(
            new Message.Status(
                peer.lastProbe.probeId(), lease.getSilenceNanos(), status, isDiskFull));
      }
    }
  }

  JournalServerStatus getStatus() {
    List<JournalServerStatus.Standby> standbys = new ArrayList<>();
    for (Peer peer : peers.values()) {
      Message.Probe probe = peer.lastProbe;
      if (probe.eligible() && !isSilent(peer)) {
        standbys.add(
            new JournalServerStatus.Standby(
                peer.clientId, probe.appliedTxid(), probe.hasRetriedCalls()));
      }
    }
    return new JournalServerStatus(
        voterState.isVoter(),
        log.isDataLost(),
        log.getPromisedEpoch(),
        log.getSyncedPosition().epoch(),
        log.getSyncedPosition().txid(),
        log.getCommitTxid(),
        log.getPurgedTxid(),
        log.getSegmentCount(),
        log.getRepairer().getDamagedSegmentCount(),
        TimeUnit.NANOSECONDS.toMicros(log.getSyncLatencyNanos()),
        lease.getHolderId(),
        List.copyOf(standbys),
        log.getSupersessions());
  }
}
