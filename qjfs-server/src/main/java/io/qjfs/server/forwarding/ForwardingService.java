package io.qjfs.server.forwarding;

import io.qjfs.common.FeatureLevel;
import io.qjfs.journal.JournalStatus;
import io.qjfs.protocol.RpcHandler;
import io.qjfs.server.dispatch.CallForwarder;
import io.qjfs.server.dispatch.TaskScheduler;
import io.qjfs.server.failover.FailoverMonitor;
import io.qjfs.server.failover.Readiness;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Both ends of forwarding in one namespace server. It has no threads and performs no I/O. */
public final class ForwardingService {
  /**
   * Updates with one lease holder before a standby forwards more than retries to it. Meanwhile a
   * failover completes, and a deposed active rejects the calls in its socket buffers. Unlike a
   * duration, this count does not advance during a pause.
   */
  static final int STABLE_UPDATE_COUNT = 10;

  /**
   * The same for retries. By then a client with a short backoff has found the active, sooner than a
   * channel would open, and one with Hadoop's backoff of at least 500 ms has not returned yet.
   */
  private static final int RETRY_UPDATE_COUNT = 6;

  /**
   * Updates after which retries are rejected again: 5 s, which covers two of Hadoop's backoffs. A
   * client that cannot reach the active needs a rejection to be recognized.
   */
  private static final int RETRY_END_UPDATE_COUNT = 100;

  private record Loop(TaskScheduler eventLoop, RpcHandler handler, LoopForwarder forwarder) {}

  private final String localId;
  private final ForwardingChannel.Connector connector;
  private final CallerAuthorizer authorizer;
  private final ForwardingPolicy policy;
  private final RecentCalls directRetries = new RecentCalls();
  private final ForwardedAttempts attempts = new ForwardedAttempts();
  private final List<Loop> loops = new CopyOnWriteArrayList<>();
  private final AtomicInteger acceptedChannelCount = new AtomicInteger();
  private final LongAdder receivedCallCount = new LongAdder();
  private @Nullable ActiveServer holder;
  private long holderUpdateCount;

  public ForwardingService(
      String localId,
      int serverCount,
      ForwardingChannel.Connector connector,
      CallerAuthorizer authorizer) {
    policy = new ForwardingPolicy(serverCount);
    this.authorizer = authorizer;
    this.localId = localId;
    this.connector = connector;
  }

  /** Creates the request handler of a client event loop, which then also gets forwarded calls. */
  public RpcHandler createHandler(
      TaskScheduler eventLoop, Function<CallForwarder, RpcHandler> handlerFactory) {
    var forwarder = new LoopForwarder(eventLoop, policy, directRetries, attempts, connector);
    RpcHandler handler = handlerFactory.apply(forwarder);
    loops.add(new Loop(eventLoop, handler, forwarder));
    return handler;
  }

  /** Serves a channel that another namespace server has opened. Callable from any thread. */
  public ForwardingChannel.Listener acceptChannel(ForwardingChannel channel) {
    Loop loop = loops.get(Math.floorMod(acceptedChannelCount.getAndIncrement(), loops.size()));
    channel.sendMessage(new ForwardingMessage.Accepted());
    return new CallReceiver(
        loop.eventLoop(),
        loop.handler(),
        authorizer,
        channel,
        directRetries,
        attempts,
        receivedCallCount);
  }

  /** Returns the number of calls that standbys have forwarded to this server. */
  public long getReceivedCallCount() {
    return receivedCallCount.sum();
  }

  /** See {@link ForwardingMeter#sampleRate}. */
  public long sampleForwardedRate() {
    return policy.meter.sampleRate();
  }

  public void setFeatureLevel(FeatureLevel level) {
    policy.setFeatureLevel(level);
  }

  /** Must be called on one thread, every {@link FailoverMonitor#PERIOD_NANOS}. */
  public void updateLeaseHolder(JournalStatus status, Readiness readiness) {
    policy.setStale(
        readiness instanceof Readiness.Lagging
            || readiness instanceof Readiness.NoClaimQuorum
            || readiness instanceof Readiness.Diverged);
    ActiveServer newHolder = findUsableHolder(status);
    if (!Objects.equals(newHolder, holder)) {
      if (holderUpdateCount >= RETRY_UPDATE_COUNT) {
        submitHolder(null);
      }
      holder = newHolder;
      holderUpdateCount = 0;
    }
    if (newHolder != null && ++holderUpdateCount == RETRY_UPDATE_COUNT) {
      submitHolder(newHolder);
    }
    policy.setEpochRecent(holderUpdateCount < RETRY_END_UPDATE_COUNT);
    if (holderUpdateCount == STABLE_UPDATE_COUNT) {
      loops.forEach(loop -> loop.forwarder().submitStableHolder(newHolder));
    }
  }

  private void submitHolder(@Nullable ActiveServer newHolder) {
    loops.forEach(loop -> loop.forwarder().submitHolder(newHolder));
  }

  private @Nullable ActiveServer findUsableHolder(JournalStatus status) {
    String holderId = status.leaseHolderId();
    return holderId == null || holderId.equals(localId)
        ? null
        : new ActiveServer(holderId, status.epoch());
  }
}
