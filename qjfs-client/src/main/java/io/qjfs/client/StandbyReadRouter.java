package io.qjfs.client;

import java.io.IOException;
import java.io.InterruptedIOException;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Method;
import java.lang.reflect.Proxy;
import java.net.SocketTimeoutException;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.hadoop.ha.HAServiceProtocol.HAServiceState;
import org.apache.hadoop.hdfs.protocol.ClientProtocol;
import org.apache.hadoop.hdfs.server.namenode.ha.ReadOnly;
import org.apache.hadoop.ipc.Client;
import org.apache.hadoop.ipc.ObserverRetryOnActiveException;
import org.apache.hadoop.ipc.RPC;
import org.apache.hadoop.ipc.RemoteException;
import org.apache.hadoop.ipc.RetriableException;
import org.apache.hadoop.ipc.RpcInvocationHandler;
import org.apache.hadoop.ipc.StandbyException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Sends one client's reads to a random standby, and to the active if no standby answers. */
final class StandbyReadRouter {
  private static final Logger LOG = LoggerFactory.getLogger(StandbyReadRouter.class);
  private static final int NO_INDEX = -1;

  /** Selecting again spreads the clients over standbys that have returned. */
  private static final long SELECTION_NANOS = TimeUnit.SECONDS.toNanos(30);

  private static final long EXCLUSION_NANOS = TimeUnit.SECONDS.toNanos(5);

  private final IntFunction<ClientProtocol> servers;
  private final long[] exclusionEndNanos;
  private boolean hasStateId;
  private int standbyIndex = NO_INDEX;
  private long selectionEndNanos = System.nanoTime();

  StandbyReadRouter(int serverCount, IntFunction<ClientProtocol> servers) {
    this.servers = servers;
    exclusionEndNanos = new long[serverCount];
    Arrays.fill(exclusionEndNanos, selectionEndNanos);
  }

  /** Returns a proxy that passes all other calls to {@code active}. */
  ClientProtocol createProxy(ClientProtocol active) {
    return (ClientProtocol)
        Proxy.newProxyInstance(
            ClientProtocol.class.getClassLoader(),
            new Class<?>[] {ClientProtocol.class},
            new Handler(active));
  }

  private synchronized int selectStandby() {
    if (System.nanoTime() - selectionEndNanos >= 0) {
      List<Integer> indexes =
          IntStream.range(0, exclusionEndNanos.length).boxed().collect(Collectors.toList());
      Collections.shuffle(indexes);
      standbyIndex = indexes.stream().filter(this::servesReads).findFirst().orElse(NO_INDEX);
      selectionEndNanos =
          System.nanoTime() + (standbyIndex == NO_INDEX ? EXCLUSION_NANOS : SELECTION_NANOS);
    }
    return standbyIndex;
  }

  private boolean servesReads(int index) {
    if (System.nanoTime() - exclusionEndNanos[index] < 0) {
      return false;
    }
    try {
      if (!hasStateId) {
        // Hadoop 3.4 and later send a state ID only after their first reply.
        servers.apply(index).getHAServiceState();
        hasStateId = true;
      }
      return servers.apply(index).getHAServiceState() == HAServiceState.OBSERVER;
    } catch (IOException e) {
      LOG.debug("The server with index {} did not report its state", index, e);
      return false;
    }
  }

  private synchronized void excludeStandby(int index) {
    exclusionEndNanos[index] = System.nanoTime() + EXCLUSION_NANOS;
    if (index == standbyIndex) {
      selectionEndNanos = System.nanoTime();
    }
  }

  /** Returns whether another server could answer differently. */
  private static boolean isServerFailure(IOException failure) {
    if (failure instanceof RemoteException) {
      return hasClass(failure, StandbyException.class)
          || hasClass(failure, RetriableException.class);
    }
    return !(failure instanceof InterruptedIOException)
        || failure instanceof SocketTimeoutException;
  }

  private static boolean hasClass(IOException failure, Class<?> remoteClass) {
    return failure instanceof RemoteException
        && remoteClass.getName().equals(((RemoteException) failure).getClassName());
  }

  private static Object callServer(ClientProtocol server, Method method, Object[] arguments)
      throws Throwable {
    try {
      return method.invoke(server, arguments);
    } catch (InvocationTargetException e) {
      throw e.getTargetException();
    }
  }

  /** Hadoop keeps a call's ID across retries only for this kind of handler. */
  private final class Handler implements RpcInvocationHandler {
    private final ClientProtocol active;

    Handler(ClientProtocol active) {
      this.active = active;
    }

    @Override
    public Object invoke(Object proxy, Method method, Object[] arguments) throws Throwable {
      ReadOnly readOnly = method.getAnnotation(ReadOnly.class);
      int attemptLimit = readOnly == null || readOnly.activeOnly() ? 0 : exclusionEndNanos.length;
      for (int attempt = 0; attempt < attemptLimit; attempt++) {
        int index = selectStandby();
        if (index == NO_INDEX) {
          break;
        }
        try {
          return callServer(servers.apply(index), method, arguments);
        } catch (IOException e) {
          if (hasClass(e, ObserverRetryOnActiveException.class)) {
            break;
          }
          if (!isServerFailure(e)) {
            throw e;
          }
          LOG.debug("The standby with index {} failed {}", index, method.getName(), e);
          excludeStandby(index);
        }
      }
      return callServer(active, method, arguments);
    }

    @Override
    public Client.ConnectionId getConnectionId() {
      return RPC.getConnectionIdForProxy(active);
    }

    /** The provider owns the connections. */
    @Override
    public void close() {}
  }
}
