package io.qjfs.bench.generator;

import io.qjfs.storagesim.site.SiteInode;
import io.qjfs.storagesim.site.SiteModel;
import io.qjfs.store.InodeAttributes;

/**
 * Caches the attributes of a site's inodes. Thread-safe: attributes are immutable, so a race only
 * creates an equal object.
 */
public final class SiteAttributes {
  private static final int PERMISSION_COUNT = 1 << 9;

  /** Indexed by permission and inode type, then by owner. */
  private final InodeAttributes[][] cache = new InodeAttributes[2 * PERMISSION_COUNT][];

  public InodeAttributes getAttributes(SiteInode inode) {
    boolean isDirectory = inode.isDirectory();
    int modeIndex = 2 * inode.getPermission() + (isDirectory ? 1 : 0);
    InodeAttributes[] byOwner = cache[modeIndex];
    if (byOwner == null) {
      byOwner = new InodeAttributes[SiteModel.OWNER_COUNT];
      cache[modeIndex] = byOwner;
    }
    int ownerIndex = inode.getOwnerIndex();
    InodeAttributes attributes = byOwner[ownerIndex];
    if (attributes == null) {
      attributes =
          new InodeAttributes(
              inode.getOwner(),
              inode.getGroup(),
              inode.getPermission(),
              isDirectory ? 0 : SiteModel.REPLICATION,
              isDirectory ? 0 : SiteModel.BLOCK_SIZE);
      byOwner[ownerIndex] = attributes;
    }
    return attributes;
  }
}
