package io.qjfs.bench.workload;

import io.netty.buffer.ByteBuf;
import io.qjfs.protocol.wire.ProtoWriter;
import io.qjfs.storagesim.site.InternalBlocks;
import io.qjfs.storagesim.site.SiteInode;
import io.qjfs.storagesim.site.SiteModel;
import java.util.Arrays;

/** An inode of the site's namespace. */
final class ModelInode implements ExpectedInode {
  private final SiteNamespace namespace;
  private final SiteModel model;
  private final SiteInode inode;
  private final boolean generated;

  ModelInode(SiteNamespace namespace, SiteInode inode) {
    this.namespace = namespace;
    this.inode = inode;
    model = namespace.getModel();
    generated = namespace.isGenerated();
  }

  SiteInode getSiteInode() {
    return inode;
  }

  /** Returns a view of the root, which the caller moves to other inodes. */
  ModelInode newView() {
    return new ModelInode(namespace, model.newInode());
  }

  ModelInode getChild(int position) {
    return new ModelInode(namespace, model.newInode().selectChild(inode.getIndex(), position));
  }

  @Override
  public void writePath(ByteBuf request, int fieldNumber) {
    int start = ProtoWriter.beginMessage(request, fieldNumber);
    request.ensureWritable(SiteInode.MAXIMUM_PATH_LENGTH);
    int offset = request.arrayOffset();
    request.writerIndex(inode.writePath(request.array(), offset + start) - offset);
    ProtoWriter.endMessage(request, start);
  }

  @Override
  public String getPath() {
    return inode.getPath();
  }

  @Override
  public boolean isDirectory() {
    return inode.isDirectory();
  }

  @Override
  public long getInodeId() {
    return generated ? inode.getInodeId() : UNKNOWN;
  }

  @Override
  public long getLength() {
    return inode.getLength();
  }

  /**
   * A written inode may inherit its permission: a directory that a concurrent mkdirs created as a
   * parent, or a file below a generated default ACL.
   */
  @Override
  public int getPermission() {
    if (generated) {
      return inode.getPermission()
          | (inode.hasAcl() ? FileStatusReply.ACL_BIT : 0)
          | (isStriped() ? FileStatusReply.ERASURE_CODED_BIT : 0);
    }
    return isDirectory() || inode.hasAcl() ? UNKNOWN : getWrittenPermission();
  }

  /** Returns the mode of client calls. They set neither group nor ACL, so everyone may read. */
  int getWrittenPermission() {
    return inode.getPermission() | (isDirectory() ? 0005 : 0004);
  }

  @Override
  public boolean isStriped() {
    return generated && inode.isStriped();
  }

  @Override
  public long getBlockCapacity() {
    return generated ? inode.getBlockCapacity() : SiteModel.BLOCK_SIZE;
  }

  @Override
  public int getReplication() {
    if (isStriped()) {
      return 1;
    }
    return generated || isDirectory() ? inode.getReplication() : SiteModel.REPLICATION;
  }

  ExpectedSummary getSummary() {
    SiteInode.Summary totals = inode.getSummary();
    return generated
        ? new ExpectedSummary(totals, inode.getNameQuota(), inode.getSpaceQuota())
        : ExpectedSummary.createForWrittenFiles(
            totals.fileCount(), totals.directoryCount(), totals.length());
  }

  @Override
  public void checkOwnership(FileStatusReply status) {
    if (generated) {
      status.owner.checkEquals("owner", SiteModel.OWNER_NAMES, inode.getOwnerIndex());
      status.group.checkEquals("group", SiteModel.GROUP_NAMES, inode.getGroupIndex());
    }
  }

  @Override
  public long getModificationTime() {
    return generated ? inode.getModificationTime() : UNKNOWN;
  }

  @Override
  public int getChildCount() {
    return inode.getChildCount();
  }

  @Override
  public long getBlockId(int blockIndex) {
    if (isStriped()) {
      return InternalBlocks.composeId(inode.getBlockId(blockIndex), 0);
    }
    return generated ? inode.getBlockId(blockIndex) : UNKNOWN;
  }

  @Override
  public long getGenerationStamp(int blockIndex) {
    return generated ? inode.getGenerationStamp(blockIndex) : UNKNOWN;
  }

  @Override
  public void getReplicaNodes(int blockIndex, int[] nodeIndexes) {
    if (generated) {
      model.getBlocks().getReplicaNodes(inode.getBlockRank(blockIndex), nodeIndexes);
    } else {
      Arrays.fill(nodeIndexes, UNKNOWN);
    }
  }

  @Override
  public int getMinimumLocationCount() {
    if (isStriped()) {
      return namespace.isFullyReported() ? SiteModel.STRIPE_LAYOUT.getTotalUnits() : 1;
    }
    return namespace.isFullyReported() ? getReplication() : 1;
  }
}
