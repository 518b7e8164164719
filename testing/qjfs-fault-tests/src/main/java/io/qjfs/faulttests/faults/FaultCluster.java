package io.qjfs.faulttests.faults;

import io.qjfs.common.config.ClusterConfig;
import io.qjfs.faulttests.workload.ClusterEndpoints;
import io.qjfs.faulttests.workload.Workload;
import io.qjfs.faulttests.workload.WorkloadReport;
import io.qjfs.harness.ClusterNetwork;
import io.qjfs.harness.ClusterStatus;
import io.qjfs.harness.DiskFaults;
import io.qjfs.harness.LocalCluster;
import io.qjfs.harness.Polling;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.apache.hadoop.conf.Configuration;
import org.jspecify.annotations.Nullable;

/**
 * A new local cluster that records its injected faults, so that {@link #removeFaults} can undo them
 * all. A process fault on a stopped node does nothing. Not thread-safe.
 */
public final class FaultCluster implements AutoCloseable {
  /** Makes segment rolls, checkpoints and purges happen every few seconds. */
  public static final List<String> FREQUENT_CHECKPOINTS =
      List.of(
          "--set=journal.segment-bytes=131072",
          "--set=checkpoint.interval-edits=3000",
          "--set=checkpoint.retained-edits=2000");

  private static final Duration FREEZE_TIMEOUT = Duration.ofMinutes(1);
  private static final Duration RECOVERY_TIMEOUT = Duration.ofMinutes(2);
  private static final Pattern INTERNAL_ERROR =
      Pattern.compile("[Ii]nternal error|digest differs|OutOfMemoryError");

  /**
   * The size of a cluster.
   *
   * @param proxied whether network faults are available; each connection then costs two threads
   * @param startArguments further arguments of {@code qjfs cluster start}
   */
  public record Topology(
      int journalServerCount,
      int namespaceServerCount,
      boolean proxied,
      List<String> startArguments) {}

  private final Path directory;
  private final List<String> journalIds;
  private final List<String> namespaceIds;
  private final boolean hasDiskFaults = DiskFaults.isSupported();
  private final ClusterNetwork network;
  private final LocalCluster processes;
  private final ClusterProbe probe;
  private final List<InetSocketAddress> simulatorAddresses;
  private final Set<String> stoppedIds = new TreeSet<>();
  private final Set<String> frozenIds = new HashSet<>();
  private int killCount;
  private @Nullable ClusterConfig config;

  /** Formats and starts a cluster in {@code directory}, with additional environment variables. */
  public FaultCluster(Path directory, Topology topology, Map<String, String> environment)
      throws IOException {
    this.directory = directory;
    if (Files.exists(getConfigFile())) {
      throw new IllegalArgumentException(
          "Fault tests damage data and need a new cluster, but one exists in " + directory);
    }
    journalIds = LocalCluster.createIds("jn", topology.journalServerCount());
    namespaceIds = LocalCluster.createIds("ns", topology.namespaceServerCount());
    network = new ClusterNetwork(directory, this::getConfig);
    try {
      if (topology.proxied()) {
        network.addLinks(namespaceIds, journalIds);
      }
      LocalCluster.Builder builder =
          LocalCluster.newBuilder(directory)
              .addArguments("--journal-servers=" + journalIds.size())
              .addArguments("--namespace-servers=" + namespaceIds.size())
              .addArguments(topology.startArguments().toArray(String[]::new));
      environment.forEach(builder::setEnvironment);
      processes = (hasDiskFaults ? builder.enableDiskFaults() : builder).start();
    } catch (IOException | RuntimeException e) {
      network.close();
      throw e;
    }
    probe = new ClusterProbe(getConfig());
    simulatorAddresses =
        processes.getStatus().getNodes(ClusterStatus.STORAGE_ROLE).stream()
            .map(ClusterStatus.Node::getSocketAddress)
            .toList();
  }

  public ClusterProbe getProbe() {
    return probe;
  }

  public LocalCluster getProcesses() {
    return processes;
  }

  public ClusterNetwork getNetwork() {
    return network;
  }

  public synchronized ClusterConfig getConfig() {
    if (config == null) {
      config = ClusterConfig.load(getConfigFile());
    }
    return config;
  }

  public List<String> getJournalIds() {
    return journalIds;
  }

  public List<String> getNamespaceIds() {
    return namespaceIds;
  }

  public List<String> getServerIds() {
    return Stream.concat(namespaceIds.stream(), journalIds.stream()).toList();
  }

  /** Returns the IDs of the servers and of the storage simulator. */
  public List<String> getNodeIds() {
    return Stream.concat(getServerIds().stream(), Stream.of(ClusterNetwork.STORAGE)).toList();
  }

  public List<String> getStoppedIds() {
    return List.copyOf(stoppedIds);
  }

  /** Returns whether a C compiler was found for {@link #setDiskFaults}. */
  public boolean hasDiskFaults() {
    return hasDiskFaults;
  }

  public ClusterEndpoints getEndpoints() {
    Configuration configuration = processes.loadClientConfiguration();
    network.routeClients(configuration);
    return new ClusterEndpoints(
        configuration, getConfig().namespace().getSuperuser(), simulatorAddresses);
  }

  /** Sends SIGKILL to all of {@code ids} at once. */
  public void killNodes(List<String> ids) {
    checkNoUnexpectedExit();
    processes.killNodes(ids.stream().filter(id -> !stoppedIds.contains(id)).toList());
    stoppedIds.addAll(ids);
    ids.forEach(frozenIds::remove);
  }

  /**
   * Like {@link #killNodes}, but every other call leaves the retained memory. Returns whether it
   * has.
   */
  public boolean killNodesOrJvms(List<String> ids) {
    // A frozen keeper would never free the memory.
    if (++killCount % 2 == 0 || ids.stream().anyMatch(frozenIds::contains)) {
      killNodes(ids);
      return false;
    }
    checkNoUnexpectedExit();
    processes.killJvms(ids.stream().filter(id -> !stoppedIds.contains(id)).toList());
    stoppedIds.addAll(ids);
    return true;
  }

  /** Sends SIGTERM, or SIGKILL to a frozen node. */
  public void terminateNode(String id) {
    if (frozenIds.contains(id)) {
      killNodes(List.of(id));
    } else if (isRunning(id)) {
      processes.terminateNode(id);
      stoppedIds.add(id);
    }
  }

  /** Kills the nodes and deletes their marks, which a reboot would clear from tmpfs. */
  public void rebootNodes(List<String> ids) throws IOException {
    killNodes(ids);
    for (String id : ids) {
      String pattern = "*%s-%s.mark".formatted(getConfig().clusterId(), id);
      try (DirectoryStream<Path> marks =
          Files.newDirectoryStream(getConfig().journal().markDirectory(), pattern)) {
        for (Path mark : marks) {
          Files.delete(mark);
        }
      }
    }
  }

  public void startNode(String id) {
    if (stoppedIds.remove(id)) {
      processes.startNode(id);
    }
  }

  /** Stops the node and its watchdog, and waits until that has taken effect. */
  public void freezeNode(String id) {
    freezeWith(id, processes::freezeNode);
  }

  /** Like {@link #freezeNode}, but the watchdog keeps running and resets the connections. */
  public void freezeJvm(String id) {
    freezeWith(id, processes::freezeJvm);
  }

  private void freezeWith(String id, Consumer<String> freezer) {
    if (isRunning(id) && frozenIds.add(id)) {
      freezer.accept(id);
      Polling.waitUntil("all threads of " + id + " to stop", FREEZE_TIMEOUT, () -> isFrozen(id));
    }
  }

  public void resumeNode(String id) {
    if (frozenIds.remove(id)) {
      processes.resumeNode(id);
    }
  }

  /** Replaces the node's disk faults. The errors are constants of {@link DiskFaults}. */
  public void setDiskFaults(String id, Duration syncDelay, int syncError, int writeError) {
    if (isRunning(id)) {
      long pid = processes.getPid(id);
      processes.getDiskFaults().setSyncDelay(pid, syncDelay);
      processes.getDiskFaults().setSyncError(pid, syncError);
      processes.getDiskFaults().setWriteError(pid, writeError);
    }
  }

  /** Kills the node and copies its data directory for {@link #restoreDisk}. */
  public void saveDisk(String id) throws IOException {
    killNodes(List.of(id));
    DiskDamage.copyDirectory(processes.getDataDirectory(id), getSavedDisk(id));
  }

  public boolean hasSavedDisk(String id) {
    return Files.exists(getSavedDisk(id));
  }

  /** Kills the node and replaces its data directory with the saved copy. */
  public void restoreDisk(String id) throws IOException {
    killNodes(List.of(id));
    DiskDamage.copyDirectory(getSavedDisk(id), processes.getDataDirectory(id));
  }

  /** Kills the node and deletes its data directory. */
  public void wipeDisk(String id) {
    killNodes(List.of(id));
    processes.wipeNode(id);
  }

  /** Ends network and disk faults, resumes frozen nodes and starts stopped ones. */
  public void removeFaults() {
    checkNoUnexpectedExit();
    network.unblockTraffic();
    getNodeIds().forEach(this::resumeNode);
    if (hasDiskFaults) {
      getServerIds()
          .forEach(
              id -> setDiskFaults(id, Duration.ZERO, DiskFaults.NO_ERROR, DiskFaults.NO_ERROR));
    }
    getStoppedIds().parallelStream().forEach(processes::startNode);
    stoppedIds.clear();
  }

  /** Waits until every server serves, votes or is ready to take over. */
  public ClusterProbe.Roles waitUntilHealthy() {
    Map<String, String> states =
        Polling.waitForValue(
            "a healthy cluster in " + directory,
            RECOVERY_TIMEOUT,
            Polling.CLUSTER_PROBE_INTERVAL,
            () -> findExitedIds().isEmpty() ? probe.getStates() : Map.<String, String>of(),
            current -> current.isEmpty() || ClusterProbe.findHealthyRoles(current).isPresent());
    checkNoUnexpectedExit();
    return ClusterProbe.findHealthyRoles(states).orElseThrow();
  }

  /**
   * Ends {@code workload} on this healthy cluster and checks its history, the digests and the logs.
   */
  public WorkloadReport finishAndCheck(Workload workload) {
    workload.finishAndCheck();
    probe.compareDigests().forEach(workload::addViolation);
    probe
        .findEarlyEviction(workload.getReport().expiredRepeats())
        .ifPresent(workload::addViolation);
    findInternalErrors().forEach(workload::addViolation);
    return workload.getReport();
  }

  /** Returns the log lines that report a violated invariant, even one that the server survived. */
  public List<String> findInternalErrors() {
    List<String> errors = new ArrayList<>();
    for (String id : getNodeIds()) {
      processes
          .readLog(id)
          .lines()
          .filter(INTERNAL_ERROR.asPredicate())
          .forEach(line -> errors.add(id + " logged: " + line));
    }
    return errors;
  }

  @Override
  public void close() {
    try (network) {
      network.unblockTraffic();
      processes.close();
    }
  }

  private boolean isRunning(String id) {
    checkNoUnexpectedExit();
    return !stoppedIds.contains(id);
  }

  private boolean isFrozen(String id) throws IOException {
    try (DirectoryStream<Path> threads =
        Files.newDirectoryStream(Path.of("/proc/" + processes.getPid(id) + "/task"))) {
      for (Path thread : threads) {
        if (!Files.readString(thread.resolve("status")).contains("State:\tT")) {
          return false;
        }
      }
      return true;
    }
  }

  private void checkNoUnexpectedExit() {
    List<String> exitedIds = findExitedIds();
    if (!exitedIds.isEmpty()) {
      throw new IllegalStateException(
          "Nodes exited without being stopped: ids=%s, directory=%s"
              .formatted(exitedIds, directory));
    }
  }

  private List<String> findExitedIds() {
    return getNodeIds().stream()
        .filter(id -> !stoppedIds.contains(id) && !processes.isRunning(id))
        .toList();
  }

  private Path getConfigFile() {
    return directory.resolve("qjfs.yaml");
  }

  private Path getSavedDisk(String id) {
    return directory.resolve(id).resolve("saved-data");
  }
}
