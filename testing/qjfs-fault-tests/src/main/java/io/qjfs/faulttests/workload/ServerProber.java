package io.qjfs.faulttests.workload;

import io.qjfs.faulttests.history.Call;
import io.qjfs.faulttests.history.Operation;
import io.qjfs.faulttests.history.Result;
import io.qjfs.protocol.client.ClientId;
import java.io.IOException;
import java.net.ConnectException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.concurrent.Semaphore;
import java.util.random.RandomGenerator;
import org.apache.hadoop.hdfs.protocol.ClientProtocol;
import org.apache.hadoop.ipc.StandbyException;

/**
 * Sends single attempts to random servers, with a long timeout and without waiting for earlier
 * ones. Other clients soon leave a frozen or isolated active; these calls keep reaching it after
 * its successor has acknowledged changes, so a stale read or an unfenced write enters the history.
 */
final class ServerProber {
  private static final Duration PROBE_INTERVAL = Duration.ofMillis(20);
  private static final int MAXIMUM_PENDING_PROBES = 2000;

  private final WorkloadContext context;
  private final List<ServerChannel> channels;
  private final ClientId clientId = ClientId.createRandom();

  private final Semaphore permits = new Semaphore(MAXIMUM_PENDING_PROBES);

  ServerProber(WorkloadContext context, List<ServerChannel> channels) {
    this.context = context;
    this.channels = channels;
  }

  /** Starts probes until the workload is finishing, then waits for them. */
  void runProbes(List<RoundSequence> groups, RandomGenerator random, Executor executor)
      throws InterruptedException {
    while (!context.finishing) {
      Thread.sleep(PROBE_INTERVAL);
      RoundSequence rounds = groups.get(random.nextInt(groups.size()));
      Round round = rounds.acquireRoundForProbe();
      if (round == null) {
        continue;
      }
      Operation operation = chooseOperation(round, random);
      int serverIndex = random.nextInt(channels.size());
      permits.acquire();
      executor.execute(
          () -> {
            try {
              if (sendProbe(round, operation, serverIndex)
                  && !(operation instanceof Operation.Read)) {
                round.changeProbePermits.release();
              }
            } finally {
              rounds.releaseRound(round);
              permits.release();
            }
          });
    }
    permits.acquire(MAXIMUM_PENDING_PROBES);
  }

  private static Operation chooseOperation(Round round, RandomGenerator random) {
    Operation operation = new OperationGenerator(random, round.getDirectory()).generateOperation();
    return operation instanceof Operation.Read || round.changeProbePermits.tryAcquire()
        ? operation
        : new Operation.GetListing(List.of(round.getDirectory()));
  }

  /** Returns whether the outcome is known. */
  private boolean sendProbe(Round round, Operation operation, int serverIndex) {
    String name = "probe-server" + (serverIndex + 1);
    ClientProtocol server =
        channels.get(serverIndex).createProxy(clientId, context.allocateCallId(), 0);
    long startNanos = System.nanoTime();
    Result result;
    try {
      result = new OperationExecutor(context, name).executeOperation(server, operation);
    } catch (StandbyException | ConnectException e) {
      // The call must have no effect, so the history has to be linearizable without it.
      return true;
    } catch (IOException e) {
      result = Result.UNKNOWN;
    }
    round.recordCall(new Call(name, operation, result, startNanos, System.nanoTime()));
    return !result.equals(Result.UNKNOWN);
  }
}
