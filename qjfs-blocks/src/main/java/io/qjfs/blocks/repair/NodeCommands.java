package io.qjfs.blocks.repair;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.qjfs.blocks.config.BlockPool;
import io.qjfs.blocks.format.BlockRecord;
import io.qjfs.blocks.format.GroupIndexes;
import io.qjfs.blocks.format.Replica;
import io.qjfs.blocks.node.StorageNode;
import io.qjfs.blocks.wire.InternalIds;
import io.qjfs.blocks.wire.LocatedBlockEncoder;
import io.qjfs.common.StripeLayout;
import io.qjfs.protocol.wire.ProtoWriter;
import io.qjfs.store.history.BlockCopy;
import io.qjfs.store.inode.BlockConstruction;
import java.util.Collections;
import java.util.List;
import org.apache.hadoop.hdfs.protocol.proto.DatanodeProtocolProtos.BalancerBandwidthCommandProto;
import org.apache.hadoop.hdfs.protocol.proto.DatanodeProtocolProtos.BlockCommandProto;
import org.apache.hadoop.hdfs.protocol.proto.DatanodeProtocolProtos.BlockECReconstructionCommandProto;
import org.apache.hadoop.hdfs.protocol.proto.DatanodeProtocolProtos.BlockRecoveryCommandProto;
import org.apache.hadoop.hdfs.protocol.proto.DatanodeProtocolProtos.DatanodeCommandProto;
import org.apache.hadoop.hdfs.protocol.proto.DatanodeProtocolProtos.HeartbeatResponseProto;
import org.apache.hadoop.hdfs.protocol.proto.DatanodeProtocolProtos.KeyUpdateCommandProto;
import org.apache.hadoop.hdfs.protocol.proto.HdfsProtos.BlockProto;
import org.apache.hadoop.hdfs.protocol.proto.HdfsProtos.DatanodeInfosProto;
import org.apache.hadoop.hdfs.protocol.proto.HdfsProtos.ECSchemaProto;
import org.apache.hadoop.hdfs.protocol.proto.HdfsProtos.ErasureCodingPolicyProto;
import org.apache.hadoop.hdfs.protocol.proto.HdfsProtos.ExtendedBlockProto;
import org.apache.hadoop.hdfs.protocol.proto.HdfsProtos.StorageTypesProto;
import org.apache.hadoop.hdfs.protocol.proto.HdfsProtos.StorageUuidsProto;
import org.apache.hadoop.hdfs.protocol.proto.HdfsServerProtos.ExportedBlockKeysProto;
import org.apache.hadoop.hdfs.protocol.proto.HdfsServerProtos.RecoveringBlockProto;
import org.apache.hadoop.thirdparty.protobuf.ByteString;
import org.jspecify.annotations.Nullable;

/** The commands of one heartbeat reply, encoded as they are added. Not thread-safe. */
public final class NodeCommands {
  private static final int FIRST_CUSTOM_POLICY_ID = 64;

  private final BlockPool pool;
  private final ByteBuf deletions = Unpooled.buffer(0);
  private final ByteBuf recoveries = Unpooled.buffer(0);
  private final BlockCommandProto.Builder transfers = BlockCommandProto.newBuilder();
  private final BlockECReconstructionCommandProto.Builder reconstructions =
      BlockECReconstructionCommandProto.newBuilder();
  private long balancerBytesPerSecond;

  public NodeCommands(BlockPool pool) {
    this.pool = pool;
  }

  public boolean isEmpty() {
    return !deletions.isReadable()
        && !recoveries.isReadable()
        && getTransferCount() == 0
        && reconstructions.getBlockECReconstructioninfoCount() == 0
        && balancerBytesPerSecond == 0;
  }

  /** Adds no command if {@code bytesPerSecond} is 0. */
  public void setBalancerBandwidth(long bytesPerSecond) {
    balancerBytesPerSecond = bytesPerSecond;
  }

  private int getTransferCount() {
    return transfers.getBlocksCount();
  }

  void addDeletion(long blockId, long generationStamp) {
    writeBlock(deletions, BlockCommandProto.BLOCKS_FIELD_NUMBER, blockId, generationStamp, 0);
  }

  /** A DataNode copies only a whole replica, which may be newer and longer than its block. */
  void addTransfer(BlockRecord block, Replica source, List<StorageNode> targets) {
    long length = Math.max(block.length, source.length);
    transfers
        .addBlocks(
            BlockProto.newBuilder()
                .setBlockId(block.blockId)
                .setGenStamp(source.generationStamp)
                .setNumBytes(length))
        .addTargets(encodeNodes(targets))
        .addTargetStorageUuids(encodeStorageIds(targets))
        .addTargetStorageTypes(encodeStorageTypes(targets, length));
  }

  /**
   * Makes the node compute the lowest indexes that {@code sources} lack, one for each target. A
   * second source with one index would make it decode wrong bytes.
   */
  void addReconstruction(BlockRecord group, List<Replica> sources, List<StorageNode> targets) {

    reconstructions
        .addBlockECReconstructioninfoBuilder()
        .setBlock(
            ExtendedBlockProto.newBuilder()
                .setPoolId(pool.getId())
                .setBlockId(InternalIds.composeInternalId(group.blockId, 0))
                .setGenerationStamp(group.generationStamp)
                .setNumBytes(group.length))
        .setSourceDnInfos(encodeNodes(sources.stream().map(source -> source.node).toList()))
        .setLiveBlockIndices(ByteString.copyFrom(GroupIndexes.encodeIndexes(sources)))
        .setTargetDnInfos(encodeNodes(targets))
        .setTargetStorageUuids(encodeStorageIds(targets))
        .setTargetStorageTypes(encodeStorageTypes(targets, group.getReplicaLength(0)))
        .setEcPolicy(encodePolicy(group.getLayout()));
  }

  /** A DataNode looks up a built-in policy by its ID, and takes any other from the fields. */
  private static ErasureCodingPolicyProto.Builder encodePolicy(StripeLayout layout) {
    return ErasureCodingPolicyProto.newBuilder()
        .setId(
            layout.getSystemPolicyId() == 0 ? FIRST_CUSTOM_POLICY_ID : layout.getSystemPolicyId())
        .setName(layout.getPolicyName())
        .setCellSize(layout.cellSize())
        .setSchema(
            ECSchemaProto.newBuilder()
                .setCodecName(layout.codec().getName())
                .setDataUnits(layout.dataUnits())
                .setParityUnits(layout.parityUnits()));
  }

  private static DatanodeInfosProto.Builder encodeNodes(List<StorageNode> nodes) {
    return DatanodeInfosProto.newBuilder()
        .addAllDatanodes(nodes.stream().map(node -> node.getLocation().info()).toList());
  }

  private static StorageUuidsProto.Builder encodeStorageIds(List<StorageNode> targets) {
    return StorageUuidsProto.newBuilder()
        .addAllStorageUuids(Collections.nCopies(targets.size(), ""));
  }

  private static StorageTypesProto.Builder encodeStorageTypes(
      List<StorageNode> targets, long length) {
    return StorageTypesProto.newBuilder()
        .addAllStorageTypes(
            targets.stream().map(node -> node.getUsage().chooseStorageType(length)).toList());
  }

  /**
   * Makes {@code holder} recover its own replica. A result without a replica names no node, but it
   * repeats the command's {@code numBytes}, which a DataNode does not use. That field therefore
   * carries the node's index.
   */
  public void addRecovery(BlockRecord block, StorageNode holder, @Nullable BlockCopy copy) {
    var encoder = new LocatedBlockEncoder();
    encoder.resetLocations().add(holder.getLocation().encodedInfo());
    encoder.encodeBlock(
        pool.getEncodedId(),
        copy == null ? block.blockId : copy.sourceBlockId(),
        copy == null ? block.generationStamp : copy.sourceStamp(),
        holder.getIndex(),
        0,
        false);
    int start = ProtoWriter.beginMessage(recoveries, BlockRecoveryCommandProto.BLOCKS_FIELD_NUMBER);
    ProtoWriter.writeVarintField(
        recoveries, RecoveringBlockProto.NEWGENSTAMP_FIELD_NUMBER, block.recoveryId);
    encoder.writeField(recoveries, RecoveringBlockProto.BLOCK_FIELD_NUMBER);
    if (block.constructionState == BlockConstruction.State.UNDER_TRUNCATION) {
      writeBlock(
          recoveries,
          RecoveringBlockProto.TRUNCATEBLOCK_FIELD_NUMBER,
          block.blockId,
          block.recoveryId,
          block.length);
    }
    ProtoWriter.endMessage(recoveries, start);
  }

  private static void writeBlock(
      ByteBuf output, int fieldNumber, long blockId, long generationStamp, long length) {
    int start = ProtoWriter.beginMessage(output, fieldNumber);
    ProtoWriter.writeVarintField(output, BlockProto.BLOCKID_FIELD_NUMBER, blockId);
    ProtoWriter.writeVarintField(output, BlockProto.GENSTAMP_FIELD_NUMBER, generationStamp);
    if (length != 0) {
      ProtoWriter.writeVarintField(output, BlockProto.NUMBYTES_FIELD_NUMBER, length);
    }
    ProtoWriter.endMessage(output, start);
  }

  /** Appends the {@code cmds} fields of a {@code HeartbeatResponseProto}. */
  public void writeCommands(ByteBuf output) {
    if (recoveries.isReadable()) {
      writeCommand(
          output,
          DatanodeCommandProto.Type.BlockRecoveryCommand,
          DatanodeCommandProto.RECOVERYCMD_FIELD_NUMBER,
          recoveries);
    }
    if (getTransferCount() > 0) {
      writeBlockCommand(
          output,
          BlockCommandProto.Action.TRANSFER,
          Unpooled.buffer().writeBytes(transfers.buildPartial().toByteArray()));
    }
    if (reconstructions.getBlockECReconstructioninfoCount() > 0) {
      writeCommand(
          output,
          DatanodeCommandProto.Type.BlockECReconstructionCommand,
          DatanodeCommandProto.BLKECRECONSTRUCTIONCMD_FIELD_NUMBER,
          Unpooled.wrappedBuffer(reconstructions.build().toByteArray()));
    }
    if (deletions.isReadable()) {
      writeBlockCommand(output, BlockCommandProto.Action.INVALIDATE, deletions);
    }
    if (balancerBytesPerSecond != 0) {
      var command = BalancerBandwidthCommandProto.newBuilder().setBandwidth(balancerBytesPerSecond);
      writeCommand(
          output,
          DatanodeCommandProto.Type.BalancerBandwidthCommand,
          DatanodeCommandProto.BALANCERCMD_FIELD_NUMBER,
          Unpooled.wrappedBuffer(command.build().toByteArray()));
    }
  }

  /** Appends the command that makes a node register again and send a full report. */
  public static void writeRegisterCommand(ByteBuf output) {
    writeCommand(
        output,
        DatanodeCommandProto.Type.RegisterCommand,
        DatanodeCommandProto.REGISTERCMD_FIELD_NUMBER,
        Unpooled.EMPTY_BUFFER);
  }

  /** Appends the command that gives a node the block token keys, unless {@code keys} is null. */
  public static void writeKeyUpdate(ByteBuf output, @Nullable ExportedBlockKeysProto keys) {
    if (keys != null) {
      writeCommand(
          output,
          DatanodeCommandProto.Type.KeyUpdateCommand,
          DatanodeCommandProto.KEYUPDATECMD_FIELD_NUMBER,
          Unpooled.wrappedBuffer(
              KeyUpdateCommandProto.newBuilder().setKeys(keys).build().toByteArray()));
    }
  }

  private void writeBlockCommand(ByteBuf output, BlockCommandProto.Action action, ByteBuf fields) {
    ProtoWriter.writeVarintField(fields, BlockCommandProto.ACTION_FIELD_NUMBER, action.getNumber());
    ProtoWriter.writeBytesField(
        fields, BlockCommandProto.BLOCKPOOLID_FIELD_NUMBER, pool.getEncodedId());
    writeCommand(
        output,
        DatanodeCommandProto.Type.BlockCommand,
        DatanodeCommandProto.BLKCMD_FIELD_NUMBER,
        fields);
  }

  private static void writeCommand(
      ByteBuf output, DatanodeCommandProto.Type type, int fieldNumber, ByteBuf fields) {
    int start = ProtoWriter.beginMessage(output, HeartbeatResponseProto.CMDS_FIELD_NUMBER);
    ProtoWriter.writeVarintField(
        output, DatanodeCommandProto.CMDTYPE_FIELD_NUMBER, type.getNumber());
    ProtoWriter.writeBytesField(output, fieldNumber, ByteBufUtil.getBytes(fields));
    ProtoWriter.endMessage(output, start);
  }
}
