package io.qjfs.namespace.status;

import static io.qjfs.protocol.wire.ProtoWriter.beginMessage;
import static io.qjfs.protocol.wire.ProtoWriter.endMessage;
import static io.qjfs.protocol.wire.ProtoWriter.writeBooleanField;
import static io.qjfs.protocol.wire.ProtoWriter.writeVarintField;

import io.netty.buffer.ByteBuf;
import io.qjfs.blocks.BlockService;
import io.qjfs.blocks.query.OpenBlockHolders;
import io.qjfs.common.StripeLayout;
import io.qjfs.namespace.attribute.InodeExtension;
import io.qjfs.namespace.call.CallContext;
import io.qjfs.namespace.erasure.Policies;
import io.qjfs.namespace.storage.NodeAddresses;
import io.qjfs.namespace.storage.ProcessRecords;
import io.qjfs.protocol.auth.Caller;
import io.qjfs.protocol.wire.ErrorType;
import io.qjfs.protocol.wire.ProtoReader;
import io.qjfs.protocol.wire.ProtoWriter;
import io.qjfs.protocol.wire.RemoteError;
import io.qjfs.store.history.HistoryReader;
import io.qjfs.store.history.SharedBlock;
import io.qjfs.store.history.SnapshotView;
import io.qjfs.store.inode.BlockConstruction;
import io.qjfs.store.inode.Inode;
import io.qjfs.store.inode.InodeAttributes;
import org.apache.hadoop.hdfs.protocol.proto.AclProtos.FsPermissionProto;
import org.apache.hadoop.hdfs.protocol.proto.HdfsProtos.HdfsFileStatusProto;
import org.apache.hadoop.hdfs.protocol.proto.HdfsProtos.LocatedBlocksProto;

/** Writes {@code HdfsFileStatusProto} and {@code LocatedBlocksProto} without building messages. */
public final class StatusWriter {
  /** Marks an inode with an ACL in the permission field, where Hadoop 2 clients expect it. */
  private static final int ACL_BIT = 1 << 12;

  private static final int ERASURE_CODED_BIT = 1 << 14;

  private static final int MAX_VARINT_FIELD_BYTES = 11;

  /** A larger reply would block its event loop for seconds, and exceed that loop's buffers. */
  private static final int MAX_LOCATION_BYTES = 32 << 20;

  private final BlockService blocks;

  public StatusWriter(BlockService blocks) {
    this.blocks = blocks;
  }

  public static int getWirePermission(int mode, byte[] extension, boolean isErasureCoded) {
    boolean hasAcl =
        InodeExtension.hasFlag(
            extension, InodeExtension.HAS_ACCESS_ACL | InodeExtension.HAS_DEFAULT_ACL);
    return mode | (hasAcl ? ACL_BIT : 0) | (isErasureCoded ? ERASURE_CODED_BIT : 0);
  }

  /**
   * Appends the status of an inode.
   *
   * @param inheritedPolicy the erasure coding policy that applies to the inode's parent
   * @return false if some locations are not known yet
   */
  public boolean writeStatus(
      CallContext context,
      Caller caller,
      ByteBuf output,
      int fieldNumber,
      Inode inode,
      int inheritedPolicy,
      boolean includesName,
      boolean includesLocations)
      throws RemoteError {
    InodeAttributes attributes = inode.getAttributes();
    StripeLayout layout = Policies.findLayout(inode, inheritedPolicy);
    int permission =
        getWirePermission(attributes.getPermission(), inode.getExtension(), layout != null);
    int start = beginMessage(output, fieldNumber);
    writeEntry(
        output,
        inode.isDirectory(),
        inode.getNameBuffer(),
        includesName ? inode.getNameLength() : 0,
        getReportedLength(inode));
    writeOwnership(output, permission, attributes.getOwnerBytes(), attributes.getGroupBytes());
    writeTimesAndLayout(
        output,
        inode.getModificationTime(),
        inode.getAccessTime(),
        attributes.getReportedReplication(),
        attributes.getBlockSize());
    boolean isReady =
        !includesLocations
            || inode.isDirectory()
            || writeLocations(
                context,
                caller,
                output,
                HdfsFileStatusProto.LOCATIONS_FIELD_NUMBER,
                inode,
                0,
                inode.getLength());
    writeIdentity(
        output,
        inode.getId(),
        inode.getChildCount(),
        permission,
        inode.isDirectory()
            && HistoryReader.findSnapshots(context.getView(), inode.getDirectory()) != null);
    if (layout != null) {
      Policies.writePolicy(
          context.getView(), output, HdfsFileStatusProto.ECPOLICY_FIELD_NUMBER, layout);
    }
    endMessage(output, start);
    return isReady;
  }

  /**
   * Clients such as {@code hdfs dfs -truncate -w} take the new length as the end of a truncation.
   */
  static long getReportedLength(Inode inode) {
    BlockConstruction construction = inode.getConstruction();
    return inode.getLength() + (construction == null ? 0 : construction.getTruncatedBytes());
  }

  // These three write to the buffer's array, because each ByteBuf call checks bounds and the
  // reference count.

  public static void writeEntry(
      ByteBuf output, boolean isDirectory, byte[] name, int nameLength, long length) {
    int offset = reserveBytes(output, nameLength);
    byte[] array = output.array();
    offset =
        putField(
            array,
            offset,
            HdfsFileStatusProto.FILETYPE_FIELD_NUMBER,
            isDirectory
                ? HdfsFileStatusProto.FileType.IS_DIR_VALUE
                : HdfsFileStatusProto.FileType.IS_FILE_VALUE);
    offset = putField(array, offset, HdfsFileStatusProto.PATH_FIELD_NUMBER, name, nameLength);
    commitBytes(output, putField(array, offset, HdfsFileStatusProto.LENGTH_FIELD_NUMBER, length));
  }

  public static void writeOwnership(
      ByteBuf output, int wirePermission, byte[] owner, byte[] group) {
    int start = reserveBytes(output, owner.length + group.length);
    byte[] array = output.array();
    int offset = putField(array, start + 2, FsPermissionProto.PERM_FIELD_NUMBER, wirePermission);
    array[start] =
        (HdfsFileStatusProto.PERMISSION_FIELD_NUMBER << 3) | ProtoReader.LENGTH_DELIMITED;
    array[start + 1] = (byte) (offset - start - 2);
    offset = putField(array, offset, HdfsFileStatusProto.OWNER_FIELD_NUMBER, owner, owner.length);
    commitBytes(
        output,
        putField(array, offset, HdfsFileStatusProto.GROUP_FIELD_NUMBER, group, group.length));
  }

  public static void writeTimesAndLayout(
      ByteBuf output, long modificationTime, long accessTime, int replication, long blockSize) {
    int offset = reserveBytes(output, 0);
    byte[] array = output.array();
    offset =
        putField(
            array, offset, HdfsFileStatusProto.MODIFICATION_TIME_FIELD_NUMBER, modificationTime);
    offset = putField(array, offset, HdfsFileStatusProto.ACCESS_TIME_FIELD_NUMBER, accessTime);
    offset =
        putField(array, offset, HdfsFileStatusProto.BLOCK_REPLICATION_FIELD_NUMBER, replication);
    commitBytes(
        output, putField(array, offset, HdfsFileStatusProto.BLOCKSIZE_FIELD_NUMBER, blockSize));
  }

  /**
   * Reserves four varint fields and {@code stringBytes} in a heap buffer. Returns their offset in
   * its array.
   */
  private static int reserveBytes(ByteBuf output, int stringBytes) {
    return output.ensureWritable(4 * MAX_VARINT_FIELD_BYTES + stringBytes).arrayOffset()
        + output.writerIndex();
  }

  private static void commitBytes(ByteBuf output, int endOffset) {
    output.writerIndex(endOffset - output.arrayOffset());
  }

  /** {@code fieldNumber} is below 16. Returns the offset after the field. */
  private static int putField(byte[] array, int offset, int fieldNumber, long value) {
    array[offset] = (byte) (fieldNumber << 3);
    return ProtoWriter.putVarint(array, offset + 1, value);
  }

  private static int putField(byte[] array, int offset, int fieldNumber, byte[] value, int length) {
    array[offset] = (byte) ((fieldNumber << 3) | ProtoReader.LENGTH_DELIMITED);
    int valueOffset = ProtoWriter.putVarint(array, offset + 1, length);
    System.arraycopy(value, 0, array, valueOffset, length);
    return valueOffset + length;
  }

  public static void writeIdentity(
      ByteBuf output, long inodeId, int childCount, int wirePermission, boolean isSnapshottable) {
    writeVarintField(output, HdfsFileStatusProto.FILEID_FIELD_NUMBER, inodeId);
    writeVarintField(output, HdfsFileStatusProto.CHILDRENNUM_FIELD_NUMBER, childCount);
    int flags = (wirePermission & ACL_BIT) == 0 ? 0 : HdfsFileStatusProto.Flags.HAS_ACL_VALUE;
    flags |= (wirePermission & ERASURE_CODED_BIT) == 0 ? 0 : HdfsFileStatusProto.Flags.HAS_EC_VALUE;
    flags |= isSnapshottable ? HdfsFileStatusProto.Flags.SNAPSHOT_ENABLED_VALUE : 0;
    if (flags != 0) {
      writeVarintField(output, HdfsFileStatusProto.FLAGS_FIELD_NUMBER, flags);
    }
  }

  /**
   * Appends the block that contains {@code offset}, the later blocks that overlap the range, and
   * the file's last block.
   *
   * @return false if some locations are not known yet
   */
  boolean writeLocations(
      CallContext context,
      Caller caller,
      ByteBuf output,
      int fieldNumber,
      Inode file,
      long offset,
      long length)
      throws RemoteError {
    boolean hidesLastBlock = hasOpenGroup(file);
    if (context.isStandbyRead() && file.getConstruction() != null && !hidesLastBlock) {
      // Only the active knows the state of a recovery, and which replicas a restart has affected.
      return false;
    }
    int lastIndex = file.getBlockCount() - 1;
    long fileLength = file.getLength();
    if (hidesLastBlock) {
      fileLength -= file.getBlockLength(lastIndex--);
    }
    long lastOffset = lastIndex < 0 ? 0 : fileLength - file.getBlockLength(lastIndex);
    boolean isLastComplete = lastIndex >= 0 && (hidesLastBlock || hasFinalLength(file));
    boolean isReady = true;
    int start = beginMessage(output, fieldNumber);
    // Clients ask a storage node for the length of an incomplete block.
    writeVarintField(
        output,
        LocatedBlocksProto.FILELENGTH_FIELD_NUMBER,
        isLastComplete ? fileLength : lastOffset);
    long blockOffset = 0;
    int lastBlockStart = -1;
    for (int index = 0;
        index <= lastIndex && (blockOffset <= offset || blockOffset - offset < length);
        index++) {
      long blockEnd = blockOffset + file.getBlockLength(index);
      if (blockEnd > offset || blockEnd == 0) {
        lastBlockStart = index == lastIndex ? output.writerIndex() : -1;
        isReady &=
            writeBlock(
                context,
                caller,
                output,
                LocatedBlocksProto.BLOCKS_FIELD_NUMBER,
                file,
                index,
                blockOffset);
      }
      if (output.writerIndex() - start > MAX_LOCATION_BYTES) {
        throw new RemoteError(
            ErrorType.IO,
            ("The block locations of inodeId=%d exceed maxBytes=%d at offset=%d. Request a shorter"
                    + " range, or lower the replication.")
                .formatted(file.getId(), MAX_LOCATION_BYTES, blockOffset));
      }
      blockOffset = blockEnd;
    }
    int blocksEnd = output.writerIndex();
    writeBooleanField(output, LocatedBlocksProto.UNDERCONSTRUCTION_FIELD_NUMBER, file.isOpen());
    if (lastBlockStart >= 0) {
      // Copies the encoded block, after its one-byte tag.
      ProtoWriter.writeTag(
          output, LocatedBlocksProto.LASTBLOCK_FIELD_NUMBER, ProtoReader.LENGTH_DELIMITED);
      output.writeBytes(output, lastBlockStart + 1, blocksEnd - lastBlockStart - 1);
    } else if (lastIndex >= 0) {
      isReady &=
          writeBlock(
              context,
              caller,
              output,
              LocatedBlocksProto.LASTBLOCK_FIELD_NUMBER,
              file,
              lastIndex,
              lastOffset);
    }
    writeBooleanField(output, LocatedBlocksProto.ISLASTBLOCKCOMPLETE_FIELD_NUMBER, isLastComplete);
    StripeLayout layout = file.getAttributes().getStripeLayout();
    if (layout != null) {
      Policies.writePolicy(
          context.getView(), output, LocatedBlocksProto.ECPOLICY_FIELD_NUMBER, layout);
    }
    endMessage(output, start);
    return isReady;
  }

  /**
   * An incomplete block group is hidden from readers. A client would take the length of its first
   * internal block for that of the group, and decode wrong bytes from the parity blocks.
   */
  static boolean hasOpenGroup(Inode file) {
    return file.getConstruction() != null && file.getAttributes().isStriped();
  }

  /** During a truncation, some replicas have the old length, so clients must not ask them. */
  static boolean hasFinalLength(Inode file) {
    BlockConstruction construction = file.getConstruction();
    return construction == null || construction.state() == BlockConstruction.State.UNDER_TRUNCATION;
  }

  private boolean writeBlock(
      CallContext context,
      Caller caller,
      ByteBuf output,
      int fieldNumber,
      Inode file,
      int index,
      long offset) {
    StripeLayout layout = file.getAttributes().getStripeLayout();
    if (layout != null) {
      return blocks.writeLocatedGroup(
          output,
          fieldNumber,
          file.getBlockId(index),
          file.getBlockGenerationStamp(index),
          file.getBlockLength(index),
          offset);
    }
    SharedBlock shared =
        SnapshotView.findIncompleteBlock(context.getView(), file.getBlockId(index));

    BlockConstruction construction = shared == null ? file.getConstruction() : shared.construction;
    if (construction != null && (shared != null || index == file.getBlockCount() - 1)) {
      long blockId = file.getBlockId(index);
      long generationStamp = file.getBlockGenerationStamp(index);
      long length = file.getBlockLength(index);
      OpenBlockHolders holders =
          blocks.findOpenBlockHolders(
              blockId,
              generationStamp,
              shared == null ? length : shared.length,
              construction,
              new ProcessRecords(context.getView()));
      if (holders != null) {
        // Without a location, a client fails only if the block has a positive length.
        boolean hasAddresses =
            blocks.writeLocatedBlock(
                output,
                fieldNumber,
                blockId,
                generationStamp,
                holders.nodeKeys().length == 0 ? Math.max(1, length) : length,
                offset,
                holders.nodeKeys(),
                nodeKey -> NodeAddresses.findAddress(context.getView(), nodeKey));
        return hasAddresses && !holders.isTransient() && !context.isStandbyRead();
      }
    }
    return blocks.writeLocatedBlock(
        output,
        fieldNumber,
        file.getBlockId(index),
        file.getBlockGenerationStamp(index),
        file.getBlockLength(index),
        offset,
        caller.clientAddress());
  }
}
