package io.qjfs.namespace;

import io.qjfs.protocol.ErrorType;
import io.qjfs.protocol.RemoteError;
import io.qjfs.store.Inode;
import org.apache.hadoop.hdfs.protocol.proto.HdfsProtos.ExtendedBlockProto;
import org.jspecify.annotations.Nullable;

/** A block as a request describes it. */
record ClientBlock(String poolId, long blockId, long generationStamp, long length) {
  static ClientBlock fromMessage(ExtendedBlockProto message) {
    return new ClientBlock(
        message.getPoolId(),
        message.getBlockId(),
        message.getGenerationStamp(),
        message.getNumBytes());
  }

  /** Decodes an optional {@code ExtendedBlockProto} field. */
  static @Nullable ClientBlock fromField(MessageFields request, int field) throws RemoteError {
    if (!request.hasField(field)) {
      return null;
    }
    MessageFields block = request.getMessage(field, 4);
    return new ClientBlock(
        block.getString(1), block.getLong(2), block.getLong(3), block.getLongOrZero(4));
  }

  /** Compares ID and stamp. A null block matches a negative index, which denotes no block. */
  static boolean matchesBlock(@Nullable ClientBlock block, Inode file, int index) {
    if (block == null || index < 0) {
      return block == null && index < 0;
    }
    return block.blockId == file.getBlockId(index)
        && block.generationStamp == file.getBlockGenerationStamp(index);
  }

  boolean isInPool(CallContext context) {
    return poolId.equals(context.blocks.getBlockPoolId());
  }

  void checkPool(CallContext context) throws RemoteError {
    if (!isInPool(context)) {
      throw new RemoteError(
          ErrorType.IO, this + " is not in blockPoolId=" + context.blocks.getBlockPoolId());
    }
  }

  @Override
  public String toString() {
    return "blk_" + blockId + "_" + generationStamp;
  }
}
