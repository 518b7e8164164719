package io.qjfs.bench.workload;

import static io.qjfs.bench.workload.MethodCall.defineChange;
import static io.qjfs.bench.workload.MethodCall.defineRead;

import java.util.List;
import org.apache.hadoop.hdfs.protocol.proto.ClientNamenodeProtocolProtos.AbandonBlockRequestProto;
import org.apache.hadoop.hdfs.protocol.proto.ClientNamenodeProtocolProtos.GetAdditionalDatanodeRequestProto;
import org.apache.hadoop.hdfs.protocol.proto.ClientNamenodeProtocolProtos.UpdateBlockForPipelineRequestProto;
import org.apache.hadoop.hdfs.protocol.proto.ClientNamenodeProtocolProtos.UpdatePipelineRequestProto;

/** The calls of the methods scenario. Each acts on what the calls before it have left. */
public final class MethodSequence {
  private static final String TRUE = "result: true";
  private static final String ATTRIBUTE = "{ namespace: USER name: 'sample' value: 'NA12878' }";
  private static final String ACL_ENTRY =
      "{ type: USER scope: ACCESS permissions: READ name: 'guest' }";

  /** The life of an entry: it is absent before the first call and after the last. */
  public static final List<MethodCall> ENTRY_CALLS =
      List.of(
          defineChange("mkdirs", "src: '@' masked { perm: 0755 } createParent: true", TRUE),
          defineChange("setQuota", "path: '@' namespaceQuota: 100 storagespaceQuota: 1000", ""),
          defineRead("getQuotaUsage", "path: '@'", "usage { fileAndDirectoryCount: 1 quota: 100 }"),
          defineRead(
              "getContentSummary", "path: '@'", "summary { directoryCount: 1 spaceQuota: 1000 }"),
          defineChange("rename2", "src: '@' dst: '@.directory' overwriteDest: false", ""),
          defineChange("delete", "src: '@.directory' recursive: true", TRUE)
              .setLabel("delete (directory)"),
          defineChange(
              "create",
              "src: '@' masked { perm: 0644 } clientName: 'writer' createFlag: 1 createParent:"
                  + " false replication: 3 blockSize: 134217728",
              "fs { fileType: IS_FILE length: 0 }"),
          defineChange("complete", "src: '@' clientName: 'writer'", TRUE),
          defineChange("append", "src: '@' clientName: 'writer' flag: 4", "stat { length: 0 }"),
          defineChange("fsync", "src: '@' client: 'writer'", ""),
          defineRead("renewLease", "clientName: 'writer'", ""),
          defineRead("isFileClosed", "src: '@'", "result: false"),
          defineChange("recoverLease", "src: '@' clientName: 'other'", TRUE),
          defineChange("truncate", "src: '@' newLength: 0 clientName: 'writer'", TRUE),
          defineChange("setPermission", "src: '@' permission { perm: 0640 }", ""),
          defineChange("setOwner", "src: '@' username: 'analyst1' groupname: 'lab001'", ""),
          defineChange("setTimes", "src: '@' mtime: 1000 atime: 2000", ""),
          defineChange("setReplication", "src: '@' replication: 2", TRUE),
          defineRead(
              "getFileInfo",
              "src: '@'",
              "fs { permission { perm: 0640 } owner: 'analyst1' modification_time: 1000"
                  + " block_replication: 2 }"),
          defineRead(
              "getLocatedFileInfo", "src: '@'", "fs { locations { underConstruction: false } }"),
          defineRead(
              "getBlockLocations", "src: '@' offset: 0 length: 1", "locations { fileLength: 0 }"),
          defineRead(
                  "getListing",
                  "src: '@' startAfter: '' needLocation: false",
                  "dirList { partialListing { group: 'lab001' } remainingEntries: 0 }")
              .setLabel("getListing (file)"),
          defineRead("getListing", "src: '@..' startAfter: '' needLocation: false", "")
              .setLabel("getListing (page)"),
          defineRead("getContentSummary", "path: '@..'", "summary { directoryCount: 1 length: 0 }")
              .setLabel("getContentSummary (parent)")
              .setRare(),
          defineRead("listCorruptFileBlocks", "path: '@..'", "corrupt {}").setRare(),
          defineRead("getFileLinkInfo", "src: '@'", "fs { owner: 'analyst1' }"),
          defineRead("getStoragePolicy", "path: '@'", "storagePolicy { name: 'HOT' }"),
          defineRead("getErasureCodingPolicy", "src: '@'", ""),
          defineRead("getEZForPath", "src: '@'", ""),
          defineRead("getEnclosingRoot", "filename: '@'", "enclosingRootPath: '/'"),
          defineRead("getPreferredBlockSize", "filename: '@'", "bsize: 134217728"),
          defineRead("checkAccess", "path: '@' mode: READ", ""),
          defineChange("setXAttr", "src: '@' flag: 1 xAttr " + ATTRIBUTE, ""),
          defineRead("getXAttrs", "src: '@'", "xAttrs " + ATTRIBUTE),
          defineRead("listXAttrs", "src: '@'", "xAttrs { name: 'sample' }"),
          defineChange("removeXAttr", "src: '@' xAttr " + ATTRIBUTE, ""),
          defineChange("modifyAclEntries", "src: '@' aclSpec " + ACL_ENTRY, ""),
          defineRead("getAclStatus", "src: '@'", "result { entries " + ACL_ENTRY + " }"),
          defineChange("removeAclEntries", "src: '@' aclSpec " + ACL_ENTRY, ""),
          defineChange(
              "setAcl",
              "src: '@' aclSpec { type: USER scope: ACCESS permissions: READ_WRITE } aclSpec {"
                  + " type: GROUP scope: ACCESS permissions: READ } aclSpec { type: OTHER scope:"
                  + " ACCESS permissions: NONE } aclSpec "
                  + ACL_ENTRY,
              ""),
          defineChange("removeDefaultAcl", "src: '@'", ""),
          defineChange("removeAcl", "src: '@'", ""),
          defineChange("rename", "src: '@' dst: '@.file'", TRUE),
          defineChange("delete", "src: '@.file' recursive: false", TRUE));

  /** Calls that address no entry. */
  public static final List<MethodCall> CLUSTER_CALLS =
      List.of(
          defineRead("msync", "", ""),
          defineRead("getServerDefaults", "", "serverDefaults { blockSize: 134217728 }"),
          defineRead("getFsStats", "", "missing_blocks: 0"),
          defineRead("getFsReplicatedBlockStats", "", "missing_blocks: 0"),
          defineRead("getFsECBlockGroupStats", "", "missing_blocks: 0"),
          defineRead("getDatanodeReport", "type: LIVE", "").setListsNodes(),
          defineRead("getDatanodeStorageReport", "type: LIVE", "").setListsNodes(),
          defineRead("getSlowDatanodeReport", "", ""),
          defineRead("getHAServiceState", "", "state: ACTIVE"),
          defineRead("setSafeMode", "action: SAFEMODE_GET checked: true", "result: false"),
          defineRead("getDataEncryptionKey", "", ""),
          defineRead("getStoragePolicies", "", ""),
          defineRead("getErasureCodingPolicies", "", ""),
          defineRead("getErasureCodingCodecs", "", ""),
          defineRead("getSnapshottableDirListing", "", ""),
          defineRead("listEncryptionZones", "id: 0", "hasMore: false"),
          defineRead("getDelegationToken", "renewer: 'yarn'", ""),
          defineChange("reportBadBlocks", "", ""));

  /** The life of a file with a block that receives no data. It needs a storage node. */
  public static final List<MethodCall> BLOCK_CALLS =
      List.of(
          defineChange(
                  "create",
                  "src: '@' masked { perm: 0644 } clientName: 'writer' createFlag: 3 createParent:"
                      + " true replication: 1 blockSize: 1048576",
                  "fs { length: 0 }")
              .setLabel("create (overwrite flag)"),
          defineChange("addBlock", "src: '@' clientName: 'writer'", "block { offset: 0 }"),
          defineRead(
                  "getAdditionalDatanode",
                  "src: '@' numAdditionalNodes: 1 clientName: 'writer'",
                  "block { corrupt: false }")
              .setBlockFields(
                  entry ->
                      GetAdditionalDatanodeRequestProto.newBuilder()
                          .setBlk(entry.allocation.getB())
                          .addAllExistings(entry.allocation.getLocsList())
                          .addAllExistingStorageUuids(entry.allocation.getStorageIDsList())),
          defineChange("updateBlockForPipeline", "clientName: 'writer'", "block { corrupt: false }")
              .setBlockFields(
                  entry ->
                      UpdateBlockForPipelineRequestProto.newBuilder()
                          .setBlock(entry.allocation.getB())),
          defineChange("updatePipeline", "clientName: 'writer'", "")
              .setBlockFields(
                  entry ->
                      UpdatePipelineRequestProto.newBuilder()
                          .setOldBlock(entry.allocation.getB())
                          .setNewBlock(entry.latestBlock)
                          .addNewNodes(entry.allocation.getLocs(0).getId())
                          .addStorageIDs(entry.allocation.getStorageIDs(0))),
          defineChange("abandonBlock", "src: '@' holder: 'writer'", "")
              .setBlockFields(
                  entry -> AbandonBlockRequestProto.newBuilder().setB(entry.latestBlock)),
          defineChange("delete", "src: '@' recursive: false", TRUE).setLabel("delete (open file)"));

  private MethodSequence() {}
}
