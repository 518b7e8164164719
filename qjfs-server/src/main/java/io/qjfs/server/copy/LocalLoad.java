package io.qjfs.server.copy;

import io.qjfs.checkpoint.CheckpointInfo;
import io.qjfs.common.Failures;
import io.qjfs.common.net.EventLoopPool;
import io.qjfs.journal.JournalBinding;
import io.qjfs.journal.protocol.LogPosition;
import io.qjfs.journal.runtime.JournalClientRuntime;
import io.qjfs.server.state.ReplicatedState;
import io.qjfs.store.inode.BlockListener;
import java.io.IOException;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Builds the namespace of a copy's version from a {@link LocalSource} and the journal, while the
 * block index arrives. It pauses while its {@link CopyEstimator} prefers the source's namespace.
 */
final class LocalLoad implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(LocalLoad.class);
  private static final long POLL_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

  private final LoadEnvironment environment;
  private final LocalSource source;
  private final CheckpointInfo checkpoint;
  private final CopyHeader header;
  private final GatedBlockListener listener;
  private final CopyEstimator estimator;
  private final JournalReplay replay;
  private final CompletableFuture<Optional<ReplicatedState>> result;
  private volatile boolean isChosen;
  private volatile boolean isClosed;

  /** Starts a thread. {@code listener} receives only the changes after the copy's version. */
  LocalLoad(
      LoadEnvironment environment,
      LocalSource source,
      CopyHeader header,
      LinkMeter link,
      BlockListener listener) {
    this.environment = environment;
    this.source = source;
    checkpoint = source.info();
    this.header = header;
    this.listener = new GatedBlockListener(listener);
    estimator =
        new CopyEstimator(
            header,
            link,
            source.sizeBytes(),
            header.version().txid() - checkpoint.txid(),
            source.getAssumedBytesPerSecond(environment.threadCount()),
            System::nanoTime);
    replay = new JournalReplay(header.version().txid(), ChunkSender.TIMEOUT);
    result =
        CompletableFuture.supplyAsync(
            this::tryLoadState, Thread.ofPlatform().name("local-load").daemon()::start);
  }

  double getLoadedFraction() {
    return estimator.getLoadedFraction();
  }

  /** Decides, after the index, whether to {@link #awaitState} instead of copying the namespace. */
  boolean isPreferred() {
    estimator.recordEndOfIndex();
    return result.isDone() ? result.join().isPresent() : estimator.shouldLoadCheckpoint();
  }

  /** Returns nothing after a failure. The caller owns the state. */
  Optional<ReplicatedState> awaitState(Runnable progressReporter) throws InterruptedException {
    isChosen = true;
    while (!result.isDone()) {
      progressReporter.run();
      TimeUnit.NANOSECONDS.sleep(POLL_INTERVAL_NANOS);
    }
    isClosed = true;
    return result.join();
  }

  /** Returns once the memory is released, unless {@link #awaitState} has returned it. */
  @Override
  public void close() {
    if (!isClosed) {
      isClosed = true;
      replay.recordFailure("The load was canceled");
      result.join().ifPresent(ReplicatedState::close);
    }
  }

  private Optional<ReplicatedState> tryLoadState() {
    try {
      waitWhilePaused();
      var binding =
          new JournalBinding(checkpoint.clusterId(), header.identity().journalId(), _ -> {});
      try (var pool = new EventLoopPool("local-load");
          JournalClientRuntime journal =
              environment.journal().connectClient(pool, binding, replay)) {
        // Before the load, which a purged journal then ends at once.
        var position = new LogPosition(checkpoint.epoch(), checkpoint.txid());
        journal.getExecutor().execute(() -> journal.getClient().start(position));
        return Optional.of(replayJournal(loadNamespace(), journal));
      }
    } catch (IOException | InterruptedException | RuntimeException e) {
      if (!isClosed) {
        LOG.warn("Cannot use the local checkpoint: {}", Failures.describeFailure(e));
      }
      return Optional.empty();
    }
  }

  private void waitWhilePaused() throws IOException {
    replay.checkNoFailure();
    while (!isChosen && !estimator.shouldLoadCheckpoint()) {
      LockSupport.parkNanos(POLL_INTERVAL_NANOS);
      replay.checkNoFailure();
    }
  }

  private ReplicatedState loadNamespace() throws IOException {
    return source.loadNamespace(
        environment,
        listener,
        (_, chunk) -> {
          waitWhilePaused();
          estimator.addLoadedBytes(chunk.remaining());
        });
  }

  private ReplicatedState replayJournal(ReplicatedState state, JournalClientRuntime journal)
      throws IOException, InterruptedException {
    LOG.info(
        "Loaded the local {} beside the copy: txid={}",
        source.image() == null ? "checkpoint" : "image",
        checkpoint.txid());
    try {
      replay.replayEdits(
          state,
          txid -> journal.getExecutor().execute(() -> journal.getClient().reportApplied(txid)));
      header.checkVersion(state);
      listener.openGate();
      return state;
    } catch (IOException | InterruptedException | RuntimeException e) {
      state.close();
      throw e;
    }
  }
}
