package io.qjfs.namespace.status;

import static io.qjfs.protocol.wire.ProtoMessages.parseMessage;

import io.qjfs.namespace.call.AsyncMethod;
import io.qjfs.namespace.call.CallContext;
import io.qjfs.namespace.call.Change;
import io.qjfs.namespace.call.MethodTable;
import io.qjfs.namespace.call.ReadMethod;
import io.qjfs.namespace.call.SafeMode;
import io.qjfs.namespace.request.ChangeDescription;
import io.qjfs.namespace.request.Outcomes;
import io.qjfs.protocol.auth.Caller;
import io.qjfs.protocol.wire.Protocols;
import io.qjfs.protocol.wire.RemoteError;
import io.qjfs.store.edit.EditBuilder;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.apache.hadoop.hdfs.protocol.proto.ClientNamenodeProtocolProtos.SafeModeActionProto;
import org.apache.hadoop.hdfs.protocol.proto.ClientNamenodeProtocolProtos.SetSafeModeRequestProto;
import org.apache.hadoop.thirdparty.protobuf.InvalidProtocolBufferException;
import org.jspecify.annotations.Nullable;

<<<<<<< HEAD:qjfs-namespace/src/main/java/io/qjfs/namespace/SafeMode.java
/** Safe mode: a replicated flag with which an administrator makes the namespace read-only. */
public final class SafeMode {
  private static final int RECORD_TYPE = 0;
  private static final byte[] RECORD_KEY = "safeMode".getBytes(UTF_8);
  private static final byte[] RECORD_VALUE = {1};
||||||| 988b1ed:qjfs-namespace/src/main/java/io/qjfs/namespace/SafeMode.java
/** Safe mode: a replicated flag with which an administrator makes the namespace read-only. */
final class SafeMode {
  private static final int RECORD_TYPE = 0;
  private static final byte[] RECORD_KEY = "safeMode".getBytes(UTF_8);
  private static final byte[] RECORD_VALUE = {1};
=======
/** {@code setSafeMode} and {@code saveNamespace}. */
public final class SafeModeMethods {
  private SafeModeMethods() {}
>>>>>>> unreleased:qjfs-namespace/src/main/java/io/qjfs/namespace/status/SafeModeMethods.java

  public static void registerMethods(
      MethodTable methods, Supplier<CompletableFuture<?>> saveCheckpoint) {
    methods.registerChange(
        "setSafeMode",
        (caller, request) ->
            new SetSafeModeChange(
                caller, parseMessage(SetSafeModeRequestProto.parser(), request).getAction()));
    // A checkpoint does not stop changes, so unlike in HDFS it does not require safe mode.
    AsyncMethod saveNamespace =
        new AsyncMethod() {
          @Override
          public CompletableFuture<byte[]> start(CallContext context, Caller caller, byte[] request)
              throws RemoteError {
            context.checkSuperuser(caller);
            return saveCheckpoint.get().thenApply(_ -> getFixedResponse());
          }

          @Override
          public byte[] getFixedResponse() {
            return Outcomes.TRUE;
          }
        };
    methods.register(Protocols.CLIENT, "saveNamespace", saveNamespace);
  }

<<<<<<< HEAD:qjfs-namespace/src/main/java/io/qjfs/namespace/SafeMode.java
  public static boolean isEnabled(NamespaceView view) {
    return view.getRecord(RECORD_TYPE, RECORD_KEY) != null;
  }

  static void checkDisabled(NamespaceView view) throws RemoteError {
    if (isEnabled(view)) {
      throw new RemoteError(
          ErrorType.SAFE_MODE,
          "Name node is in safe mode. An administrator can end it with: hdfs dfsadmin -safemode"
              + " leave");
    }
  }

||||||| 988b1ed:qjfs-namespace/src/main/java/io/qjfs/namespace/SafeMode.java
  static boolean isEnabled(NamespaceView view) {
    return view.getRecord(RECORD_TYPE, RECORD_KEY) != null;
  }

  static void checkDisabled(NamespaceView view) throws RemoteError {
    if (isEnabled(view)) {
      throw new RemoteError(
          ErrorType.SAFE_MODE,
          "Name node is in safe mode. An administrator can end it with: hdfs dfsadmin -safemode"
              + " leave");
    }
  }

=======
>>>>>>> unreleased:qjfs-namespace/src/main/java/io/qjfs/namespace/status/SafeModeMethods.java
  /** Returns a read if the request only queries the state, so that it needs no journal sync. */
  public static @Nullable ReadMethod findQueryMethod(byte[] bytes) {
    try {
      return SetSafeModeRequestProto.parseFrom(bytes).getAction()
              == SafeModeActionProto.SAFEMODE_GET
          ? (context, _, _, reply) -> reply.writeBytes(encodeState(context))
          : null;
    } catch (InvalidProtocolBufferException _) {
      return null;
    }
  }

<<<<<<< HEAD:qjfs-namespace/src/main/java/io/qjfs/namespace/SafeMode.java
  /** Returns whether the client expects a result from a standby too. */
  static boolean isUnchecked(byte[] bytes) {
||||||| 988b1ed:qjfs-namespace/src/main/java/io/qjfs/namespace/SafeMode.java
  /** Returns a method that reports the standby's own state, unless the request needs the active. */
  static @Nullable ReadMethod findStandbyMethod(byte[] bytes) {
    SetSafeModeRequestProto request;
=======
  /** Returns a method that reports the standby's own state, unless the request needs the active. */
  public static @Nullable ReadMethod findStandbyMethod(byte[] bytes) {
    SetSafeModeRequestProto request;
>>>>>>> unreleased:qjfs-namespace/src/main/java/io/qjfs/namespace/status/SafeModeMethods.java
    try {
      return !SetSafeModeRequestProto.parseFrom(bytes).getChecked();
    } catch (InvalidProtocolBufferException _) {
      return false;
    }
<<<<<<< HEAD:qjfs-namespace/src/main/java/io/qjfs/namespace/SafeMode.java
||||||| 988b1ed:qjfs-namespace/src/main/java/io/qjfs/namespace/SafeMode.java
    if (request.getChecked()) {
      return null;
    }
    return (context, caller, _, reply) -> {
      if (request.getAction() != SafeModeActionProto.SAFEMODE_GET) {
        Permissions.checkSuperuser(context, caller);
      }
      reply.writeBytes(encodeState(context));
    };
=======
    if (request.getChecked()) {
      return null;
    }
    return (context, caller, _, reply) -> {
      if (request.getAction() != SafeModeActionProto.SAFEMODE_GET) {
        context.checkSuperuser(caller);
      }
      reply.writeBytes(encodeState(context));
    };
>>>>>>> unreleased:qjfs-namespace/src/main/java/io/qjfs/namespace/status/SafeModeMethods.java
  }

  private static byte[] encodeState(CallContext context) {
    return SafeMode.isEnabled(context.getView()) ? Outcomes.TRUE : Outcomes.FALSE;
  }

  private record SetSafeModeChange(Caller caller, SafeModeActionProto action) implements Change {
    @Override
    public byte[] plan(CallContext context, long timeMillis, EditBuilder edit) throws RemoteError {
      if (action == SafeModeActionProto.SAFEMODE_GET) {
        return encodeState(context);
      }
      context.checkSuperuser(caller);
      boolean isEnabled = action == SafeModeActionProto.SAFEMODE_ENTER;
      SafeMode.setEnabled(edit, isEnabled);
      return isEnabled ? Outcomes.TRUE : Outcomes.FALSE;
    }

    @Override
    public ChangeDescription getDescription() {
      return new ChangeDescription("/", null, action.name());
    }
  }
}
