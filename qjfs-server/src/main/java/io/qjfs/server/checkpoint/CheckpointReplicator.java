package io.qjfs.server.checkpoint;

import io.qjfs.checkpoint.CheckpointInfo;
import io.qjfs.journal.JournalStatus;
import io.qjfs.journal.MemberChange;
import io.qjfs.journal.StoredCheckpoint;
import io.qjfs.journal.protocol.LogPosition;
import io.qjfs.journal.protocol.Membership;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.LongConsumer;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps a checkpoint at or above the purge point on every namespace server and on a majority of the
 * journal servers, and purges the journal. It runs on every namespace server, and acts on the
 * active or, while there is none, on the standbys: full journal disks admit no active until they
 * are purged. It never blocks. Thread-safe.
 */
public final class CheckpointReplicator {
  private static final Logger LOG = LoggerFactory.getLogger(CheckpointReplicator.class);

  /** Longer than a takeover, which the copies of a standby would slow down. */
  private static final long NO_ACTIVE_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(3);

  /** Space for the next copy, and as much again for the edits that arrive until the purge. */
  private static final int MIN_SPARE_CHECKPOINT_COUNT = 2;

  /** Recent edits are retained only with this much more space: four minutes at 260,000 edits/s. */
  private static final long MIN_SPARE_JOURNAL_BYTES = 8L << 30;

  private record Purge(LogPosition position, Predicate<String> isEligible) {}

  private final CheckpointInventory inventory;
  private final long retainedEdits;
  private final RecentEdits recentEdits;
  private final LongSupplier nanoClock;
  private JournalPurger purger;
  private List<String> memberIds = List.of();

  /** The members after the change that was last requested here, and the round that asks them. */
  private List<String> targetIds = List.of();

  private @Nullable CopyRound targetRound;
  private long activeSeenNanos;
  private @Nullable Purge pendingPurge;
  private volatile boolean isCheckpointUrgent;

  public CheckpointReplicator(
      CheckpointServers servers, long retainedEdits, LongSupplier nanoClock) {
    this(servers, retainedEdits, Duration.ZERO, nanoClock);
  }

  /** While the journal disks have room, it also retains every edit younger than retention. */
  public CheckpointReplicator(
      CheckpointServers servers, long retainedEdits, Duration retention, LongSupplier nanoClock) {
    recentEdits = new RecentEdits(retention);
    this.retainedEdits = retainedEdits;
    this.nanoClock = nanoClock;
    inventory = new CheckpointInventory(servers, nanoClock);
    purger = new JournalPurger(inventory, retainedEdits, nanoClock);
    activeSeenNanos = nanoClock.getAsLong();
  }

  /**
   * Returns whether a journal disk is nearly full, and a new checkpoint would allow a purge. Any
   * thread may call it.
   */
  public boolean isCheckpointUrgent() {
    return isCheckpointUrgent;
  }

  /** Call it periodically. Passes to purgeAction each txid through which to purge the journal. */
  public synchronized void maintainCopies(JournalStatus journal, LongConsumer purgeAction) {
    updateMembers(journal);
    long recentEditCount = recentEdits.updateCount(journal.commitTxid(), nanoClock.getAsLong());
    JournalCoverage coverage = JournalCoverage.fromStatus(journal);
    // A rollback of edits that this server has not applied would not cancel its purge request.
    inventory.updateListings(
        checkpoint -> coverage.isMetBy(checkpoint) && checkpoint.txid() <= journal.appliedTxid());
    CheckpointInfo newest = inventory.findNewest().orElse(null);
    if (newest == null) {
      return;
    }
    int requiredCount = journal.getMembership().getMajority();
    long minSpareBytes = MIN_SPARE_CHECKPOINT_COUNT * newest.sizeBytes();
    boolean isSpaceLow = inventory.isSpaceBelow(minSpareBytes);
    boolean isQuorumSpaceLow =
        isSpaceLow
            && inventory.countServersWithSpace(journal::containsServer, newest.sizeBytes())
                < requiredCount;
    // A purge deletes whole segments, so it cannot shorten a log that has only one.
    boolean mayPurgeRetained =
        isQuorumSpaceLow
            && JournalCoverage.listCurrentLogs(journal).stream()
                .anyMatch(log -> log.segmentCount() > 1);
    isCheckpointUrgent =
        isSpaceLow
            && journal.appliedTxid() - (mayPurgeRetained ? 0 : retainedEdits) > newest.txid();
    // A server that a majority refuses must not store its checkpoint on an empty disk.
    if (!isResponsible(journal) || !JournalCoverage.hasCurrentMajority(journal)) {
      return;
    }
    purger.setSpaceLow(isSpaceLow, isQuorumSpaceLow, journal.commitTxid(), coverage.purgedTxid());
    purger.setRecentEditCount(
        inventory.isSpaceBelow(minSpareBytes + MIN_SPARE_JOURNAL_BYTES) ? 0 : recentEditCount);
    Predicate<String> isEligible = purger.getEligibleServers(journal);
    purger.purgeJournal(
        newest,
        journal,
        txid ->
            pendingPurge = new Purge(new LogPosition(journal.appliedEpoch(), txid), isEligible));
    // A copy that was confirmed early in a long round may have been lost since.
    Purge purge = pendingPurge;
    if (purge != null
        && purge.position().getIncarnation() == coverage.incarnation()
        && inventory.findHolders(purge.isEligible(), purge.position().txid()).size()
            >= requiredCount) {
      purgeAction.accept(purge.position().txid());
      pendingPurge = null;
    }
    restoreCopies(newest, journal, requiredCount);
  }

  private void updateMembers(JournalStatus journal) {
    if (!journal.getMembership().memberIds().equals(memberIds)) {
      // Copies that were counted on the previous members permit no purge.
      memberIds = journal.getMembership().memberIds();
      purger = new JournalPurger(inventory, retainedEdits, nanoClock);
      pendingPurge = null;
      targetIds = List.of();
      targetRound = null;
    }
    inventory.selectServers(id -> !journal.containsOtherServer(id) || targetIds.contains(id));
  }

  /**
   * Has a majority of the members after {@code change} confirm the newest checkpoint. Repeat the
   * call while the result is {@link StoredCheckpoint#NONE}.
   */
  public synchronized StoredCheckpoint collectCopies(JournalStatus journal, MemberChange change) {
    updateMembers(journal);
    var target = Membership.createConfigured(change.applyTo(memberIds));
    if (!target.memberIds().equals(targetIds)) {
      targetIds = target.memberIds();
      targetRound = null;
    }
    CheckpointInfo newest = inventory.findNewest().orElse(null);
    if (newest == null || targetIds.equals(memberIds)) {
      return StoredCheckpoint.NONE;
    }
    CopyRound round = targetRound;
    if (round == null || !JournalCoverage.fromStatus(journal).isMetBy(round.getCheckpoint())) {
      round = new CopyRound(inventory, newest, target::containsServer);
    }
    CopyRound.Result result =
        round.advanceRound(
            inventory.getServerIds().stream()
                .filter(inventory.getReachableIds()::contains)
                .toList(),
            inventory.getReachableIds(),
            target.getMajority());
    CheckpointInfo checkpoint = round.getCheckpoint();
    Set<String> holderIds = inventory.findHolders(target::containsServer, checkpoint.txid());
    boolean isStored =
        result == CopyRound.Result.CONFIRMED && holderIds.size() >= target.getMajority();
    targetRound = isStored || result == CopyRound.Result.PENDING ? round : null;
    return isStored
        ? new StoredCheckpoint(new LogPosition(checkpoint.epoch(), checkpoint.txid()), holderIds)
        : StoredCheckpoint.NONE;
  }

  private boolean isResponsible(JournalStatus journal) {
    // A candidate also holds the lease, but commits no edit in its epoch.
    if (journal.leaseHolderId() != null && journal.appliedEpoch() >= journal.epoch()) {
      activeSeenNanos = nanoClock.getAsLong();
    }
    return journal.role() == JournalStatus.Role.ACTIVE
        || (journal.appliedTxid() >= journal.commitTxid()
            && nanoClock.getAsLong() - activeSeenNanos >= NO_ACTIVE_TIMEOUT_NANOS);
  }

  private void restoreCopies(CheckpointInfo newest, JournalStatus journal, int requiredCount) {
    for (String serverId : inventory.findRepairTargets()) {
      if (JournalPurger.isSmall(newest)
          || !journal.containsServer(serverId)
          || inventory.countExpectedCopies(journal::containsServer) < requiredCount) {
        LOG.info("Copying the checkpoint at txid={} to {}", newest.txid(), serverId);
        inventory.requestCopy(newest, serverId);
      }
    }
  }
}
