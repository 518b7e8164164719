package io.qjfs.namespace.file;

import static io.qjfs.protocol.wire.ProtoMessages.parseMessage;

import io.qjfs.blocks.BlockService;
import io.qjfs.namespace.access.PathChange;
import io.qjfs.namespace.access.Quotas;
import io.qjfs.namespace.attribute.Permissions;
import io.qjfs.namespace.call.CallContext;
import io.qjfs.namespace.lease.BlockReopening;
import io.qjfs.namespace.lease.LeaseHolder;
import io.qjfs.namespace.lease.LeaseRecovery;
import io.qjfs.namespace.lease.RollbackRepair;
import io.qjfs.namespace.request.ChangeDescription;
import io.qjfs.namespace.request.NotReadyException;
import io.qjfs.namespace.request.Outcomes;
import io.qjfs.namespace.request.PathName;
import io.qjfs.namespace.storage.NodeAddresses;
import io.qjfs.namespace.storage.ReplicaWaits;
import io.qjfs.protocol.auth.Caller;
import io.qjfs.protocol.wire.ErrorType;
import io.qjfs.protocol.wire.RemoteError;
import io.qjfs.store.edit.EditBuilder;
import io.qjfs.store.inode.BlockConstruction;
import io.qjfs.store.inode.Inode;
import io.qjfs.store.inode.InodeAttributes;
import io.qjfs.store.inode.NamespaceView;
import org.apache.hadoop.hdfs.protocol.proto.ClientNamenodeProtocolProtos.TruncateRequestProto;

/** {@code truncate}. Within a block it returns false, and a block recovery closes the file. */
final class TruncateChange extends PathChange {
  private final BlockService blocks;
  private final ReplicaWaits replicaWaits;
  private final LeaseRecovery leaseRecovery;
  private final RollbackRepair rollbackRepair;
  private final LeaseHolder holder;
  private final long newLength;

  TruncateChange(
      BlockService blocks,
      ReplicaWaits replicaWaits,
      LeaseRecovery leaseRecovery,
      RollbackRepair rollbackRepair,
      Caller caller,
      byte[] bytes)
      throws RemoteError {
    var request = parseMessage(TruncateRequestProto.parser(), bytes);
    super(caller, PathName.parse(request.getSrcBytes()));
    this.blocks = blocks;
    this.replicaWaits = replicaWaits;
    this.leaseRecovery = leaseRecovery;
    this.rollbackRepair = rollbackRepair;
    holder = LeaseHolder.fromRequest(caller, request.getClientNameBytes().toByteArray());
    newLength = request.getNewLength();
    if (newLength < 0) {
      throw new RemoteError(
          ErrorType.HADOOP_ILLEGAL_ARGUMENT,
          "Cannot truncate to a negative file size: newLength=" + newLength);
    }
  }

  @Override
  public void prepareChange(CallContext context) throws NotReadyException {
    Inode file = lookup.prepareLookup(context);
    if (file != null && file.getAttributes().isStriped()) {
      return;
    }
    context.waitUntil(file == null || file.getBlockCount() == 0 || blocks.hasInitialReports());
    if (file != null
        && file.getBlockCount() > 0
        && !file.isOpen()
        && newLength < file.getLength()) {
      RetainedBlocks retained = findRetainedBlocks(file);
      if (retained.excessBytes() > 0) {
        replicaWaits.waitForHolder(context, file.getBlockId(retained.count() - 1));
        context.waitUntil(
            !context.getView().hasUsedSnapshots()
                || blocks.areNextIdsUnused(context.getView().getLastBlockId()));
      }
    }
  }

  @Override
  public byte[] planEdit(CallContext context, long timeMillis, EditBuilder edit)
      throws RemoteError {
    PathName path = lookup.getPath();
    Inode file = lookup.requireFile(lookup.getInode(context, Permissions.WRITE));
    if (file.getAttributes().isStriped()) {
      throw new RemoteError(
          ErrorType.UNSUPPORTED_OPERATION,
          "An erasure-coded file cannot be truncated: path=" + path);
    }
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
        && !leaseRecovery.recoverExpiredLease(context, path, file, holder, timeMillis, edit)) {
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
      if (index >= 0 && rollbackRepair.hasLostAppend(file, index)) {
        rollbackRepair.requestRepair(lookup.getPath());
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
    for (int dropped = index;
        dropped < file.getBlockCount() && edit.getSnapshots().isBlockShared(file, dropped);
        dropped++) {
      spaceConsumed += attributes.computeBlockSpace(file.getBlockLength(dropped), true);
    }
    Quotas.checkGrowth(context, lookup, 0, spaceConsumed - file.getSpaceConsumed());
    var truncation =
        new BlockConstruction(
            BlockConstruction.State.UNDER_TRUNCATION,
            BlockReopening.computeNextStamp(blocks, context.getView(), file, index, blockLength),
            retained.excessBytes(),
            BlockReopening.getSourceKeys(blocks, lookup.getPath(), file.getBlockId(index)));
    long generationStamp = file.getBlockGenerationStamp(index);
    if (edit.getSnapshots().isBlockShared(file, index)) {
      generationStamp = NamespaceView.INITIAL_GENERATION_STAMP;
      replaceByCopy(context, file, index, truncation.targetKeys(), edit);
    }
    edit.updateLastBlock(file.getId(), generationStamp, blockLength, truncation);
    edit.setTimes(file, timeMillis, file.getAccessTime());
    return Outcomes.FALSE;
  }

  /** A snapshot keeps the block at {@code index}, so its holders copy it to a new last block. */
  private void replaceByCopy(
      CallContext context, Inode file, int index, long[] holderKeys, EditBuilder edit)
      throws RemoteError {
    AddBlockChange.checkNextIds(blocks, context.getView());
    rollbackRepair.checkLastBlock(lookup.getPath(), file);
    long blockId = blocks.allocateBlockId(context.getView().getLastBlockId());
    edit.truncateBlocks(file.getId(), index);
    edit.appendBlock(
        file.getId(),
        blockId,
        NamespaceView.INITIAL_GENERATION_STAMP,
        0,
        BlockConstruction.ofTargets(holderKeys));
    edit.copyLastBlock(file.getId(), file.getBlockId(index));
    NodeAddresses.storeAddresses(blocks, context.getView(), holderKeys, edit);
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
