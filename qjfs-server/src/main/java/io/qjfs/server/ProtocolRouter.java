package io.qjfs.server;

import io.qjfs.blocks.BlockManager;
import io.qjfs.protocol.Caller;
import io.qjfs.protocol.ErrorType;
import io.qjfs.protocol.Protocols;
import io.qjfs.protocol.RemoteError;
import io.qjfs.protocol.RpcCall;
import io.qjfs.protocol.RpcConnection;
import io.qjfs.protocol.RpcHandler;
import io.qjfs.server.monitor.AuditLog;
import java.util.concurrent.Executor;
import java.util.function.BooleanSupplier;

/**
 * Dispatches the calls of one event loop by protocol.
 *
 * @param servesClients false on the storage port, which does not authenticate users
 * @param rejectsRetries see {@link NamespaceService#rejectRetriesFor}
 */
record ProtocolRouter(
    boolean servesClients,
    Executor eventLoop,
    RpcHandler pipeline,
    BlockManager blocks,
    AuditLog auditLog,
    HaService haService,
    ShutdownDrain drain,
    BooleanSupplier rejectsRetries)
    implements RpcHandler {
  @Override
  public void handleCall(RpcCall call) {
    try {
      checkProtocolAllowed(call.getProtocol(), call.getMethod());
      switch (call.getProtocol()) {
        case Protocols.HA_SERVICE -> haService.handleCall(call, eventLoop);
        case Protocols.DATANODE, Protocols.NAMENODE -> blocks.handleCall(call, eventLoop);
        default -> handleClientCall(call);
      }
    } catch (RemoteError e) {
      if (servesClients && e.hasType(ErrorType.ACCESS_CONTROL)) {
        auditLog.recordDenial(call.getCaller(), call.getMethod(), e);
      }
      call.sendError(e);
    }
  }

  /** Each port authenticates only its own kind of peer. */
  private void checkProtocolAllowed(String protocol, String method) throws RemoteError {
    if (protocol.equals(Protocols.NAMENODE) && method.equals("versionRequest")) {
      // NNThroughputBenchmark asks the client port for the block pool ID.
      return;
    }
    boolean isStorageProtocol =
        protocol.equals(Protocols.DATANODE) || protocol.equals(Protocols.NAMENODE);
    if (servesClients == isStorageProtocol) {
      throw new RemoteError(
          ErrorType.NO_SUCH_PROTOCOL,
          "The %s port does not serve protocol=%s"
              .formatted(servesClients ? "client" : "storage", protocol));
    }
  }

  private void handleClientCall(RpcCall call) {
    if (call.getRetryCount() < 0) {
      drain.recordUncountedCall();
    }
    if (call.getRetryCount() > 0 && rejectsRetries.getAsBoolean()) {
      call.sendError(new RemoteError(ErrorType.STANDBY, "This namespace server is a standby"));
    } else {
      pipeline.handleCall(call);
    }
  }

  @Override
  public void handlePing(RpcConnection connection) {
    pipeline.handlePing(connection);
  }

  @Override
  public void handleReadComplete() {
    pipeline.handleReadComplete();
  }

  @Override
  public void handleRefusedConnection(Caller caller, RemoteError error) {
    auditLog.recordDenial(caller, "connect", error);
  }
}
