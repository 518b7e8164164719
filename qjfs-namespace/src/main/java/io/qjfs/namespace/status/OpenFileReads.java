package io.qjfs.namespace.status;

import io.qjfs.blocks.BlockService;
import io.qjfs.blocks.recovery.BlockRecoveries;
import io.qjfs.namespace.call.CallContext;
import io.qjfs.namespace.request.MessageFields;
import io.qjfs.namespace.request.NotReadyException;
import io.qjfs.namespace.request.PathName;
import io.qjfs.protocol.wire.ErrorType;
import io.qjfs.protocol.wire.RemoteError;
import io.qjfs.store.inode.Inode;
import org.apache.hadoop.hdfs.protocol.proto.ClientNamenodeProtocolProtos.GetBlockLocationsResponseProto;
import org.apache.hadoop.hdfs.protocol.proto.HdfsProtos.LocatedBlockProto;
import org.apache.hadoop.hdfs.protocol.proto.HdfsProtos.LocatedBlocksProto;

/** Refuses the {@code getBlockLocations} responses from which a client would read wrong bytes. */
final class OpenFileReads {
  private OpenFileReads() {}

  /**
   * libhdfs3 reads an incomplete block without locations as empty. It requests the locations at its
   * position before it reports the end of a file, so ranges before that block are safe.
   *
   * @param isTransient whether the block is likely to have a location soon
   */
  static void checkLastBlockLocated(
      PathName path, byte[] response, long offset, long length, boolean isTransient)
      throws RemoteError {
    MessageFields block =
        new MessageFields(response, GetBlockLocationsResponseProto.LOCATIONS_FIELD_NUMBER)
            .getMessage(
                GetBlockLocationsResponseProto.LOCATIONS_FIELD_NUMBER,
                LocatedBlocksProto.LASTBLOCK_FIELD_NUMBER)
            .getMessage(
                LocatedBlocksProto.LASTBLOCK_FIELD_NUMBER, LocatedBlockProto.LOCS_FIELD_NUMBER);
    if (!block.hasField(LocatedBlockProto.LOCS_FIELD_NUMBER)
        && length > block.getLong(LocatedBlockProto.OFFSET_FIELD_NUMBER) - offset) {
      throw new RemoteError(
          isTransient ? ErrorType.RETRIABLE : ErrorType.IO,
          "The open last block has no readable replica, because it is under recovery or its"
              + " storage nodes are absent or have restarted: path="
              + path);
    }
  }

  /**
   * A read fails its checksum while a DataNode truncates the replica. The block manager must have
   * applied the view's edits.
   */
  static void waitForRunningTruncation(BlockService blocks, CallContext context, Inode file)
      throws NotReadyException {
    BlockRecoveries recoveries = blocks.findRecoveries();
    context.waitUntil(
        recoveries == null
            || recoveries.findOverdueReason(file.getBlockId(file.getBlockCount() - 1)) != null);
  }

  /**
   * The Go client requests the length of the file's status, and returns a block's last checksum
   * chunk as the replica has it. So that request waits until the replicas are truncated.
   */
  static void waitForTruncation(
      CallContext context, PathName path, Inode file, long offset, long length)
      throws NotReadyException, RemoteError {
    if (offset == 0
        && length > file.getLength()
        && length == StatusWriter.getReportedLength(file)) {
      context.waitUntil(false);
      throw new RemoteError(
          ErrorType.RETRIABLE, path + " is being truncated to length=" + file.getLength());
    }
  }
}
