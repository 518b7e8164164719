package io.qjfs.server.service;

import io.qjfs.blocks.BlockManager;
import io.qjfs.namespace.call.SafeMode;
import io.qjfs.namespace.status.SafeModeMethods;
import io.qjfs.protocol.RpcCall;
import io.qjfs.protocol.RpcHandler;
import io.qjfs.protocol.auth.Caller;
import io.qjfs.protocol.wire.ErrorType;
import io.qjfs.protocol.wire.Protocols;
import io.qjfs.protocol.wire.RemoteError;
import io.qjfs.server.audit.AuditLog;
import io.qjfs.store.version.NamespaceReader;
import java.util.concurrent.Executor;
import org.apache.hadoop.hdfs.protocol.proto.ClientNamenodeProtocolProtos.SetSafeModeResponseProto;

/**
 * Serves the storage port on one event loop. That port does not authenticate users. Apache's Router
 * polls a server's role and safe mode there, so these are the only other calls that it answers.
 */
record StoragePortHandler(
    Executor eventLoop,
    BlockManager blocks,
    HaService haService,
    NamespaceReader reader,
    AuditLog auditLog)
    implements RpcHandler {
  static boolean isDatanodeProtocol(String protocol) {
    return protocol.equals(Protocols.DATANODE) || protocol.equals(Protocols.DATANODE_LIFELINE);
  }

  static void refuseProtocol(RpcCall call, String portName) {
    call.sendError(
        new RemoteError(
            ErrorType.NO_SUCH_PROTOCOL,
            "The %s port does not serve protocol=%s".formatted(portName, call.getProtocol())));
  }

  @Override
  public void handleCall(RpcCall call) {
    if (isDatanodeProtocol(call.getProtocol()) || call.getProtocol().equals(Protocols.NAMENODE)) {
      blocks.handleCall(call, eventLoop);
    } else if (call.getProtocol().equals(Protocols.HA_SERVICE)
        && call.getMethod().equals("getServiceStatus")) {
      call.sendReply(haService.getServiceStatus());
    } else if (call.getProtocol().equals(Protocols.CLIENT)
        && call.getMethod().equals("setSafeMode")
        && SafeModeMethods.findQueryMethod(call.getRequest()) != null) {
      call.sendReply(SetSafeModeResponseProto.newBuilder().setResult(isSafeModeEnabled()).build());
    } else {
      refuseProtocol(call, "storage");
    }
  }

  private boolean isSafeModeEnabled() {
    try {
      return SafeMode.isEnabled(reader.beginRead());
    } finally {
      reader.end();
    }
  }

  @Override
  public void handleRefusedConnection(Caller caller, RemoteError error) {
    auditLog.recordDenial(caller, "connect", error);
  }
}
