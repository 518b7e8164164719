package io.qjfs.simulation.namespace;

import static io.qjfs.simulation.environment.SimulationEnvironment.SECOND;

import io.qjfs.protocol.client.DatanodeRegistrations;
import io.qjfs.protocol.wire.Protocols;
import io.qjfs.simulation.cluster.NamespaceNode;
import io.qjfs.simulation.environment.SimulationEnvironment;
import io.qjfs.simulation.fault.FaultInjector;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.apache.hadoop.hdfs.protocol.proto.DatanodeProtocolProtos.BlockReceivedAndDeletedRequestProto;
import org.apache.hadoop.hdfs.protocol.proto.DatanodeProtocolProtos.BlockReportContextProto;
import org.apache.hadoop.hdfs.protocol.proto.DatanodeProtocolProtos.BlockReportRequestProto;
import org.apache.hadoop.hdfs.protocol.proto.DatanodeProtocolProtos.DatanodeCommandProto;
import org.apache.hadoop.hdfs.protocol.proto.DatanodeProtocolProtos.DatanodeRegistrationProto;
import org.apache.hadoop.hdfs.protocol.proto.DatanodeProtocolProtos.HeartbeatRequestProto;
import org.apache.hadoop.hdfs.protocol.proto.DatanodeProtocolProtos.HeartbeatResponseProto;
import org.apache.hadoop.hdfs.protocol.proto.DatanodeProtocolProtos.ReceivedDeletedBlockInfoProto;
import org.apache.hadoop.hdfs.protocol.proto.DatanodeProtocolProtos.RegisterDatanodeRequestProto;
import org.apache.hadoop.hdfs.protocol.proto.DatanodeProtocolProtos.StorageBlockReportProto;
import org.apache.hadoop.hdfs.protocol.proto.DatanodeProtocolProtos.StorageReceivedDeletedBlocksProto;
import org.apache.hadoop.hdfs.protocol.proto.HdfsProtos.BlockProto;
import org.apache.hadoop.hdfs.protocol.proto.HdfsProtos.DatanodeIDProto;
import org.apache.hadoop.hdfs.protocol.proto.HdfsProtos.DatanodeStorageProto;
import org.apache.hadoop.hdfs.protocol.proto.HdfsProtos.StorageReportProto;
import org.apache.hadoop.hdfs.protocol.proto.HdfsServerProtos.NamespaceInfoProto;
import org.apache.hadoop.hdfs.protocol.proto.HdfsServerProtos.VersionRequestProto;
import org.apache.hadoop.hdfs.protocol.proto.HdfsServerProtos.VersionResponseProto;
import org.apache.hadoop.thirdparty.protobuf.MessageLite;
import org.jspecify.annotations.Nullable;

/** A storage node's sequential calls to one namespace server: registration, heartbeats, reports. */
final class StorageSession {
  static final Duration HEARTBEAT_INTERVAL = Duration.ofMillis(200);

  private static final long TIMEOUT_NANOS = 5 * SECOND;
  private static final double PAUSE_PROBABILITY = 0.1;
  private static final double PERIODIC_REPORT_PROBABILITY = 0.03;

  private final SimulationEnvironment environment;
  private final SimulatedStorageNode node;
  private final NamespaceNode server;
  private final RpcHost host;
  private final DatanodeStorageProto storage;
  private final Map<Long, ReceivedDeletedBlockInfoProto> unreportedChanges = new TreeMap<>();
  private final Queue<DatanodeCommandProto> queuedCommands = new ArrayDeque<>();
  private @Nullable DatanodeRegistrationProto registration;
  private String blockPoolId = "";
  private boolean fullReportDue;
  private boolean stopped;

  StorageSession(
      SimulationEnvironment environment,
      SimulatedStorageNode node,
      RpcHost host,
      NamespaceNode server) {
    this.environment = environment;
    this.node = node;
    this.server = server;
    this.host = host;
    this.storage = DatanodeStorageProto.newBuilder().setStorageUuid(node.getId()).build();
  }

  void addChange(ReceivedDeletedBlockInfoProto change) {
    unreportedChanges.put(change.getBlock().getBlockId(), change);
  }

  void stop() {
    stopped = true;
  }

  void runNextCall() {
    if (registration == null) {
      sendCall(
          "versionRequest",
          VersionRequestProto.newBuilder(),
          reply -> registerNode(reply.parseResponse(VersionResponseProto.parser()).getInfo()),
          this::waitForHeartbeat);
    } else if (!unreportedChanges.isEmpty()) {
      sendIncrementalReport(registration);
    } else {
      sendHeartbeat(registration);
    }
  }

  private void waitForHeartbeat() {
    environment.schedule(HEARTBEAT_INTERVAL.toNanos(), this::runNextCall);
  }

  private void registerNode(NamespaceInfoProto namespace) {
    int port = 1000 + FaultInjector.STORAGE_HOSTS.indexOf(node.getId());
    DatanodeRegistrationProto requested =
        DatanodeRegistrations.createRegistration(
            DatanodeIDProto.newBuilder()
                .setIpAddr("127.0.0.1")
                .setHostName(node.getId())
                .setDatanodeUuid(node.getId())
                .setXferPort(port)
                .setInfoPort(port)
                .setIpcPort(port)
                .build(),
            namespace.getStorageInfo(),
            namespace.getSoftwareVersion());
    sendCall(
        "registerDatanode",
        RegisterDatanodeRequestProto.newBuilder().setRegistration(requested),
        _ -> {
          registration = requested;
          blockPoolId = namespace.getBlockPoolID();
          fullReportDue = true;
          runNextCall();
        },
        this::waitForHeartbeat);
  }

  private void sendHeartbeat(DatanodeRegistrationProto identity) {
    fullReportDue |= environment.drawBoolean(PERIODIC_REPORT_PROBABILITY);
    @SuppressWarnings("deprecation") // The field is deprecated but required.
    var usage =
        StorageReportProto.newBuilder()
            .setStorageUuid(node.getId())
            .setStorage(storage)
            .setCapacity(1L << 40)
            .setRemaining(environment.getRandom().nextLong(1L << 39, 1L << 40));
    sendCall(
        "sendHeartbeat",
        HeartbeatRequestProto.newBuilder()
            .setRegistration(identity)
            .addReports(usage)
            .setRequestFullBlockReportLease(fullReportDue),
        reply ->
            handleHeartbeatReply(identity, reply.parseResponse(HeartbeatResponseProto.parser())),
        this::waitForHeartbeat);
  }

  private void handleHeartbeatReply(
      DatanodeRegistrationProto identity, HeartbeatResponseProto reply) {
    if (reply.getCmdsList().stream().anyMatch(DatanodeCommandProto::hasBlkCmd)
        && node.hasFaults()
        && environment.drawBoolean(PAUSE_PROBABILITY)) {
      // If a failover happens meanwhile, the node obeys a deposed active.
      host.pauseBefore(
          () -> processHeartbeatReply(identity, reply),
          environment.getRandom().nextLong(2 * SECOND));
    } else {
      processHeartbeatReply(identity, reply);
    }
  }

  private void processHeartbeatReply(
      DatanodeRegistrationProto identity, HeartbeatResponseProto reply) {
    if (stopped) {
      return;
    }
    node.updateActive(this, reply.getHaStatus());
    queueCommands(reply.getCmdsList());
    if (registration == null) {
      runNextCall();
    } else if (reply.getFullBlockReportLeaseId() != 0) {
      sendFullReport(identity, reply.getFullBlockReportLeaseId());
    } else {
      waitForHeartbeat();
    }
  }

  /** A slow command holds up the later ones, while heartbeats and reports go on. */
  private void queueCommands(List<DatanodeCommandProto> commands) {
    boolean idle = queuedCommands.isEmpty();
    if (queuedCommands.addAll(commands) && idle) {
      if (commands.getFirst().hasBlkCmd() && environment.drawBoolean(PAUSE_PROBABILITY)) {
        environment.schedule(environment.getRandom().nextLong(4 * SECOND), this::executeCommands);
      } else {
        executeCommands();
      }
    }
  }

  private void executeCommands() {
    while (!stopped && !queuedCommands.isEmpty()) {
      DatanodeCommandProto command = queuedCommands.remove();
      if (command.hasBlkCmd()) {
        node.executeCommand(this, command.getBlkCmd());
      } else if (command.hasBlkECReconstructionCmd()) {
        command
            .getBlkECReconstructionCmd()
            .getBlockECReconstructioninfoList()
            .forEach(task -> node.reconstructBlocks(this, task));
      } else if (command.getCmdType() == DatanodeCommandProto.Type.RegisterCommand) {
        registration = null;
      }
    }
  }

  private void sendIncrementalReport(DatanodeRegistrationProto identity) {
    Map<Long, ReceivedDeletedBlockInfoProto> changes = new TreeMap<>(unreportedChanges);
    unreportedChanges.clear();
    @SuppressWarnings("deprecation") // The field is deprecated but required.
    var blocks =
        StorageReceivedDeletedBlocksProto.newBuilder()
            .setStorageUuid(node.getId())
            .addAllBlocks(changes.values());
    sendCall(
        "blockReceivedAndDeleted",
        BlockReceivedAndDeletedRequestProto.newBuilder()
            .setRegistration(identity)
            .setBlockPoolId(blockPoolId)
            .addBlocks(blocks),
        _ -> runNextCall(),
        () -> {
          changes.forEach(unreportedChanges::putIfAbsent);
          sendHeartbeat(identity);
        });
  }

  private void sendFullReport(DatanodeRegistrationProto identity, long leaseId) {
    // The list starts with the counts of finalized and other replicas; three times -1 separate
    // them.
    var report =
        StorageBlockReportProto.newBuilder()
            .setStorage(storage)
            .addBlocks(node.getReplicas().size())
            .addBlocks(0);
    for (BlockProto block : node.getReplicas().values()) {
      report
          .addBlocks(block.getBlockId())
          .addBlocks(block.getNumBytes())
          .addBlocks(block.getGenStamp());
    }
    report.addAllBlocks(List.of(-1L, -1L, -1L));
    var context =
        BlockReportContextProto.newBuilder()
            .setTotalRpcs(1)
            .setCurRpc(0)
            .setId(environment.getRandom().nextLong())
            .setLeaseId(leaseId);
    sendCall(
        "blockReport",
        BlockReportRequestProto.newBuilder()
            .setRegistration(identity)
            .setBlockPoolId(blockPoolId)
            .addReports(report)
            .setContext(context),
        _ -> {
          fullReportDue = false;
          waitForHeartbeat();
        },
        this::waitForHeartbeat);
  }

  private void sendCall(
      String method, MessageLite.Builder message, Consumer<Reply> onSuccess, Runnable onFailure) {
    if (stopped) {
      return;
    }
    host.sendAttempt(
        server,
        new Request(Protocols.DATANODE, method, message.build(), 0, 0),
        0,
        TIMEOUT_NANOS,
        reply -> {
          if (!stopped) {
            reply
                .filter(received -> received.error() == null)
                .ifPresentOrElse(onSuccess, onFailure);
          }
        });
  }
}
