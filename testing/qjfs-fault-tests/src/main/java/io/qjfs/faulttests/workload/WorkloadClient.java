package io.qjfs.faulttests.workload;

import io.qjfs.faulttests.history.Call;
import io.qjfs.faulttests.history.NamespaceModel;
import io.qjfs.faulttests.history.Operation;
import io.qjfs.faulttests.history.Result;
import io.qjfs.faulttests.timeline.CallKind;
import io.qjfs.faulttests.timeline.CallListener;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.random.RandomGenerator;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One sequential client, which records each of its calls in a round. */
record WorkloadClient(
    WorkloadContext context,
    String name,
    CallKind kind,
    CallListener observer,
    CallStrategy strategy,
    RandomGenerator random) {
  private static final Logger LOG = LoggerFactory.getLogger(WorkloadClient.class);
  private static final int MAXIMUM_BLOCKS_PER_FILE = 2;
  private static final int MAXIMUM_COMPLETE_ATTEMPTS = 5;

  @FunctionalInterface
  interface CallRecorder {
    void recordCall(Call call);
  }

  /** Runs random operations until the workload is finishing. */
  void runOperations(RoundSequence rounds) throws IOException, InterruptedException {
    long delayBoundNanos = 2 * context.options.callDelay().toNanos();
    while (!context.finishing) {
      Round round = rounds.acquireRound();
      runOperation(round, new OperationGenerator(random, round.getDirectory()).generateOperation());
      rounds.releaseRound(round);
      strategy.checkRetryTable();
      Round expiredRound = rounds.pollExpiredRound();
      if (expiredRound != null) {
        finishRound(expiredRound);
      }
      if (delayBoundNanos > 0) {
        Thread.sleep(Duration.ofNanos(random.nextLong(delayBoundNanos)));
      }
    }
    strategy.checkRetryTable();
  }

  /** Runs {@code operation}, and writes and closes the file that it opens. */
  void runOperation(CallRecorder round, Operation operation) throws InterruptedException {
    if (performCall(round, operation) instanceof Result.Allocated(long fileId)) {
      writeFile(round, operation.path(), fileId);
    }
  }

  /** Reads the round's whole tree, deletes it and checks the history. */
  void finishRound(Round round) throws InterruptedException {
    List<String> path = List.of(round.getDirectory());
    readSubtree(round, path);
    performCall(round, new Operation.Delete(path, true));
    round.checkHistory();
  }

  private void writeFile(CallRecorder round, List<String> path, long fileId)
      throws InterruptedException {
    boolean hasStorage = !context.endpoints.simulatorAddresses().isEmpty();
    long lastBlockId = 0;
    for (int count = hasStorage ? random.nextInt(MAXIMUM_BLOCKS_PER_FILE + 1) : 0;
        count > 0;
        count--) {
      Result result = performCall(round, new Operation.AddBlock(path, fileId, lastBlockId));
      if (!(result instanceof Result.Allocated(long blockId))) {
        return;
      }
      lastBlockId = blockId;
      var fsync =
          new Operation.Fsync(path, fileId, random.nextLong(1, NamespaceModel.BLOCK_LENGTH));
      if (random.nextInt(3) == 0 && !performCall(round, fsync).equals(Result.TRUE)) {
        return;
      }
    }
    for (int attempt = 0; attempt < MAXIMUM_COMPLETE_ATTEMPTS; attempt++) {
      if (!performCall(round, new Operation.Complete(path, fileId, lastBlockId))
          .equals(Result.FALSE)) {
        return;
      }
    }
  }

  private void readSubtree(Round round, List<String> path) throws InterruptedException {
    if (performCall(round, new Operation.GetListing(path))
        instanceof Result.Statuses(var children)) {
      for (Result.Status child : children) {
        List<String> childPath = NamespaceModel.appendElement(path, child.name());
        if (path.size() == 1) {
          performCall(round, new Operation.GetAcl(childPath));
          performCall(round, new Operation.GetXattr(childPath));
          performCall(round, new Operation.GetContentSummary(childPath));
        }
        if (child.fileId() == Result.Status.DIRECTORY) {
          readSubtree(round, childPath);
        } else {
          performCall(round, new Operation.GetBlockLocations(childPath));
        }
      }
    }
  }

  private Result performCall(CallRecorder round, Operation operation) throws InterruptedException {
    long startNanos = System.nanoTime();
    Result result = Result.UNKNOWN;
    try {
      result = strategy.callCluster(operation);
      observer.recordCall(kind, startNanos, false);
    } catch (IOException e) {
      observer.recordCall(kind, startNanos, true);
      context.statistics.failedCalls.increment();
      LOG.warn("Call failed: client={}, operation={}, cause={}", name, operation, e.toString());
    }
    long endNanos = System.nanoTime();
    context.statistics.longestCallNanos.accumulate(endNanos - startNanos);
    round.recordCall(new Call(name, operation, result, startNanos, endNanos));
    return result;
  }
}
