package io.qjfs.namespace;

import static io.qjfs.protocol.wire.ProtoWriter.writeBytesField;

import io.netty.buffer.ByteBuf;
import io.qjfs.blocks.BlockService;
import io.qjfs.blocks.format.GenerationStamps;
import io.qjfs.blocks.health.BlockHealth;
import io.qjfs.blocks.health.BlockStatistics;
import io.qjfs.blocks.health.UnhealthyBlockCounts;
import io.qjfs.blocks.node.NodeKeys;
import io.qjfs.blocks.node.StoredAddresses;
import io.qjfs.blocks.node.StoredProcesses;
import io.qjfs.blocks.policy.ExclusionTable;
import io.qjfs.blocks.policy.PlacementHints;
import io.qjfs.blocks.policy.ReplicaExclusion;
import io.qjfs.blocks.query.NodeReport;
import io.qjfs.blocks.query.OpenBlockHolders;
import io.qjfs.blocks.query.StorageTotals;
import io.qjfs.blocks.recovery.BlockRecoveries;
import io.qjfs.blocks.wire.InternalIds;
import io.qjfs.common.StripeLayout;
import io.qjfs.store.inode.BlockConstruction;
import java.net.InetAddress;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import java.util.stream.LongStream;
import org.apache.hadoop.hdfs.protocol.proto.HdfsProtos.DatanodeInfoProto;
import org.apache.hadoop.hdfs.protocol.proto.HdfsProtos.DatanodeInfoProto.AdminState;
import org.apache.hadoop.hdfs.protocol.proto.HdfsProtos.ExtendedBlockProto;
import org.apache.hadoop.hdfs.protocol.proto.HdfsProtos.LocatedBlockProto;
import org.apache.hadoop.security.proto.SecurityProtos.TokenProto;
import org.apache.hadoop.thirdparty.protobuf.ByteString;

/** A block service with one storage node, which holds every block except the unreported ones. */
public final class FakeBlockService implements BlockService {
  public static final String POOL_ID = "BP-test";
  private static final long[] NODE_KEYS = {-7};

  public final Set<Long> unreportedBlockIds = new HashSet<>();
  public final Set<Long> badBlockIds = new HashSet<>();
  public final Set<Long> drainingBlockIds = new HashSet<>();
  public final FakeRecoveries recoveries = new FakeRecoveries();
  public Runnable reportCallback = () -> {};
  public boolean isAwaitingReports;
  public final Set<Long> unregisteredNodeKeys = new HashSet<>();
  public final Set<Long> healthyBlockIds = new HashSet<>();
  public boolean areCountsKnown = true;
  public final List<ReplicaExclusion> suspects = new ArrayList<>();
  public long[] replicaNodeKeys = NODE_KEYS;
  public boolean hasShorterReplica;
  private volatile GenerationStamps stamps = GenerationStamps.forIncarnation(0);

  @Override
  public void reportSuspectedReplica(String reporter, ReplicaExclusion replica) {
    suspects.add(replica);
  }

  @Override
  public ExclusionTable getExclusions() {
    return new ExclusionTable();
  }

  @Override
  public void loadExclusions(Collection<ReplicaExclusion> committed) {}

  @Override
  public boolean refreshBlockCounts() {
    return areCountsKnown;
  }

  @Override
  public String getBlockPoolId() {
    return POOL_ID;
  }

  @Override
  public long allocateBlockId(long lastBlockId) {
    return Math.max(lastBlockId + 1, 1L << 34);
  }

  @Override
  public long[] chooseTargets(
      int additionalCount,
      long blockSize,
      InetAddress clientAddress,
      long[] excludedKeys,
      long[] chosenKeys,
      PlacementHints hints) {
    return NODE_KEYS;
  }

  @Override
  public boolean writeLocatedBlock(
      ByteBuf output,
      int fieldNumber,
      long blockId,
      long generationStamp,
      long length,
      long offset,
      InetAddress clientAddress) {
    writeLocatedBlock(
        output,
        fieldNumber,
        blockId,
        generationStamp,
        length,
        offset,
        getReplicaNodeKeys(blockId),
        StoredAddresses.NONE);
    return !unreportedBlockIds.contains(blockId);
  }

  @Override
  public boolean writeLocatedBlock(
      ByteBuf output,
      int fieldNumber,
      long blockId,
      long generationStamp,
      long length,
      long offset,
      long[] nodeKeys,
      StoredAddresses storedAddresses) {
    writeBytesField(
        output,
        fieldNumber,
        buildLocatedBlock(blockId, generationStamp, length, offset, nodeKeys)
            .build()
            .toByteArray());
    return true;
  }

  private static LocatedBlockProto.Builder buildLocatedBlock(
      long blockId, long generationStamp, long length, long offset, long[] nodeKeys) {
    var block =
        LocatedBlockProto.newBuilder()
            .setB(
                ExtendedBlockProto.newBuilder()
                    .setPoolId(POOL_ID)
                    .setBlockId(blockId)
                    .setGenerationStamp(generationStamp)
                    .setNumBytes(length))
            .setOffset(offset)
            .setCorrupt(false)
            .setBlockToken(
                TokenProto.newBuilder()
                    .setIdentifier(ByteString.EMPTY)
                    .setPassword(ByteString.EMPTY)
                    .setKind("")
                    .setService(""));
    for (long nodeKey : nodeKeys) {
      block
          .addLocsBuilder()
          .getIdBuilder()
          .setDatanodeUuid("node" + nodeKey)
          .setIpAddr("")
          .setHostName("")
          .setXferPort(0)
          .setInfoPort(0)
          .setIpcPort(0);
    }
    return block;
  }

  @Override
  public long[] chooseGroupTargets(
      StripeLayout layout,
      long blockSize,
      InetAddress clientAddress,
      long[] excludedKeys,
      PlacementHints hints) {
    return LongStream.rangeClosed(1, layout.getTotalUnits())
        .map(number -> NodeKeys.computeKey("node" + number))
        .toArray();
  }

  @Override
  public boolean writeLocatedGroup(
      ByteBuf output,
      int fieldNumber,
      long groupId,
      long generationStamp,
      long length,
      long offset) {
    writeLocatedGroup(
        output,
        fieldNumber,
        groupId,
        generationStamp,
        length,
        offset,
        getReplicaNodeKeys(groupId),
        StoredAddresses.NONE);
    return !unreportedBlockIds.contains(groupId);
  }

  @Override
  public boolean writeLocatedGroup(
      ByteBuf output,
      int fieldNumber,
      long groupId,
      long generationStamp,
      long length,
      long offset,
      long[] keysByIndex,
      StoredAddresses storedAddresses) {
    long[] nodeKeys = LongStream.of(keysByIndex).filter(key -> key != 0).toArray();
    LocatedBlockProto.Builder group =
        buildLocatedBlock(
            InternalIds.composeInternalId(groupId, 0), generationStamp, length, offset, nodeKeys);
    var indexes = ByteString.newOutput();
    for (int index = 0; index < keysByIndex.length; index++) {
      if (keysByIndex[index] != 0) {
        indexes.write(index);
        group.addBlockTokens(group.getBlockToken());
      }
    }
    writeBytesField(
        output, fieldNumber, group.setBlockIndices(indexes.toByteString()).build().toByteArray());
    return true;
  }

  @Override
  public byte[] findUnstoredAddress(long nodeKey, StoredAddresses committedAddresses) {
    return committedAddresses.findAddress(nodeKey) == null ? new byte[] {1} : null;
  }

  @Override
  public boolean hasFinalizedReplica(long blockId, long generationStamp, long length) {
    return !isMissing(blockId);
  }

  @Override
  public boolean hasRecentHeartbeat(long[] nodeKeys, long maxAgeMillis) {
    return maxAgeMillis > 0;
  }

  @Override
  public boolean hasReportedBytes(long blockId) {
    return !isMissing(blockId);
  }

  @Override
  public boolean hasShorterReplica(long blockId) {
    return hasShorterReplica;
  }

  @Override
  public void prioritizeReports(long blockId) {}

  @Override
  public void notifyOnReport(long blockId, Runnable callback) {
    reportCallback = callback;
  }

  @Override
  public boolean hasFailedAppend(long blockId) {
    return false;
  }

  @Override
  public boolean hasLostAppend(long blockId) {
    return false;
  }

  @Override
  public long findMaxReplicaStamp(long blockId) {
    return 0;
  }

  @Override
  public GenerationStamps getGenerationStamps() {
    return stamps;
  }

  @Override
  public void setGenerationStamps(GenerationStamps stamps) {
    this.stamps = stamps;
  }

  @Override
  public long[] getSourceNodeKeys(long blockId) {
    return getReplicaNodeKeys(blockId);
  }

  @Override
  public long[] getReplicaNodeKeys(long blockId) {
    return isMissing(blockId) ? new long[0] : replicaNodeKeys;
  }

  @Override
  public void reportBadReplica(long blockId, long generationStamp, long nodeKey) {
    badBlockIds.add(blockId);
  }

  @Override
  public OpenBlockHolders findOpenBlockHolders(
      long blockId,
      long generationStamp,
      long journaledLength,
      BlockConstruction construction,
      StoredProcesses storedProcesses) {
    return null;
  }

  @Override
  public BlockRecoveries findRecoveries() {
    return recoveries;
  }

  @Override
  public BitSet findHealthyBlocks(long[] blockIds) {
    var indexes = new BitSet();
    for (int index = 0; index < blockIds.length; index++) {
      indexes.set(index, healthyBlockIds.contains(blockIds[index]));
    }
    return indexes;
  }

  @Override
  public boolean isMissing(long blockId) {
    return unreportedBlockIds.contains(blockId) || badBlockIds.contains(blockId);
  }

  @Override
  public BlockHealth findBlockHealth(long blockId) {
    var node =
        DatanodeInfoProto.newBuilder()
            .setLocation("/rack")
            .setAdminState(
                drainingBlockIds.contains(blockId)
                    ? AdminState.DECOMMISSION_INPROGRESS
                    : AdminState.NORMAL);
    node.getIdBuilder().setIpAddr("10.0.0.1").setXferPort(9866);
    return new BlockHealth(
        true,
        isMissing(blockId) ? List.of() : List.of(node.buildPartial()),
        badBlockIds.contains(blockId) ? 1 : 0,
        false);
  }

  @Override
  public boolean isAwaitingReports() {
    return isAwaitingReports;
  }

  @Override
  public UUID findProcessId(long nodeKey) {
    return null;
  }

  @Override
  public boolean isNodeLive(long nodeKey) {
    return !unregisteredNodeKeys.contains(nodeKey);
  }

  @Override
  public boolean areNextIdsUnused(long lastBlockId) {
    return true;
  }

  @Override
  public boolean hasInitialReports() {
    return true;
  }

  @Override
  public StorageTotals getTotals() {
    long missingCount = areCountsKnown ? badBlockIds.size() : BlockStatistics.UNKNOWN_COUNT;
    return new StorageTotals(
        0, 0, 0, new UnhealthyBlockCounts.Snapshot(missingCount, 0, 0, areCountsKnown), 0);
  }

  @Override
  public BlockStatistics getStatistics() {
    return new BlockStatistics(
        0,
        0,
        getTotals().blockCounts().missingCount(),
        0,
        0,
        0,
        0,
        0,
        0,
        0,
        0,
        0,
        0,
        0,
        0,
        0,
        0,
        0,
        0);
  }

  @Override
  public List<NodeReport> getNodeReports(boolean isLive) {
    return List.of();
  }
}
