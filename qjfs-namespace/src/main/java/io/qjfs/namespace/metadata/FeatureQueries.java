package io.qjfs.namespace.metadata;

import static io.qjfs.protocol.wire.ProtoMessages.parseMessage;
import static io.qjfs.protocol.wire.ProtoMessages.writeMessage;

import io.qjfs.namespace.access.PathLookup;
import io.qjfs.namespace.attribute.Permissions;
import io.qjfs.namespace.call.MethodTable;
import io.qjfs.protocol.wire.ErrorType;
import io.qjfs.protocol.wire.RemoteError;
import io.qjfs.store.inode.Inode;
import java.util.List;
import org.apache.hadoop.hdfs.protocol.proto.ClientNamenodeProtocolProtos.GetEnclosingRootResponseProto;
import org.apache.hadoop.hdfs.protocol.proto.ClientNamenodeProtocolProtos.GetStoragePoliciesResponseProto;
import org.apache.hadoop.hdfs.protocol.proto.ClientNamenodeProtocolProtos.GetStoragePolicyRequestProto;
import org.apache.hadoop.hdfs.protocol.proto.ClientNamenodeProtocolProtos.GetStoragePolicyResponseProto;
import org.apache.hadoop.hdfs.protocol.proto.EncryptionZonesProtos.GetEZForPathRequestProto;
import org.apache.hadoop.hdfs.protocol.proto.EncryptionZonesProtos.ListEncryptionZonesResponseProto;
import org.apache.hadoop.hdfs.protocol.proto.HdfsProtos.BlockStoragePolicyProto;
import org.apache.hadoop.hdfs.protocol.proto.HdfsProtos.StorageTypeProto;
import org.apache.hadoop.hdfs.protocol.proto.HdfsProtos.StorageTypesProto;
import org.apache.hadoop.thirdparty.protobuf.MessageLite;

/**
 * Queries about HDFS features that qjfs lacks. Clients call them during ordinary operations, so
 * each gets its true answer: no zone, no key, no token.
 */
public final class FeatureQueries {
  /** The only storage policy: every replica on disk. */
  public static final BlockStoragePolicyProto HOT_POLICY =
      BlockStoragePolicyProto.newBuilder()
          .setPolicyId(7)
          .setName("HOT")
          .setCreationPolicy(StorageTypesProto.newBuilder().addStorageTypes(StorageTypeProto.DISK))
          .setReplicationFallbackPolicy(
              StorageTypesProto.newBuilder().addStorageTypes(StorageTypeProto.ARCHIVE))
          .build();

  /** Methods whose response means "none" when it has no fields. */
  private static final List<String> EMPTY_RESPONSE_METHODS =
      List.of("getDelegationToken", "getDataEncryptionKey", "getSlowDatanodeReport");

  private FeatureQueries() {}

  public static void registerMethods(MethodTable methods) {
    EMPTY_RESPONSE_METHODS.forEach(name -> methods.registerRead(name, (_, _, _, _) -> {}));
    registerConstant(
        methods,
        "getStoragePolicies",
        GetStoragePoliciesResponseProto.newBuilder().addPolicies(HOT_POLICY).build());
    registerConstant(
        methods,
        "listEncryptionZones",
        ListEncryptionZonesResponseProto.newBuilder().setHasMore(false).build());
    registerConstant(
        methods,
        "getEnclosingRoot",
        GetEnclosingRootResponseProto.newBuilder().setEnclosingRootPath("/").build());
    methods.registerRead(
        "getStoragePolicy",
        (context, caller, bytes, reply) -> {
          var request = parseMessage(GetStoragePolicyRequestProto.parser(), bytes);
          new PathLookup(caller, request.getPathBytes()).getInode(context, Permissions.READ);
          writeMessage(
              reply,
              GetStoragePolicyResponseProto.newBuilder().setStoragePolicy(HOT_POLICY).build());
        });

    methods.registerRead(
        "getEZForPath",
        (context, caller, bytes, _) -> {
          var request = parseMessage(GetEZForPathRequestProto.parser(), bytes);
          PathLookup lookup = new PathLookup(caller, request.getSrcBytes());
          Inode inode = lookup.findInode(context);
          if (inode != null) {
            lookup.checkAccess(inode, Permissions.READ);
          }
        });
  }

  private static void registerConstant(MethodTable methods, String name, MessageLite response) {
    methods.registerRead(name, (_, _, _, reply) -> writeMessage(reply, response));
  }

  /** Rejects the storage policy of a new file unless it is empty or names the default. */
  public static void checkStoragePolicy(String storagePolicy) throws RemoteError {
    if (!storagePolicy.isEmpty() && !storagePolicy.equalsIgnoreCase(HOT_POLICY.getName())) {
      throw createUnsupportedError("storage policies other than HOT");
    }
  }

  static RemoteError createUnsupportedError(String feature) {
    return new RemoteError(ErrorType.UNSUPPORTED_OPERATION, "qjfs does not support " + feature);
  }
}
