package io.qjfs.namespace;

import static io.qjfs.protocol.ProtoMessages.parseMessage;

import io.qjfs.protocol.Caller;
import io.qjfs.protocol.ErrorType;
import io.qjfs.protocol.RemoteError;
import io.qjfs.store.BlockConstruction;
import io.qjfs.store.EditBuilder;
import io.qjfs.store.Inode;
import io.qjfs.store.InodeAttributes;
import org.apache.hadoop.hdfs.protocol.proto.ClientNamenodeProtocolProtos.TruncateRequestProto;

/** {@code truncate}. Within a block it returns false, and a block recovery closes the file. */
final class TruncateChange extends PathChange {
  private final LeaseHolder holder;
  private final long newLength;

  private TruncateChange(Caller caller, TruncateRequestProto request) throws RemoteError {
    super(caller, PathName.parse(request.getSrcBytes()));
    holder = LeaseHolder.fromRequest(caller, request.getClientNameBytes().toByteArray());
    newLength = request.getNewLength();
    if (newLength < 0) {
      throw new RemoteError(
          ErrorType.HADOOP_ILLEGAL_ARGUMENT,
          "Cannot truncate to a negative file size: newLength=" + newLength);
    }
  }

  static Change parse(Caller caller, byte[] request) throws RemoteError {
    return new TruncateChange(caller, parseMessage(TruncateRequestProto.parser(), request));
  }

  @Override
  public void prepare(CallContext context) throws NotReadyException {
    Inode file = lookup.prepare(context);
    AppendChange.waitForLocations(context, file);
    if (file != null
        && file.getBlockCount() > 0
        && !file.isOpen()
        && newLength < file.getLength()) {
      RetainedBlocks retained = findRetainedBlocks(file);
      if (retained.excessBytes() > 0) {
        AppendChange.waitForReplica(context, file.getBlockId(retained.count() - 1));
      }
    }
  }

  @Override
  byte[] planEdit(CallContext context, long timeMillis, EditBuilder edit) throws RemoteError {
    PathName path = lookup.getPath();
    Inode file = lookup.requireFile(lookup.getInode(context, Permissions.WRITE));
    BlockConstruction construction = file.getConstruction();
    if (construction != null && construction.getTruncatedBytes() > 0) {
      if (newLength == file.getLength()) {
        return Outcomes.FALSE;
      }
      throw new RemoteError(
          ErrorType.ALREADY_BEING_CREATED,
          path + " is being truncated to length=" + file.getLength());
    }
    if (file.isOpen()
        && !LeaseRecovery.recoverExpiredLease(context, path, file, holder, timeMillis, edit)) {
      return LeaseRecovery.encodeRecoveryStarted(path);
    }
    if (newLength > file.getLength()) {
      throw new RemoteError(
          ErrorType.HADOOP_ILLEGAL_ARGUMENT,
          "Cannot truncate to a larger file size: length=%d, newLength=%d"
              .formatted(file.getLength(), newLength));
    }
    return newLength == file.getLength()
        ? Outcomes.TRUE
        : truncateFile(context, file, timeMillis, edit);
  }

  private byte[] truncateFile(CallContext context, Inode file, long timeMillis, EditBuilder edit)
      throws RemoteError {
    RetainedBlocks retained = findRetainedBlocks(file);
    edit.openFile(file, holder.name(), holder.host());
    edit.truncateBlocks(file.getId(), retained.count());
    int index = retained.count() - 1;
    if (retained.excessBytes() == 0) {
      if (index >= 0 && RollbackRepair.hasLostAppend(context, file, index)) {
        context.rollbackRepair.requestRepair(lookup.getPath());
      }
      edit.closeFile(file.getId(), timeMillis);
      return Outcomes.TRUE;
    }
    long blockLength = file.getBlockLength(index) - retained.excessBytes();
    // Until the recovery ends, the last block counts as full.
    InodeAttributes attributes = file.getAttributes();
    long spaceConsumed =
        (newLength + Math.max(0, attributes.getBlockSize() - blockLength))
            * attributes.getReplication();
    Quotas.checkGrowth(context, lookup, 0, spaceConsumed - file.getSpaceConsumed());
    var truncation =
        new BlockConstruction(
            BlockConstruction.State.UNDER_TRUNCATION,
            LeasedFile.computeNextStamp(context, file, index, blockLength),
            retained.excessBytes(),
            AppendChange.getReplicaKeys(context, lookup.getPath(), file.getBlockId(index)));
    edit.updateLastBlock(
        file.getId(), file.getBlockGenerationStamp(index), blockLength, truncation);
    edit.setTimes(file, timeMillis, file.getAccessTime());
    return Outcomes.FALSE;
  }

  /** The blocks that hold the first {@code newLength} bytes, and their bytes beyond those. */
  private record RetainedBlocks(int count, long excessBytes) {}

  private RetainedBlocks findRetainedBlocks(Inode file) {
    int count = 0;
    long length = 0;
    while (length < newLength) {
      length += file.getBlockLength(count++);
    }
    return new RetainedBlocks(count, length - newLength);
  }

  @Override
  public ChangeDescription getDescription() {
    return describeChange("newLength=" + newLength);
  }
}
