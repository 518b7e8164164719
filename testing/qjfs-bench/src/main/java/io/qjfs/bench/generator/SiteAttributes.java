package io.qjfs.bench.generator;

import io.qjfs.namespace.attribute.Acl;
import io.qjfs.namespace.attribute.AclEntry;
import io.qjfs.namespace.attribute.AclEntry.EntryType;
import io.qjfs.namespace.attribute.InodeExtension;
import io.qjfs.namespace.attribute.Quota;
import io.qjfs.storagesim.site.SiteInode;
import io.qjfs.storagesim.site.SiteModel;
import io.qjfs.store.inode.InodeAttributes;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Caches the attributes of a site's inodes. Thread-safe: attributes are immutable, so a race only
 * creates an equal object.
 */
public final class SiteAttributes {
  private static final int PERMISSION_COUNT = 1 << 9;
  private static final int REPLICATION_COUNT = SiteModel.MAXIMUM_REPLICATION + 2;
  private static final int ALL_ACCESS = 7;
  private static final int READ_EXECUTE = 5;
  private static final byte[] NO_EXTENSION = InodeExtension.EMPTY.toBytes();

  /** Indexed by permission and replication (the last for a striped file), then by owner. */
  private final InodeAttributes[][] cache =
      new InodeAttributes[REPLICATION_COUNT * PERMISSION_COUNT][];

  private final Map<AclKey, byte[]> aclExtensions = new ConcurrentHashMap<>();

  private record AclKey(int project, boolean isDirectory) {}

  /** Returns the configuration section that puts the site's users into its study groups. */
  public static String formatUserGroups() {
    return IntStream.range(0, SiteModel.OWNER_COUNT)
        .mapToObj(index -> "    " + SiteModel.getOwnerName(index) + ": " + SiteModel.STUDY_GROUPS)
        .collect(Collectors.joining("\n", "security:\n  user-groups:\n", "\n"));
  }

  /** Returns the encoded ACL and quota. */
  byte[] getExtension(SiteInode inode) {
    if (!inode.hasAcl()) {
      return NO_EXTENSION;
    }
    return inode.getNameQuota() != Quota.UNLIMITED
        ? encodeExtension(inode)
        : aclExtensions.computeIfAbsent(
            new AclKey(inode.getProject(), inode.isDirectory()), _ -> encodeExtension(inode));
  }

  private static byte[] encodeExtension(SiteInode inode) {
    List<AclEntry> defaults = new ArrayList<>();
    defaults.add(new AclEntry(true, EntryType.USER, "", ALL_ACCESS));
    Stream.concat(Stream.of(""), inode.getAclGroupIndexes().mapToObj(SiteModel::getGroupName))
        .forEach(group -> defaults.add(new AclEntry(true, EntryType.GROUP, group, READ_EXECUTE)));
    defaults.add(new AclEntry(true, EntryType.MASK, "", READ_EXECUTE));
    defaults.add(new AclEntry(true, EntryType.OTHER, "", 0));
    Acl acl = new Acl(0750, defaults).createChildAcl(inode.getPermission(), inode.isDirectory());
    var quota = new Quota(inode.getNameQuota(), inode.getSpaceQuota());
    return new InodeExtension(quota, acl.entries(), List.of(), InodeExtension.NO_POLICY).toBytes();
  }

  public InodeAttributes getAttributes(SiteInode inode) {
    boolean isDirectory = inode.isDirectory();
    int modeIndex =
        REPLICATION_COUNT * inode.getPermission()
            + Math.min(inode.getReplication(), REPLICATION_COUNT - 1);
    InodeAttributes[] byOwner = cache[modeIndex];
    if (byOwner == null) {
      byOwner = new InodeAttributes[SiteModel.OWNER_COUNT];
      cache[modeIndex] = byOwner;
    }
    int ownerIndex = inode.getOwnerIndex();
    InodeAttributes attributes = byOwner[ownerIndex];
    if (attributes == null || !attributes.getGroup().equals(inode.getGroup())) {
      attributes =
          new InodeAttributes(
              inode.getOwner(),
              inode.getGroup(),
              inode.getPermission(),
              inode.getReplication(),
              isDirectory ? 0 : SiteModel.BLOCK_SIZE);
      byOwner[ownerIndex] = attributes;
    }
    return attributes;
  }
}
