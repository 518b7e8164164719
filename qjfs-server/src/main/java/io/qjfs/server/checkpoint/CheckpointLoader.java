package io.qjfs.server.checkpoint;

import io.qjfs.checkpoint.CheckpointInfo;
import io.qjfs.checkpoint.CheckpointReader;
import io.qjfs.checkpoint.CheckpointRepository;
import io.qjfs.checkpoint.DamagedCheckpointException;
import io.qjfs.checkpoint.DiskPriority;
import io.qjfs.checkpoint.ProgressListener;
import io.qjfs.checkpoint.UnreadableCheckpointException;
import io.qjfs.common.ClusterIdentity;
import io.qjfs.common.Epochs;
import io.qjfs.common.Failures;
import io.qjfs.common.JournalId;
import io.qjfs.common.Libc;
import io.qjfs.common.Majority;
import io.qjfs.common.config.ServerConfig;
import io.qjfs.journal.protocol.JournalIdentity;
import io.qjfs.journal.protocol.JournalServerStatus;
import io.qjfs.journal.protocol.LogPosition;
import io.qjfs.journal.protocol.Rollback;
import io.qjfs.server.retry.RetryLimits;
import io.qjfs.server.state.ReplicatedState;
import io.qjfs.server.state.StateLoader;
import io.qjfs.server.status.JournalProcessStatus;
import io.qjfs.server.status.NamespaceServerStatus.LoadProgress;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Loads the local checkpoint or, if it is missing, damaged or too old, another server's. */
public final class CheckpointLoader {
  private static final Logger LOG = LoggerFactory.getLogger(CheckpointLoader.class);
  private static final long LOG_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(5);

  /** A loaded checkpoint. */
  public record Loaded(ClusterIdentity identity, ReplicatedState state) {}

  private record Source(ServerConfig server, CheckpointInfo checkpoint) {}

  private final CheckpointPeers peers;
  private final Supplier<List<JournalProcessStatus>> journalStatusSource;
  private final int threadCount;
  private volatile @Nullable LoadProgress progress;
  private long lastLogNanos = System.nanoTime();

  /** Failed attempts since the last load, by source. */
  private final Map<ServerConfig, Integer> failureCounts = new HashMap<>();

  private volatile JournalId knownJournalId = JournalId.UNKNOWN;

  /** {@code journalStatusSource} returns the status of each reachable journal server. */
  public CheckpointLoader(
      CheckpointPeers peers,
      Supplier<List<JournalProcessStatus>> journalStatusSource,
      int threadCount) {
    this.journalStatusSource = journalStatusSource;
    this.peers = peers;
    this.threadCount = threadCount;
  }

  /** Returns the progress of the running load, or null. Any thread. */
  public @Nullable LoadProgress getProgress() {
    return progress;
  }

  /** Restricts downloads to this server's journal, whose ID its first checkpoint lacks. */
  public void setJournalId(JournalId journalId) {
    knownJournalId = journalId;
  }

  /** Makes one attempt. After a failure, the next attempt prefers another source. */
  public Loaded loadState(StateLoader loader, CheckpointRequirement requirement, RetryLimits limits)
      throws IOException {
    Source source = findSource(requirement);
    long txid = source.checkpoint().txid();
    long startNanos = System.nanoTime();

    ProgressListener listener =
        (completed, total) -> reportProgress(source.server().id(), startNanos, completed, total);
    try {
      readCheckpoint(source, loader, listener);
      long readNanos = System.nanoTime() - startNanos;
      ReplicatedState state = loader.finishLoad(txid, limits, threadCount);
      if (state.getCommittedVersion().digest() != source.checkpoint().digest()) {
        state.close();
        throw new DamagedCheckpointException(
            source.checkpoint(), "the loaded state is " + state.getCommittedVersion());
      }
      state.setCheckpointEpoch(source.checkpoint().epoch());
      LOG.info(
          "Loaded the checkpoint: txid={}, source={}, sizeBytes={}, readMillis={},"
              + " durationMillis={}",
          txid,
          source.server().id(),
          source.checkpoint().sizeBytes(),
          TimeUnit.NANOSECONDS.toMillis(readNanos),
          TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - startNanos));
      // glibc keeps the buffers of the loading threads. No call waits for malloc yet.
      Libc.mallocTrim();
      failureCounts.clear();
      return new Loaded(source.checkpoint().identity(), state);
    } catch (IOException e) {
      handleFailure(source, e);
      throw e;
    } finally {
      progress = null;
    }
  }

  private void readCheckpoint(Source source, StateLoader loader, ProgressListener listener)
      throws IOException {
    long txid = source.checkpoint().txid();
    InetSocketAddress address = source.server().getAdminAddress();
    // After a failed download, the local disk is not used, because it may be the cause. The copy is
    // then restored in the background.
    if (!isLocal(source) && failureCounts.isEmpty()) {
      peers.transfer().downloadCheckpoint(address, txid, loader, threadCount, listener);
      peers.repository().retainLatest(CheckpointPeers.RETAINED_CHECKPOINT_COUNT);
      return;
    }
    try (CheckpointReader reader =
        isLocal(source)
            ? peers.repository().openReader(txid)
            : peers.transfer().openReader(address, txid, DiskPriority.FOREGROUND)) {
      reader.readChunks(loader, threadCount, listener);
    }
  }

  private void handleFailure(Source source, IOException failure) throws IOException {
    long txid = source.checkpoint().txid();
    if (!isLocal(source)) {
      failureCounts.merge(source.server(), 1, Integer::sum);
      if (failure instanceof DamagedCheckpointException) {
        // The source verifies its copy and discards it, which makes it obtain a new one.
        peers.confirmCopy(source.checkpoint(), source.server(), source.server());
      }
    } else if (failure instanceof DamagedCheckpointException) {
      peers.repository().discardCheckpoint(txid, Failures.describeFailure(failure));
    } else if (failure instanceof UnreadableCheckpointException unreadable) {
      peers.repository().markUnreadable(txid, unreadable);
    }
  }

  private boolean isLocal(Source source) {
    return source.server().equals(peers.localServer());
  }

  /** Returns false if the journal is known not to continue a local file with this header. */
  public boolean isContinued(CheckpointInfo local, CheckpointRequirement requirement) {
    return requirement.isMetBy(getPosition(local)) && findReplacement(local, requirement).isEmpty();
  }

  /** Returns the newest checkpoint of this journal on a reachable server that is not excluded. */
  public Optional<LogPosition> findNewestCheckpoint(Set<String> excludedIds) throws IOException {
    return listSources(findJournalId(peers.repository().findLatest()), new ArrayList<>())
        .filter(source -> !excludedIds.contains(source.server().id()))
        .findFirst()
        .map(source -> getPosition(source.checkpoint()));
  }

  private Source findSource(CheckpointRequirement requirement) throws IOException {
    Rollback rollback = requirement.rollback();
    if (rollback != null) {
      peers
          .repository()
          .archiveCheckpoints(
              rollback.getCommitPosition().epoch(),
              checkpoint -> rollback.dropsPosition(getPosition(checkpoint)));
    }
    Optional<CheckpointInfo> local = peers.repository().findLatest();
    if (local.isPresent() && requirement.isMetBy(getPosition(local.get()))) {
      return findReplacement(local.get(), requirement)
          .orElse(new Source(peers.localServer(), local.get()));
    }
    JournalId journalId = findJournalId(local);
    List<String> unreachableIds = new ArrayList<>();
    return selectSource(listSources(journalId, unreachableIds), requirement)
        .orElseThrow(
            () ->
                new IOException(
                    "No server has a checkpoint at or above txid=%d of journalId=%s; unreachable servers: %s"
                        .formatted(requirement.minimumTxid(), journalId, unreachableIds)));
  }

  /**
   * Returns another server's checkpoint if a majority has purged the edits after {@code local}.
   * Otherwise the journal client would report that only after the load.
   */
  private Optional<Source> findReplacement(
      CheckpointInfo local, CheckpointRequirement requirement) {
    JournalId journalId = local.identity().journalId();
    if (!journalId.hasNonce()) {
      return Optional.empty();
    }
    long incarnation = Epochs.getIncarnation(local.epoch());
    return journalStatusSource.get().stream()
        .filter(
            status -> status.identity() != null && status.identity().journalId().equals(journalId))
        .flatMap(status -> Stream.ofNullable(status.journal()))
        .filter(log -> log.getLogEnd().getIncarnation() == incarnation)
        .map(JournalServerStatus::purgedTxid)
        .filter(purgedTxid -> purgedTxid > local.txid())
        .sorted(Comparator.reverseOrder())
        .skip(Majority.computeSize(peers.config().journalServers().size()) - 1)
        .findFirst()
        .map(purgedTxid -> new JournalCoverage(journalId, incarnation, purgedTxid))
        .flatMap(
            coverage ->
                selectSource(
                    listSources(journalId, new ArrayList<>())
                        .filter(source -> coverage.isMetBy(source.checkpoint())),
                    requirement));
  }

  private Optional<Source> selectSource(Stream<Source> sources, CheckpointRequirement requirement) {
    return sources
        .filter(source -> requirement.isMetBy(getPosition(source.checkpoint())))
        .sorted(Comparator.comparingInt(source -> failureCounts.getOrDefault(source.server(), 0)))
        .findFirst();
  }

  private List<JournalId> requestJournalIds() {
    return journalStatusSource.get().stream()
        .flatMap(status -> Stream.ofNullable(status.identity()))
        .map(JournalIdentity::journalId)
        .toList();
  }

  /** Returns all servers' checkpoints of {@code journalId}, newest first. */
  private Stream<Source> listSources(JournalId journalId, List<String> unreachableIds) {
    List<Source> sources = new ArrayList<>();
    for (ServerConfig server : peers.config().getServers()) {
      try {
        peers
            .transfer()
            .listCheckpoints(server.getAdminAddress())
            .forEach(info -> sources.add(new Source(server, info)));
      } catch (IOException e) {
        unreachableIds.add(server.id());
      }
    }
    return sources.stream()
        .filter(source -> source.checkpoint().identity().journalId().isCompatibleWith(journalId))
        .sorted(
            Comparator.comparing(Source::checkpoint, CheckpointRepository.AGE_ORDER.reversed()));
  }

  private static LogPosition getPosition(CheckpointInfo checkpoint) {
    return new LogPosition(checkpoint.epoch(), checkpoint.txid());
  }

  /**
   * Throws unless a state that is no checkpoint may replace the local one.
   *
   * @param journalId the result of {@link #findJournalId(JournalIdFile)}
   */
  public void checkOrigin(JournalId journalId, ClusterIdentity identity, long epoch)
      throws IOException {
    if (!identity.journalId().equals(journalId)) {
      throw new IOException("%s does not match journalId=%s".formatted(identity, journalId));
    }
    if (hasOtherIncarnation(epoch)) {
      // Only a start from that checkpoint shows whether it has rolled-back edits, and archives it.
      throw new IOException("The local checkpoint precedes a forced claim: epoch=" + epoch);
    }
  }

  /** Returns whether a rollback separates the local checkpoint from {@code epoch}. */
  private boolean hasOtherIncarnation(long epoch) throws IOException {
    return peers
        .repository()
        .findLatest()
        .filter(local -> Epochs.getIncarnation(local.epoch()) != Epochs.getIncarnation(epoch))
        .isPresent();
  }

  public void clearProgress() {
    progress = null;
  }

  /** Returns the journal whose state this server may copy. */
  public JournalId findJournalId(JournalIdFile idFile) throws IOException {
    Optional<CheckpointInfo> local = peers.repository().findLatest();
    JournalId storedId =
        local.isPresent()
            ? idFile.completeIdentity(local.get().identity()).journalId()
            : JournalId.UNKNOWN;
    return storedId.hasNonce() ? storedId : findJournalId(local);
  }

  /** Returns the journal whose checkpoints this server may download. */
  private JournalId findJournalId(Optional<CheckpointInfo> local) throws IOException {
    JournalId localId = local.map(info -> info.identity().journalId()).orElse(JournalId.UNKNOWN);
    if (localId.hasNonce()) {
      return localId;
    }
    if (knownJournalId.hasNonce()) {
      return knownJournalId;
    }
    List<JournalId> answers = requestJournalIds();
    int serverCount = peers.config().journalServers().size();
    if (answers.size() > serverCount / 2 && answers.stream().allMatch(JournalId.UNKNOWN::equals)) {
      // The journal is lost, and a forced claim continues from any surviving checkpoint.
      return localId;
    }
    return JournalId.findAgreedId(answers, serverCount)
        // A server that had no ID may have got one before another server answered.
        .filter(_ -> requestJournalIds().equals(answers))
        .filter(localId::isCompatibleWith)
        .orElseThrow(
            () ->
                new IOException(
                    "Waiting until a majority of journal servers names one journal, or all"
                        + " are running: answers="
                        + answers));
  }

  /** Sets the result of {@link #getProgress}. Any thread. */
  public synchronized void reportProgress(
      String sourceId, long startNanos, long completedBytes, long totalBytes) {
    long nowNanos = System.nanoTime();
    double remainingNanos =
        (double) (nowNanos - startNanos)
            * (totalBytes - completedBytes)
            / Math.max(completedBytes, 1);
    progress =
        new LoadProgress(
            sourceId, completedBytes, totalBytes, (long) Math.ceil(remainingNanos / 1e9));
    if (Math.min(nowNanos - lastLogNanos, nowNanos - startNanos) >= LOG_INTERVAL_NANOS) {
      lastLogNanos = nowNanos;
      LOG.info("Loading the namespace: {}", progress);
    }
  }
}
