package io.qjfs.namespace;

import io.qjfs.namespace.call.ReadMethod;
import io.qjfs.namespace.status.ClusterMethods;
import io.qjfs.protocol.wire.Protocols;
import java.util.Set;
import org.apache.hadoop.ha.proto.HAServiceProtocolProtos.HAServiceStateProto;

/** The reads that Hadoop clients send to an observer. */
public final class StandbyMethods {
  /** These depend only on the replicated state and on replica locations. */
  private static final Set<String> SERVED_METHODS =
      Set.of(
          "checkAccess",
          "getAclStatus",
          "getBlockLocations",
          "getContentSummary",
          "getDataEncryptionKey",
          "getEZForPath",
          "getEnclosingRoot",
          "getErasureCodingCodecs",
          "getErasureCodingPolicies",
          "getErasureCodingPolicy",
          "getFileInfo",
          "getFileLinkInfo",
          "getListing",
          "getLocatedFileInfo",
          "getPreferredBlockSize",
          "getServerDefaults",
          "getSnapshotDiffReport",
          "getSnapshotDiffReportListing",
          "getSnapshotListing",
          "getSnapshottableDirListing",
          "getStoragePolicies",
          "getStoragePolicy",
          "getXAttrs",
          "isFileClosed",
          "listEncryptionZones",
          "listXAttrs");

  /** These report the active's view of the storage nodes. */
  private static final Set<String> REDIRECTED_METHODS =
      Set.of(
          "getDatanodeReport",
          "getDatanodeStorageReport",
          "getFsECBlockGroupStats",
          "getFsReplicatedBlockStats",
          "getFsStats",
          "getSlowDatanodeReport",
          "listCorruptFileBlocks");

  /** Answers {@code getHAServiceState}. */
  public static final ReadMethod STATE_QUERY =
      ClusterMethods.createStateQuery(HAServiceStateProto.OBSERVER);

  private StandbyMethods() {}

  public static boolean isServed(String protocol, String name) {
    return protocol.equals(Protocols.CLIENT) && SERVED_METHODS.contains(name);
  }

  public static boolean isRedirected(String protocol, String name) {
    return protocol.equals(Protocols.CLIENT) && REDIRECTED_METHODS.contains(name);
  }
}
