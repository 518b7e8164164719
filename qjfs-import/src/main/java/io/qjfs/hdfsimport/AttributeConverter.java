package io.qjfs.hdfsimport;

import io.qjfs.common.StripeLayout;
import io.qjfs.namespace.attribute.AclEntry;
import io.qjfs.namespace.attribute.InodeExtension;
import io.qjfs.namespace.attribute.Quota;
import io.qjfs.namespace.erasure.Policies;
import io.qjfs.namespace.erasure.PolicyTable;
import io.qjfs.store.edit.EditBuilder;
import io.qjfs.store.inode.InodeAttributes;
import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Predicate;
import org.apache.hadoop.fs.XAttr;
import org.apache.hadoop.fs.permission.PermissionStatus;
import org.apache.hadoop.hdfs.XAttrHelper;
import org.apache.hadoop.hdfs.protocol.HdfsConstants;
import org.apache.hadoop.hdfs.protocol.proto.XAttrProtos.XAttrProto;
import org.apache.hadoop.hdfs.protocolPB.PBHelperClient;
import org.apache.hadoop.hdfs.server.common.HdfsServerConstants;
import org.apache.hadoop.hdfs.server.namenode.FSImageFormatPBINode.Loader;
import org.apache.hadoop.hdfs.server.namenode.FSImageFormatProtobuf.SectionName;
import org.apache.hadoop.hdfs.server.namenode.FsImageProto.INodeSection.AclFeatureProto;
import org.apache.hadoop.hdfs.server.namenode.FsImageProto.INodeSection.XAttrFeatureProto;
import org.apache.hadoop.hdfs.server.namenode.FsImageProto.StringTableSection;
import org.apache.hadoop.hdfs.server.namenode.SerialNumberManager;
import org.apache.hadoop.hdfs.server.namenode.SerialNumberManager.StringTable;
import org.jspecify.annotations.Nullable;

/** Converts the fields of an inode that refer to the image's string table. Thread-safe. */
final class AttributeConverter {
  private static final String STORAGE_POLICY_XATTR = "system.hsm.block.storage.policy.id";

  private record AttributesKey(long permission, int replication, long blockSize) {}

  private final StringTable strings;
  private final PolicyTable policies;
  private final Refusals refusals;
  private final Map<AttributesKey, InodeAttributes> attributesByKey = new ConcurrentHashMap<>();

  AttributeConverter(FsImageFile image, PolicyTable policies, Refusals refusals)
      throws IOException {
    this.policies = policies;
    this.refusals = refusals;
    try (InputStream input = image.openSection(SectionName.STRING_TABLE)) {
      StringTableSection header = StringTableSection.parseDelimitedFrom(input);
      strings = SerialNumberManager.newStringTable(header.getNumEntry(), header.getMaskBits());
      for (int index = 0; index < header.getNumEntry(); index++) {
        var entry = StringTableSection.Entry.parseDelimitedFrom(input);
        strings.put(entry.getId(), entry.getStr());
      }
    }
  }

  InodeAttributes convertAttributes(long permission, int replication, long blockSize) {
    return attributesByKey.computeIfAbsent(
        new AttributesKey(permission, replication, blockSize),
        _ -> {
          PermissionStatus status = Loader.loadPermission(permission, strings);
          return new InodeAttributes(
              Objects.requireNonNullElse(status.getUserName(), ""),
              Objects.requireNonNullElse(status.getGroupName(), ""),
              status.getPermission().toShort(),
              replication,
              blockSize);
        });
  }

  byte[] convertExtension(
      long inodeId, Quota quota, AclFeatureProto acl, XAttrFeatureProto xattrs) {
    if (quota.equals(Quota.NONE) && acl.getEntriesCount() == 0 && xattrs.getXAttrsCount() == 0) {
      return EditBuilder.NO_EXTENSION;
    }
    List<AclEntry> aclEntries =
        PBHelperClient.convertAclEntryProto(Loader.loadAclEntries(acl, strings)).stream()
            .map(AclEntry::fromMessage)
            .toList();
    List<XAttrProto> keptXattrs = new ArrayList<>();
    int policy = InodeExtension.NO_POLICY;
    for (XAttr xattr : Loader.loadXAttrs(xattrs, strings)) {
      XAttrProto message = PBHelperClient.convertXAttrProto(xattr);
      switch (xattr.getNameSpace()) {
        case SYSTEM, RAW -> {
          if (XAttrHelper.getPrefixedName(xattr)
              .equals(HdfsServerConstants.XATTR_ERASURECODING_POLICY)) {
            policy = convertPolicy(inodeId, xattr.getValue());
          } else {
            checkInternalXattr(inodeId, xattr);
          }
        }
        // qjfs stores an empty value as an absent one.
        default ->
            keptXattrs.add(
                message.getValue().isEmpty() ? message.toBuilder().clearValue().build() : message);
      }
    }
    return new InodeExtension(quota, aclEntries, keptXattrs, policy).toBytes();
  }

  /** The value is the policy's name after a length of four bytes. */
  private int convertPolicy(long inodeId, byte[] value) {
    String name =
        new String(value, Integer.BYTES, value.length - Integer.BYTES, StandardCharsets.UTF_8);
    if (Policies.isReplicationName(name)) {
      return Policies.REPLICATION;
    }
    StripeLayout layout =
        convertLayout(inodeId, policy -> policy.layout().getPolicyName().equals(name));
    return layout == null ? InodeExtension.NO_POLICY : layout.getCode();
  }

  /** Returns null after refusing the inode. */
  @Nullable StripeLayout convertLayout(long inodeId, Predicate<PolicyTable.Policy> selector) {
    StripeLayout layout =
        policies.listPolicies().stream()
            .filter(selector)
            .map(PolicyTable.Policy::layout)
            .findAny()
            .orElse(null);
    if (layout == null) {
      refusals.addInode("Erasure coding with an unsupported cell size, codec or option", inodeId);
    }
    return layout;
  }

  private void checkInternalXattr(long inodeId, XAttr xattr) {
    String name = XAttrHelper.getPrefixedName(xattr);
    switch (name) {
      case STORAGE_POLICY_XATTR -> checkStoragePolicy(inodeId, xattr.getValue()[0]);
      case HdfsServerConstants.CRYPTO_XATTR_ENCRYPTION_ZONE ->
          refusals.addInode("Encryption zones", inodeId);
      case HdfsServerConstants.CRYPTO_XATTR_FILE_ENCRYPTION_INFO ->
          refusals.addInode("Encrypted files", inodeId);

      default -> refusals.addInode("Extended attributes in the raw or system namespace", inodeId);
    }
  }

  /** HOT is the policy of every inode in qjfs. */
  void checkStoragePolicy(long inodeId, int policyId) {
    if (policyId != HdfsConstants.BLOCK_STORAGE_POLICY_ID_UNSPECIFIED
        && policyId != HdfsConstants.HOT_STORAGE_POLICY_ID) {
      refusals.addInode("Storage policies other than HOT", inodeId);
    }
  }
}
