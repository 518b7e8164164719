package io.qjfs.blocks;

import static io.qjfs.store.inode.NamespaceView.INITIAL_GENERATION_STAMP;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.qjfs.blocks.node.NodeKeys;
import io.qjfs.blocks.wire.ReplicaState;
import io.qjfs.common.StorageIdentity;
import io.qjfs.protocol.client.DatanodeRegistrations;
import io.qjfs.protocol.wire.ProtoWriter;
import java.net.InetAddress;
import java.util.List;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.apache.hadoop.hdfs.protocol.proto.DatanodeProtocolProtos.BlockReceivedAndDeletedRequestProto;
import org.apache.hadoop.hdfs.protocol.proto.DatanodeProtocolProtos.BlockReportContextProto;
import org.apache.hadoop.hdfs.protocol.proto.DatanodeProtocolProtos.BlockReportRequestProto;
import org.apache.hadoop.hdfs.protocol.proto.DatanodeProtocolProtos.DatanodeRegistrationProto;
import org.apache.hadoop.hdfs.protocol.proto.DatanodeProtocolProtos.HeartbeatRequestProto;
import org.apache.hadoop.hdfs.protocol.proto.DatanodeProtocolProtos.ReceivedDeletedBlockInfoProto;
import org.apache.hadoop.hdfs.protocol.proto.DatanodeProtocolProtos.RegisterDatanodeRequestProto;
import org.apache.hadoop.hdfs.protocol.proto.DatanodeProtocolProtos.StorageBlockReportProto;
import org.apache.hadoop.hdfs.protocol.proto.DatanodeProtocolProtos.StorageReceivedDeletedBlocksProto;
import org.apache.hadoop.hdfs.protocol.proto.HdfsProtos.DatanodeIDProto;
import org.apache.hadoop.hdfs.protocol.proto.HdfsProtos.StorageTypeProto;
import org.apache.hadoop.hdfs.protocol.proto.HdfsServerProtos.StorageInfoProto;
import org.apache.hadoop.thirdparty.protobuf.ByteString;
import org.apache.hadoop.thirdparty.protobuf.MessageLite;

/** The replicas of one storage node, and its requests as Hadoop's generated classes encode them. */
public final class TestNode {
  static final String CLUSTER_ID = "test";
  static final String POOL_ID = StorageIdentity.deriveFrom(CLUSTER_ID).blockPoolId();
  public static final long BLOCK_LENGTH = 1000;

  public record StoredReplica(long blockId, long generationStamp, long length, ReplicaState state) {
    public static StoredReplica createFinalized(long blockId) {
      return new StoredReplica(
          blockId, INITIAL_GENERATION_STAMP, BLOCK_LENGTH, ReplicaState.FINALIZED);
    }

    public StoredReplica withState(ReplicaState newState) {
      return new StoredReplica(blockId, generationStamp, length, newState);
    }
  }

  public final String uuid;
  public final long key;
  public final TreeMap<Long, StoredReplica> replicas = new TreeMap<>();
  public int storageCount = 1;
  public int runningTransferCount;
  public StorageTypeProto storageType = StorageTypeProto.DISK;
  public long capacityBytes;
  public long remainingBytes = 1L << 40;
  public int streamCount;
  public int failedVolumeCount;
  public InetAddress address = InetAddress.getLoopbackAddress();
  private final DatanodeRegistrationProto registration;
  private long lastReportId;

  public TestNode(int number, int rackNumber) {
    this("node-" + number, "node-" + number + ".rack-" + rackNumber);
  }

  public TestNode(String uuid, String hostName) {
    this.uuid = uuid;
    key = NodeKeys.computeKey(uuid);
    registration =
        DatanodeRegistrations.createRegistration(
            DatanodeIDProto.newBuilder()
                .setIpAddr("0.0.0.0")
                .setHostName(hostName)
                .setDatanodeUuid(uuid)
                .setXferPort(1)
                .setInfoPort(2)
                .setIpcPort(3)
                .build(),
            StorageInfoProto.newBuilder()
                .setLayoutVersion(-57)
                .setNamespceID(1)
                .setClusterID(CLUSTER_ID)
                .setCTime(0)
                .build(),
            "3.5.0");
  }

  public static List<TestNode> createNodes(int nodeCount, int rackCount) {
    return IntStream.range(0, nodeCount).mapToObj(i -> new TestNode(i, i % rackCount)).toList();
  }

  /** Node i is in zone {@code i % zoneCount}, which its host name contains. */
  public static List<TestNode> createZonedNodes(int nodeCount, int zoneCount, int racksPerZone) {
    return IntStream.range(0, nodeCount)
        .mapToObj(
            i ->
                new TestNode(
                    "node-" + i,
                    "node-%d.rack-zone%d/%d"
                        .formatted(i, i % zoneCount, i / zoneCount % racksPerZone)))
        .toList();
  }

  String getHostName() {
    return registration.getDatanodeID().getHostName();
  }

  /** Returns the rack, which starts with the zone if there is one. */
  public String getRack() {
    return getHostName().substring(getHostName().indexOf(".rack-"));
  }

  public String getZone() {
    return getRack().replaceAll("/.*", "");
  }

  public StoredReplica storeReplica(long blockId) {
    return storeReplica(StoredReplica.createFinalized(blockId));
  }

  public StoredReplica storeReplica(StoredReplica replica) {
    replicas.put(replica.blockId(), replica);
    return replica;
  }

  public MessageLite buildRegistration() {
    return RegisterDatanodeRequestProto.newBuilder().setRegistration(registration).build();
  }

  public MessageLite buildHeartbeat(boolean requestsLease) {
    var request =
        HeartbeatRequestProto.newBuilder()
            .setRegistration(registration)
            .setXmitsInProgress(runningTransferCount)
            .setXceiverCount(streamCount)
            .setFailedVolumes(failedVolumeCount)
            .setRequestFullBlockReportLease(requestsLease);
    for (int i = 0; i < storageCount; i++) {
      request
          .addReportsBuilder()
          .setStorageUuid("")
          .setCapacity(capacityBytes)
          .setRemaining(remainingBytes)
          .getStorageBuilder()
          .setStorageType(storageType)
          .setStorageUuid("storage-" + i);
    }
    return request.build();
  }

  public MessageLite buildFullReport(long leaseId) {
    return buildFullReport(leaseId, ++lastReportId, 0, 1, encodeStorage(replicas.values(), 65_536));
  }

  public MessageLite buildFullReport(
      long leaseId, long reportId, int rpcIndex, int rpcCount, StorageBlockReportProto storage) {
    return BlockReportRequestProto.newBuilder()
        .setRegistration(registration)
        .setBlockPoolId(POOL_ID)
        .addReports(storage)
        .setContext(
            BlockReportContextProto.newBuilder()
                .setTotalRpcs(rpcCount)
                .setCurRpc(rpcIndex)
                .setId(reportId)
                .setLeaseId(leaseId))
        .build();
  }

  public static StorageBlockReportProto encodeStorage(
      Iterable<StoredReplica> replicas, int chunkBytes) {
    ByteBuf bytes = Unpooled.buffer();
    long count = 0;
    for (StoredReplica replica : replicas) {
      ProtoWriter.writeVarint(bytes, ProtoWriter.encodeZigZag(replica.blockId()));
      ProtoWriter.writeVarint(bytes, replica.length());
      ProtoWriter.writeVarint(bytes, replica.generationStamp());
      ProtoWriter.writeVarint(
          bytes,
          switch (replica.state()) {
            case FINALIZED -> 0;
            case AWAITING_RECOVERY -> 2;
            default -> 1;
          });
      count++;
    }
    var storage = StorageBlockReportProto.newBuilder().setNumberOfBlocks(count);
    storage.getStorageBuilder().setStorageUuid("storage");
    for (int offset = 0; offset < bytes.writerIndex(); offset += chunkBytes) {
      storage.addBlocksBuffers(
          ByteString.copyFrom(
              bytes.array(), offset, Math.min(chunkBytes, bytes.writerIndex() - offset)));
    }
    return storage.build();
  }

  public MessageLite buildIncrementalReport(Iterable<StoredReplica> entries) {
    var storage = StorageReceivedDeletedBlocksProto.newBuilder().setStorageUuid("storage");
    for (StoredReplica entry : entries) {
      storage
          .addBlocksBuilder()
          .setStatus(
              switch (entry.state()) {
                case FINALIZED -> ReceivedDeletedBlockInfoProto.BlockStatus.RECEIVED;
                case DELETED -> ReceivedDeletedBlockInfoProto.BlockStatus.DELETED;
                default -> ReceivedDeletedBlockInfoProto.BlockStatus.RECEIVING;
              })
          .getBlockBuilder()
          .setBlockId(entry.blockId())
          .setGenStamp(entry.generationStamp())
          .setNumBytes(entry.length());
    }
    return BlockReceivedAndDeletedRequestProto.newBuilder()
        .setRegistration(registration)
        .setBlockPoolId(POOL_ID)
        .addBlocks(storage)
        .build();
  }
}
