package io.qjfs.faulttests.workload;

import io.qjfs.faulttests.history.Operation;
import io.qjfs.faulttests.history.Result;
import io.qjfs.protocol.client.ClientId;
import java.io.IOException;
import java.net.ConnectException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.random.RandomGenerator;
import org.apache.hadoop.hdfs.protocol.ClientProtocol;
import org.apache.hadoop.ipc.RetriableException;
import org.apache.hadoop.ipc.StandbyException;

/**
 * Calls the servers in turn over shared pipelined connections. It also sends a sample of answered
 * changes again later, under their original call IDs, and expects their original results.
 */
final class FailoverStrategy implements CallStrategy {
  private static final Duration CALL_TIMEOUT = Duration.ofMinutes(2);
  private static final int MAXIMUM_RETRY_DELAY_MILLIS = 100;
  private static final int SAMPLE_SIZE = 32;
  private static final int OPERATIONS_PER_REPEAT = 32;

  enum RetryRule {
    /** Hadoop's Java client: every attempt has the same call ID. */
    SAME_CALL_ID,
    /**
     * The Rust and C++ clients: a new call ID after a StandbyException, which therefore must mean
     * that the change is never applied, and no retry after a lost reply.
     */
    NEW_CALL_ID
  }

  private record AnsweredChange(int callId, Operation operation, Result result) {}

  private final WorkloadContext context;
  private final OperationExecutor executor;
  private final List<ServerChannel> channels;
  private final RetryRule rule;
  private final RandomGenerator random;
  private final ClientId clientId = ClientId.createRandom();
  private final List<AnsweredChange> sample = new ArrayList<>();
  private int serverIndex;
  private int lastCallId;
  private boolean abandonedLastCall;

  FailoverStrategy(
      WorkloadContext context,
      OperationExecutor executor,
      List<ServerChannel> channels,
      RetryRule rule,
      RandomGenerator random) {
    this.context = context;
    this.executor = executor;
    this.channels = channels;
    this.rule = rule;
    this.random = random;
  }

  @Override
  public Result callCluster(Operation operation) throws IOException, InterruptedException {
    // One abandoned call per outage keeps the number of unknown outcomes in a round small.
    RetryRule callRule = abandonedLastCall ? RetryRule.SAME_CALL_ID : rule;
    Result result = sendAttempts(operation, allocateCallId(), callRule);
    abandonedLastCall = result.equals(Result.UNKNOWN);
    if (context.options.repeatChanges()
        && !abandonedLastCall
        && !(operation instanceof Operation.Read)) {
      sampleChange(new AnsweredChange(lastCallId, operation, result));
    }
    return result;
  }

  @Override
  public void checkRetryTable() throws IOException, InterruptedException {
    if (context.finishing) {
      while (!sample.isEmpty()) {
        repeatChange(sample.removeLast());
      }
    } else if (!sample.isEmpty() && random.nextInt(OPERATIONS_PER_REPEAT) == 0) {
      repeatChange(sample.get(random.nextInt(sample.size())));
    }
  }

  /** Replaces entry i with probability 2^-(i+1), so that the sample has changes of every age. */
  private void sampleChange(AnsweredChange change) {
    int index = Math.min(SAMPLE_SIZE - 1, Long.numberOfTrailingZeros(random.nextLong()));
    if (index < sample.size()) {
      sample.set(index, change);
    } else {
      sample.add(change);
    }
  }

  private void repeatChange(AnsweredChange change) throws IOException, InterruptedException {
    Result result = sendAttempts(change.operation(), change.callId(), RetryRule.SAME_CALL_ID);
    if (result.equals(change.result())) {
      context.statistics.repeatedChanges.increment();
    } else if (!result.equals(Result.UNKNOWN)) {
      context.statistics.addViolation(
          "A repeated change did not get its original result: original=%s, repeatedResult=%s"
              .formatted(change, result));
    }
  }

  private Result sendAttempts(Operation operation, int firstCallId, RetryRule callRule)
      throws IOException, InterruptedException {
    long deadlineNanos = System.nanoTime() + CALL_TIMEOUT.toNanos();
    boolean keepsCallId = callRule == RetryRule.SAME_CALL_ID || operation instanceof Operation.Read;
    int callId = firstCallId;
    for (int retryCount = 0; ; retryCount++) {
      long sendNanos = System.nanoTime();
      ClientProtocol server =
          channels.get(serverIndex).createProxy(clientId, callId, keepsCallId ? retryCount : 0);
      try {
        Result result = executor.executeOperation(server, operation);
        context.statistics.recordAnswer(serverIndex, sendNanos);
        return result;
      } catch (IOException e) {
        if (sendNanos - deadlineNanos > 0) {
          throw e;
        }
        if (e instanceof RetriableException) {
          keepsCallId = true;
        } else {
          serverIndex = (serverIndex + 1) % channels.size();
        }
        if (!keepsCallId) {
          if (!(e instanceof StandbyException || e instanceof ConnectException)) {
            return Result.UNKNOWN;
          }
          callId = allocateCallId();
        }
      }
      Thread.sleep(random.nextInt(1 + Math.min(5 * retryCount, MAXIMUM_RETRY_DELAY_MILLIS)));
    }
  }

  private int allocateCallId() {
    lastCallId = context.allocateCallId();
    return lastCallId;
  }
}
