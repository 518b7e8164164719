package io.qjfs.server.warmup;

import static io.qjfs.protocol.wire.ProtoWriter.beginMessage;
import static io.qjfs.protocol.wire.ProtoWriter.endMessage;
import static io.qjfs.protocol.wire.ProtoWriter.writeBytesField;
import static io.qjfs.protocol.wire.ProtoWriter.writeStringField;
import static io.qjfs.protocol.wire.ProtoWriter.writeVarintField;

import io.netty.buffer.ByteBuf;
import io.qjfs.protocol.client.DatanodeRegistrations;
import io.qjfs.protocol.client.RpcMethod;
import io.qjfs.protocol.wire.ProtoReader;
import io.qjfs.protocol.wire.Protocols;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import org.apache.hadoop.hdfs.protocol.proto.DatanodeProtocolProtos.BlockReceivedAndDeletedRequestProto;
import org.apache.hadoop.hdfs.protocol.proto.DatanodeProtocolProtos.BlockReportRequestProto;
import org.apache.hadoop.hdfs.protocol.proto.DatanodeProtocolProtos.DatanodeRegistrationProto;
import org.apache.hadoop.hdfs.protocol.proto.DatanodeProtocolProtos.HeartbeatRequestProto;
import org.apache.hadoop.hdfs.protocol.proto.DatanodeProtocolProtos.ReceivedDeletedBlockInfoProto;
import org.apache.hadoop.hdfs.protocol.proto.DatanodeProtocolProtos.ReceivedDeletedBlockInfoProto.BlockStatus;
import org.apache.hadoop.hdfs.protocol.proto.DatanodeProtocolProtos.RegisterDatanodeRequestProto;
import org.apache.hadoop.hdfs.protocol.proto.DatanodeProtocolProtos.StorageBlockReportProto;
import org.apache.hadoop.hdfs.protocol.proto.DatanodeProtocolProtos.StorageReceivedDeletedBlocksProto;
import org.apache.hadoop.hdfs.protocol.proto.HdfsProtos.BlockProto;
import org.apache.hadoop.hdfs.protocol.proto.HdfsProtos.DatanodeIDProto;
import org.apache.hadoop.hdfs.protocol.proto.HdfsProtos.DatanodeStorageProto;
import org.apache.hadoop.hdfs.protocol.proto.HdfsProtos.StorageReportProto;
import org.apache.hadoop.hdfs.protocol.proto.HdfsServerProtos.NamespaceInfoProto;
import org.apache.hadoop.thirdparty.protobuf.MessageLite;

/** The least that the scratch namespace needs from storage nodes in order to complete files. */
@SuppressWarnings("deprecation") // storageUuid is deprecated, but still a required field.
final class WarmUpStorageNodes {
  private static final int REGISTRATION_COUNT = 24;
  private static final int RACK_COUNT = 6;
  private static final int RECEIVING_INTERVAL = 4;
  private static final int LATE_REPORT_INTERVAL = 3;
  private static final long LATE_REPORT_MILLIS = 5;
  private static final long CAPACITY_BYTES = 1L << 50;
  private static final DatanodeStorageProto STORAGE =
      DatanodeStorageProto.newBuilder().setStorageUuid("storage").build();

  private static final byte[] ENCODED_STORAGE = STORAGE.toByteArray();
  private static final long HEARTBEAT_INTERVAL_MILLIS = 300;
  private static final RpcMethod INCREMENTAL_REPORT = createMethod("blockReceivedAndDeleted");

  private final List<WarmUpConnection> servers;
  private final ScheduledExecutorService eventLoop;
  private final List<DatanodeRegistrationProto> registrations = new ArrayList<>();
  private final Map<String, byte[]> encodedRegistrationsByUuid = new HashMap<>();
  private String poolId = "";

  WarmUpStorageNodes(List<WarmUpConnection> servers, ScheduledExecutorService eventLoop) {
    this.servers = servers;
    this.eventLoop = eventLoop;
  }

  /** Registers the nodes, sends their empty full reports and heartbeats, and runs nextAction. */
  void registerNodes(Runnable nextAction) {
    servers
        .getFirst()
        .sendCall(
            createMethod("versionRequest"),
            _ -> {},
            reply -> {
              createRegistrations(parseNamespace(reply));
              callFromAllNodes(
                  "registerDatanode",
                  RegisterDatanodeRequestProto.newBuilder()::setRegistration,
                  () -> sendFullReports(nextAction));
            });
  }

  /** Some reports are late, so that a call waits for them. */
  void reportReplicas(WarmUpBlock block) {
    if (block.id() % LATE_REPORT_INTERVAL == 0) {
      eventLoop.schedule(() -> sendReports(block), LATE_REPORT_MILLIS, TimeUnit.MILLISECONDS);
    } else {
      sendReports(block);
    }
  }

  private void sendReports(WarmUpBlock wholeBlock) {
    for (int index = 0; index < wholeBlock.nodeUuids().size(); index++) {
      String uuid = wholeBlock.nodeUuids().get(index);
      WarmUpBlock block = wholeBlock.getReplica(index);
      if (block.length() == 0) {
        continue;
      }
      for (WarmUpConnection server : servers) {
        if (block.id() % RECEIVING_INTERVAL == 0) {
          sendReport(server, uuid, block, BlockStatus.RECEIVING_VALUE);
        }
        sendReport(server, uuid, block, BlockStatus.RECEIVED_VALUE);
      }
    }
  }

  private static NamespaceInfoProto parseNamespace(ProtoReader versionReply) {
    try {
      return NamespaceInfoProto.parseFrom(WarmUpBlock.seekField(versionReply, 1).readBytes());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private void createRegistrations(NamespaceInfoProto namespace) {
    poolId = namespace.getBlockPoolID();
    for (int index = 0; index < REGISTRATION_COUNT; index++) {
      DatanodeRegistrationProto registration = createRegistration(index, namespace);
      registrations.add(registration);
      encodedRegistrationsByUuid.put(
          registration.getDatanodeID().getDatanodeUuid(), registration.toByteArray());
    }
  }

  private void sendFullReports(Runnable nextAction) {
    var report =
        BlockReportRequestProto.newBuilder()
            .setBlockPoolId(poolId)
            .addReports(
                StorageBlockReportProto.newBuilder().setStorage(STORAGE).setNumberOfBlocks(0));
    callFromAllNodes("blockReport", report::setRegistration, () -> sendHeartbeats(nextAction));
  }

  private void sendHeartbeats(Runnable nextAction) {
    var heartbeat =
        HeartbeatRequestProto.newBuilder()
            .addReports(
                StorageReportProto.newBuilder()
                    .setStorageUuid(STORAGE.getStorageUuid())
                    .setStorage(STORAGE)
                    .setCapacity(CAPACITY_BYTES)
                    .setRemaining(CAPACITY_BYTES));
    callFromAllNodes(
        "sendHeartbeat",
        heartbeat::setRegistration,
        () -> {
          eventLoop.schedule(
              () -> sendHeartbeats(() -> {}), HEARTBEAT_INTERVAL_MILLIS, TimeUnit.MILLISECONDS);
          nextAction.run();
        });
  }

  /** Sends one call from every node to every server, and runs nextAction after the last reply. */
  private void callFromAllNodes(
      String methodName,
      Function<DatanodeRegistrationProto, MessageLite.Builder> requestFactory,
      Runnable nextAction) {
    RpcMethod method = createMethod(methodName);
    AtomicInteger pendingCount = new AtomicInteger(registrations.size() * servers.size());
    for (DatanodeRegistrationProto registration : registrations) {
      byte[] message = requestFactory.apply(registration).build().toByteArray();
      for (WarmUpConnection server : servers) {
        server.sendCall(
            method,
            request -> request.writeBytes(message),
            _ -> {
              if (pendingCount.decrementAndGet() == 0) {
                nextAction.run();
              }
            });
      }
    }
  }

  private void sendReport(WarmUpConnection server, String uuid, WarmUpBlock block, int status) {
    server.sendCall(
        INCREMENTAL_REPORT, request -> writeReport(request, uuid, block, status), _ -> {});
  }

  private void writeReport(ByteBuf request, String uuid, WarmUpBlock block, int status) {
    writeBytesField(
        request,
        BlockReceivedAndDeletedRequestProto.REGISTRATION_FIELD_NUMBER,
        Objects.requireNonNull(encodedRegistrationsByUuid.get(uuid)));
    writeBytesField(
        request, BlockReceivedAndDeletedRequestProto.BLOCKPOOLID_FIELD_NUMBER, block.poolId());
    int storage = beginMessage(request, BlockReceivedAndDeletedRequestProto.BLOCKS_FIELD_NUMBER);
    writeStringField(
        request,
        StorageReceivedDeletedBlocksProto.STORAGEUUID_FIELD_NUMBER,
        STORAGE.getStorageUuid());
    int change = beginMessage(request, StorageReceivedDeletedBlocksProto.BLOCKS_FIELD_NUMBER);
    int replica = beginMessage(request, ReceivedDeletedBlockInfoProto.BLOCK_FIELD_NUMBER);
    block.writeFields(request, BlockProto.BLOCKID_FIELD_NUMBER);
    endMessage(request, replica);
    writeVarintField(request, ReceivedDeletedBlockInfoProto.STATUS_FIELD_NUMBER, status);
    endMessage(request, change);
    writeBytesField(
        request, StorageReceivedDeletedBlocksProto.STORAGE_FIELD_NUMBER, ENCODED_STORAGE);
    endMessage(request, storage);
  }

  private static RpcMethod createMethod(String name) {
    return new RpcMethod(Protocols.DATANODE, name);
  }

  private static DatanodeRegistrationProto createRegistration(
      int index, NamespaceInfoProto namespace) {
    return DatanodeRegistrations.createRegistration(
        DatanodeIDProto.newBuilder()
            .setIpAddr("127.0.0.1")
            .setHostName("node-%d.rack-%d".formatted(index, index % RACK_COUNT))
            .setDatanodeUuid("node-" + index)
            .setXferPort(index + 1)
            .setInfoPort(0)
            .setIpcPort(0)
            .build(),
        namespace.getStorageInfo(),
        namespace.getSoftwareVersion());
  }
}
