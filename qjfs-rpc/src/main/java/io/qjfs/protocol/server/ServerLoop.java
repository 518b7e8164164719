package io.qjfs.protocol.server;

import io.netty.channel.EventLoop;
import io.netty.util.concurrent.ScheduledFuture;
import io.qjfs.protocol.RpcHandler;
import io.qjfs.protocol.auth.Authentication;
import io.qjfs.protocol.socket.AcceptPacer;
import io.qjfs.protocol.socket.ListeningPort;
import io.qjfs.protocol.socket.SocketLoop;
import io.qjfs.protocol.socket.TcpListener;
import io.qjfs.protocol.wire.FrameArrayPool;
import java.net.InetSocketAddress;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedSet;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** What the connections of one event loop share: buffers, budgets, the timer and the handler. */
final class ServerLoop {
  private static final Logger LOG = LoggerFactory.getLogger(RpcServer.class);
  private static final long MAX_TICK_MILLIS = 5_000;
  private static final int MIN_READ_BYTES = 1024;
  private static final int CHECKS_PER_SLICE = 128;
  private static final int MAX_WARNINGS_PER_TICK = 5;
  private static final int MAX_WARNING_LENGTH = 500;

  final EventLoop eventLoop;
  final RpcHandler handler;
  final Authentication authentication;
  final RpcLimits limits;
  final CallAdmission admission;
  final ConnectionShares shares;
  final ServerCounters counters;
  final LargeFrameBudget largeFrames;
  final FrameArrayPool frameArrays;
  final RequestDecoder decoder = new RequestDecoder();
  final ReplyEncoder encoder;
  final SocketLoop sockets;
  final AcceptPacer acceptPacer;

  /** Includes connections that another event loop is passing to this one. */
  private final AtomicInteger assignedCount = new AtomicInteger();

  private final List<TcpListener> listeners = new ArrayList<>();
  private final SequencedSet<ServerConnection> connections = new LinkedHashSet<>();
  private final ArrayDeque<ServerConnection> flushQueue = new ArrayDeque<>();
  private final ArrayDeque<ServerConnection> resumeQueue = new ArrayDeque<>();
  private final Runnable finishTask = this::finishIteration;
  private final Runnable resumeTask = this::resumeConnections;
  private final KeepAliveSweep<ServerConnection> keepAlives;
  private final long budgetBytes;
  private final long tickMillis;
  private final ScheduledFuture<?> timer;

  /** Advances by timer ticks, so a pause of this process counts toward no timeout. */
  private long timeMillis;

  private long bufferedBytes;
  private int newCallCount;
  private int warningCount;
  private boolean hasNewInput;
  private boolean hasNewReply;
  private boolean finishScheduled;
  private boolean resumeScheduled;
  private boolean closed;

  ServerLoop(
      EventLoop eventLoop,
      RpcHandler handler,
      Authentication authentication,
      RpcLimits limits,
      int loopCount,
      LargeFrameBudget largeFrames,
      ConnectionShares shares,
      ServerCounters counters) {
    this.eventLoop = eventLoop;
    this.handler = handler;
    this.authentication = authentication;
    this.limits = limits;
    budgetBytes = limits.maxBufferedBytes() / loopCount;
    admission = new CallAdmission(limits.maxCallsPerUser());
    this.shares = shares;
    this.counters = counters;
    sockets = new SocketLoop(eventLoop);
    acceptPacer = new AcceptPacer(eventLoop);
    keepAlives =
        new KeepAliveSweep<>(
            eventLoop,
            connections,
            () -> !closed && (admission.isNearCongestion() || handler.isOverloaded()),
            ServerConnection::keepClientAlive);
    encoder = new ReplyEncoder(eventLoop);
    this.largeFrames = largeFrames;
    frameArrays = largeFrames.arrays;
    long shortestTimeout =
        Math.min(limits.idleTimeout().toMillis(), limits.stallTimeout().toMillis());
    tickMillis = Math.clamp(shortestTimeout / 4, 1, MAX_TICK_MILLIS);
    timer =
        eventLoop.scheduleWithFixedDelay(
            this::handleTick, tickMillis, tickMillis, TimeUnit.MILLISECONDS);
  }

  /** Adds a listener whose connections are divided among {@code allLoops}. */
  void addListener(ListeningPort port, int socketIndex, List<ServerLoop> allLoops) {
    listeners.add(
        new TcpListener(
            eventLoop,
            port,
            socketIndex,
            acceptPacer,
            (peer, descriptor) -> selectOwner(allLoops).assignConnection(peer, descriptor)));
  }

  /** Avoids a task for another thread unless this loop has 1/8 more connections than that one. */
  private ServerLoop selectOwner(List<ServerLoop> allLoops) {
    ServerLoop owner = this;
    int ownCount = assignedCount.get();
    int thresholdCount = ownCount - ownCount / 8;
    for (ServerLoop other : allLoops) {
      int count = other.assignedCount.get();
      if (count < thresholdCount) {
        thresholdCount = count;
        owner = other;
      }
    }
    return owner;
  }

  /** Callable from any thread. */
  void assignConnection(InetSocketAddress peer, int descriptor) {
    assignedCount.incrementAndGet();
    if (eventLoop.inEventLoop()) {
      addConnection(peer, descriptor);
      return;
    }
    try {
      eventLoop.execute(() -> addConnection(peer, descriptor));
    } catch (RejectedExecutionException e) {
      TcpListener.rejectConnection(descriptor);
    }
  }

  private void addConnection(InetSocketAddress peer, int descriptor) {
    boolean isStopping = closed || eventLoop.isShuttingDown();
    int openCount = counters.openConnections.incrementAndGet();
    boolean isWithinShare = shares.addConnection(peer.getAddress(), openCount);
    boolean isFull = openCount > limits.maxConnections() || !isWithinShare;
    if (isStopping || (isFull && !tryEvictConnection())) {
      counters.openConnections.decrementAndGet();
      shares.removeConnection(peer.getAddress());
      if (!isStopping) {
        counters.limitedConnections.increment();
        logClose(
            "client=" + peer,
            isWithinShare
                ? "maxConnections=" + limits.maxConnections()
                : shares.describeRefusal(peer.getAddress()));
      }
      assignedCount.decrementAndGet();
      TcpListener.rejectConnection(descriptor);
      return;
    }
    connections.add(new ServerConnection(this, peer, descriptor));
  }

  /** Examines the oldest connections. One that stays open is examined last the next time. */
  private boolean tryEvictConnection() {
    for (int count = Math.min(CHECKS_PER_SLICE, connections.size()); count > 0; count--) {
      ServerConnection connection = connections.getFirst();
      if (connection.isEvictable()) {
        connection.closeForLimit("it is idle near maxConnections=" + limits.maxConnections());
        return true;
      }
      connections.addLast(connection);
    }
    return false;
  }

  void removeConnection(ServerConnection connection) {
    if (connections.remove(connection)) {
      shares.removeConnection(connection.getOwner());
      assignedCount.decrementAndGet();
      counters.openConnections.decrementAndGet();
    }
  }

  /** Limits a read so that the input of all waiting connections fits in the budget. */
  int getMaxReadBytes() {
    return admission.isNearCongestion()
        ? Math.clamp(
            budgetBytes / 4 / Math.max(1, connections.size()),
            MIN_READ_BYTES,
            SocketLoop.READ_BYTES)
        : SocketLoop.READ_BYTES;
  }

  long getTimeMillis() {
    return timeMillis;
  }

  void adjustBufferedBytes(long deltaBytes) {
    bufferedBytes += deltaBytes;
    if (bufferedBytes > budgetBytes) {
      scheduleFinish();
    }
  }

  void dispatchCall(ServerCall call) {
    newCallCount++;
    hasNewInput = true;
    scheduleFinish();
    handler.handleCall(call);
  }

  void dispatchPing(ServerConnection connection) {
    hasNewInput = true;
    scheduleFinish();
    handler.handlePing(connection);
  }

  void recordReply() {
    hasNewReply = true;
  }

  void scheduleFlush(ServerConnection connection) {
    flushQueue.add(connection);
    scheduleFinish();
  }

  /** Netty runs tasks after it has handled every ready socket. */
  private void scheduleFinish() {
    if (!finishScheduled && !closed) {
      finishScheduled = true;
      eventLoop.execute(finishTask);
    }
  }

  private void finishIteration() {
    try {
      if (hasNewInput) {
        hasNewInput = false;
        counters.receivedCalls.add(newCallCount);
        newCallCount = 0;
        handler.handleReadComplete();
      }
    } finally {
      finishScheduled = false;
      while (!flushQueue.isEmpty()) {
        flushQueue.remove().flushReplies();
      }
      if (hasNewReply) {
        hasNewReply = false;
        keepAlives.recordProgress();
      }
      while (bufferedBytes > budgetBytes) {
        Collections.max(connections, Comparator.comparingLong(ServerConnection::getBufferedBytes))
            .closeForLimit(
                "it holds the largest part of maxBufferedBytes=" + limits.maxBufferedBytes());
      }
    }
  }

  /** A scheduled task, unlike an executed one, waits until the sockets have been polled again. */
  void scheduleResume(ServerConnection connection) {
    resumeQueue.add(connection);
    if (!resumeScheduled && !closed) {
      resumeScheduled = true;
      eventLoop.schedule(resumeTask, 0, TimeUnit.NANOSECONDS);
    }
  }

  private void resumeConnections() {
    resumeScheduled = false;
    for (int count = resumeQueue.size(); count > 0; count--) {
      resumeQueue.remove().resume();
    }
  }

  private void handleTick() {
    frameArrays.handleTick(timeMillis);
    timeMillis += tickMillis;
    warningCount = 0;
    checkConnections(new ArrayList<>(connections).iterator());
  }

  /** Works in slices, because a check of thousands of connections would delay their calls. */
  private void checkConnections(Iterator<ServerConnection> remaining) {
    for (int count = 0; count < CHECKS_PER_SLICE && remaining.hasNext(); count++) {
      ServerConnection connection = remaining.next();
      if (connections.contains(connection)) {
        connection.handleTick();
      }
    }
    if (remaining.hasNext() && !closed) {
      eventLoop.schedule(() -> checkConnections(remaining), 1, TimeUnit.MILLISECONDS);
    }
  }

  /** Logs at a bounded rate, and without control characters, because clients choose the text. */
  void logClose(Object connection, String reason) {
    if (++warningCount <= MAX_WARNINGS_PER_TICK) {
      String text = connection + ": " + reason;
      text = text.substring(0, Math.min(text.length(), MAX_WARNING_LENGTH));
      LOG.warn("Closing connection, {}", text.replaceAll("\\p{Cc}", "?"));
    }
  }

  void closeListeners() {
    listeners.forEach(TcpListener::close);
  }

  void close() {
    if (!closed) {
      closed = true;
      timer.cancel(false);
      closeListeners();
      List.copyOf(connections).forEach(ServerConnection::close);
    }
  }
}
