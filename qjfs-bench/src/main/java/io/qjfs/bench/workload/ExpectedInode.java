package io.qjfs.bench.workload;

import io.netty.buffer.ByteBuf;
import io.qjfs.storagesim.site.SiteModel;
import org.jspecify.annotations.Nullable;

/** What replies about an inode must say. {@link #UNKNOWN} or null disables the check of a field. */
interface ExpectedInode {
  int UNKNOWN = -1;

  /** Appends the absolute path as a protobuf field. */
  void writePath(ByteBuf request, int fieldNumber);

  String getPath();

  boolean isDirectory();

  long getInodeId();

  long getLength();

  int getPermission();

  @Nullable String getOwner();

  @Nullable String getGroup();

  long getModificationTime();

  int getChildCount();

  long getBlockId(int blockIndex);

  long getGenerationStamp(int blockIndex);

  /** Returns the index of the storage node that holds a replica. */
  int getReplicaNode(int blockIndex, int replicaIndex);

  /** Returns how many locations each block must have; reports of the others may be in transit. */
  int getMinimumLocationCount();

  default int getBlockCount() {
    return (int) Math.ceilDiv(getLength(), SiteModel.BLOCK_SIZE);
  }
}
