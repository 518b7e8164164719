package io.qjfs.bench.driver;

import static java.util.Objects.requireNonNull;

import io.netty.channel.EventLoop;
import io.qjfs.protocol.wire.ProtoReader;
import java.time.Duration;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.function.IntFunction;
import java.util.function.LongPredicate;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Runs operations on a set of sessions and measures them. Confined to its event loop. */
final class Worker {
  /** Beyond this, operations start late. Their latency still counts from when they were due. */
  private static final int MAXIMUM_RUNNING_OPERATIONS = 200_000;

  /** Bounds the time for which the event loop reads no replies. */
  private static final int MAXIMUM_STARTS_PER_TICK = 512;

  /**
   * The number of consecutive operations that a pipelining worker gives to one client. One server
   * thread executes them all, so larger batches queue behind each other while other threads idle.
   */
  private static final int PIPELINE_BATCH_SIZE = 32;

  /**
   * A pipelining worker sleeps until this long after its last batch, outside epoll. Replies then
   * need no wake-up, and the calls that follow them share socket writes.
   */
  private static final long PIPELINE_TICK_NANOS = 500_000;

  /** Workers start at different standbys, which balances them even with few sessions. */
  private static final AtomicInteger WORKER_COUNT = new AtomicInteger();

  private final EventLoop eventLoop;
  private final SplittableRandom random;
  private Measurement measurement = new Measurement();
  private IntFunction<Session> sessionFactory =
      _ -> {
        throw new IllegalStateException("replaceSessions was not called");
      };
  private Session[] sessions = new Session[0];
  private boolean pipelined;
  private double replacementsPerSecond;
  private @Nullable OpenLoop openLoop;
  private @Nullable Iterator<? extends Operation> closedLoopOperations;
  private CompletableFuture<Void> idleFuture = new CompletableFuture<>();
  private @Nullable Map<Session, CallSpan> slowestCalls;
  private LongPredicate isTrackedDueTime = _ -> false;
  private int runningCount;
  private int activeServerIndex = -1;
  private int activeVersion;
  private int lastStandbyOffset;

  Worker(EventLoop eventLoop, SplittableRandom random) {
    this.eventLoop = eventLoop;
    this.random = random;
    lastStandbyOffset = WORKER_COUNT.getAndIncrement();
  }

  EventLoop getEventLoop() {
    return eventLoop;
  }

  SplittableRandom getRandom() {
    return random;
  }

  int getSessionCount() {
    return sessions.length;
  }

  Measurement getMeasurement() {
    return measurement;
  }

  Measurement swapMeasurement(Measurement next) {
    Measurement previous = measurement;
    measurement = next;
    return previous;
  }

  void trackSlowestCalls(LongPredicate isTrackedDueTime) {
    this.isTrackedDueTime = isTrackedDueTime;
    slowestCalls = HashMap.newHashMap(2 * sessions.length);
  }

  /** Ends {@link #trackSlowestCalls}, and returns the slowest call of each session since then. */
  List<CallSpan> takeSlowestCalls() {
    List<CallSpan> calls = List.copyOf(requireNonNull(slowestCalls).values());
    slowestCalls = null;
    return calls;
  }

  /** Returns how many times a different server has begun to answer, the first server included. */
  int getActiveVersion() {
    return activeVersion;
  }

  /** Returns the standbys' indexes in turn, or -1 while the active is unknown. */
  int selectStandby(int serverCount) {
    if (activeServerIndex < 0 || serverCount < 2) {
      return -1;
    }
    lastStandbyOffset = lastStandbyOffset % (serverCount - 1) + 1;
    return (activeServerIndex + lastStandbyOffset) % serverCount;
  }

  /** Notes a successful reply. One to a call that predates the current active is not a failover. */
  void recordActive(int serverIndex, int activeVersionWhenSent) {
    if (serverIndex != activeServerIndex && activeVersionWhenSent == activeVersion) {
      activeServerIndex = serverIndex;
      activeVersion++;
    }
  }

  void replaceSessions(
      int count, IntFunction<Session> factory, boolean pipelined, double replacementsPerSecond) {
    closeSessions();
    this.sessionFactory = factory;
    this.pipelined = pipelined;
    this.replacementsPerSecond = replacementsPerSecond;
    sessions = IntStream.range(0, count).mapToObj(factory).toArray(Session[]::new);
  }

  void closeSessions() {
    stopLoad();
    Arrays.stream(sessions).forEach(Session::closeWhenIdle);
    sessions = new Session[0];
  }

  void pauseSessions(Duration duration) {
    stopLoad();
    Arrays.stream(sessions).forEach(session -> session.pauseCalls(duration));
  }

  /** Starts operations at Poisson arrival times, whether or not earlier ones have finished. */
  void startOpenLoop(Supplier<Operation> source, double operationsPerSecondPerSession) {
    stopLoad();
    if (sessions.length > 0) {
      openLoop = new OpenLoop(source, 1e9 / (operationsPerSecondPerSession * sessions.length));
      openLoop.run();
    }
  }

  /** Keeps {@code depth} operations running on each session until there are no more. */
  void startClosedLoop(Iterator<? extends Operation> operations, int depth) {
    stopLoad();
    closedLoopOperations = operations;
    for (int index = 0; index < depth * sessions.length && operations.hasNext(); index++) {
      startOperation(operations.next(), sessions[index % sessions.length], System.nanoTime());
    }
  }

  void stopLoad() {
    openLoop = null;
    closedLoopOperations = null;
  }

  /** Returns a future that completes when no operation is running. */
  CompletableFuture<Void> getIdleFuture() {
    if (idleFuture.isDone()) {
      idleFuture = new CompletableFuture<>();
    }
    if (runningCount == 0) {
      idleFuture.complete(null);
    }
    return idleFuture;
  }

  private void startOperation(Operation operation, Session session, long dueNanos) {
    runningCount++;
    session.sendCall(operation, new RunningOperation(operation, session, dueNanos));
  }

  private final class OpenLoop implements Runnable {
    private final Supplier<Operation> source;
    private final double meanIntervalNanos;
    private long dueNanos = System.nanoTime();
    private long lastReplacementNanos = dueNanos;
    private long startedCount;
    private int sessionIndex;

    OpenLoop(Supplier<Operation> source, double meanIntervalNanos) {
      this.source = source;
      this.meanIntervalNanos = meanIntervalNanos;
    }

    @Override
    public void run() {
      if (!equals(openLoop)) {
        return;
      }
      long nowNanos = System.nanoTime();
      if ((nowNanos - lastReplacementNanos) * replacementsPerSecond >= 1e9) {
        lastReplacementNanos = nowNanos;
        int index = random.nextInt(sessions.length);
        sessions[index].closeWhenIdle();
        sessions[index] = sessionFactory.apply(index);
      }
      int startLimit = Math.min(MAXIMUM_STARTS_PER_TICK, MAXIMUM_RUNNING_OPERATIONS - runningCount);
      for (int count = 0; count < startLimit && dueNanos - nowNanos <= 0; count++) {
        if (!pipelined || startedCount++ % PIPELINE_BATCH_SIZE == 0) {
          sessionIndex = random.nextInt(sessions.length);
        }
        measurement.recordStartDelay(nowNanos - dueNanos);
        startOperation(source.get(), sessions[sessionIndex], dueNanos);
        dueNanos += Math.round(random.nextExponential() * meanIntervalNanos);
      }
      if (pipelined && (startLimit == 0 || dueNanos - nowNanos > 0)) {
        // A task, so that it follows the flush of the batch.
        eventLoop.execute(() -> finishTick(nowNanos + PIPELINE_TICK_NANOS));
      } else {
        long nextNanos = startLimit == 0 ? nowNanos + PIPELINE_TICK_NANOS : dueNanos;
        eventLoop.schedule(this, nextNanos - System.nanoTime(), TimeUnit.NANOSECONDS);
      }
    }

    private void finishTick(long endNanos) {
      LockSupport.parkNanos(endNanos - System.nanoTime());
      eventLoop.schedule(this, 0, TimeUnit.NANOSECONDS);
    }
  }

  private final class RunningOperation implements Session.Listener {
    private final Operation operation;
    private final Session session;
    private long dueNanos;
    private boolean isEstablished;

    RunningOperation(Operation operation, Session session, long dueNanos) {
      this.operation = operation;
      this.session = session;
      this.dueNanos = dueNanos;
      isEstablished = session.isEstablished();
    }

    @Override
    public void handleReply(
        ProtoReader reply, long nowNanos, Supplier<CallSpan.@Nullable Steps> steps) {
      measurement.recordCall(operation.getCallType(), dueNanos, nowNanos, isEstablished);
      isEstablished = true;
      if (slowestCalls != null && isTrackedDueTime.test(dueNanos)) {
        CallSpan slowest = slowestCalls.get(session);
        if (slowest == null || nowNanos - dueNanos > slowest.getLatencyNanos()) {
          slowestCalls.put(session, new CallSpan(dueNanos, nowNanos, steps.get()));
        }
      }
      long result;
      try {
        result = operation.processReply(reply);
      } catch (RuntimeException e) {
        measurement.recordWrongAnswer(
            describeCall(e instanceof WrongAnswerException ? e.getMessage() : e));
        abortOperation();
        return;
      }
      if (result == Operation.FINISHED) {
        measurement.recordOperation();
        finishOperation();
      } else if (result == Operation.NEXT_CALL) {
        dueNanos = nowNanos;
        session.sendCall(operation, this);
      } else {
        if (operation.getCallType() == CallType.ABANDON_BLOCK) {
          // The wait for a silent storage node is no latency of a namespace server.
          dueNanos = nowNanos + TimeUnit.MILLISECONDS.toNanos(result);
        }
        eventLoop.schedule(() -> session.sendCall(operation, this), result, TimeUnit.MILLISECONDS);
      }
    }

    @Override
    public void handleFailure(String description) {
      measurement.recordCall(operation.getCallType(), dueNanos, System.nanoTime(), isEstablished);
      measurement.recordFailedCall(describeCall(description));
      abortOperation();
    }

    private String describeCall(@Nullable Object detail) {
      return operation.getMethod().getName() + " " + operation.getPath() + ": " + detail;
    }

    private void abortOperation() {
      operation.handleAbort();
      finishOperation();
    }

    private void finishOperation() {
      runningCount--;
      if (closedLoopOperations != null && closedLoopOperations.hasNext()) {
        startOperation(closedLoopOperations.next(), session, System.nanoTime());
      } else if (runningCount == 0 && openLoop == null) {
        idleFuture.complete(null);
      }
    }
  }
}
