package io.qjfs.bench.driver;

import io.qjfs.protocol.client.ClientConnection;
import io.qjfs.protocol.client.ClientId;
import io.qjfs.protocol.client.ReplyHandler;
import io.qjfs.protocol.client.RpcClient;
import io.qjfs.protocol.wire.ErrorType;
import io.qjfs.protocol.wire.ProtoReader;
import io.qjfs.protocol.wire.Protocols;
import io.qjfs.protocol.wire.RemoteError;
import java.io.EOFException;
import java.io.IOException;
import java.net.ConnectException;
import java.net.InetSocketAddress;
import java.net.NoRouteToHostException;
import java.net.SocketTimeoutException;
import java.net.UnknownHostException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import org.apache.hadoop.hdfs.protocolPB.PBHelperClient;
import org.apache.hadoop.security.token.Token;
import org.jspecify.annotations.Nullable;

/**
 * An asynchronous client with the retry rules of Hadoop's ConfiguredFailoverProxyProvider. With
 * standby reads, it keeps one standby until a read fails there, and retries that read on the
 * active.
 */
final class FastSession implements Session {
  private final Worker worker;
  private final IdleConnections idleConnections;
  private final ClientSettings settings;
  private final ClientIdentity identity;
  private final ClientId clientId;
  private final ClientConnection[] connections;
  private final List<RetryingCall> pausedCalls = new ArrayList<>();
  private boolean isEstablished;
  private boolean paused;
  private int serverIndex;
  private int standbyIndex = -1;
  private int switchCount;
  private int nextCallId;
  private boolean closing;
  private boolean closeScheduled;

  FastSession(
      Worker worker,
      RpcClient client,
      IdleConnections idleConnections,
      ClientSettings settings,
      String user,
      @Nullable Token<?> token) {
    this.worker = worker;
    this.idleConnections = idleConnections;
    this.settings = settings;
    identity = ClientIdentity.createUnique(user);
    // Not seeded: a second run with the same seed must not hit the retry table entries of the
    // first.
    clientId =
        new ClientId(
            ThreadLocalRandom.current().nextLong(), ThreadLocalRandom.current().nextLong());
    connections =
        settings.servers().stream()
            .map(address -> client.newConnection(address, Protocols.CLIENT, user))
            .toArray(ClientConnection[]::new);
    if (token != null) {
      Arrays.stream(connections)
          .forEach(connection -> connection.setToken(PBHelperClient.convert(token)));
    }
    if (settings.servers().getFirst().getAddress().isLoopbackAddress()) {
      // From one address, the kernel's search for a free port dominates 10,000 reconnections.
      var source = new InetSocketAddress("127.0.200." + worker.getRandom().nextInt(1, 255), 0);
      Arrays.stream(connections).forEach(connection -> connection.setLocalAddress(source));
    }
    serverIndex = settings.randomOrder() ? worker.getRandom().nextInt(connections.length) : 0;
  }

  @Override
  public void sendCall(Operation operation, Listener listener) {
    new RetryingCall(operation, listener, nextCallId++ & Integer.MAX_VALUE).sendAttempt();
  }

  @Override
  public boolean isEstablished() {
    return isEstablished;
  }

  @Override
  public void pauseCalls(Duration duration) {
    paused = true;
    Arrays.stream(connections).forEach(ClientConnection::disconnect);
    worker.getEventLoop().schedule(this::resumeCalls, duration.toNanos(), TimeUnit.NANOSECONDS);
  }

  private void resumeCalls() {
    paused = false;
    pausedCalls.forEach(RetryingCall::sendAttempt);
    pausedCalls.clear();
  }

  @Override
  public void closeWhenIdle() {
    closing = true;
    closeUnusedConnections();
  }

  private void closeIfUnused(int index) {
    if (closing) {
      closeUnusedConnections();
    } else if (!closeScheduled && isUnused(index) && connections[index].isOpen()) {
      closeScheduled = true;
      idleConnections.scheduleClose(this::closeUnusedConnections);
    }
  }

  private void closeUnusedConnections() {
    closeScheduled = false;
    for (int index = 0; index < connections.length; index++) {
      if (isUnused(index)) {
        connections[index].disconnect();
      }
    }
  }

  private boolean isUnused(int index) {
    return (closing || (index != serverIndex && index != standbyIndex))
        && connections[index].getPendingCallCount() == 0;
  }

  private final class RetryingCall implements ReplyHandler {
    private final Operation operation;
    private final Listener listener;
    private final int callId;
    private final long sentNanos = System.nanoTime();
    private long failedNanos = sentNanos;
    private long resentNanos = sentNanos;
    private int retryCount;
    private int failoverCount;
    private int attemptServerIndex;
    private int attemptSwitchCount;
    private int attemptActiveVersion;
    private boolean triesStandby;

    RetryingCall(Operation operation, Listener listener, int callId) {
      this.operation = operation;
      this.listener = listener;
      this.callId = callId;
      triesStandby = settings.standbyReads() && operation.getCallType().isStandbyRead();
    }

    void sendAttempt() {
      if (paused) {
        pausedCalls.add(this);
        return;
      }
      if (triesStandby && standbyIndex < 0) {
        standbyIndex = worker.selectStandby(connections.length);
        triesStandby = standbyIndex >= 0;
      }
      attemptServerIndex = triesStandby ? standbyIndex : serverIndex;
      attemptSwitchCount = switchCount;
      attemptActiveVersion = worker.getActiveVersion();
      ClientConnection connection = connections[attemptServerIndex];
      connection.setStandbyReads(triesStandby);
      operation.writeRequest(
          connection.beginCall(operation.getMethod(), clientId, callId, retryCount), identity);
      connection.sendCall(this);
    }

    @Override
    public void handleReply(ProtoReader reply) {
      if (!triesStandby) {
        worker.recordActive(attemptServerIndex, attemptActiveVersion);
      }
      isEstablished = true;
      listener.handleReply(reply, System.nanoTime(), this::getSteps);
      closeIfUnused(attemptServerIndex);
    }

    private CallSpan.Steps getSteps() {
      ClientConnection connection = connections[attemptServerIndex];
      return new CallSpan.Steps(
          sentNanos,
          failedNanos,
          resentNanos,
          connection.getConnectedNanos(),
          connection.getAuthenticatedNanos());
    }

    @Override
    public void handleError(RemoteError error) {
      if (error.hasType(ErrorType.RETRY_ON_ACTIVE)) {
        retryOnActive();
      } else if (error.hasType(ErrorType.STANDBY)) {
        scheduleRetry(true, failoverCount, error);
      } else if (error.hasType(ErrorType.RETRIABLE)) {
        scheduleRetry(false, retryCount, error);
      } else {
        listener.handleFailure(error.getClassName() + ": " + error.getMessage());
      }
      closeIfUnused(attemptServerIndex);
    }

    @Override
    public void handleConnectionFailure(IOException failure) {
      if (failure instanceof SocketTimeoutException) {
        worker.getMeasurement().recordTimeout();
      }
      boolean countsFailovers =
          failure instanceof ConnectException
              || failure instanceof EOFException
              || failure instanceof NoRouteToHostException
              || failure instanceof UnknownHostException;
      scheduleRetry(true, countsFailovers ? failoverCount : retryCount, failure);
    }

    private void retryOnActive() {
      triesStandby = false;
      worker.getMeasurement().recordRetry();
      sendAttempt();
    }

    private void scheduleRetry(boolean failover, int backoffIndex, Exception cause) {
      failedNanos = System.nanoTime();
      if (triesStandby) {
        standbyIndex = standbyIndex == attemptServerIndex ? -1 : standbyIndex;
        retryOnActive();
        return;
      }
      if (failoverCount >= settings.maximumFailoverCount()
          || retryCount - failoverCount > settings.maximumRetryCount()) {
        listener.handleFailure("retryCount=%d, last failure: %s".formatted(retryCount, cause));
        return;
      }
      long delayMillis = settings.computeBackoffMillis(backoffIndex, worker.getRandom());
      if (delayMillis == 0) {
        retryCall(failover);
      } else {
        worker
            .getEventLoop()
            .schedule(() -> retryCall(failover), delayMillis, TimeUnit.MILLISECONDS);
      }
    }

    private void retryCall(boolean failover) {
      resentNanos = System.nanoTime();
      retryCount++;
      worker.getMeasurement().recordRetry();
      if (failover) {
        failoverCount++;
        // Calls that fail together switch servers once.
        if (switchCount == attemptSwitchCount) {
          switchCount++;

          serverIndex = (serverIndex + 1) % connections.length;
          closeIfUnused(attemptServerIndex);
        }
      }
      sendAttempt();
    }
  }
}
