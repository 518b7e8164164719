package io.qjfs.server.service;

import io.qjfs.common.Failures;
import io.qjfs.namespace.request.NamespaceOptions;
import io.qjfs.protocol.RpcCall;
import io.qjfs.protocol.wire.ErrorType;
import io.qjfs.protocol.wire.RemoteError;
import io.qjfs.server.dispatch.ServerRole;
import java.io.IOException;
import java.util.concurrent.Executor;
import org.apache.hadoop.ha.proto.HAServiceProtocolProtos.GetServiceStatusResponseProto;
import org.apache.hadoop.ha.proto.HAServiceProtocolProtos.HAServiceStateProto;

/** Hadoop's HAServiceProtocol, for {@code hdfs haadmin} and failover proxy providers. */
record HaService(ServiceCore core, FailoverControl failoverControl, NamespaceOptions options) {
  void handleCall(RpcCall call, Executor eventLoop) throws RemoteError {
    switch (call.getMethod()) {
      case "getServiceStatus" -> call.sendReply(getServiceStatus());
      case "monitorHealth" -> {
        String notReadyReason = core.getReadiness().getNotReadyReason();
        if (notReadyReason != null) {
          throw new RemoteError(ErrorType.HEALTH_CHECK_FAILED, notReadyReason);
        }
        call.sendEmptyReply();
      }
      case "transitionToActive" -> startTransition(call, true, eventLoop);
      case "transitionToStandby" -> startTransition(call, false, eventLoop);
      default ->
          throw new RemoteError(
              ErrorType.NO_SUCH_METHOD, "qjfs does not support the method " + call.getMethod());
    }
  }

  /** An active reports its epoch as notReadyReason, so that a client can rank two actives. */
  GetServiceStatusResponseProto getServiceStatus() {
    GetServiceStatusResponseProto.Builder status = GetServiceStatusResponseProto.newBuilder();
    if (core.getPipeline().getRole() instanceof ServerRole.Active(long epoch)) {
      return status
          .setState(HAServiceStateProto.ACTIVE)
          .setReadyToBecomeActive(true)
          .setNotReadyReason("epoch=" + epoch)
          .build();
    }
    String notReadyReason = core.getReadiness().getNotReadyReason();
    if (notReadyReason != null) {
      status.setNotReadyReason(notReadyReason);
    }
    return status
        .setState(HAServiceStateProto.STANDBY)
        .setReadyToBecomeActive(notReadyReason == null)
        .build();
  }

  /** Some server is always elected, so either transition is a handover. */
  private void startTransition(RpcCall call, boolean toActive, Executor eventLoop)
      throws RemoteError {
    if (!options.isSuperuser(call.getCaller())) {
      throw new RemoteError(
          ErrorType.ACCESS_CONTROL,
          "%s requires the superuser: user=%s"
              .formatted(call.getMethod(), call.getCaller().user()));
    }
    if (toActive == core.getPipeline().isActive()) {
      call.sendEmptyReply();
      return;
    }
    Thread.startVirtualThread(
        () -> {
          try {
            if (toActive) {
              failoverControl.requestHandover();
            } else {
              failoverControl.handOver(null);
            }
            eventLoop.execute(() -> call.sendEmptyReply());
          } catch (IOException | RuntimeException e) {
            eventLoop.execute(
                () ->
                    call.sendError(
                        new RemoteError(ErrorType.SERVICE_FAILED, Failures.describeFailure(e))));
          }
        });
  }
}
