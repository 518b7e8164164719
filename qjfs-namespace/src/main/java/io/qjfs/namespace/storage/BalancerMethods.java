package io.qjfs.namespace.storage;

import static io.qjfs.protocol.wire.ProtoMessages.parseMessage;
import static io.qjfs.protocol.wire.ProtoMessages.writeMessage;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.qjfs.blocks.config.BalancerBandwidth;
import io.qjfs.blocks.token.BlockTokens;
import io.qjfs.namespace.call.CallContext;
import io.qjfs.namespace.call.Change;
import io.qjfs.namespace.call.MethodTable;
import io.qjfs.namespace.call.ReadMethod;
import io.qjfs.namespace.request.ChangeDescription;
import io.qjfs.namespace.request.Outcomes;
import io.qjfs.protocol.auth.Caller;
import io.qjfs.protocol.wire.ErrorType;
import io.qjfs.protocol.wire.Protocols;
import io.qjfs.protocol.wire.RemoteError;
import io.qjfs.store.edit.EditBuilder;
import io.qjfs.store.inode.NamespaceView;
import io.qjfs.store.inode.RecordType;
import java.nio.ByteBuffer;
import org.apache.hadoop.hdfs.protocol.proto.ClientNamenodeProtocolProtos.RollingUpgradeActionProto;
import org.apache.hadoop.hdfs.protocol.proto.ClientNamenodeProtocolProtos.RollingUpgradeRequestProto;
import org.apache.hadoop.hdfs.protocol.proto.ClientNamenodeProtocolProtos.SetBalancerBandwidthRequestProto;
import org.apache.hadoop.hdfs.protocol.proto.HdfsServerProtos.ExportedBlockKeysProto;
import org.apache.hadoop.hdfs.protocol.proto.NamenodeProtocolProtos.GetBlockKeysResponseProto;
import org.apache.hadoop.hdfs.protocol.proto.NamenodeProtocolProtos.IsUpgradeFinalizedResponseProto;
import org.jspecify.annotations.Nullable;

/** The methods of Apache's balancer, apart from {@code getBlocks}. All need a superuser. */
public final class BalancerMethods {
  private static final byte[] BANDWIDTH_KEY = "balancerBandwidth".getBytes(UTF_8);

  private BalancerMethods() {}

  public static void registerMethods(MethodTable methods) {
    methods.registerChange(
        "setBalancerBandwidth",
        (caller, request) ->
            new BandwidthChange(
                caller,
                parseMessage(SetBalancerBandwidthRequestProto.parser(), request).getBandwidth()));
    methods.registerRead(
        "rollingUpgrade", (context, caller, request, _) -> queryUpgrade(context, caller, request));
    // A pending import deletes no source replica, so the balancer should refuse to start.
    ReadMethod isUpgradeFinalized =
        (context, caller, _, reply) -> {
          context.checkSuperuser(caller);
          writeMessage(
              reply,
              IsUpgradeFinalizedResponseProto.newBuilder()
                  .setIsUpgradeFinalized(!HdfsImport.readFrom(context.getView()).isPending())
                  .build());
        };
    methods.register(Protocols.NAMENODE, "isUpgradeFinalized", isUpgradeFinalized);
    registerKeyExport(methods, null);
  }

  /** The balancer signs its own block tokens. {@code tokens} is null if the nodes check none. */
  public static void registerKeyExport(MethodTable methods, @Nullable BlockTokens tokens) {
    ReadMethod getBlockKeys =
        (context, caller, _, reply) -> {
          context.checkSuperuser(caller);
          context.waitUntil(tokens == null || tokens.hasKeys());
          ExportedBlockKeysProto keys = tokens == null ? BlockTokens.NO_KEYS : tokens.exportKeys();
          writeMessage(reply, GetBlockKeysResponseProto.newBuilder().setKeys(keys).build());
        };
    methods.register(Protocols.NAMENODE, "getBlockKeys", getBlockKeys);
  }

  /** The empty response means that no rolling upgrade of HDFS is in progress. */
  private static void queryUpgrade(CallContext context, Caller caller, byte[] request)
      throws RemoteError {
    context.checkSuperuser(caller);
    var action = parseMessage(RollingUpgradeRequestProto.parser(), request).getAction();
    if (action != RollingUpgradeActionProto.QUERY) {
      throw new RemoteError(
          ErrorType.UNSUPPORTED_OPERATION,
          "qjfs supports rollingUpgrade only as a query: action=" + action);
    }
  }

  /** Returns the bytes per second, or {@link BalancerBandwidth#UNSET}. */
  public static long readBandwidth(NamespaceView view) {
    byte[] value = view.getRecord(RecordType.SETTING, BANDWIDTH_KEY);
    return value == null ? BalancerBandwidth.UNSET : ByteBuffer.wrap(value).getLong();
  }

  private record BandwidthChange(Caller caller, long bytesPerSecond) implements Change {
    @Override
    public byte[] plan(CallContext context, long timeMillis, EditBuilder edit) throws RemoteError {
      context.checkSuperuser(caller);
      if (bytesPerSecond < 0) {
        throw new RemoteError(
            ErrorType.ILLEGAL_ARGUMENT,
            "bandwidth must not be negative: bandwidth=" + bytesPerSecond);
      }
      edit.putRecord(
          RecordType.SETTING,
          BANDWIDTH_KEY,
          ByteBuffer.allocate(Long.BYTES).putLong(bytesPerSecond).array());
      return Outcomes.EMPTY;
    }

    @Override
    public ChangeDescription getDescription() {
      return new ChangeDescription("/", null, "bandwidth=" + bytesPerSecond);
    }
  }
}
