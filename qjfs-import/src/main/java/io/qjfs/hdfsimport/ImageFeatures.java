package io.qjfs.hdfsimport;

import io.qjfs.common.StripeLayout;
import io.qjfs.namespace.erasure.PolicyTable;
import java.io.IOException;
import java.io.InputStream;
import java.time.Instant;
import org.apache.hadoop.hdfs.protocol.proto.ClientNamenodeProtocolProtos.CachePoolInfoProto;
import org.apache.hadoop.hdfs.protocol.proto.HdfsProtos.ErasureCodingPolicyProto;
import org.apache.hadoop.hdfs.server.namenode.FSImageFormatProtobuf.SectionName;
import org.apache.hadoop.hdfs.server.namenode.FsImageProto.CacheManagerSection;
import org.apache.hadoop.hdfs.server.namenode.FsImageProto.ErasureCodingSection;
import org.apache.hadoop.hdfs.server.namenode.FsImageProto.NameSystemSection;
import org.apache.hadoop.hdfs.server.namenode.FsImageProto.SnapshotSection;

/** Finds the features that an image records outside its inodes. */
final class ImageFeatures {
  private ImageFeatures() {}

  static void checkFeatures(FsImageFile image, NameSystemSection nameSystem, Refusals refusals)
      throws IOException {
    image.listUnknownSections().forEach(name -> refusals.addText("Unknown image sections", name));
    if (nameSystem.getRollingUpgradeStartTime() != 0) {
      refusals.addText(
          "A rolling upgrade that is not finalized",
          "started at " + Instant.ofEpochMilli(nameSystem.getRollingUpgradeStartTime()));
    }
    for (long inodeId :
        image
            .readHeader(SectionName.SNAPSHOT, SnapshotSection.parser())
            .getSnapshottableDirList()) {
      refusals.addInode("Directories that have or allow snapshots", inodeId);
    }
    try (InputStream input = image.openSection(SectionName.CACHE_MANAGER)) {
      for (int count = CacheManagerSection.parseDelimitedFrom(input).getNumPools();
          count > 0;
          count--) {
        refusals.addText("Cache pools", CachePoolInfoProto.parseDelimitedFrom(input).getPoolName());
      }
    }
  }

  /** Omits the policies that qjfs cannot store. Only their use is refused. */
  static PolicyTable readPolicies(FsImageFile image) throws IOException {
    var table = new PolicyTable();
    for (ErasureCodingPolicyProto policy :
        image
            .readHeader(SectionName.ERASURE_CODING, ErasureCodingSection.parser())
            .getPoliciesList()) {
      StripeLayout layout;
      try {
        layout = PolicyTable.parseLayout(policy);
      } catch (IllegalArgumentException _) {
        continue;
      }
      // A NameNode enables its default policy at each start, whatever the image says.
      if (!layout.equals(PolicyTable.DEFAULT_LAYOUT)) {
        table.putPolicy(new PolicyTable.Policy(policy.getId(), policy.getState(), layout));
      }
    }
    return table;
  }
}
