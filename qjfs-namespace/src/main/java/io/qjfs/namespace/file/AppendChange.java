package io.qjfs.namespace.file;

import static io.qjfs.protocol.wire.ProtoMessages.parseMessage;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
<<<<<<< HEAD:qjfs-namespace/src/main/java/io/qjfs/namespace/AppendChange.java
import io.qjfs.blocks.ReplicaExclusion;
import io.qjfs.blocks.ReplicaExclusion.Reason;
import io.qjfs.blocks.StoredAddresses;
import io.qjfs.protocol.Caller;
import io.qjfs.protocol.ErrorType;
import io.qjfs.protocol.RemoteError;
import io.qjfs.store.BlockConstruction;
import io.qjfs.store.EditBuilder;
import io.qjfs.store.Inode;
import java.util.Arrays;
||||||| 988b1ed:qjfs-namespace/src/main/java/io/qjfs/namespace/AppendChange.java
import io.qjfs.blocks.StoredAddresses;
import io.qjfs.protocol.Caller;
import io.qjfs.protocol.ErrorType;
import io.qjfs.protocol.RemoteError;
import io.qjfs.store.BlockConstruction;
import io.qjfs.store.EditBuilder;
import io.qjfs.store.Inode;
=======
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
>>>>>>> unreleased:qjfs-namespace/src/main/java/io/qjfs/namespace/file/AppendChange.java
import org.apache.hadoop.hdfs.protocol.proto.ClientNamenodeProtocolProtos.AppendRequestProto;
import org.apache.hadoop.hdfs.protocol.proto.ClientNamenodeProtocolProtos.AppendResponseProto;
import org.apache.hadoop.hdfs.protocol.proto.ClientNamenodeProtocolProtos.CreateFlagProto;

/** {@code append}. */
final class AppendChange extends PathChange {
<<<<<<< HEAD:qjfs-namespace/src/main/java/io/qjfs/namespace/AppendChange.java
  private static final long LATE_REPORT_TIMEOUT_NANOS = 500_000_000;

||||||| 988b1ed:qjfs-namespace/src/main/java/io/qjfs/namespace/AppendChange.java
=======
  private final BlockService blocks;
  private final ReplicaWaits replicaWaits;
  private final LeaseRecovery leaseRecovery;
>>>>>>> unreleased:qjfs-namespace/src/main/java/io/qjfs/namespace/file/AppendChange.java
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
<<<<<<< HEAD:qjfs-namespace/src/main/java/io/qjfs/namespace/AppendChange.java
||||||| 988b1ed:qjfs-namespace/src/main/java/io/qjfs/namespace/AppendChange.java
    context.leaseTimers.renewLease(holder.name());
=======
    leaseRecovery.renewLease(holder);
>>>>>>> unreleased:qjfs-namespace/src/main/java/io/qjfs/namespace/file/AppendChange.java
    Inode file = lookup.prepare(context);
    if (file != null && reopensLastBlock(file)) {
      context.waitUntil(blocks.hasInitialReports());
      if (!file.isOpen()) {
<<<<<<< HEAD:qjfs-namespace/src/main/java/io/qjfs/namespace/AppendChange.java
        long blockId = getLastBlockId(file);
        waitForReplica(context, blockId);
        // The previous append has closed the file at its first report.
        context.waitUntil(
            context.getWaitedNanos() >= LATE_REPORT_TIMEOUT_NANOS
                || !context.blocks.hasShorterReplica(blockId));
||||||| 988b1ed:qjfs-namespace/src/main/java/io/qjfs/namespace/AppendChange.java
        waitForReplica(context, file.getBlockId(file.getBlockCount() - 1));
=======
        replicaWaits.waitForReplica(context, file.getBlockId(file.getBlockCount() - 1));
>>>>>>> unreleased:qjfs-namespace/src/main/java/io/qjfs/namespace/file/AppendChange.java
      }
      waitForNewStamp(context, file);
    }
  }

  /**
   * An absent node may have the bytes of a lost append under the block's stamp. If this append kept
   * that stamp too, as the Go client's does, that replica would pass for one with the new bytes.
   */
  private boolean needsNewStamp(CallContext context, Inode file) {
    return RollbackRepair.hasOldStamp(context, file) && !holder.requestsNewStamps();
  }

  private void waitForNewStamp(CallContext context, Inode file) throws NotReadyException {
    if (!needsNewStamp(context, file)
        || !lookup.hasAccess(file, Permissions.WRITE)
        || SafeMode.isEnabled(context.getView())) {
      return;
    }
    boolean canStartRecovery =
        !file.isOpen() && context.blocks.getSourceNodeKeys(getLastBlockId(file)).length > 0;
    if (canStartRecovery) {
      context.rollbackRepair.requestNewStamp(lookup.getPath());
    }
    context.waitUntil(!canStartRecovery && !(file.isOpen() && RollbackRepair.isRepairing(file)));
  }

  /** Only then does the outcome depend on block reports, which a new active may still lack. */
  private boolean reopensLastBlock(Inode file) {
    return !startsNewBlock
        && file.getBlockCount() > 0
        && file.getBlockLength(file.getBlockCount() - 1) < file.getAttributes().getBlockSize();
  }

<<<<<<< HEAD:qjfs-namespace/src/main/java/io/qjfs/namespace/AppendChange.java
  /** Waits for a holder of the block, whose reports only the previous active may have received. */
  static void waitForReplica(CallContext context, long blockId) throws NotReadyException {
    if (context.blocks.getSourceNodeKeys(blockId).length == 0) {
      context.waitForReplica(blockId);
    }
  }

  /** Waits until the holders of the blocks of {@code file} are known. */
  static void waitForLocations(CallContext context, @Nullable Inode file) throws NotReadyException {
    context.waitUntil(file == null || file.getBlockCount() == 0 || context.blocks.isWarm());
  }

||||||| 988b1ed:qjfs-namespace/src/main/java/io/qjfs/namespace/AppendChange.java
  /** Waits for a holder of the block, whose reports only the previous active may have received. */
  static void waitForReplica(CallContext context, long blockId) throws NotReadyException {
    if (context.blocks.getReplicaNodeKeys(blockId).length == 0) {
      context.waitForReplica(blockId);
    }
  }

  /** Waits until the holders of the blocks of {@code file} are known. */
  static void waitForLocations(CallContext context, @Nullable Inode file) throws NotReadyException {
    context.waitUntil(file == null || file.getBlockCount() == 0 || context.blocks.isWarm());
  }

=======
>>>>>>> unreleased:qjfs-namespace/src/main/java/io/qjfs/namespace/file/AppendChange.java
  /** Returns the holders of a complete block that is about to be reopened. */
  static long[] getReplicaKeys(BlockService blocks, PathName path, long blockId)
      throws RemoteError {
<<<<<<< HEAD:qjfs-namespace/src/main/java/io/qjfs/namespace/AppendChange.java
    long[] nodeKeys = context.blocks.getSourceNodeKeys(blockId);
||||||| 988b1ed:qjfs-namespace/src/main/java/io/qjfs/namespace/AppendChange.java
    long[] nodeKeys = context.blocks.getReplicaNodeKeys(blockId);
=======
    long[] nodeKeys = blocks.getReplicaNodeKeys(blockId);
>>>>>>> unreleased:qjfs-namespace/src/main/java/io/qjfs/namespace/file/AppendChange.java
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
    if (reopensLastBlock(file)
        && (needsNewStamp(context, file)
            || context.blocks.getReplicaNodeKeys(getLastBlockId(file)).length == 0)) {
      RollbackRepair.startTruncation(context, path, file, edit);
      return LeaseRecovery.encodeRecoveryStarted(path);
    }
    if (startsNewBlock) {
      RollbackRepair.checkLastBlock(context, path, file);
    }
    edit.openFile(file, holder.name(), holder.host());
    ByteBuf response = Unpooled.buffer();
    if (file.getBlockCount() > 0) {
      reopenLastBlock(context, file, edit, response);
    }
<<<<<<< HEAD:qjfs-namespace/src/main/java/io/qjfs/namespace/AppendChange.java
    StatusWriter.writeStatus(
        context,
        lookup.getCaller(),
        response,
        AppendResponseProto.STAT_FIELD_NUMBER,
        file,
        false,
        false);
    context.leaseTimers.renewLease(holder);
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
        Arrays.stream(getReplicaKeys(context, lookup.getPath(), blockId))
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
||||||| 988b1ed:qjfs-namespace/src/main/java/io/qjfs/namespace/AppendChange.java
    StatusWriter.writeStatus(
        context,
        lookup.getCaller(),
        response,
        AppendResponseProto.STAT_FIELD_NUMBER,
        file,
        false,
        false);
    return ByteBufUtil.getBytes(response);
=======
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
>>>>>>> unreleased:qjfs-namespace/src/main/java/io/qjfs/namespace/file/AppendChange.java
  }

  private void reopenLastBlock(CallContext context, Inode file, EditBuilder edit, ByteBuf response)
      throws RemoteError {
    int index = file.getBlockCount() - 1;
    long blockId = file.getBlockId(index);
    long generationStamp = file.getBlockGenerationStamp(index);
    long length = file.getBlockLength(index);
    // With a new block, the client only passes this one back to addBlock or complete.
    long[] nodeKeys =
<<<<<<< HEAD:qjfs-namespace/src/main/java/io/qjfs/namespace/AppendChange.java
        reopensLastBlock(file) ? selectPipeline(context, blockId, generationStamp) : new long[0];
||||||| 988b1ed:qjfs-namespace/src/main/java/io/qjfs/namespace/AppendChange.java
        reopensLastBlock(file) ? getReplicaKeys(context, lookup.getPath(), blockId) : new long[0];
=======
        reopensLastBlock(file) ? getReplicaKeys(blocks, lookup.getPath(), blockId) : new long[0];
>>>>>>> unreleased:qjfs-namespace/src/main/java/io/qjfs/namespace/file/AppendChange.java
    long freeBytes = file.getAttributes().getBlockSize() - length;
    Quotas.checkGrowth(context, lookup, 0, freeBytes * file.getAttributes().getReplication());
    if (reopensLastBlock(file)) {
      edit.updateLastBlock(
<<<<<<< HEAD:qjfs-namespace/src/main/java/io/qjfs/namespace/AppendChange.java
          file.getId(), generationStamp, length, BlockConstruction.ofTargets(nodeKeys));
      NodeAddresses.storeAddresses(context, nodeKeys, edit);
      ProcessRecords.storeAppend(context, file, nodeKeys, edit);
||||||| 988b1ed:qjfs-namespace/src/main/java/io/qjfs/namespace/AppendChange.java
          file.getId(), generationStamp, length, BlockConstruction.ofTargets(nodeKeys));
=======
          file.getId(),
          generationStamp,
          length,
          BlockConstruction.ofTargets(nodeKeys).withUnwritten(true));
>>>>>>> unreleased:qjfs-namespace/src/main/java/io/qjfs/namespace/file/AppendChange.java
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
