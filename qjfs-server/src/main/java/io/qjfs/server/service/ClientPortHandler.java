package io.qjfs.server.service;

import io.qjfs.blocks.BlockManager;
import io.qjfs.protocol.RpcCall;
import io.qjfs.protocol.RpcConnection;
import io.qjfs.protocol.RpcHandler;
import io.qjfs.protocol.auth.Caller;
import io.qjfs.protocol.wire.ErrorType;
import io.qjfs.protocol.wire.Protocols;
import io.qjfs.protocol.wire.RemoteError;
import io.qjfs.server.audit.AuditLog;
import java.util.concurrent.Executor;

/** Dispatches the calls of one event loop of the client port by protocol. */
record ClientPortHandler(
    Executor eventLoop,
    RpcHandler pipeline,
    HaService haService,
    UserMappingService userMappings,
    ReloadService reloads,
    BlockManager blocks,
    AuditLog auditLog,
    ShutdownDrain drain)
    implements RpcHandler {
  @Override
  public void handleCall(RpcCall call) {
    try {
      if (call.getProtocol().equals(Protocols.NAMENODE)
          && call.getMethod().equals("versionRequest")) {
        blocks.datanodeService.handleVersionRequest(call);
      } else if (StoragePortHandler.isDatanodeProtocol(call.getProtocol())) {
        StoragePortHandler.refuseProtocol(call, "client");
      } else if (call.getProtocol().equals(Protocols.HA_SERVICE)) {
        haService.handleCall(call, eventLoop);
      } else if (call.getProtocol().equals(Protocols.USER_MAPPINGS)) {
        userMappings.handleCall(call, eventLoop);
      } else if (ReloadService.servesProtocol(call.getProtocol())) {
        reloads.handleCall(call, eventLoop);
      } else if (reloads.needsReloadBefore(call)) {
        reloads.startReload(
            call,
            eventLoop,
            () -> {
              pipeline.handleCall(call);
              pipeline.handleReadComplete();
            });
      } else {
        if (call.getRetryCount() < 0) {
          drain.recordUncountedCall();
        }
        pipeline.handleCall(call);
      }
    } catch (RemoteError e) {
      if (e.hasType(ErrorType.ACCESS_CONTROL)) {
        auditLog.recordDenial(call.getCaller(), call.getMethod(), e);
      }
      call.sendError(e);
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
