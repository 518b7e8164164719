package io.qjfs.server.dispatch;

import io.qjfs.common.memory.HeapShare;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.agrona.collections.IntHashSet;

/**
 * Orders the calls that are ready to run on one event loop. A few run at once. More form a backlog,
 * which runs in short turns between polls of the sockets, with an equal share of time for each
 * user.
 */
final class CallScheduler {
  /** Calls whose paths are resolved together. Their tree nodes fit in the L2 cache. */
  static final int GROUP_SIZE = 24;

  static final long TURN_NANOS = 400_000;

  /**
   * At this deficit, a turn is as long as the gap before it. Otherwise clients that time out and
   * reconnect could take all of the loop's time, so that even more of them time out.
   */
  private static final long MAX_DEFICIT_NANOS = 100_000_000;

  /**
   * This much of a gap for each new call is the socket work of calls. If it counted, longer turns
   * would cause longer gaps, and those still longer turns.
   */
  private static final long SOCKET_NANOS_PER_CALL = 250_000;

  /** Short calls come first, but only for this multiple of the time of long calls. */
  static final int SHORT_TIME_FACTOR = 3;

  static final long TAKEOVER_NANOS = 500_000_000;
  // Beyond both, the calls of a takeover are an overload, in which heavy users have the oldest.
  private static final int MAX_TAKEOVER_CALLS = 2048;
  private static final int MAX_TAKEOVER_CALLS_PER_USER = 12;

  private static final long OVERLOAD_NANOS = 100_000_000;
  private static final long SHORT_CALL_NANOS = 10_000;

  /** The RPC server's byte budget does not cover the calls of closed connections. */
  private static final long MAX_ABANDONED_BYTES =
      HeapShare.ABANDONED_CALLS.getLimitBytesPerEventLoop();

  private static final int CALL_OVERHEAD_BYTES = 128;

  /** Executes the calls. */
  interface Runner {
    /** Announces calls that are about to run in this order. */
    void announceCalls(List<ClientCall> calls);

    /** Unless {@code mayRunLong}, passes a long call to {@link CallScheduler#addLongCall}. */
    void runCall(ClientCall call, boolean mayRunLong, long nowNanos);

    /** Passes a read to the worker, and runs {@code onEnd} once that attempt has ended. */
    void startOnWorker(ClientCall call, Runnable onEnd);

    /** Ends a series of calls. */
    void finishCalls();
  }

  private record QueuedCall(ClientCall call, long accountId, long estimatedNanos) {}

  private final TaskScheduler eventLoop;
  private final Runner runner;
  private final FairQueue<QueuedCall> shortCalls = new FairQueue<>();
  private final FairQueue<QueuedCall> longCalls = new FairQueue<>();

  /** One service user can have more lease holders than its share of the time could serve. */
  private final FairQueue<QueuedCall> renewals = new FairQueue<>();

  private final List<FairQueue<QueuedCall>> queues = List.of(renewals, shortCalls, longCalls);

  private final WorkerQueue workerQueue;

  /** How long short calls may run before the next long one. */
  private long shortCreditNanos;

  private boolean isTakingOver;
  private long takeoverNanos;
  private final IntHashSet takeoverUsers = new IntHashSet();
  private int takeoverCallCount;
  private boolean isTurnPending;
  private long backlogStartNanos;
  private long turnEndNanos;
  private int newCallCount;

  /** By how much the time between turns has exceeded the time in turns. */
  private long deficitNanos;

  /** Size of the calls that were queued since abandoned ones were last removed. */
  private long addedBytes;

  CallScheduler(TaskScheduler eventLoop, Runner runner) {
    this.eventLoop = eventLoop;
    this.runner = runner;
    workerQueue = new WorkerQueue(eventLoop, runner::startOnWorker, this::hasShortBacklog);
  }

  boolean hasShortBacklog() {
    return !shortCalls.isEmpty();
  }

  private boolean hasBacklog() {
    return !shortCalls.isEmpty() || !longCalls.isEmpty() || !renewals.isEmpty();
  }

  boolean isOverloaded() {
    return (isTurnPending && eventLoop.getTimeNanos() - backlogStartNanos > OVERLOAD_NANOS)
        || workerQueue.getBusyNanos() > OVERLOAD_NANOS;
  }

  /**
   * Briefly orders the short calls of all users by age. In the fair order, new calls would overtake
   * those that have waited for the takeover, until the whole backlog is gone.
   */
  void beginTakeover() {
    isTakingOver = true;
    takeoverUsers.clear();
    takeoverCallCount = 0;
    takeoverNanos = eventLoop.getTimeNanos();
  }

  /** Runs the calls now, as far as one turn allows. */
  void runCalls(List<ClientCall> calls) {
    if (shortCalls.isEmpty() && calls.size() <= GROUP_SIZE) {
      runWithoutAccounting(calls);
      return;
    }
    boolean startsTurn = tryBeginBacklog();
    calls.forEach(this::addCall);
    if (startsTurn) {
      runTurn();
    }
  }

  void addCall(ClientCall call) {
    queueCall(call.isLeaseRenewal() ? renewals : shortCalls, call, SHORT_CALL_NANOS);
  }

  void addLongCall(ClientCall call, long estimatedNanos) {
    queueCall(longCalls, call, estimatedNanos);
  }

  void addWorkerRead(ClientCall call, long estimatedNanos) {
    workerQueue.addRead(call, estimatedNanos);
    countAddedCall(call);
  }

  List<ClientCall> removeAllCalls() {
    return removeCalls(_ -> true);
  }

  private List<ClientCall> removeCalls(Predicate<ClientCall> filter) {
    Stream<ClientCall> loopCalls =
        queues.stream()
            .flatMap(queue -> queue.removeElements(queued -> filter.test(queued.call())).stream())
            .map(QueuedCall::call);
    return Stream.concat(loopCalls, workerQueue.removeReads(filter).stream()).toList();
  }

  private void queueCall(FairQueue<QueuedCall> queue, ClientCall call, long estimatedNanos) {
    int accountId = call.getAccountId();
    if (isTakingOver && queue.equals(shortCalls)) {
      takeoverUsers.add(accountId);
      takeoverCallCount++;
      accountId = 0;
    }
    queue.addElement(
        new QueuedCall(call, accountId, estimatedNanos),
        accountId,
        call.computeRank(),
        estimatedNanos);
    if (tryBeginBacklog()) {
      scheduleTurn();
    }
    countAddedCall(call);
  }

  private void countAddedCall(ClientCall call) {
    newCallCount++;
    addedBytes += call.rpc().getRequest().length + CALL_OVERHEAD_BYTES;
    if (addedBytes > MAX_ABANDONED_BYTES) {
      addedBytes = 0;
      removeCalls(queued -> !queued.rpc().isConnectionOpen());
    }
  }

  /** A scheduled task, unlike an executed one, waits until the sockets have been polled again. */
  private void scheduleTurn() {
    eventLoop.scheduleTask(this::runTurn, 0);
  }

  /** Returns whether the caller must start a turn. */
  private boolean tryBeginBacklog() {
    if (isTurnPending) {
      return false;
    }
    isTurnPending = true;
    backlogStartNanos = eventLoop.getTimeNanos();
    turnEndNanos = backlogStartNanos;
    deficitNanos = 0;
    newCallCount = 0;
    return true;
  }

  private void runWithoutAccounting(List<ClientCall> calls) {
    runner.announceCalls(calls);
    long startNanos = eventLoop.getTimeNanos();
    for (ClientCall call : calls) {
      long nowNanos = eventLoop.getTimeNanos();
      if (nowNanos - startNanos < TURN_NANOS) {
        runner.runCall(call, false, nowNanos);
      } else {
        addCall(call);
      }
    }
  }

  private void runTurn() {
    long nowNanos = eventLoop.getTimeNanos();
    if (isTakingOver && (nowNanos - takeoverNanos >= TAKEOVER_NANOS || isTakeoverOverloaded())) {
      isTakingOver = false;
      // Their common account would get only the share of one user.
      shortCalls.removeElements(_ -> true).forEach(queued -> addCall(queued.call()));
    }
    for (FairQueue<QueuedCall> queue : queues) {
      queue.recordTime(nowNanos);
    }
    long gapNanos =
        Math.clamp(
            nowNanos - turnEndNanos - newCallCount * SOCKET_NANOS_PER_CALL, 0, MAX_DEFICIT_NANOS);
    newCallCount = 0;
    deficitNanos = Math.clamp(deficitNanos + gapNanos, 0, MAX_DEFICIT_NANOS);
    continueTurn(nowNanos + Math.max(TURN_NANOS, deficitNanos == MAX_DEFICIT_NANOS ? gapNanos : 0));
  }

  private boolean isTakeoverOverloaded() {
    return takeoverCallCount
        > Math.max(MAX_TAKEOVER_CALLS, MAX_TAKEOVER_CALLS_PER_USER * takeoverUsers.size());
  }

  private void continueTurn(long endNanos) {
    while (hasBacklog() && runNextGroup() - endNanos < 0) {
      if (isLongCallNext()) {
        runner.finishCalls();
        // The task that flushes the replies so far precedes this one.
        eventLoop.execute(() -> continueTurn(endNanos));
        return;
      }
    }
    runner.finishCalls();
    queues.forEach(FairQueue::resetChargesIfEmpty);
    isTurnPending = hasBacklog();
    if (isTurnPending) {
      turnEndNanos = eventLoop.getTimeNanos();
      scheduleTurn();
    }
  }

  private boolean isLongCallNext() {
    return !longCalls.isEmpty() && (shortCalls.isEmpty() || shortCreditNanos < 0);
  }

  /**
   * Runs several renewals, then one long call or several short ones. Returns the time afterwards.
   */
  private long runNextGroup() {
    long startNanos = runGroup(renewals, eventLoop.getTimeNanos());
    boolean isLong = isLongCallNext();
    long endNanos = runGroup(isLong ? longCalls : shortCalls, startNanos);
    deficitNanos -= endNanos - startNanos;
    long deltaNanos = (isLong ? SHORT_TIME_FACTOR : -1) * (endNanos - startNanos);
    shortCreditNanos =
        longCalls.isEmpty()
            ? TURN_NANOS
            : (isLong ? Math.min(0, shortCreditNanos) : shortCreditNanos) + deltaNanos;
    return endNanos;
  }

  private long runGroup(FairQueue<QueuedCall> queue, long startNanos) {
    if (queue.isEmpty()) {
      return startNanos;
    }
    boolean isLong = queue.equals(longCalls);
    List<QueuedCall> group = new ArrayList<>(GROUP_SIZE);
    List<ClientCall> openCalls = new ArrayList<>(GROUP_SIZE);
    while (group.size() < (isLong ? 1 : GROUP_SIZE) && !queue.isEmpty()) {
      group.add(queue.removeFirst());
      if (group.getLast().call().rpc().isConnectionOpen()) {
        openCalls.add(group.getLast().call());
      }
    }
    runner.announceCalls(openCalls);
    long nowNanos = eventLoop.getTimeNanos();
    long resolutionNanos = (nowNanos - startNanos) / group.size();
    long endNanos = nowNanos + TURN_NANOS;
    for (QueuedCall queued : group) {
      if (nowNanos - endNanos < 0) {
        long expectedEndNanos = nowNanos + queued.estimatedNanos() - resolutionNanos;
        runner.runCall(queued.call(), isLong, nowNanos);
        nowNanos = eventLoop.getTimeNanos();
        queue.correctCharge(queued.accountId(), nowNanos - expectedEndNanos);
      } else {
        queue.returnElement(
            queued, queued.accountId(), queued.call().computeRank(), queued.estimatedNanos());
      }
    }
    return nowNanos;
  }
}
