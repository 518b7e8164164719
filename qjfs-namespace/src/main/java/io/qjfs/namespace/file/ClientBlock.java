package io.qjfs.namespace.file;

import io.qjfs.blocks.BlockService;
import io.qjfs.blocks.wire.InternalIds;
import io.qjfs.namespace.request.MessageFields;
import io.qjfs.protocol.wire.ErrorType;
import io.qjfs.protocol.wire.RemoteError;
import io.qjfs.store.inode.Inode;
import io.qjfs.store.inode.InodeAttributes;
import org.apache.hadoop.hdfs.protocol.proto.HdfsProtos.ExtendedBlockProto;
import org.jspecify.annotations.Nullable;

/** A block as a request describes it. A block group has the ID under which it is stored. */
record ClientBlock(String poolId, long blockId, long generationStamp, long length) {
  static ClientBlock fromMessage(ExtendedBlockProto message) {
    return new ClientBlock(
        message.getPoolId(),
        InternalIds.getRowId(message.getBlockId()),
        message.getGenerationStamp(),
        message.getNumBytes());
  }

  /** Decodes an optional {@code ExtendedBlockProto} field. */
  static @Nullable ClientBlock fromField(MessageFields request, int field) throws RemoteError {
    if (!request.hasField(field)) {
      return null;
    }
    MessageFields block = request.getMessage(field, ExtendedBlockProto.NUMBYTES_FIELD_NUMBER);
    return new ClientBlock(
        block.getString(ExtendedBlockProto.POOLID_FIELD_NUMBER),
        InternalIds.getRowId(block.getLong(ExtendedBlockProto.BLOCKID_FIELD_NUMBER)),
        block.getLong(ExtendedBlockProto.GENERATIONSTAMP_FIELD_NUMBER),
        block.getLongOrZero(ExtendedBlockProto.NUMBYTES_FIELD_NUMBER));
  }

  /** Returns the ID by which clients know a block or block group of a file. */
  static long getWireId(InodeAttributes attributes, long blockId) {
    return attributes.isStriped() ? InternalIds.composeInternalId(blockId, 0) : blockId;
  }

  /** Compares ID and stamp. A null block matches a negative index, which denotes no block. */
  static boolean matchesBlock(@Nullable ClientBlock block, Inode file, int index) {
    if (block == null || index < 0) {
      return block == null && index < 0;
    }
    return block.blockId == file.getBlockId(index)
        && block.generationStamp == file.getBlockGenerationStamp(index);
  }

  boolean isInPool(BlockService blocks) {
    return poolId.equals(blocks.getBlockPoolId());
  }

  void checkPool(BlockService blocks) throws RemoteError {
    if (!isInPool(blocks)) {
      throw new RemoteError(
          ErrorType.IO, this + " is not in blockPoolId=" + blocks.getBlockPoolId());
    }
  }

  @Override
  public String toString() {
    return "blk_" + blockId + "_" + generationStamp;
  }
}
