package io.qjfs.server.checkpoint;

import io.qjfs.checkpoint.CheckpointInfo;
import io.qjfs.checkpoint.CheckpointWriter;
import io.qjfs.checkpoint.DiskPriority;
import io.qjfs.common.ChunkSink;
import io.qjfs.common.Epochs;
import io.qjfs.common.config.CheckpointConfig;
import io.qjfs.journal.JournalStatus;
import io.qjfs.journal.protocol.LogPosition;
import io.qjfs.server.state.StateSnapshot;
import io.qjfs.server.state.StateVersion;
import io.qjfs.server.status.AdminApi.VerifyReply;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Writes verified checkpoints from pinned snapshots, while the server keeps tailing or serving. */
public final class Checkpointer {
  private static final Logger LOG = LoggerFactory.getLogger(Checkpointer.class);

  /** The active waits this many intervals, so it writes only when no standby sends it a copy. */
  private static final double ACTIVE_INTERVAL_FACTOR = 3;

  /** Each later server in the configuration waits longer, so only one standby writes. */
  private static final double STANDBY_INTERVAL_STEP = 0.2;

  /** Periodic checkpoints are separated by this multiple of the previous one's duration. */
  private static final int IDLE_TIME_FACTOR = 4;

  /** However fast edits arrive, they cause checkpoints of at most 64 MB/s on average. */
  private static final long MAX_MEAN_BYTES_PER_MILLI = 64_000;

  /** Long enough for the purge that follows a small checkpoint. */
  private static final long URGENT_INTERVAL_MILLIS = 3_000;

  /** Nothing waits for the verification of a copy, and the server may be the active by then. */
  private static final int VERIFICATION_THREAD_DIVISOR = 4;

  private final CheckpointPeers peers;
  private final int threadCount;
  private final AtomicReference<@Nullable CompletableFuture<CheckpointInfo>> queuedRequest =
      new AtomicReference<>();
  private volatile @Nullable ObservedCheckpoint latestCheckpoint;
  private volatile @Nullable CheckpointInfo uncopiedCheckpoint;
  private volatile boolean isCopyUnverified;
  private volatile long copiedTxid;
  private volatile long earliestStartNanos = System.nanoTime();

  public Checkpointer(CheckpointPeers peers, int threadCount) {
    this.peers = peers;
    this.threadCount = threadCount;
  }

  /**
   * Makes the periodic work verify a state that was copied from another server or retained, and the
   * local checkpoint, which was not read.
   *
   * @param delay keeps that work, and any checkpoint, out of the time in which the server catches
   *     up
   */
  public void requireVerification(long txid, Duration delay) {
    copiedTxid = txid;
    earliestStartNanos = System.nanoTime() + delay.toNanos();
    isCopyUnverified = true;
  }

  /** Returns whether no digest has been recomputed since {@link #requireVerification}. */
  public boolean isCopyUnverified() {
    return isCopyUnverified;
  }

  /** Returns whether the state is a copy that this server could not restore from its own disk. */
  public boolean isCopyUnsaved(JournalStatus journal) {
    CheckpointInfo latest = getLatestCheckpoint();
    return copiedTxid > 0
        && (latest == null
            || latest.txid()
                < Math.min(copiedTxid, JournalCoverage.fromStatus(journal).purgedTxid()));
  }

  /** Reads the result of {@link #getLatestCheckpoint} from the disk. */
  public void refreshLatestCheckpoint() throws IOException {
    observeCheckpoint(peers.repository().findLatest().orElse(null));
  }

  /** Returns the newest local checkpoint as of the last periodic run, without blocking. */
  public @Nullable CheckpointInfo getLatestCheckpoint() {
    ObservedCheckpoint latest = latestCheckpoint;
    return latest == null ? null : latest.getCorrectedInfo();
  }

  private void observeCheckpoint(@Nullable CheckpointInfo checkpoint) {
    ObservedCheckpoint previous = latestCheckpoint;
    if (checkpoint == null) {
      latestCheckpoint = null;
    } else if (previous == null || !previous.checkpoint().equals(checkpoint)) {
      latestCheckpoint = new ObservedCheckpoint(checkpoint, System.nanoTime());
    }
  }

  /**
   * Writes a checkpoint if one is due, and starts to copy a new one to the other namespace servers.
   *
   * @param isUrgent whether this server must shorten the interval, because a journal disk is nearly
   *     full
   */
  public void runPeriodicWork(
      JournalStatus journal, boolean isActive, boolean isUrgent, SnapshotSource snapshots)
      throws IOException {
    LogPosition applied = journal.getAppliedPosition();
    refreshLatestCheckpoint();
    CheckpointInfo latest = getLatestCheckpoint();
    if (isCopyUnsaved(journal)) {
      saveCopy(snapshots);
    } else if (System.nanoTime() - earliestStartNanos >= 0) {
      // An early checkpoint that cannot fit would only fill a disk that the journal may share.
      if (latest == null
          || isCheckpointDue(
              latest,
              applied,
              isActive,
              isUrgent && peers.repository().hasSpace(latest.sizeBytes()))) {
        writeCheckpoint(snapshots);
      } else if (isCopyUnverified) {
        verifyCopy(snapshots, latest);
      }
    }
    CheckpointInfo written = uncopiedCheckpoint;
    // A checkpoint of an abandoned incarnation could displace the current ones.
    if (written != null
        && JournalCoverage.hasCurrentMajority(journal)
        && Epochs.getIncarnation(written.epoch()) == applied.getIncarnation()) {
      uncopiedCheckpoint = null;
      peers.config().namespaceServers().stream()
          .filter(server -> !server.equals(peers.localServer()))
          .forEach(server -> peers.requestCopy(written, server.id()));
    }
  }

  /** After a failure the server no longer waits for a checkpoint, so a full disk keeps it ready. */
  private void saveCopy(SnapshotSource snapshots) throws IOException {
    try {
      writeCheckpoint(snapshots);
    } catch (IOException | RuntimeException e) {
      copiedTxid = 0;
      throw e;
    }
  }

  /**
   * Writes a checkpoint that starts after this call. Waiting requests share one, because a client
   * repeats saveNamespace at each RPC timeout.
   */
  public CompletableFuture<CheckpointInfo> requestCheckpoint(
      SnapshotSource snapshots, Executor executor) {
    CompletableFuture<CheckpointInfo> request = new CompletableFuture<>();
    CompletableFuture<CheckpointInfo> earlierRequest =
        queuedRequest.compareAndExchange(null, request);
    return earlierRequest != null
        ? earlierRequest
        : request.completeAsync(() -> writeRequestedCheckpoint(snapshots), executor);
  }

  private synchronized CheckpointInfo writeRequestedCheckpoint(SnapshotSource snapshots) {
    queuedRequest.set(null);
    try {
      return writeCheckpoint(snapshots);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  public synchronized CheckpointInfo writeCheckpoint(SnapshotSource snapshots) throws IOException {
    long startNanos = System.nanoTime();
    CheckpointInfo checkpoint;
    try {
      checkpoint = snapshots.readSnapshot(snapshot -> writeFile(snapshots, snapshot));
    } finally {
      earliestStartNanos = System.nanoTime() + IDLE_TIME_FACTOR * (System.nanoTime() - startNanos);
    }
    LOG.info(
        "Wrote {}: durationMillis={}",
        checkpoint,
        TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - startNanos));
    observeCheckpoint(checkpoint);
    peers.repository().retainLatest(CheckpointPeers.RETAINED_CHECKPOINT_COUNT);
    uncopiedCheckpoint = checkpoint;
    return checkpoint;
  }

  /** Recomputes the digest from every record, without writing a file. */
  public VerifyReply verifyState(SnapshotSource snapshots) throws IOException {
    return recomputeDigest(snapshots, threadCount);
  }

  private synchronized VerifyReply recomputeDigest(SnapshotSource snapshots, int scanThreadCount)
      throws IOException {
    return snapshots.readSnapshot(
        snapshot -> writeChunks(snapshots, snapshot, (_, _) -> {}, scanThreadCount));
  }

  /** A memory image carries its digest, so only this shows that its records match the journal. */
  private void verifyCopy(SnapshotSource snapshots, CheckpointInfo unreadCheckpoint)
      throws IOException {
    LOG.info(
        "Recomputed the digest of the copied namespace: {}",
        recomputeDigest(snapshots, Math.max(2, threadCount / VERIFICATION_THREAD_DIVISOR)));
    peers.repository().verifyCheckpoint(unreadCheckpoint.txid());
  }

  private CheckpointInfo writeFile(SnapshotSource snapshots, StateSnapshot snapshot)
      throws IOException {
    CheckpointInfo previous = getLatestCheckpoint();
    if (previous != null) {
      peers.repository().reclaimSpace(previous.sizeBytes());
    }
    try (CheckpointWriter writer =
        peers
            .repository()
            .createWriter(
                snapshot.journaledVersion().txid(),
                snapshots.getIdentity(),
                DiskPriority.BACKGROUND)) {
      VerifyReply digests = writeChunks(snapshots, snapshot, writer, threadCount);
      if (digests.recomputedDigest() != digests.journaledDigest()) {
        throw new IOException("Discarded a checkpoint whose digest differs: " + digests);
      }
      writer.setEpoch(snapshot.epoch());
      return writer.commit(digests.journaledDigest());
    }
  }

  private VerifyReply writeChunks(
      SnapshotSource snapshots, StateSnapshot snapshot, ChunkSink sink, int scanThreadCount)
      throws IOException {
    StateVersion journaled = snapshot.journaledVersion();
    long recomputedDigest = snapshot.writeChunks(sink, scanThreadCount);
    isCopyUnverified = false;
    if (recomputedDigest != journaled.digest()) {
      snapshots.reportDigestMismatch(new StateVersion(journaled.txid(), recomputedDigest));
    }
    return new VerifyReply(journaled.txid(), journaled.digest(), recomputedDigest);
  }

  private boolean isCheckpointDue(
      CheckpointInfo latest, LogPosition applied, boolean isActive, boolean isUrgent) {
    CheckpointConfig config = peers.config().checkpoint();
    double factor = 1;
    for (int index = 0;
        !peers.config().namespaceServers().get(index).equals(peers.localServer());
        index++) {
      factor += STANDBY_INTERVAL_STEP;
    }
    factor *= isActive ? ACTIVE_INTERVAL_FACTOR : 1;
    long ageMillis = System.currentTimeMillis() - latest.createdMillis();
    long editCount = applied.txid() - latest.txid();
    boolean isIntervalOver =
        isIntervalOver(config, factor, latest.sizeBytes(), ageMillis, editCount)
            || (isUrgent && ageMillis >= URGENT_INTERVAL_MILLIS);
    // Only a checkpoint of the current incarnation supersedes those that were rolled back.
    boolean precedesRollback = Epochs.getIncarnation(latest.epoch()) < applied.getIncarnation();
    return precedesRollback || (editCount > 0 && isIntervalOver);
  }

  /** The arguments after {@code factor} describe the latest checkpoint, and the edits since. */
  static boolean isIntervalOver(
      CheckpointConfig config, double factor, long sizeBytes, long ageMillis, long editCount) {
    long minAgeMillis = sizeBytes / MAX_MEAN_BYTES_PER_MILLI;
    return (editCount >= factor * config.intervalEdits() && ageMillis >= factor * minAgeMillis)
        || ageMillis >= factor * config.interval().toMillis();
  }
}
