package io.qjfs.bench.workload;

import io.netty.buffer.ByteBuf;
import io.qjfs.storagesim.site.SiteModel;

/** What replies about an inode must say. {@link #UNKNOWN} disables the check of a field. */
interface ExpectedInode {
  int UNKNOWN = -1;

  /** Appends the absolute path as a protobuf field. */
  void writePath(ByteBuf request, int fieldNumber);

  String getPath();

  boolean isDirectory();

  long getInodeId();

  long getLength();

  /** Returns the mode, plus {@link FileStatusReply#ACL_BIT} if the inode has an ACL. */
  int getPermission();

  /** Returns 0 for a directory. */
  int getReplication();

  /** Throws if a known owner or group differs from that in {@code status}. */
  void checkOwnership(FileStatusReply status);

  long getModificationTime();

  int getChildCount();

  long getBlockId(int blockIndex);

  long getGenerationStamp(int blockIndex);

  /** Stores the indexes of the storage nodes that hold a block in {@code nodeIndexes}. */
  void getReplicaNodes(int blockIndex, int[] nodeIndexes);

  /** Returns how many locations each block must have; reports of the others may be in transit. */
  int getMinimumLocationCount();

  default boolean isStriped() {
    return false;
  }

  /** Returns the file bytes in a full block or block group. */
  default long getBlockCapacity() {
    return SiteModel.BLOCK_SIZE;
  }

  default int getBlockCount() {
    return (int) Math.ceilDiv(getLength(), getBlockCapacity());
  }
}
