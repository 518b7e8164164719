package io.qjfs.bench.workload;

import io.netty.buffer.ByteBuf;
import io.qjfs.protocol.ProtoWriter;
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

  /** A directory that a concurrent mkdirs created as a parent inherits its permission. */
  @Override
  public int getPermission() {
    return generated || !isDirectory() ? inode.getPermission() : UNKNOWN;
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
    return generated ? inode.getBlockId(blockIndex) : UNKNOWN;
  }

  @Override
  public long getGenerationStamp(int blockIndex) {
    return generated ? SiteModel.GENERATION_STAMP : UNKNOWN;
  }

  @Override
  public void getReplicaNodes(int blockIndex, int[] nodeIndexes) {
    if (generated) {
      model.getReplicaNodes(inode.getBlockId(blockIndex), nodeIndexes);
    } else {
      Arrays.fill(nodeIndexes, UNKNOWN);
    }
  }

  @Override
  public int getMinimumLocationCount() {
    return namespace.getMinimumLocationCount();
  }
}
