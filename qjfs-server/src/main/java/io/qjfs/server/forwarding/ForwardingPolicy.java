package io.qjfs.server.forwarding;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.MINUTES;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.qjfs.common.FeatureLevel;
import io.qjfs.protocol.RpcCall;
import io.qjfs.protocol.auth.AuthenticationMethod;
import io.qjfs.protocol.auth.Caller;
import io.qjfs.server.retry.ClientKey;
import java.util.LinkedHashMap;
import java.util.SequencedMap;
import org.jspecify.annotations.Nullable;

/**
 * Selects the clients whose calls a standby forwards: those with a call that has returned after its
 * rejection within one epoch. Shared by all event loops, because a client may return on another
 * connection. Thread-safe.
 */
final class ForwardingPolicy {
  /**
   * A client is sent back to the active after this multiple of the time that it last spent there in
   * vain. That bounds the fraction of time that it loses, whatever its timeouts.
   */
  static final int PERIOD_FACTOR = 60;

  private static final long MIN_PERIOD_NANOS = SECONDS.toNanos(1);
  private static final long MAX_PERIOD_NANOS = MINUTES.toNanos(10);
  private static final int MAX_CLIENT_COUNT = 1 << 16;

  /** Exceeds the time after which an active that no client reaches hands over. */
  private static final long RECENT_RETURN_NANOS = SECONDS.toNanos(5);

  // An overloaded active makes thousands of calls return, and refuses them when they are forwarded.
  // Meanwhile few periods start, which still lets clients that cannot reach it through in time.
  private static final long THROTTLE_DURATION_NANOS = SECONDS.toNanos(1);
  private static final long THROTTLED_INTERVAL_NANOS = MILLISECONDS.toNanos(20);

  /** For one client's retries in one epoch. Otherwise an overload would feed itself. */
  private static final long RETRY_WINDOW_NANOS = SECONDS.toNanos(1);

  private record Period(long epoch, long endNanos) {}

  final ForwardingMeter meter = new ForwardingMeter();

  private final int serverCount;
  private final RecentCalls rejectedCalls = new RecentCalls();
  private final RecentCalls retryWindows = new RecentCalls();
  private final SequencedMap<ClientKey, Period> periods = new LinkedHashMap<>();
  private @Nullable Long refusalNanos;
  private long periodStartNanos;

  /** Whether this standby may lack recent edits, such as the cancellation of a token. */
  private volatile boolean isStale;

  private volatile boolean isEpochRecent;

  /** Whether every server can read a caller context in a forwarded call. */
  private volatile boolean includesContexts;

  ForwardingPolicy(int serverCount) {
    this.serverCount = serverCount;
  }

  void setFeatureLevel(FeatureLevel level) {
    includesContexts = level.includes(FeatureLevel.NODE_ADMINISTRATION);
  }

  /** Returns the part of the caller that the active can read. */
  Caller getForwardedCaller(RpcCall call) {
    return includesContexts ? call.getCaller() : call.getCaller().withContext(null);
  }

  void setEpochRecent(boolean newIsEpochRecent) {
    isEpochRecent = newIsEpochRecent;
  }

  void setStale(boolean newIsStale) {
    isStale = newIsStale;
  }

  /** Returns whether the active may rely on this standby's authentication of the caller. */
  boolean isAuthenticationCurrent(RpcCall call) {
    return !isStale || call.getCaller().authenticationMethod() != AuthenticationMethod.TOKEN;
  }

  void recordRejection(RpcCall call, long epoch, long nowNanos) {
    if (!isStale) {
      rejectedCalls.addCall(call, epoch, nowNanos);
    }
  }

  /** Records the arrival of a call, and returns whether to forward it. */
  synchronized boolean admitCall(RpcCall call, long epoch, long nowNanos) {
    if (isStale) {
      return false;
    }
    ClientKey client = getClientKey(call);
    Period period = periods.get(client);
    if (period != null && period.epoch() == epoch && nowNanos - period.endNanos() < 0) {
      return true;
    }
    long absenceNanos = rejectedCalls.removeCall(call, epoch, nowNanos);
    if (absenceNanos == RecentCalls.ABSENT || isThrottled(nowNanos)) {
      periods.remove(client);
      return false;
    }
    periodStartNanos = nowNanos;
    long periodNanos = Math.clamp(PERIOD_FACTOR * absenceNanos, MIN_PERIOD_NANOS, MAX_PERIOD_NANOS);
    periods.putLast(client, new Period(epoch, nowNanos + periodNanos));
    if (periods.size() > MAX_CLIENT_COUNT) {
      periods.pollFirstEntry();
    }
    return true;
  }

  /** Returns whether to forward a retried call that would otherwise be rejected. */
  boolean admitRetry(RpcCall call, long epoch, long nowNanos) {
    // With two servers, a rejection sends the client to the active.
    if (serverCount <= 2 || isStale || !isEpochRecent) {
      return false;
    }
    long ageNanos = retryWindows.getClientAge(call, epoch, nowNanos);
    if (ageNanos == RecentCalls.ABSENT) {
      retryWindows.addClient(call, epoch, nowNanos);
      return true;
    }
    return ageNanos < RETRY_WINDOW_NANOS;
  }

  /** Valid once {@link #admitCall} has returned true. */
  synchronized boolean hasRecentReturn(long nowNanos) {
    return nowNanos - periodStartNanos < RECENT_RETURN_NANOS;
  }

  synchronized void recordRefusal(long nowNanos) {
    refusalNanos = nowNanos;
    meter.recordRefusal();
  }

  private boolean isThrottled(long nowNanos) {
    return refusalNanos != null
        && nowNanos - refusalNanos < THROTTLE_DURATION_NANOS
        && nowNanos - periodStartNanos < THROTTLED_INTERVAL_NANOS;
  }

  /** Sends the client of {@code call} back to the active with its next call. */
  synchronized void endPeriod(RpcCall call) {
    periods.remove(getClientKey(call));
  }

  private static ClientKey getClientKey(RpcCall call) {
    return ClientKey.of(call.getClientIdHigh(), call.getClientIdLow(), call.getCaller().user());
  }
}
