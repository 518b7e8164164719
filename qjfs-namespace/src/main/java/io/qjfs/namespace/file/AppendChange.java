package io.qjfs.namespace.file;

import static io.qjfs.protocol.wire.ProtoMessages.parseMessage;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.qjfs.blocks.BlockService;
import io.qjfs.blocks.node.StoredAddresses;
import io.qjfs.namespace.access.PathChange;
import io.qjfs.namespace.access.Quotas;
import io.qjfs.namespace.attribute.Permissions;
import io.qjfs.namespace.call.CallContext;
import io.qjfs.namespace.lease.LeaseHolder;
import io.qjfs.namespace.lease.LeaseRecovery;
import io.qjfs.namespace.request.NotReadyException;
import io.qjfs.namespace.request.PathName;
import io.qjfs.namespace.status.StatusWriter;
import io.qjfs.namespace.storage.ReplicaWaits;
import io.qjfs.protocol.auth.Caller;
import io.qjfs.protocol.wire.ErrorType;
import io.qjfs.protocol.wire.RemoteError;
import io.qjfs.store.edit.EditBuilder;
import io.qjfs.store.inode.BlockConstruction;
import io.qjfs.store.inode.Inode;
import org.apache.hadoop.hdfs.protocol.proto.ClientNamenodeProtocolProtos.AppendRequestProto;
import org.apache.hadoop.hdfs.protocol.proto.ClientNamenodeProtocolProtos.AppendResponseProto;
import org.apache.hadoop.hdfs.protocol.proto.ClientNamenodeProtocolProtos.CreateFlagProto;

/** {@code append}. */
final class AppendChange extends PathChange {
  private final BlockService blocks;
  private final ReplicaWaits replicaWaits;
  private final LeaseRecovery leaseRecovery;
  private final LeaseHolder holder;
  private final boolean startsNewBlock;

  AppendChange(
      BlockService blocks,
      ReplicaWaits replicaWaits,
      LeaseRecovery leaseRecovery,
      Caller caller,
      byte[] bytes)
      throws RemoteError {
    var request = parseMessage(AppendRequestProto.parser(), bytes);
    super(caller, PathName.parse(request.getSrcBytes()));
    this.blocks = blocks;
    this.replicaWaits = replicaWaits;
    this.leaseRecovery = leaseRecovery;
    holder = LeaseHolder.fromRequest(caller, request.getClientNameBytes().toByteArray());
    startsNewBlock = (request.getFlag() & CreateFlagProto.NEW_BLOCK_VALUE) != 0;
  }

  @Override
  public void prepare(CallContext context) throws NotReadyException {
    leaseRecovery.renewLease(holder);
    Inode file = lookup.prepare(context);
    if (file != null && reopensLastBlock(file)) {
      context.waitUntil(blocks.hasInitialReports());
      if (!file.isOpen()) {
        replicaWaits.waitForReplica(context, file.getBlockId(file.getBlockCount() - 1));
      }
    }
  }

  /** Only then does the outcome depend on block reports, which a new active may still lack. */
  private boolean reopensLastBlock(Inode file) {
    return !startsNewBlock
        && file.getBlockCount() > 0
        && file.getBlockLength(file.getBlockCount() - 1) < file.getAttributes().getBlockSize();
  }

  /** Returns the holders of a complete block that is about to be reopened. */
  static long[] getReplicaKeys(BlockService blocks, PathName path, long blockId)
      throws RemoteError {
    long[] nodeKeys = blocks.getReplicaNodeKeys(blockId);
    if (nodeKeys.length == 0) {
      throw new RemoteError(
          ErrorType.IO, "blockId=" + blockId + " of " + path + " has no live replica");
    }
    return nodeKeys;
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
    if (file.isOpen()
        && !leaseRecovery.recoverExpiredLease(context, path, file, holder, timeMillis, edit)) {
      return LeaseRecovery.encodeRecoveryStarted(path);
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
            false,
            false);
    return ByteBufUtil.getBytes(response);
  }

  private void reopenLastBlock(CallContext context, Inode file, EditBuilder edit, ByteBuf response)
      throws RemoteError {
    int index = file.getBlockCount() - 1;
    long blockId = file.getBlockId(index);
    long generationStamp = file.getBlockGenerationStamp(index);
    long length = file.getBlockLength(index);
    // With a new block, the client only passes this one back to addBlock or complete.
    long[] nodeKeys =
        reopensLastBlock(file) ? getReplicaKeys(blocks, lookup.getPath(), blockId) : new long[0];
    long freeBytes = file.getAttributes().getBlockSize() - length;
    Quotas.checkGrowth(context, lookup, 0, freeBytes * file.getAttributes().getReplication());
    if (reopensLastBlock(file)) {
      edit.updateLastBlock(
          file.getId(),
          generationStamp,
          length,
          BlockConstruction.ofTargets(nodeKeys).withUnwritten(true));
    } else if (!startsNewBlock) {
      return;
    }
    blocks.writeLocatedBlock(
        response,
        AppendResponseProto.BLOCK_FIELD_NUMBER,
        blockId,
        generationStamp,
        length,
        file.getLength() - length,
        nodeKeys,
        StoredAddresses.NONE);
  }
}
