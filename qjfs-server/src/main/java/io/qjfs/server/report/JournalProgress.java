package io.qjfs.server.report;

import io.qjfs.journal.JournalEvent;
import io.qjfs.journal.protocol.JournalServerStatus;
import io.qjfs.journal.protocol.LogPosition;
import io.qjfs.server.status.JournalProcessStatus;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Decides whether a voter can replace another one, by comparing what it has stored with the other
 * servers' reports. It does not affect the vote. One thread updates it, and any thread reads it.
 */
public final class JournalProgress {
  /** A voter that needs longer to store an edit that others have committed is lagging. */
  static final Duration LAG_TIMEOUT = Duration.ofSeconds(3);

  /** The not-ready reason of a server that was removed, or has not yet been added. */
  static final String NO_MEMBER = "is no member of the journal";

  private volatile @Nullable String logNotReadyReason =
      "has not yet compared its log with the others";
  private volatile boolean hasSeenEnoughCopies;
  private volatile boolean hasUpgradeNonceOfPeers;
  private @Nullable LogPosition target;
  private long targetNanos;
  private boolean wasDisconnected;

  /** Returns whether the log keeps up with the journal. */
  public boolean isLogCurrent() {
    return logNotReadyReason == null;
  }

  /** Returns false if this disk may be from another format by release 0.1.0 or 0.2.0. */
  public boolean hasUpgradeNonceOfPeers() {
    return hasUpgradeNonceOfPeers;
  }

  /** Returns the predicate of a sentence that says why the server is not ready, or null. */
  public @Nullable String findNotReadyReason(Map<JournalEvent, Long> eventCounts) {
    boolean hasLostData =
        Stream.of(
                JournalEvent.STARTED_WITH_LOST_DATA,
                JournalEvent.STARTED_BEHIND_MARK,
                JournalEvent.FORMATTED_AFTER_FIRST_WRITER)
            .anyMatch(event -> eventCounts.getOrDefault(event, 0L) > 0);
    String notReadyReason = logNotReadyReason;
    return notReadyReason == null && hasLostData && !hasSeenEnoughCopies
        ? "has lost data, and the checkpoint copies are not yet restored"
        : notReadyReason;
  }

  /** {@code local} must have been read after {@code servers}, which are the members. */
  public void updateProgress(
      List<ServerReport<JournalProcessStatus>> servers, JournalProcessStatus local, long nowNanos) {
    JournalServerStatus log = local.journal();
    if (log == null) {
      // The checkpoints of a full disk must still count, or it could not be purged.
      hasUpgradeNonceOfPeers |= local.diskError() != null;
      return;
    }
    if (servers.stream().noneMatch(server -> server.id().equals(local.id()))) {
      target = null;
      logNotReadyReason = NO_MEMBER;
      return;
    }
    List<JournalServerStatus> peerLogs =
        ServerReport.getStatuses(servers).stream()
            .filter(peer -> !peer.id().equals(local.id()))
            .flatMap(peer -> Stream.ofNullable(peer.journal()))
            .toList();
    List<Long> peerNonces =
        peerLogs.stream()
            .map(peer -> peer.supersessions().upgradeNonce())
            .filter(nonce -> nonce != 0)
            .toList();
    hasUpgradeNonceOfPeers =
        peerNonces.isEmpty() || peerNonces.contains(log.supersessions().upgradeNonce());
    if (log.voter()
        && (local.process().holdsCheckpoint()
            || ClusterWarnings.findCopyShortage(servers).isEmpty())) {
      hasSeenEnoughCopies = true;
    }
    List<JournalServerStatus> writtenLogs =
        peerLogs.stream().filter(peer -> peer.leaseHolderId() != null).toList();
    // Unless the others form a majority with a writer, no edit is committed without this server.
    boolean areOthersWritten = writtenLogs.size() > servers.size() / 2;
    long unreachableCount =
        servers.stream()
            .filter(peer -> peer.status() == null && !peer.id().equals(local.id()))
            .count();
    boolean mayOthersBeWritten = writtenLogs.size() + unreachableCount > servers.size() / 2;
    boolean isDisconnected = mayOthersBeWritten && log.leaseHolderId() == null;
    if (!areOthersWritten && !isDisconnected) {
      target = null;
      logNotReadyReason = null;
    } else if (!isDisconnected) {
      compareLogs(log.getLogEnd(), findCommitPosition(writtenLogs), nowNanos);
    } else if (wasDisconnected) {
      logNotReadyReason = "has no connection from the active, and stores no edits";
    }
    wasDisconnected = isDisconnected;
  }

  private void compareLogs(LogPosition logEnd, LogPosition committed, long nowNanos) {
    boolean isReached = hasReached(logEnd, Objects.requireNonNullElse(target, committed));
    boolean isOverdue = target != null && nowNanos - targetNanos >= LAG_TIMEOUT.toNanos();
    if (isReached) {
      logNotReadyReason = null;
    } else if (isOverdue || logNotReadyReason != null) {
      logNotReadyReason =
          "lags behind the journal: syncedTxid=%d, commitTxid=%d"
              .formatted(logEnd.txid(), committed.txid());
    }
    if (target == null || isReached || isOverdue) {
      target = committed;
      targetNanos = nowNanos;
    }
  }

  private static LogPosition findCommitPosition(List<JournalServerStatus> logs) {
    return logs.stream()
        .map(log -> new LogPosition(log.lastLogEpoch(), log.commitTxid()))
        .max(Comparator.naturalOrder())
        .orElseThrow();
  }

  private static boolean hasReached(LogPosition logEnd, LogPosition position) {
    return logEnd.getIncarnation() == position.getIncarnation() && logEnd.txid() >= position.txid();
  }
}
