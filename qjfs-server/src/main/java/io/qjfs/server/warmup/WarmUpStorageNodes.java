package io.qjfs.server.warmup;

import static io.qjfs.protocol.ProtoWriter.beginMessage;
import static io.qjfs.protocol.ProtoWriter.endMessage;
import static io.qjfs.protocol.ProtoWriter.writeBytesField;
import static io.qjfs.protocol.ProtoWriter.writeStringField;
import static io.qjfs.protocol.ProtoWriter.writeVarintField;

import io.netty.buffer.ByteBuf;
import io.qjfs.protocol.ProtoReader;
import io.qjfs.protocol.Protocols;
import io.qjfs.protocol.client.DatanodeRegistrations;
import io.qjfs.protocol.client.RpcMethod;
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
import org.apache.hadoop.hdfs.protocol.proto.DatanodeProtocolProtos.BlockReportRequestProto;
import org.apache.hadoop.hdfs.protocol.proto.DatanodeProtocolProtos.DatanodeRegistrationProto;
import org.apache.hadoop.hdfs.protocol.proto.DatanodeProtocolProtos.HeartbeatRequestProto;
import org.apache.hadoop.hdfs.protocol.proto.DatanodeProtocolProtos.ReceivedDeletedBlockInfoProto;
import org.apache.hadoop.hdfs.protocol.proto.DatanodeProtocolProtos.RegisterDatanodeRequestProto;
import org.apache.hadoop.hdfs.protocol.proto.DatanodeProtocolProtos.StorageBlockReportProto;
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

  void reportReplicas(WarmUpBlock block) {
    for (String uuid : block.nodeUuids()) {
      for (WarmUpConnection server : servers) {
        server.sendCall(INCREMENTAL_REPORT, request -> writeReport(request, uuid, block), _ -> {});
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

  private void writeReport(ByteBuf request, String uuid, WarmUpBlock block) {
    writeBytesField(request, 1, Objects.requireNonNull(encodedRegistrationsByUuid.get(uuid)));
    writeBytesField(request, 2, block.poolId());
    int storage = beginMessage(request, 3);
    writeStringField(request, 1, STORAGE.getStorageUuid());
    int change = beginMessage(request, 2);
    int replica = beginMessage(request, 1);
    block.writeFields(request, 1);
    endMessage(request, replica);
    writeVarintField(request, 3, ReceivedDeletedBlockInfoProto.BlockStatus.RECEIVED_VALUE);
    endMessage(request, change);
    writeBytesField(request, 3, ENCODED_STORAGE);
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
