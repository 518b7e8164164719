package io.qjfs.server.copy;

import io.qjfs.common.ChunkSink;
import io.qjfs.common.Failures;
import io.qjfs.common.admin.AdminException;
import io.qjfs.common.admin.AdminServer;
import io.qjfs.common.tls.MemberRole;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Serves a {@link ChunkSource} to {@link ChunkReceiver}s on the admin port. Each request is
 * answered with one {@link ChunkFrame}, which the producing thread encrypts and sends at its own
 * priority.
 */
final class ChunkSender {
  /** Silence of either side after which a transfer fails. It covers six TCP retransmissions. */
  static final Duration TIMEOUT = Duration.ofSeconds(15);

  private static final Logger LOG = LoggerFactory.getLogger(ChunkSender.class);
  private static final long IDLE_MILLIS = 500;

  /** What a request asks for. */
  enum Action {
    /** Starts the transfer, ends the receiver's previous one, and reads a frame. */
    START,
    READ_FRAME,
    START_NEXT_PART,
    /** Declines the next part. */
    CANCEL
  }

  record Request(
      String receiverId, long transferId, int threadCount, Action action, boolean isLinkSlow) {}

  private enum State {
    SENDING,
    BETWEEN_PARTS,
    ENDED
  }

  private final ChunkSource source;
  private final Set<String> receiverIds;
  private final int maxThreadCount;
  private final Duration timeout;
  private final LongSupplier p99Micros;
  private final Map<String, Session> sessionsByReceiver = new ConcurrentHashMap<>();

  /** {@code p99Micros} is the latency for the {@link CopyPacer}. */
  ChunkSender(
      ChunkSource source,
      Set<String> receiverIds,
      int maxThreadCount,
      Duration timeout,
      LongSupplier p99Micros) {
    this.p99Micros = p99Micros;
    this.timeout = timeout;
    this.source = source;
    this.receiverIds = receiverIds;
    this.maxThreadCount = maxThreadCount;
  }

  void addHandler(AdminServer server, String path) {
    server.addStreamHandler(path, MemberRole.NAMESPACE_SERVER, Request.class, this::handleRequest);
  }

  private void handleRequest(Request request, AdminServer.Reply reply)
      throws IOException, InterruptedException {
    if (request.action() == Action.START && receiverIds.contains(request.receiverId())) {
      startSession(request);
    }
    Session session = sessionsByReceiver.get(request.receiverId());
    if (session == null || session.transferId != request.transferId()) {
      throw new AdminException(AdminException.CONFLICT, "Unknown transfer: " + request);
    }
    session.isLinkSlow = request.isLinkSlow();
    switch (request.action()) {
      case START, READ_FRAME -> session.serveRequest(reply);
      case START_NEXT_PART, CANCEL -> {
        session.answerOffer(request.action() == Action.START_NEXT_PART);
        new ChunkFrame(ChunkFrame.IDLE, ByteBuffer.allocate(0)).writeTo(reply);
      }
    }
  }

  private void startSession(Request request) {
    var session = new Session(request.transferId());
    Session previous = sessionsByReceiver.put(request.receiverId(), session);
    if (previous != null) {
      previous.recordFailure("The receiver has started another transfer");
    }
    Thread.ofPlatform().name("copy-source").daemon().start(() -> runSource(session, request));
  }

  private void runSource(Session session, Request request) {
    try {
      source.writeChunks(session, Math.clamp(request.threadCount(), 1, maxThreadCount));
      session.endPart(State.ENDED);
    } catch (IOException | RuntimeException e) {
      session.recordFailure(Failures.describeFailure(e));
      LOG.warn("The copy to {} has failed: {}", request.receiverId(), Failures.describeFailure(e));
    }
  }

  /** A request that waits for a frame. */
  private static final class PendingReply {
    final AdminServer.Reply reply;
    final CountDownLatch isReleased = new CountDownLatch(1);

    // Guarded by the session.
    @Nullable Thread writingThread;
    boolean isSent;

    PendingReply(AdminServer.Reply reply) {
      this.reply = reply;
    }
  }

  /** Pairs the producing threads with the requests. */
  private final class Session implements ChunkSource.Transfer {
    final long transferId;
    volatile boolean isLinkSlow;
    private final Deque<PendingReply> pendingReplies = new ArrayDeque<>();
    private final CopyPacer pacer = new CopyPacer(p99Micros, System::nanoTime);
    private final AtomicLong chunkCount = new AtomicLong();
    private long deadlineNanos = System.nanoTime() + timeout.toNanos();
    private State state = State.SENDING;
    private @Nullable String failure;

    Session(long transferId) {
      this.transferId = transferId;
    }

    @Override
    public ChunkSink sendHeader(byte[] header) throws IOException {
      sendFrame(new ChunkFrame(ChunkFrame.HEADER, ByteBuffer.wrap(header)));
      return (chunkType, chunk) -> {
        chunkCount.incrementAndGet();
        sendFrame(new ChunkFrame(chunkType, chunk));
      };
    }

    @Override
    public boolean isLinkSlow() {
      return isLinkSlow;
    }

    private void sendFrame(ChunkFrame frame) throws IOException {
      PendingReply pending = takeReply();
      boolean isSent = false;
      try {
        frame.writeTo(lengthBytes -> pacer.paceStream(pending.reply.openBody(lengthBytes)));
        isSent = true;
      } finally {
        finishReply(pending, isSent);
      }
    }

    @Override
    public synchronized boolean offerNextPart() throws IOException {
      checkNoFailure();
      endPart(State.BETWEEN_PARTS);
      waitForRequest(() -> state != State.BETWEEN_PARTS);
      return state == State.SENDING;
    }

    synchronized void answerOffer(boolean isAccepted) throws IOException {
      checkNoFailure();
      if (state == State.BETWEEN_PARTS) {
        state = isAccepted ? State.SENDING : State.ENDED;
        recordRequest();
      }
    }

    private synchronized PendingReply takeReply() throws IOException {
      waitForRequest(() -> !pendingReplies.isEmpty());
      PendingReply pending = pendingReplies.remove();
      pending.writingThread = Thread.currentThread();
      return pending;
    }

    private synchronized void recordRequest() {
      deadlineNanos = System.nanoTime() + timeout.toNanos();
      notifyAll();
    }

    private synchronized void waitForRequest(BooleanSupplier hasArrived) throws IOException {
      try {
        while (failure == null && !hasArrived.getAsBoolean()) {
          long remainingNanos = deadlineNanos - System.nanoTime();
          if (remainingNanos <= 0) {
            recordFailure("The receiver has sent no request: timeout=" + timeout);
          }
          TimeUnit.NANOSECONDS.timedWait(this, remainingNanos);
        }
      } catch (InterruptedException e) {
        Thread.currentThread().interrupt();
        recordFailure("The sender was interrupted");
      }
      checkNoFailure();
    }

    private synchronized void finishReply(PendingReply pending, boolean isSent) {
      pending.writingThread = null;
      pending.isSent = isSent;
      pending.isReleased.countDown();
      if (!isSent) {
        recordFailure("A chunk could not be sent");
      }
    }

    void serveRequest(AdminServer.Reply reply) throws IOException, InterruptedException {
      var pending = new PendingReply(reply);
      if (tryAddReply(pending)
          && !pending.isReleased.await(IDLE_MILLIS, TimeUnit.MILLISECONDS)
          && !tryRemoveReply(pending)
          && !pending.isReleased.await(timeout.toMillis(), TimeUnit.MILLISECONDS)) {
        interruptWriter(pending);
        pending.isReleased.await();
      }
      ChunkFrame frame = findStatusFrame(pending);
      if (frame != null) {
        frame.writeTo(reply);
      }
    }

    private synchronized boolean tryAddReply(PendingReply pending) {
      recordRequest();
      return state == State.SENDING && pendingReplies.add(pending);
    }

    private synchronized boolean tryRemoveReply(PendingReply pending) {
      return pendingReplies.remove(pending);
    }

    /** Closes the connection on which a write is blocked. */
    private synchronized void interruptWriter(PendingReply pending) {
      if (pending.writingThread != null) {
        pending.writingThread.interrupt();
      }
    }

    /** Returns null if the request is already answered. */
    private synchronized @Nullable ChunkFrame findStatusFrame(PendingReply pending)
        throws IOException {
      if (pending.isSent) {
        return null;
      }
      checkNoFailure();
      return new ChunkFrame(
          state == State.SENDING ? ChunkFrame.IDLE : ChunkFrame.END,
          ByteBuffer.allocate(Long.BYTES).putLong(0, chunkCount.get()));
    }

    private synchronized void checkNoFailure() throws AdminException {
      if (failure != null) {
        throw new AdminException(AdminException.UNAVAILABLE, failure);
      }
    }

    synchronized void recordFailure(String message) {
      if (state != State.ENDED) {
        failure = message;
        endPart(State.ENDED);
      }
    }

    synchronized void endPart(State nextState) {
      state = nextState;
      pendingReplies.forEach(pending -> pending.isReleased.countDown());
      pendingReplies.clear();
      notifyAll();
    }
  }
}
