package io.qjfs.server;

import io.qjfs.common.Failures;
import io.qjfs.common.config.NamespaceConfig;
import io.qjfs.protocol.ErrorType;
import io.qjfs.protocol.RemoteError;
import io.qjfs.protocol.RpcCall;
import io.qjfs.server.pipeline.ServerRole;
import java.io.IOException;
import java.util.concurrent.Executor;
import org.apache.hadoop.ha.proto.HAServiceProtocolProtos.GetServiceStatusResponseProto;
import org.apache.hadoop.ha.proto.HAServiceProtocolProtos.HAServiceStateProto;

/** Hadoop's HAServiceProtocol, for {@code hdfs haadmin} and failover proxy providers. */
record HaService(
    NamespaceService service, FailoverControl failoverControl, NamespaceConfig config) {
  void handleCall(RpcCall call, Executor eventLoop) throws RemoteError {
    switch (call.getMethod()) {
      case "getServiceStatus" -> call.sendReply(getServiceStatus());
      case "monitorHealth" -> {
        String notReadyReason = service.getReadiness().getNotReadyReason();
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
  private GetServiceStatusResponseProto getServiceStatus() {
    GetServiceStatusResponseProto.Builder status = GetServiceStatusResponseProto.newBuilder();
    if (service.getRole() instanceof ServerRole.Active(long epoch)) {
      return status
          .setState(HAServiceStateProto.ACTIVE)
          .setReadyToBecomeActive(true)
          .setNotReadyReason("epoch=" + epoch)
          .build();
    }
    String notReadyReason = service.getReadiness().getNotReadyReason();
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
    if (!call.getCaller().user().equals(config.getSuperuser())
        && !call.getCaller().groups().contains(config.supergroup())) {
      throw new RemoteError(
          ErrorType.ACCESS_CONTROL,
          "%s requires the superuser: user=%s"
              .formatted(call.getMethod(), call.getCaller().user()));
    }
    if (toActive == service.isActive()) {
      call.sendEmptyReply();
      return;
    }
    Thread.startVirtualThread(
        () -> {
          try {
            if (toActive) {
              failoverControl.requestHandover(service);
            } else {
              failoverControl.handOver(service, null);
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
