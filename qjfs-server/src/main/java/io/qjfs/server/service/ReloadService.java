package io.qjfs.server.service;

import io.qjfs.common.Failures;
import io.qjfs.common.config.ConfigChange;
import io.qjfs.common.config.LiveConfig;
import io.qjfs.namespace.request.ChangeDescription;
import io.qjfs.namespace.request.NamespaceOptions;
import io.qjfs.protocol.RpcCall;
import io.qjfs.protocol.wire.ErrorType;
import io.qjfs.protocol.wire.Protocols;
import io.qjfs.protocol.wire.RemoteError;
import io.qjfs.server.audit.AuditLog;
import java.io.IOException;
import java.util.concurrent.Executor;
import org.apache.hadoop.hdfs.protocol.proto.ReconfigurationProtocolProtos.GetReconfigurationStatusResponseProto;
import org.apache.hadoop.hdfs.protocol.proto.ReconfigurationProtocolProtos.ListReconfigurablePropertiesResponseProto;

/** Serves {@code dfsadmin}'s refresh commands and {@code -reconfig}, in every role. */
record ReloadService(LiveConfig config, NamespaceOptions options, AuditLog auditLog) {
  static boolean servesProtocol(String protocol) {
    return protocol.equals(Protocols.REFRESH_USER_MAPPINGS)
        || protocol.equals(Protocols.RECONFIGURATION);
  }

  /** Every server has its own racks, although only the active reads the exclude file. */
  boolean needsReloadBefore(RpcCall call) {
    return call.getMethod().equals("refreshNodes") && options.isSuperuser(call.getCaller());
  }

  void handleCall(RpcCall call, Executor eventLoop) throws RemoteError {
    if (!options.isSuperuser(call.getCaller())) {
      throw new RemoteError(
          ErrorType.ACCESS_CONTROL,
          "%s requires the superuser: user=%s"
              .formatted(call.getMethod(), call.getCaller().user()));
    }
    switch (call.getMethod()) {
      case "refreshUserToGroupsMappings",
          "refreshSuperUserGroupsConfiguration",
          "startReconfiguration" -> {
        auditLog.recordCommand(
            call.getCaller(), call.getMethod(), new ChangeDescription("configuration"), null);
        startReload(call, eventLoop, call::sendEmptyReply);
      }
      case "getReconfigurationStatus" -> call.sendReply(describeLastReload());
      case "listReconfigurableProperties" ->
          call.sendReply(
              ListReconfigurablePropertiesResponseProto.newBuilder()
                  .addAllName(LiveConfig.listReloadableKeys())
                  .build());
      default ->
          throw new RemoteError(
              ErrorType.NO_SUCH_METHOD, "qjfs does not support the method " + call.getMethod());
    }
  }

  /** Runs {@code onReloaded} on the event loop, or fails the call. */
  void startReload(RpcCall call, Executor eventLoop, Runnable onReloaded) {
    // Every such call has an empty response, and dfsadmin does not repeat it after a timeout.
    // Padding turns an error into a closed connection, so a client that retries must get it then.
    if (call.getRetryCount() <= 0) {
      call.keepAliveUntilReply(new byte[0]);
    }
    Thread.startVirtualThread(
        () -> {
          try {
            config.reloadFiles();
            eventLoop.execute(onReloaded);
          } catch (IOException e) {
            eventLoop.execute(
                () -> call.sendError(new RemoteError(ErrorType.IO, Failures.describeFailure(e))));
          }
        });
  }

  private GetReconfigurationStatusResponseProto describeLastReload() {
    var status = GetReconfigurationStatusResponseProto.newBuilder();
    LiveConfig.Reload reload = config.getLastReload();
    if (reload == null) {
      return status.setStartTime(0).build();
    }
    status.setStartTime(reload.timeMillis()).setEndTime(reload.timeMillis());
    if (reload.error() != null) {
      status.addChangesBuilder().setName("file").setOldValue("").setErrorMessage(reload.error());
    }
    for (ConfigChange change : reload.changes()) {
      var entry = status.addChangesBuilder().setName(change.key());
      entry.setOldValue(change.oldValue()).setNewValue(change.newValue());
      if (change.needsRestart()) {
        entry.setErrorMessage("This key needs a restart");
      }
    }
    return status.build();
  }
}
