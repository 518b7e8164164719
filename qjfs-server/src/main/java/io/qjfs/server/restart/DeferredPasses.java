package io.qjfs.server.restart;

import io.qjfs.blocks.copy.IndexRecount;
import io.qjfs.common.Failures;
import io.qjfs.common.ThreadScheduling;
import io.qjfs.server.copy.CopyThreads;
import io.qjfs.server.runtime.ServerSettings;
import io.qjfs.store.NamespaceStore;
import java.io.IOException;
import java.time.Duration;
import java.util.Collections;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The two passes over retained tables whose duration grows with their size. They run once the
 * server is ready. One thread calls the methods.
 */
final class DeferredPasses {
  private static final Logger LOG = LoggerFactory.getLogger(DeferredPasses.class);

  /** More would delay the clients of a server on the same machine (journal/deferred-passes.md). */
  private static final int THREAD_COUNT = Math.ceilDiv(ServerSettings.LOAD_THREAD_COUNT, 8);

  /** About the duration of both passes. */
  private static final long NANOS_PER_BLOCK = 15;

  /** Readiness may depend on exact counts. */
  private static final Duration MAX_DELAY = Duration.ofSeconds(10);

  private final NamespaceStore store;
  private final IndexRecount recount;
  private final long blockCount;
  private final Duration expectedDuration;
  private final long deadlineNanos;
  private boolean isStarted;
  private volatile boolean isCancelled;
  private volatile boolean isFinished;

  /** Precedes the replay. */
  DeferredPasses(NamespaceStore store, IndexRecount recount) {
    this.store = store;
    this.recount = recount;
    blockCount = store.getLatestView().getBlockCount();
    expectedDuration = Duration.ofNanos(blockCount * NANOS_PER_BLOCK);
    deadlineNanos = System.nanoTime() + Math.min(expectedDuration.toNanos(), MAX_DELAY.toNanos());
  }

  Duration getExpectedDuration() {
    return expectedDuration;
  }

  /** {@code damageListener} runs on another thread, if the tables must be replaced. */
  void startIfDue(boolean isServerReady, Runnable damageListener) {
    if (!isStarted && (isServerReady || System.nanoTime() - deadlineNanos > 0)) {
      isStarted = true;
      ThreadScheduling.newAuxiliaryFactory("deferred-passes")
          .newThread(() -> runInBackground(damageListener))
          .start();
    }
  }

  private void runInBackground(Runnable damageListener) {
    try {
      runPasses(THREAD_COUNT);
    } catch (IOException e) {
      if (!isCancelled) {
        LOG.error("The retained memory is damaged: {}", Failures.describeFailure(e));
        damageListener.run();
      }
    }
  }

  /** Replaces {@link #startIfDue}. */
  void runNow() throws IOException {
    isStarted = true;
    runPasses(2 * THREAD_COUNT);
  }

  private void runPasses(int threadCount) throws IOException {
    long startNanos = System.nanoTime();
    store.rebuildFreeLists(threadCount);
    long storeEndNanos = System.nanoTime();
    CopyThreads.Task task = recount::adoptRows;
    CopyThreads.runTasks(
        "index-recount", Collections.nCopies(threadCount, task).toArray(CopyThreads.Task[]::new));
    recount.finishRecount(blockCount);
    isFinished = true;
    LOG.info(
        "Recounted the retained tables: storeMillis={}, indexMillis={}",
        TimeUnit.NANOSECONDS.toMillis(storeEndNanos - startNanos),
        TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - storeEndNanos));
  }

  boolean isFinished() {
    return isFinished;
  }

  /** Precedes the closing of the tables, which makes the passes fail. */
  void cancelPasses() {
    isCancelled = true;
  }
}
