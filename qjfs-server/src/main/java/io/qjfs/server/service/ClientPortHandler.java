package io.qjfs.server.service;

import io.qjfs.protocol.RpcCall;
import io.qjfs.protocol.RpcConnection;
import io.qjfs.protocol.RpcHandler;
import io.qjfs.protocol.wire.Protocols;
import io.qjfs.protocol.wire.RemoteError;
import java.util.concurrent.Executor;

/** Dispatches the calls of one event loop of the client port by protocol. */
record ClientPortHandler(Executor eventLoop, RpcHandler pipeline, HaService haService)
    implements RpcHandler {
  @Override
  public void handleCall(RpcCall call) {
    try {
      if (StoragePortHandler.servesProtocol(call.getProtocol())) {
        StoragePortHandler.refuseProtocol(call, "client");
      } else if (call.getProtocol().equals(Protocols.HA_SERVICE)) {
        haService.handleCall(call, eventLoop);
      } else {
        pipeline.handleCall(call);
      }
    } catch (RemoteError e) {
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
}
