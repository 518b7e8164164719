package io.qjfs.client;

import static io.qjfs.client.QjfsFailoverProxyProvider.isSameServer;

import java.io.IOException;
import java.net.ConnectException;
import java.net.InetSocketAddress;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.WeakHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;
import org.apache.hadoop.io.IOUtils;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Watches the sockets of all providers in the JVM. While a server is silent it probes the other
 * servers of that nameservice, with one call at a time per server. It sends nothing otherwise, and
 * its threads exit after the last socket has closed.
 */
final class ServerMonitor {
  static final ServerMonitor INSTANCE = new ServerMonitor();

  private static final Logger LOG = LoggerFactory.getLogger(ServerMonitor.class);
  private static final long CHECK_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(20);

  /** Below the journal's timeouts, so that a probe is waiting when the takeover completes. */
  private static final long SILENCE_THRESHOLD_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  /** Time for the threads that waited behind a closed socket to fail over too. */
  private static final long REFUSAL_NANOS = TimeUnit.MILLISECONDS.toNanos(200);

  private final Set<QjfsFailoverProxyProvider<?>> providers =
      Collections.newSetFromMap(new WeakHashMap<>());
  private final Map<MonitoredSocket, InetSocketAddress> sockets = new HashMap<>();
  private final Set<InetSocketAddress> probedServers = new HashSet<>();
  private final Map<InetSocketAddress, Long> closeNanosByServer = new HashMap<>();
  private final Map<InetSocketAddress, ProbeSchedule> schedulesBySlowServer = new HashMap<>();
  private final Executor threads =
      Executors.newCachedThreadPool(
          task -> {
            Thread thread = new Thread(task, "qjfs-failover-monitor");
            thread.setDaemon(true);
            return thread;
          });

  private ServerMonitor() {}

  synchronized void addProvider(QjfsFailoverProxyProvider<?> provider) {
    providers.add(provider);
  }

  /** Refuses a server just left, for which each waiting thread would otherwise wait in turn. */
  synchronized void addSocket(MonitoredSocket socket, InetSocketAddress address)
      throws ConnectException {
    closeNanosByServer.values().removeIf(nanos -> System.nanoTime() - nanos >= REFUSAL_NANOS);
    if (closeNanosByServer.containsKey(address)) {
      throw new ConnectException("Another server has replaced the silent server " + address);
    }
    if (sockets.isEmpty()) {
      threads.execute(this::runChecks);
    }
    sockets.put(socket, address);
  }

  private void runChecks() {
    do {
      // An interrupt of the application's thread group must not turn this into a busy loop.
      Thread.interrupted();
      LockSupport.parkNanos(CHECK_INTERVAL_NANOS);
    } while (checkSockets());
  }

  /** Returns whether any socket is still open. */
  private synchronized boolean checkSockets() {
    sockets.keySet().removeIf(MonitoredSocket::isClosed);
    long nowNanos = System.nanoTime();
    schedulesBySlowServer.values().removeIf(schedule -> schedule.hasExpired(nowNanos));
    for (InetSocketAddress server : findServers(MonitoredSocket::takeLongestWaitNanos)) {
      schedulesBySlowServer
          .computeIfAbsent(server, unused -> new ProbeSchedule(nowNanos))
          .recordLateReply(nowNanos);
    }
    for (InetSocketAddress server : findServers(MonitoredSocket::getWaitNanos)) {
      ProbeSchedule schedule = schedulesBySlowServer.get(server);
      if (schedule == null || schedule.pollProbe(nowNanos)) {
        probeOtherServers(server);
      }
    }
    return !sockets.isEmpty();
  }

  /** Returns the servers of the sockets whose {@code waitNanos} count as silence. */
  private Set<InetSocketAddress> findServers(ToLongFunction<MonitoredSocket> waitNanos) {
    return sockets.entrySet().stream()
        .filter(entry -> waitNanos.applyAsLong(entry.getKey()) >= SILENCE_THRESHOLD_NANOS)
        .map(Map.Entry::getValue)
        .collect(Collectors.toSet());
  }

  private List<QjfsFailoverProxyProvider<?>> findProviders(InetSocketAddress address) {
    return providers.stream()
        .filter(provider -> provider.servesAddress(address))
        .collect(Collectors.toList());
  }

  private void probeOtherServers(InetSocketAddress silentServer) {
    List<QjfsFailoverProxyProvider<?>> candidates = findProviders(silentServer);
    if (candidates.isEmpty()) {
      return;
    }
    // Chosen at random, because the credentials of one provider may have expired.
    QjfsFailoverProxyProvider<?> provider =
        candidates.get(ThreadLocalRandom.current().nextInt(candidates.size()));
    for (InetSocketAddress address : provider.getAddresses()) {
      if (!isSameServer(address, silentServer) && probedServers.add(address)) {
        threads.execute(() -> probeServer(provider, address));
      }
    }
  }

  private void probeServer(QjfsFailoverProxyProvider<?> provider, InetSocketAddress address) {
    try {
      provider.confirmActive(address);
      redirectCalls(provider, address);
    } catch (IOException | RuntimeException e) {
      LOG.debug("Server {} did not confirm that it is active", address, e);
    } finally {
      synchronized (this) {
        probedServers.remove(address);
      }
    }
  }

  private synchronized void redirectCalls(
      QjfsFailoverProxyProvider<?> prober, InetSocketAddress activeServer) {
    findProviders(activeServer).forEach(provider -> provider.preferServer(activeServer));
    // Other standbys may be answering reads.
    Set<InetSocketAddress> silentServers = findServers(MonitoredSocket::getWaitNanos);
    sockets.forEach(
        (socket, address) -> {
          if (socket.getWaitNanos() >= 0
              && silentServers.contains(address)
              && prober.findServerIndex(address) >= 0
              && !isSameServer(address, activeServer)) {
            closeNanosByServer.put(address, System.nanoTime());
            IOUtils.closeSocket(socket);
          }
        });
  }
}
