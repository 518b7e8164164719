package io.qjfs.server.dispatch;

import io.qjfs.namespace.StandbyMethods;
import io.qjfs.namespace.call.ClientMethod;
import io.qjfs.namespace.call.ReadMethod;
import io.qjfs.namespace.request.NotReadyException;
import io.qjfs.protocol.RpcCall;
import io.qjfs.protocol.RpcConnection;
import io.qjfs.protocol.wire.ErrorType;
import io.qjfs.protocol.wire.RemoteError;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.WeakHashMap;
import java.util.concurrent.Executor;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;

/** The reads that one event loop serves while its server is not the active. */
public final class StandbyReads {
  private final Executor eventLoop;
  private final JournalLink journal;
  private final BooleanSupplier isReady;
  private final BooleanSupplier isDiverged;
  private final BooleanSupplier hasReadyStandby;

  /** The connections whose clients have chosen this server as their standby. */
  private final Set<RpcConnection> readerConnections =
      Collections.newSetFromMap(new WeakHashMap<>());

  private List<ClientCall> newReads = new ArrayList<>();

  public StandbyReads(
      Executor eventLoop,
      JournalLink journal,
      BooleanSupplier isReady,
      BooleanSupplier isDiverged,
      BooleanSupplier hasReadyStandby) {
    this.eventLoop = eventLoop;
    this.journal = journal;
    this.isReady = isReady;
    this.isDiverged = isDiverged;
    this.hasReadyStandby = hasReadyStandby;
  }

  static boolean isStandbyRead(RpcCall rpc) {
    return rpc.permitsStandbyRead() && StandbyMethods.isServed(rpc.getProtocol(), rpc.getMethod());
  }

  /** Queues or redirects the call. Returns false if it must be held or rejected like any other. */
  boolean tryHandleCall(ClientCall call) {
    RpcCall rpc = call.rpc();
    if (isStandbyRead(rpc) && isReady.getAsBoolean()) {
      readerConnections.add(rpc.getConnection());
      newReads.add(call);
      return true;
    }
    return rpc.permitsStandbyRead()
        && StandbyMethods.isRedirected(rpc.getProtocol(), rpc.getMethod())
        && tryRedirectCall(rpc);
  }

  /**
   * Sends only this call to the active. Returns false for a retry, whose client has failed to reach
   * the active and may need forwarding.
   */
  static boolean tryRedirectCall(RpcCall rpc) {
    if (rpc.getRetryCount() > 0) {
      return false;
    }
    rpc.sendError(
        new RemoteError(
            ErrorType.RETRY_ON_ACTIVE,
            "Only the active can answer this call: method=" + rpc.getMethod()));
    return true;
  }

  /**
   * Makes a client that chose this server before its promotion choose again, by rejecting one read
   * per connection. Otherwise it would stay, and compete with the changes.
   */
  boolean tryRejectFormerReader(RpcCall rpc) {
    if (!isStandbyRead(rpc)
        || !hasReadyStandby.getAsBoolean()
        || !readerConnections.remove(rpc.getConnection())) {
      return false;
    }
    rpc.sendError(
        new RemoteError(ErrorType.RETRIABLE, "This server has become active; read from a standby"));
    return true;
  }

  /** Passes the queued reads to {@code handler}, with whether the state is then current. */
  void startRound(BiConsumer<List<ClientCall>, Boolean> handler) {
    if (!newReads.isEmpty()) {
      List<ClientCall> reads = newReads;
      newReads = new ArrayList<>();
      journal.submitStandbyConfirm(
          isCurrent -> eventLoop.execute(() -> handler.accept(reads, isCurrent)));
    }
  }

  /** A ready standby is an observer only to the clients that have opted in. */
  ClientMethod adaptLocalMethod(RpcCall rpc, ClientMethod method) {
    return rpc.permitsStandbyRead()
            && rpc.getMethod().equals("getHAServiceState")
            && isReady.getAsBoolean()
        ? StandbyMethods.STATE_QUERY
        : method;
  }

  /** Returns the call with a method that throws NotReadyException if only the active can answer. */
  ClientCall adaptCall(ClientCall call) {
    ReadMethod method = (ReadMethod) call.method();
    ReadMethod guarded =
        (context, caller, request, reply) -> {
          if (isDiverged.getAsBoolean()) {
            throw new NotReadyException();
          }
          context.markStandbyRead();
          method.execute(context, caller, request, reply);
        };
    return new ClientCall(call.rpc(), guarded, call.arrivalNanos());
  }
}
