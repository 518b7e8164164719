package io.qjfs.namespace.file;

import static io.qjfs.protocol.wire.ProtoMessages.parseMessage;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.qjfs.blocks.BlockService;
import io.qjfs.blocks.node.StoredAddresses;
import io.qjfs.blocks.policy.ReplicaExclusion;
import io.qjfs.blocks.policy.ReplicaExclusion.Reason;
import io.qjfs.namespace.access.PathChange;
import io.qjfs.namespace.access.Quotas;
import io.qjfs.namespace.attribute.Permissions;
import io.qjfs.namespace.call.CallContext;
import io.qjfs.namespace.call.SafeMode;
import io.qjfs.namespace.lease.BlockReopening;
import io.qjfs.namespace.lease.LeaseHolder;
import io.qjfs.namespace.lease.LeaseRecovery;
import io.qjfs.namespace.lease.RollbackRepair;
import io.qjfs.namespace.request.NotReadyException;
import io.qjfs.namespace.request.PathName;
import io.qjfs.namespace.status.StatusWriter;
import io.qjfs.namespace.storage.ExclusionRecords;
import io.qjfs.namespace.storage.NodeAddresses;
import io.qjfs.namespace.storage.ProcessRecords;
import io.qjfs.namespace.storage.ReplicaWaits;
import io.qjfs.protocol.auth.Caller;
import io.qjfs.protocol.wire.ErrorType;
import io.qjfs.protocol.wire.RemoteError;
import io.qjfs.store.edit.EditBuilder;
import io.qjfs.store.inode.BlockConstruction;
import io.qjfs.store.inode.Inode;
import java.util.Arrays;
import org.apache.hadoop.hdfs.protocol.proto.ClientNamenodeProtocolProtos.AppendRequestProto;
import org.apache.hadoop.hdfs.protocol.proto.ClientNamenodeProtocolProtos.AppendResponseProto;
import org.apache.hadoop.hdfs.protocol.proto.ClientNamenodeProtocolProtos.CreateFlagProto;

/** {@code append}. */
final class AppendChange extends PathChange {
  private static final long LATE_REPORT_TIMEOUT_NANOS = 500_000_000;

  private final BlockService blocks;
  private final ReplicaWaits replicaWaits;
  private final LeaseRecovery leaseRecovery;
  private final RollbackRepair rollbackRepair;
  private final LeaseHolder holder;
  private final boolean startsNewBlock;

  AppendChange(
      BlockService blocks,
      ReplicaWaits replicaWaits,
      LeaseRecovery leaseRecovery,
      RollbackRepair rollbackRepair,
      Caller caller,
      byte[] bytes)
      throws RemoteError {
    var request = parseMessage(AppendRequestProto.parser(), bytes);
    super(caller, PathName.parse(request.getSrcBytes()));
    this.blocks = blocks;
    this.replicaWaits = replicaWaits;
    this.leaseRecovery = leaseRecovery;
    this.rollbackRepair = rollbackRepair;
    holder = LeaseHolder.fromRequest(caller, request.getClientNameBytes().toByteArray());
    startsNewBlock = (request.getFlag() & CreateFlagProto.NEW_BLOCK_VALUE) != 0;
  }

  @Override
  public void prepareChange(CallContext context) throws NotReadyException {
    Inode file = lookup.prepareLookup(context);
    if (file != null && reopensLastBlock(file)) {
      context.waitUntil(blocks.hasInitialReports());
      if (!file.isOpen()) {
        long blockId = getLastBlockId(file);
        replicaWaits.waitForHolder(context, blockId);
        // The previous append has closed the file at its first report.
        context.waitUntil(
            context.getWaitedNanos() >= LATE_REPORT_TIMEOUT_NANOS
                || !blocks.hasShorterReplica(blockId));
      }
      waitForNewStamp(context, file);
    }
  }

  /**
   * An absent node may have the bytes of a lost append under the block's stamp. If this append kept
   * that stamp too, as the Go client's does, that replica would pass for one with the new bytes.
   */
  private boolean needsNewStamp(Inode file) {
    return rollbackRepair.hasOldStamp(file) && !holder.requestsNewStamps();
  }

  private void waitForNewStamp(CallContext context, Inode file) throws NotReadyException {
    if (!needsNewStamp(file)
        || !lookup.hasAccess(file, Permissions.WRITE)
        || SafeMode.isEnabled(context.getView())) {
      return;
    }
    boolean canStartRecovery =
        !file.isOpen() && blocks.getSourceNodeKeys(getLastBlockId(file)).length > 0;
    if (canStartRecovery) {
      rollbackRepair.requestNewStamp(lookup.getPath());
    }
    context.waitUntil(!canStartRecovery && !(file.isOpen() && RollbackRepair.isRepairing(file)));
  }

  /** Only then does the outcome depend on block reports, which a new active may still lack. */
  private boolean reopensLastBlock(Inode file) {
    return !startsNewBlock
        && !file.getAttributes().isStriped()
        && file.getBlockCount() > 0
        && file.getBlockLength(file.getBlockCount() - 1) < file.getAttributes().getBlockSize();
  }

  @Override
  public byte[] planEdit(CallContext context, long timeMillis, EditBuilder edit)
      throws RemoteError {
    PathName path = lookup.getPath();
    Inode file = lookup.getInode(context, 0);
    if (file.isDirectory()) {
      throw new RemoteError(ErrorType.FILE_ALREADY_EXISTS, "Cannot append to directory " + path);
    }
    lookup.checkAccess(file, Permissions.WRITE);
    if (file.getAttributes().isStriped() && !startsNewBlock) {
      throw new RemoteError(
          ErrorType.UNSUPPORTED_OPERATION,
          "An append to an erasure-coded file needs the flag NEW_BLOCK: path=" + path);
    }
    if (file.isOpen()
        && !leaseRecovery.recoverExpiredLease(context, path, file, holder, timeMillis, edit)) {
      return LeaseRecovery.encodeRecoveryStarted(path);
    }
    if (reopensLastBlock(file)
        && (needsNewStamp(file) || blocks.getReplicaNodeKeys(getLastBlockId(file)).length == 0)) {
      rollbackRepair.startTruncation(context, path, file, edit);
      return LeaseRecovery.encodeRecoveryStarted(path);
    }
    if (startsNewBlock) {
      rollbackRepair.checkLastBlock(path, file);
    }
    edit.openFile(file, holder.name(), holder.host());
    ByteBuf response = Unpooled.buffer();
    if (file.getBlockCount() > 0) {
      reopenLastBlock(context, file, edit, response);
    }
    new StatusWriter(blocks)
        .writeStatus(
            context,
            lookup.getCaller(),
            response,
            AppendResponseProto.STAT_FIELD_NUMBER,
            file,
            lookup.getInheritedPolicy(),
            false,
            false);
    leaseRecovery.renewLease(holder);
    return AppendOutcome.encodeOutcome(ByteBufUtil.getBytes(response));
  }

  private static long getLastBlockId(Inode file) {
    return file.getBlockId(file.getBlockCount() - 1);
  }

  /**
   * A pending deletion would remove the appended bytes too, unless the client changes the stamp.
   */
  private long[] selectPipeline(CallContext context, long blockId, long generationStamp)
      throws RemoteError {
    long[] nodeKeys =
        Arrays.stream(BlockReopening.getSourceKeys(blocks, lookup.getPath(), blockId))
            .mapToObj(key -> new ReplicaExclusion(Reason.DELETION, blockId, generationStamp, key))
            .filter(deletion -> !ExclusionRecords.hasRecord(context.getView(), deletion))
            .mapToLong(ReplicaExclusion::nodeKey)
            .toArray();
    if (nodeKeys.length == 0) {
      throw new RemoteError(
          ErrorType.IO,
          "Every live replica of blockId=%d of %s has a pending deletion"
              .formatted(blockId, lookup.getPath()));
    }
    return nodeKeys;
  }

  private void reopenLastBlock(CallContext context, Inode file, EditBuilder edit, ByteBuf response)
      throws RemoteError {
    int index = file.getBlockCount() - 1;
    long blockId = file.getBlockId(index);
    long generationStamp = file.getBlockGenerationStamp(index);
    long length = file.getBlockLength(index);
    // With a new block, the client only passes this one back to addBlock or complete.
    long[] nodeKeys =
        reopensLastBlock(file) ? selectPipeline(context, blockId, generationStamp) : new long[0];
    long freeBytes = file.getAttributes().getBlockSize() - length;
    Quotas.checkGrowth(context, lookup, 0, freeBytes * file.getAttributes().getTargetCount());
    if (reopensLastBlock(file)) {
      edit.updateLastBlock(
          file.getId(), generationStamp, length, BlockConstruction.ofTargets(nodeKeys));
      NodeAddresses.storeAddresses(blocks, context.getView(), nodeKeys, edit);
      ProcessRecords.storeAppend(blocks, context.getView(), file, nodeKeys, edit);
    } else if (!startsNewBlock) {
      return;
    }
    blocks.writeLocatedBlock(
        response,
        AppendResponseProto.BLOCK_FIELD_NUMBER,
        ClientBlock.getWireId(file.getAttributes(), blockId),
        generationStamp,
        length,
        file.getLength() - length,
        nodeKeys,
        StoredAddresses.NONE);
  }
}
