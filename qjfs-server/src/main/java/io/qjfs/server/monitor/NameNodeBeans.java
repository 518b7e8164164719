package io.qjfs.server.monitor;

import static java.lang.management.ManagementFactory.getGarbageCollectorMXBeans;
import static java.lang.management.ManagementFactory.getMemoryMXBean;
import static java.lang.management.ManagementFactory.getRuntimeMXBean;

import io.netty.util.NetUtil;
import io.qjfs.blocks.health.BlockStatistics;
import io.qjfs.blocks.health.UnhealthyBlockCounts;
import io.qjfs.blocks.query.NodeReport;
import io.qjfs.common.admin.Json;
import io.qjfs.common.config.ClusterConfig;
import io.qjfs.common.config.NamespaceServerConfig;
import io.qjfs.server.status.NamespaceServerStatus;
import io.qjfs.server.status.UsageStatus;
import java.lang.management.GarbageCollectorMXBean;
import java.lang.management.MemoryUsage;
import java.net.URLDecoder;
import java.nio.charset.StandardCharsets;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import javax.management.MalformedObjectNameException;
import javax.management.ObjectName;
import org.apache.hadoop.hdfs.protocol.proto.HdfsProtos.DatanodeInfoProto;
import org.apache.hadoop.hdfs.protocol.proto.HdfsProtos.DatanodeInfoProto.AdminState;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

/**
 * Answers {@code /jmx} with the bean and attribute names of Apache's NameNode. An attribute that
 * qjfs has no value for is absent. Thread-safe.
 */
final class NameNodeBeans {
  private static final String PREFIX = "Hadoop:service=NameNode,name=";
  private static final double BYTES_PER_MEBIBYTE = 1 << 20;

  /** The attributes of NameNodeActivity, with the methods that they count. */
  private static final Map<String, List<String>> ACTIVITY_METHODS =
      Map.of(
          "CreateFileOps", List.of("create"),
          "FilesAppended", List.of("append"),
          "AddBlockOps", List.of("addBlock"),
          "GetBlockLocations", List.of("getBlockLocations"),
          "FileInfoOps", List.of("getFileInfo", "getFileLinkInfo", "getLocatedFileInfo"),
          "GetListingOps", List.of("getListing"),
          "FilesRenamed", List.of("rename", "rename2"),
          "DeleteFileOps", List.of("delete"),
          "FilesTruncated", List.of("truncate"));

  private final ClusterConfig config;
  private final MonitoredServer server;

  NameNodeBeans(ClusterConfig config, MonitoredServer server) {
    this.config = config;
    this.server = server;
  }

  /**
   * Evaluates the parameter {@code qry=PATTERN} or {@code get=PATTERN::ATTRIBUTE}. One request runs
   * at a time, which bounds the CPU time that listing the storage nodes can take.
   *
   * @throws IllegalArgumentException if the query is malformed
   */
  synchronized ObjectNode queryBeans(String rawQuery) {
    String pattern = "*:*";
    String attribute = "";
    for (String parameter : rawQuery.split("&", -1)) {
      String text = URLDecoder.decode(parameter, StandardCharsets.UTF_8);
      if (text.startsWith("qry=")) {
        pattern = text.substring("qry=".length());
      } else if (text.startsWith("get=")) {
        String[] parts = text.substring("get=".length()).split("::", -1);
        if (parts.length != 2) {
          throw new IllegalArgumentException("expected get=BEAN::ATTRIBUTE");
        }
        pattern = parts[0];
        attribute = parts[1];
      }
    }
    ObjectName patternName = parseName(pattern);
    ObjectNode result = Json.MAPPER.createObjectNode();
    ArrayNode beans = result.putArray("beans");
    for (Map.Entry<String, Consumer<ObjectNode>> entry : listBeans().entrySet()) {
      if (patternName.apply(parseName(entry.getKey()))) {
        ObjectNode bean = beans.addObject().put("name", entry.getKey());
        entry.getValue().accept(bean);
        if (!attribute.isEmpty()) {
          bean.retain("name", attribute);
        }
      }
    }
    return result;
  }

  private static ObjectName parseName(String name) {
    try {
      return new ObjectName(name);
    } catch (MalformedObjectNameException e) {
      throw new IllegalArgumentException(e.getMessage(), e);
    }
  }

  private Map<String, Consumer<ObjectNode>> listBeans() {
    NamespaceServerStatus status = server.getStatus();
    NamespaceServerConfig local = config.getNamespaceServer(status.id());
    UsageStatus.Load load = server.getUsage().load();
    Map<String, Consumer<ObjectNode>> beans = new LinkedHashMap<>();
    beans.put(PREFIX + "NameNodeStatus", bean -> addServerStatus(bean, status, local));
    beans.put(PREFIX + "JvmMetrics", NameNodeBeans::addJvmMetrics);
    beans.put(PREFIX + "NameNodeActivity", bean -> addActivity(bean, load));
    beans.put(
        PREFIX + "RpcDetailedActivityForPort" + local.clientPort(), bean -> addMethods(bean, load));
    NamespaceServerStatus.Namespace namespace = status.namespace();
    if (namespace != null) {
      beans.put(PREFIX + "FSNamesystem", bean -> addNamespaceMetrics(bean, status, namespace));
      beans.put(PREFIX + "FSNamesystemState", bean -> addNamespaceState(bean, namespace));
      beans.put(PREFIX + "NameNodeInfo", bean -> addInfo(bean, namespace));
      beans.put(
          PREFIX + "RpcActivityForPort" + local.clientPort(),
          bean ->
              bean.put("NumOpenConnections", namespace.clientRpc().openConnections())
                  .put("RpcAuthenticationFailures", namespace.clientRpc().authenticationFailures())
                  .put("RpcProcessingTimeNumOps", status.reads().count() + status.changes().count())
                  .put("RpcProcessingTimeAvgTime", load.meanLatencyMicros() / 1e3));
    }
    UnhealthyBlockCounts.Snapshot counts = server.findBlockCounts();
    if (counts != null) {
      beans.put(
          PREFIX + "ReplicatedBlocksState",
          bean -> addCounts(bean, "ReplicatedBlocks", counts.getReplicatedShare()));
      beans.put(
          PREFIX + "ECBlockGroupsState", bean -> addCounts(bean, "ECBlockGroups", counts.groups()));
    }
    return beans;
  }

  private static void addCounts(ObjectNode bean, String suffix, UnhealthyBlockCounts.Share counts) {
    bean.put("LowRedundancy" + suffix, counts.underReplicatedCount())
        .put("Missing" + suffix, counts.missingCount())
        .put("Corrupt" + suffix, counts.corruptCount());
  }

  private static String getHaState(NamespaceServerStatus status) {
    return switch (status.state()) {
      case ACTIVE -> "active";
      case LOADING -> "initializing";
      case STANDBY, CATCHING_UP, DIVERGED -> "standby";
    };
  }

  private void addServerStatus(
      ObjectNode bean, NamespaceServerStatus status, NamespaceServerConfig local) {
    bean.put("State", getHaState(status))
        .put("NNRole", "NameNode")
        .put("HostAndPort", NetUtil.toSocketAddressString(local.host(), local.clientPort()))
        .put("SecurityEnabled", config.security().kerberos().isPresent())
        .put(
            "LastHATransitionTime",
            status.takeovers().isEmpty() ? 0 : status.takeovers().getLast().timeMillis());
  }

  private static void addJvmMetrics(ObjectNode bean) {
    MemoryUsage heap = getMemoryMXBean().getHeapMemoryUsage();
    // Dashboards take the time for pauses, so the concurrent cycles are left out.
    List<GarbageCollectorMXBean> collectors =
        getGarbageCollectorMXBeans().stream()
            .filter(collector -> !collector.getName().endsWith("Cycles"))
            .toList();
    bean.put("MemHeapUsedM", heap.getUsed() / BYTES_PER_MEBIBYTE)
        .put("MemHeapCommittedM", heap.getCommitted() / BYTES_PER_MEBIBYTE)
        .put("MemHeapMaxM", heap.getMax() / BYTES_PER_MEBIBYTE)
        .put(
            "GcCount",
            collectors.stream().mapToLong(GarbageCollectorMXBean::getCollectionCount).sum())
        .put(
            "GcTimeMillis",
            collectors.stream().mapToLong(GarbageCollectorMXBean::getCollectionTime).sum());
  }

  private static void addActivity(ObjectNode bean, UsageStatus.Load load) {
    ACTIVITY_METHODS.forEach(
        (attribute, methods) ->
            bean.put(
                attribute,
                methods.stream()
                    .map(name -> load.methods().getOrDefault(name, UsageStatus.MethodCalls.NONE))
                    .mapToLong(UsageStatus.MethodCalls::callCount)
                    .sum()));
  }

  private static void addMethods(ObjectNode bean, UsageStatus.Load load) {
    load.methods()
        .forEach(
            (name, calls) ->
                bean.put(
                    Character.toUpperCase(name.charAt(0)) + name.substring(1) + "NumOps",
                    calls.callCount()));
  }

  private void addNamespaceMetrics(
      ObjectNode bean, NamespaceServerStatus status, NamespaceServerStatus.Namespace namespace) {
    addTotals(bean, namespace);
    BlockStatistics blocks = namespace.blocks();
    bean.put("tag.HAState", getHaState(status))
        .put("MissingBlocks", blocks.missingBlockCount())
        .put("CorruptBlocks", blocks.corruptBlockCount())
        .put("StaleDataNodes", blocks.staleNodeCount())
        .put("NumFilesUnderConstruction", namespace.openFileCount())
        .put("LastWrittenTransactionId", namespace.appliedTxid())
        // qjfs has no storage policies.
        .put("PendingSPSPaths", 0);
    if (status.lastCheckpoint() != null) {
      bean.put("LastCheckpointTime", status.lastCheckpoint().createdMillis())
          .put(
              "TransactionsSinceLastCheckpoint",
              Math.max(0, namespace.appliedTxid() - status.lastCheckpoint().txid()));
    }
  }

  private void addNamespaceState(ObjectNode bean, NamespaceServerStatus.Namespace namespace) {
    addTotals(bean, namespace);
    bean.put("FSState", namespace.safeMode() ? "safeMode" : "Operational");
  }

  /** Adds the attributes that FSNamesystem and FSNamesystemState share. */
  private void addTotals(ObjectNode bean, NamespaceServerStatus.Namespace namespace) {
    BlockStatistics blocks = namespace.blocks();
    List<DatanodeInfoProto> liveNodes = listNodes(true);
    List<DatanodeInfoProto> deadNodes = listNodes(false);
    bean.put("CapacityTotal", blocks.capacityBytes())
        .put("CapacityUsed", blocks.usedBytes())
        .put("CapacityRemaining", blocks.remainingBytes())
        .put("CapacityUsedNonDFS", sumNonDfsBytes(liveNodes))
        .put("TotalLoad", liveNodes.stream().mapToLong(DatanodeInfoProto::getXceiverCount).sum())
        .put("FilesTotal", namespace.fileCount() + namespace.directoryCount())
        .put("BlocksTotal", blocks.blockCount())
        .put("UnderReplicatedBlocks", blocks.underReplicatedBlockCount())
        .put("LowRedundancyBlocks", blocks.underReplicatedBlockCount())
        .put("PendingReplicationBlocks", namespace.copiedBlockCount())
        .put("PendingReconstructionBlocks", namespace.copiedBlockCount())
        .put("PendingDeletionBlocks", blocks.pendingDeletionCount())
        .put("VolumeFailuresTotal", blocks.failedVolumeCount())
        .put("NumLiveDataNodes", blocks.liveNodeCount())
        .put("NumDeadDataNodes", blocks.deadNodeCount())
        .put("NumStaleDataNodes", blocks.staleNodeCount())
        .put(
            "NumDecommissioningDataNodes",
            countNodes(liveNodes, AdminState.DECOMMISSION_INPROGRESS))
        .put("NumDecomLiveDataNodes", countNodes(liveNodes, AdminState.DECOMMISSIONED))
        .put("NumDecomDeadDataNodes", countNodes(deadNodes, AdminState.DECOMMISSIONED))
        .put(
            "NumEnteringMaintenanceDataNodes",
            countNodes(liveNodes, AdminState.ENTERING_MAINTENANCE))
        .put("NumInMaintenanceLiveDataNodes", countNodes(liveNodes, AdminState.IN_MAINTENANCE))
        .put("NumInMaintenanceDeadDataNodes", countNodes(deadNodes, AdminState.IN_MAINTENANCE));
  }

  private void addInfo(ObjectNode bean, NamespaceServerStatus.Namespace namespace) {
    BlockStatistics blocks = namespace.blocks();
    List<DatanodeInfoProto> liveNodes = listNodes(true);
    double percentPerByte = 100.0 / Math.max(1, blocks.capacityBytes());
    bean.put("Safemode", namespace.safeMode() ? "Safe mode is ON." : "")
        .put("NNStartedTimeInMillis", getRuntimeMXBean().getStartTime())
        .put("Total", blocks.capacityBytes())
        .put("Used", blocks.usedBytes())
        .put("Free", blocks.remainingBytes())
        .put("NonDfsUsedSpace", sumNonDfsBytes(liveNodes))
        .put("PercentUsed", blocks.usedBytes() * percentPerByte)
        .put("PercentRemaining", blocks.remainingBytes() * percentPerByte)
        .put("TotalBlocks", blocks.blockCount())
        .put("NumberOfMissingBlocks", blocks.missingBlockCount())
        .put("LiveNodes", formatNodes(liveNodes))
        .put("DeadNodes", formatNodes(listNodes(false)))
        .put(
            "DecomNodes",
            formatNodes(
                liveNodes.stream()
                    .filter(node -> node.getAdminState() == AdminState.DECOMMISSION_INPROGRESS)
                    .toList()));
  }

  private List<DatanodeInfoProto> listNodes(boolean isLive) {
    return server.getNodeReports(isLive).stream().map(NodeReport::info).toList();
  }

  private static long countNodes(List<DatanodeInfoProto> nodes, AdminState state) {
    return nodes.stream().filter(node -> node.getAdminState() == state).count();
  }

  private static long sumNonDfsBytes(List<DatanodeInfoProto> nodes) {
    return nodes.stream().mapToLong(DatanodeInfoProto::getNonDfsUsed).sum();
  }

  /** Returns JSON, which the NameNode also nests in a string. */
  private static String formatNodes(List<DatanodeInfoProto> nodes) {
    ObjectNode result = Json.MAPPER.createObjectNode();
    long nowMillis = System.currentTimeMillis();
    for (DatanodeInfoProto node : nodes) {
      result
          .putObject(node.getId().getHostName() + ":" + node.getId().getXferPort())
          .put("xferaddr", node.getId().getIpAddr() + ":" + node.getId().getXferPort())
          .put("infoAddr", node.getId().getIpAddr() + ":" + node.getId().getInfoPort())
          .put("location", node.getLocation())
          .put("lastContact", Math.max(0, nowMillis - node.getLastUpdate()) / 1000)
          .put("adminState", formatAdminState(node.getAdminState()))
          .put("decommissioned", node.getAdminState() == AdminState.DECOMMISSIONED)
          .put("capacity", node.getCapacity())
          .put("used", node.getDfsUsed())
          .put("usedSpace", node.getDfsUsed())
          .put("remaining", node.getRemaining())
          .put("nonDfsUsedSpace", node.getNonDfsUsed())
          .put("blockPoolUsed", node.getBlockPoolUsed())
          .put("numBlocks", node.getNumBlocks());
    }
    return result.toString();
  }

  private static String formatAdminState(AdminState state) {
    return switch (state) {
      case NORMAL -> "In Service";
      case DECOMMISSION_INPROGRESS -> "Decommission In Progress";
      case DECOMMISSIONED -> "Decommissioned";
      case ENTERING_MAINTENANCE -> "Entering Maintenance";
      case IN_MAINTENANCE -> "In Maintenance";
    };
  }
}
