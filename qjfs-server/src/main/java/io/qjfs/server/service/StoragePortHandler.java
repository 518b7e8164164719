package io.qjfs.server.service;

import io.qjfs.blocks.BlockManager;
import io.qjfs.protocol.RpcCall;
import io.qjfs.protocol.RpcHandler;
import io.qjfs.protocol.auth.Caller;
import io.qjfs.protocol.wire.ErrorType;
import io.qjfs.protocol.wire.Protocols;
import io.qjfs.protocol.wire.RemoteError;
import io.qjfs.server.audit.AuditLog;
import java.util.concurrent.Executor;

/** Serves the storage port on one event loop. That port does not authenticate users. */
record StoragePortHandler(Executor eventLoop, BlockManager blocks, AuditLog auditLog)
    implements RpcHandler {
  static boolean servesProtocol(String protocol) {
    return protocol.equals(Protocols.DATANODE)
        || protocol.equals(Protocols.DATANODE_LIFELINE)
        || protocol.equals(Protocols.NAMENODE);
  }

  static void refuseProtocol(RpcCall call, String portName) {
    call.sendError(
        new RemoteError(
            ErrorType.NO_SUCH_PROTOCOL,
            "The %s port does not serve protocol=%s".formatted(portName, call.getProtocol())));
  }

  @Override
  public void handleCall(RpcCall call) {
    if (servesProtocol(call.getProtocol())) {
      blocks.handleCall(call, eventLoop);
    } else {
      refuseProtocol(call, "storage");
    }
  }

  @Override
  public void handleRefusedConnection(Caller caller, RemoteError error) {
    auditLog.recordDenial(caller, "connect", error);
  }
}
