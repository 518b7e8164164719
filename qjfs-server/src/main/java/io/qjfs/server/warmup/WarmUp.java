package io.qjfs.server.warmup;

import io.qjfs.blocks.BlockManager;
import io.qjfs.common.Failures;
import io.qjfs.journal.JournalClient;
import io.qjfs.namespace.ClientMethods;
import io.qjfs.protocol.server.RpcServer;
import io.qjfs.server.runtime.FailureDomain;
import io.qjfs.store.NamespaceStore;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.IntSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs a {@link ScratchCluster} in the background, so that a real takeover or step-down runs
 * compiled code. A failure costs only speed. Thread-safe. See journal/standby-warm-up.md.
 */
public final class WarmUp implements AutoCloseable {
  /** Messages of these threads describe the scratch cluster, so only their errors are logged. */
  public static final String THREAD_GROUP_NAME = "warm-up";

  private static final Logger LOG = LoggerFactory.getLogger(WarmUp.class);

  /** Links every call site, and brings the request path to the first compiler's threshold. */
  static final int MIN_CALL_COUNT = 3000;

  /**
   * Brings the request path to the optimizing compiler's threshold, which bin/qjfs lowers. It
   * counts as reached only without a {@link CompilerBacklog}.
   */
  public static final int FULL_CALL_COUNT = 40_000;

  /** Ends the warm-up even if the compilers stay busy with other code. */
  private static final int MAX_CALL_COUNT = 180_000;

  /** Not a duration, which on a busy machine could leave no time for calls. */
  private static final int CALLS_PER_HANDOVER = 1000;

  /** With many cores, one thread's calls would take longer than their compilation. */
  private static final int FULL_CLUSTER_COUNT =
      Math.clamp(Runtime.getRuntime().availableProcessors() / 8, 1, 3);

  private static final long POLL_INTERVAL_MILLIS = 20;

  /** A minute, not counting pauses of the process. */
  private static final int MAX_POLL_COUNT = 3000;

  private static final long TARGET_CHECK_INTERVAL_MILLIS = 50;

  private volatile Runnable finalTask = () -> {};
  private volatile IntSupplier targetCallCount = () -> MIN_CALL_COUNT;
  private volatile BooleanSupplier isUrgent = () -> false;
  private final Thread thread = Thread.ofPlatform().name("warm-up").daemon().unstarted(this::run);
  private volatile int callCount;
  private volatile int reachedCallCount;
  private volatile boolean hasRunSucceeded;

  private WarmUp() {}

  public static WarmUp start() {
    var warmUp = new WarmUp();
    warmUp.thread.start();
    return warmUp;
  }

  /** {@code finalTask} follows the last call. Readiness does not wait for it. */
  public void setFinalTask(Runnable finalTask) {
    this.finalTask = finalTask;
  }

  /** The warm-up stops at the target, and starts again if the target rises. */
  public void setTarget(IntSupplier targetCallCount) {
    this.targetCallCount = targetCallCount;
  }

  /** While {@code isUrgent} holds, the warm-up adds threads on a machine with many cores. */
  public void setUrgency(BooleanSupplier isUrgent) {
    this.isUrgent = isUrgent;
  }

  /** Also true after a failure or a timeout. */
  public boolean hasReached(int expectedCallCount) {
    return reachedCallCount >= expectedCallCount || !thread.isAlive();
  }

  @Override
  public void close() {
    thread.interrupt();
  }

  private void run() {
    try {
      while (reachedCallCount < FULL_CALL_COUNT) {
        if (!needsMoreCalls()) {
          Thread.sleep(TARGET_CHECK_INTERVAL_MILLIS);
        } else if (!tryReachTarget()) {
          return;
        }
      }
      FailureDomain.runIsolated(THREAD_GROUP_NAME, finalTask);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }

  private boolean tryReachTarget() throws InterruptedException {
    long startNanos = System.nanoTime();
    hasRunSucceeded = false;
    FailureDomain.runIsolated(THREAD_GROUP_NAME, this::runScratchCluster);
    LOG.info(
        "Ended the warm-up: callCount={}, durationMillis={}",
        callCount,
        (System.nanoTime() - startNanos) / 1_000_000);
    return hasRunSucceeded;
  }

  private void runScratchCluster() {
    try (var cluster = new ScratchClusters()) {
      hasRunSucceeded = runCalls(cluster);
    } catch (IOException e) {
      LOG.error(
          "The warm-up failed, so a takeover will be slower: {}", Failures.describeFailure(e));
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }

  /** Returns false after a timeout. */
  private boolean runCalls(ScratchClusters cluster) throws IOException, InterruptedException {
    cluster.startCluster();
    preloadClasses();
    var backlog = CompilerBacklog.createForThisJvm();
    int earlierCallCount = callCount;
    int handoverCallCount = callCount;
    for (int count = 0; needsMoreCalls(); count++) {
      if (count == MAX_POLL_COUNT) {
        return false;
      }
      Thread.sleep(POLL_INTERVAL_MILLIS);
      if (cluster.getClusterCount() < FULL_CLUSTER_COUNT
          && isUrgent.getAsBoolean()
          && callCount > earlierCallCount) {
        cluster.startCluster();
      }
      callCount = earlierCallCount + cluster.getCallCount();
      boolean isCompiling = backlog.pollBacklog() && callCount < MAX_CALL_COUNT;
      reachedCallCount = isCompiling ? Math.min(callCount, FULL_CALL_COUNT - 1) : callCount;
      if (callCount - handoverCallCount >= CALLS_PER_HANDOVER) {
        handoverCallCount = callCount;
        cluster.handOver();
      }
    }
    return true;
  }

  private boolean needsMoreCalls() {
    return reachedCallCount < targetCallCount.getAsInt();
  }

  private static void preloadClasses() throws IOException {
    // The first read-only buffer loads a subclass, which deoptimizes every user of a heap buffer.
    ByteBuffer _ = ByteBuffer.allocate(0).asReadOnlyBuffer();
    for (Class<?> member :
        List.of(
            RpcServer.class,
            JournalClient.class,
            NamespaceStore.class,
            BlockManager.class,
            ClientMethods.class,
            WarmUp.class)) {
      ClassPreloader.loadModule(member);
    }
  }
}
