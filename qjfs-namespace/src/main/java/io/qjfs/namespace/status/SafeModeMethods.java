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

/** {@code setSafeMode} and {@code saveNamespace}. */
public final class SafeModeMethods {
  private SafeModeMethods() {}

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

  /** Returns whether the client expects a result from a standby too. */
  public static boolean isUnchecked(byte[] bytes) {
    try {
      return !SetSafeModeRequestProto.parseFrom(bytes).getChecked();
    } catch (InvalidProtocolBufferException _) {
      return false;
    }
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
