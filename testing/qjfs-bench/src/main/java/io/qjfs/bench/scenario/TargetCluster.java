package io.qjfs.bench.scenario;

import static java.util.Objects.requireNonNull;

import io.qjfs.bench.driver.ClientCredentials;
import io.qjfs.bench.workload.LoadSettings;
import io.qjfs.bench.workload.SiteLoad;
import io.qjfs.bench.workload.SiteNamespace;
import io.qjfs.harness.ClusterNetwork;
import io.qjfs.harness.ClusterStatus;
import io.qjfs.harness.CpuAffinity;
import io.qjfs.harness.LocalCluster;
import io.qjfs.harness.LoopbackFaults;
import io.qjfs.harness.Polling;
import io.qjfs.harness.StockClients;
import io.qjfs.server.status.NamespaceServerStatus;
import io.qjfs.storagesim.SimulatorControl;
import io.qjfs.storagesim.SimulatorStatistics;
import io.qjfs.storagesim.StoredReplica;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.apache.hadoop.conf.Configuration;
import org.jspecify.annotations.Nullable;

/**
 * The cluster under load. Faults need a local cluster, and server-side figures need qjfs; the load
 * itself needs only a client configuration.
 */
public final class TargetCluster implements AutoCloseable {
  public static final Duration TIMEOUT = Duration.ofMinutes(10);

  static final String NO_STATUS = "no answer";

  private static final int LOG_LINE_COUNT = 3;

  private final @Nullable LocalCluster local;
  private final @Nullable ClusterNetwork network;
  private final @Nullable ServerAdmin admin;
  private final @Nullable SimulatorControl simulator;
  private final Configuration clientConfiguration;
  private final List<InetSocketAddress> simulatorAddresses;
  private final ClusterStatus topology;
  private final AtomicLong relocatedCount = new AtomicLong();
  private final Map<String, Map<Long, Double>> cpuSecondsByNodeAndPid = new HashMap<>();
  private final Set<Long> killedPids = ConcurrentHashMap.newKeySet();
  private List<Integer> activeCores = List.of();
  private final Map<String, Long> droppedAuditCountsByServer = new HashMap<>();
  private @Nullable ServerFaults faults;
  private @Nullable Path faultTimesFile;
  private long droppedAuditCount;
  private long peakRssBytes;

  private TargetCluster(
      @Nullable LocalCluster local,
      @Nullable ClusterNetwork network,
      ClusterStatus topology,
      Configuration clientConfiguration,
      @Nullable Path configFile,
      List<InetSocketAddress> simulatorAddresses)
      throws IOException {
    this.local = local;
    this.network = network;
    this.topology = topology;
    this.clientConfiguration = clientConfiguration;
    this.simulatorAddresses = simulatorAddresses;
    admin = configFile == null ? null : new ServerAdmin(configFile);
    simulator = simulatorAddresses.isEmpty() ? null : new SimulatorControl(simulatorAddresses);
  }

  /** The caller closes {@code cluster} after the returned object. */
  public static TargetCluster openLocal(LocalCluster cluster, ClusterNetwork network, boolean qjfs)
      throws IOException {
    ClusterStatus status = cluster.getStatus();
    List<InetSocketAddress> storageAddresses =
        status.getNodes(ClusterStatus.STORAGE_ROLE).stream()
            .map(ClusterStatus.Node::getSocketAddress)
            .toList();
    var target =
        new TargetCluster(
            cluster,
            network,
            status,
            cluster.loadClientConfiguration(),
            qjfs ? cluster.getDirectory().resolve("qjfs.yaml") : null,
            qjfs ? storageAddresses : List.of());
    target.faults = new LocalFaults(target, cluster);
    return target;
  }

  /** Without {@code configFile}, digests are not compared. */
  public static TargetCluster openRunning(
      Path clientDirectory, @Nullable Path configFile, List<InetSocketAddress> simulatorAddresses)
      throws IOException {
    return new TargetCluster(
        null,
        null,
        new ClusterStatus(null, List.of()),
        StockClients.loadConfiguration(clientDirectory),
        configFile,
        simulatorAddresses);
  }

  /** Sets the shell command that injects faults into a running cluster. */
  public void setFaultCommand(String command) {
    faults = ServerFaults.createForCommand(command);
  }

  /** Sets the file in which another program lists the times of its faults. */
  public void setFaultTimesFile(@Nullable Path file) {
    faultTimesFile = file;
  }

  @Nullable Path getFaultTimesFile() {
    return faultTimesFile;
  }

  boolean hasFaults() {
    return faults != null;
  }

  ServerFaults getFaults() {
    return requireNonNull(faults, "The cluster is not local, and has no fault command");
  }

  /** Returns whether the loss of a local machine includes its packets. */
  boolean dropsPackets() {
    return hasAdmin() && LoopbackFaults.isSupported();
  }

  public SiteLoad createLoad(
      SiteNamespace namespace, ClientCredentials credentials, LoadSettings settings) {
    return new SiteLoad(
        namespace,
        clientConfiguration,
        credentials,
        simulatorAddresses,
        this::findReplicaNodes,
        settings);
  }

  private Set<Integer> findReplicaNodes(long blockId) {
    relocatedCount.incrementAndGet();
    try {
      return getSimulator().findReplicas(blockId).stream()
          .map(StoredReplica::nodeIndex)
          .collect(Collectors.toSet());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Returns how many blocks in replies had a new location since the previous call. */
  long takeRelocatedCount() {
    return relocatedCount.getAndSet(0);
  }

  boolean isLocal() {
    return local != null;
  }

  boolean hasAdmin() {
    return admin != null;
  }

  boolean hasSimulator() {
    return simulator != null;
  }

  LocalCluster getLocal() {
    return requireNonNull(local, "The cluster was not started by the benchmark");
  }

  ServerAdmin getAdmin() {
    return requireNonNull(admin, "The cluster has no qjfs administration endpoints");
  }

  ServerProbe getProbe() {
    return admin != null ? admin : new NameNodeProbe(topology);
  }

  ClusterNetwork getNetwork() {
    return requireNonNull(network, "The cluster was not started by the benchmark");
  }

  SimulatorControl getSimulator() {
    return requireNonNull(simulator, "The cluster has no storage simulator");
  }

  List<String> getServerIds() {
    return admin != null ? admin.getServerIds() : getNodeIds(ClusterStatus.NAMESPACE_ROLE);
  }

  List<String> getNodeIds(String role) {
    return topology.getNodes(role).stream().map(ClusterStatus.Node::id).toList();
  }

  /** Returns the namespace server and the processes that share its machine: HDFS's ZKFC. */
  List<String> getColocatedIds(String id) {
    return topology.nodes().stream()
        .filter(
            node ->
                node.id().equals(id) || node.json().path("namespace_id").asString("").equals(id))
        .map(ClusterStatus.Node::id)
        .toList();
  }

  /** Throws at once if a server or the simulator is unreachable or refuses this client. */
  void checkAccess() throws IOException {
    if (admin != null) {
      admin.getStatuses();
    }
    if (simulator != null) {
      simulator.getStatistics();
    }
  }

  /** Waits for an active, a warm standby and every pending block report. */
  void waitUntilHealthy() {
    waitUntilWarm(_ -> {});
    if (simulator != null) {
      waitForFullReports();
    }
  }

  /** Meanwhile passes the reason why the first server is not ready to {@code observer}. */
  void waitUntilWarm(Consumer<String> observer) {
    if (admin != null) {
      Polling.waitForValue(
          "an active and warm standbys",
          TIMEOUT,
          () -> {
            Map<String, String> reasons = getNotReadyReasons();
            reasons.values().stream().findFirst().ifPresent(observer);
            return reasons;
          },
          reasons -> reasons.isEmpty() || !getStoppedIds().isEmpty());
    }
    List<String> stoppedIds = getStoppedIds();
    if (!stoppedIds.isEmpty()) {
      throw new IllegalStateException("Processes have exited unexpectedly: " + stoppedIds);
    }
    if (local != null && admin == null) {
      local.waitUntilHealthy();
    }
  }

  SimulatorStatistics waitForFullReports() {
    return Polling.waitForValue(
        "full block reports",
        TIMEOUT,
        getSimulator()::getStatistics,
        statistics -> statistics.unreportedSessionCount() == 0);
  }

  private Map<String, String> getNotReadyReasons() {
    try {
      List<NamespaceServerStatus> statuses = getAdmin().getStatuses();
      if (statuses.stream()
          .allMatch(status -> status.state() == NamespaceServerStatus.State.STANDBY)) {
        return Map.of("cluster", "no server is active");
      }
      return statuses.stream()
          .filter(
              status ->
                  status.state() != NamespaceServerStatus.State.ACTIVE
                      && status.state() != NamespaceServerStatus.State.STANDBY)
          .collect(
              Collectors.toMap(
                  NamespaceServerStatus::id, status -> String.valueOf(status.takeoverObstacle())));
    } catch (IOException e) {
      return Map.of("cluster", "%s (%s)".formatted(NO_STATUS, e));
    }
  }

  private List<String> getStoppedIds() {
    return topology.nodes().stream()
        .map(ClusterStatus.Node::id)
        .filter(id -> !getLocal().isRunning(id))
        .toList();
  }

  /** Excludes the current process of each local node in {@code ids} from {@link #findDeadNode}. */
  void expectExit(List<String> ids) {
    ids.forEach(id -> killedPids.add(getLocal().getPid(id)));
  }

  /** Describes a local qjfs node that has exited without a scenario's action. Thread-safe. */
  public Optional<String> findDeadNode() {
    for (ClusterStatus.Node node : hasAdmin() ? topology.nodes() : List.<ClusterStatus.Node>of()) {
      long pid = getLocal().getPid(node.id());
      // A scenario may kill or start the node between any two of these steps.
      if (!getLocal().isRunning(node.id())
          && !killedPids.contains(pid)
          && getLocal().getPid(node.id()) == pid) {
        List<String> lines = getLocal().readLog(node.id()).lines().toList();
        return Optional.of(
            "Node %s has exited. The end of its log:%n%s"
                .formatted(
                    node.id(),
                    String.join(
                        "\n",
                        lines.subList(Math.max(0, lines.size() - LOG_LINE_COUNT), lines.size()))));
      }
    }
    return Optional.empty();
  }

  /** Returns the running processes: each namespace server by its ID, and the others by role. */
  Map<String, List<Long>> getPidsByName() {
    Map<String, List<Long>> pids = new LinkedHashMap<>();
    for (ClusterStatus.Node node : topology.nodes()) {
      String name = node.role().equals(ClusterStatus.NAMESPACE_ROLE) ? node.id() : node.role();
      List<Long> rolePids = pids.computeIfAbsent(name, _ -> new ArrayList<>());
      if (getLocal().isRunning(node.id())) {
        rolePids.add(getLocal().getPid(node.id()));
      }
    }
    pids.put("driver", List.of(ProcessHandle.current().pid()));
    return pids;
  }

  /** Waits until the servers have acknowledged the report of every written replica. */
  void waitForIncrementalReports() {
    if (simulator != null) {
      Polling.waitForValue(
          "incremental block reports",
          TIMEOUT,
          simulator::getStatistics,
          statistics -> statistics.pendingWriteSessionCount() == 0);
    }
  }

  /** Resumes or starts every node that a failed scenario may have left frozen or stopped. */
  void restoreNodes() {
    for (ClusterStatus.Node node : topology.nodes()) {
      if (getLocal().isRunning(node.id())) {
        getLocal().resumeNode(node.id());
      } else {
        getLocal().startNode(node.id());
      }
    }
  }

  /**
   * Confines the active to the first {@code coreCount} of {@code cores}. If that leaves at least
   * half of them, every other process, this one included, is confined to the rest.
   */
  void confineActive(String activeId, List<Integer> cores, int coreCount) {
    activeCores = cores.subList(0, coreCount);
    List<Integer> otherCores =
        2 * coreCount <= cores.size() ? cores.subList(coreCount, cores.size()) : cores;
    CpuAffinity.setAllowedCores(ProcessHandle.current().pid(), otherCores);
    for (ClusterStatus.Node node : topology.nodes()) {
      CpuAffinity.setAllowedCores(
          getLocal().getPid(node.id()), node.id().equals(activeId) ? activeCores : otherCores);
    }
  }

  /** Gives a server the cores of {@link #confineActive}, if that was called. */
  void confineSuccessor(String id) {
    if (!activeCores.isEmpty()) {
      CpuAffinity.setAllowedCores(getLocal().getPid(id), activeCores);
    }
  }

  /** Returns the CPU time in seconds of every process that a local node has had. */
  double updateCpuSeconds(String id) {
    Map<Long, Double> secondsByPid =
        cpuSecondsByNodeAndPid.computeIfAbsent(id, _ -> new HashMap<>());
    ProcessHandle.of(getLocal().getPid(id))
        .filter(_ -> getLocal().isRunning(id))
        .ifPresent(process -> secondsByPid.merge(process.pid(), getCpuSeconds(process), Math::max));
    return secondsByPid.values().stream().mapToDouble(Double::doubleValue).sum();
  }

  /** Records the figures that end with a process. Call it before killing {@code serverIds}. */
  void recordFinalFigures(List<String> serverIds) throws IOException {
    topology.nodes().forEach(node -> updateCpuSeconds(node.id()));
    updatePeakRssBytes();
    if (admin != null) {
      updateDroppedAuditCount(serverIds);
      serverIds.forEach(droppedAuditCountsByServer::remove);
    }
  }

  /** Returns the number of audit entries that servers have dropped since the previous call. */
  long takeDroppedAuditCount() throws IOException {
    updateDroppedAuditCount(getAdmin().getServerIds());
    long count = droppedAuditCount;
    droppedAuditCount = 0;
    return count;
  }

  private void updateDroppedAuditCount(List<String> serverIds) throws IOException {
    for (String id : serverIds) {
      long count = getAdmin().getStatus(id).droppedAuditEntryCount();
      // The count decreases if an operator restarts a server of a running cluster.
      droppedAuditCount += Math.max(0, count - droppedAuditCountsByServer.getOrDefault(id, 0L));
      droppedAuditCountsByServer.put(id, count);
    }
  }

  /** Kills every node, which is faster than a regular stop if the data is not needed again. */
  public void killAllNodes() {
    getLocal()
        .killNodes(
            topology.nodes().stream()
                .map(ClusterStatus.Node::id)
                .filter(id -> getLocal().isRunning(id))
                .toList());
  }

  static double getCpuSeconds(ProcessHandle process) {
    return process.info().totalCpuDuration().orElse(Duration.ZERO).toNanos() / 1e9;
  }

  /** Returns the resident memory of the largest namespace server. */
  long getRssBytes() {
    return readLargestMemoryField("VmRSS:");
  }

  /** Returns the highest peak of any namespace server so far. */
  long updatePeakRssBytes() {
    peakRssBytes = Math.max(peakRssBytes, readLargestMemoryField("VmHWM:"));
    return peakRssBytes;
  }

  private long readLargestMemoryField(String prefix) {
    return getNodeIds(ClusterStatus.NAMESPACE_ROLE).stream()
        .filter(id -> getLocal().isRunning(id))
        .mapToLong(id -> readMemoryField(id, prefix))
        .max()
        .orElse(0);
  }

  /** Returns 0 if the process has exited. */
  private long readMemoryField(String id, String prefix) {
    try {
      return Files.readAllLines(Path.of("/proc/" + getLocal().getPid(id) + "/status")).stream()
          .filter(line -> line.startsWith(prefix))
          .mapToLong(line -> 1024 * Long.parseLong(line.replaceAll("\\D", "")))
          .sum();
    } catch (IOException e) {
      return 0;
    }
  }

  @Override
  public void close() {
    if (simulator != null) {
      simulator.close();
    }
  }

  /** Must precede {@link #createLoad}. */
  public void enableStandbyReads() {
    StockClients.enableStandbyReads(clientConfiguration);
  }
}
