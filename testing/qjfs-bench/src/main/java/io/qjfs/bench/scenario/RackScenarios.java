package io.qjfs.bench.scenario;

import static java.util.stream.Collectors.joining;

import io.qjfs.bench.scenario.ServerFaults.Action;
import io.qjfs.bench.workload.LoadSample;
import io.qjfs.storagesim.site.NodeTopology;
import java.io.IOException;
import java.nio.file.Files;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.hadoop.hdfs.DistributedFileSystem;
import org.apache.hadoop.hdfs.protocol.DatanodeInfo;
import org.apache.hadoop.hdfs.protocol.DatanodeInfo.AdminStates;
import org.apache.hadoop.hdfs.protocol.HdfsConstants.DatanodeReportType;

/** Takes the first rack out of service, and kills the active meanwhile. */
final class RackScenarios {
  private final ScenarioRun run;
  private final DistributedFileSystem fileSystem;
  private final List<String> hostNames;
  private final long initialCopyCount;
  private final long startNanos = System.nanoTime();
  private LoadSample allCalls;

  private RackScenarios(ScenarioRun run, DistributedFileSystem fileSystem) throws IOException {
    this.run = run;
    this.fileSystem = fileSystem;
    var topology =
        new NodeTopology(run.getLoad().getNamespace().getModel().getParameters().nodeCount());
    hostNames =
        IntStream.range(0, topology.getNodesPerRack()).mapToObj(topology::getHostName).toList();
    initialCopyCount = run.getCluster().getSimulator().getStatistics().transferredReplicaCount();
    allCalls = run.measureLoad(0);
  }

  /** The rack stays excluded, because deleting its excess replicas would take as long again. */
  static LoadSample runDecommission(ScenarioRun run) throws IOException {
    try (DistributedFileSystem fileSystem = run.getLoad().openSuperuserFileSystem()) {
      var scenario = new RackScenarios(run, fileSystem);
      scenario.decommissionRack();
      return scenario.allCalls.appendSample(run.finishLoad());
    }
  }

  static LoadSample runMaintenance(ScenarioRun run) throws IOException {
    try (DistributedFileSystem fileSystem = run.getLoad().openSuperuserFileSystem()) {
      var scenario = new RackScenarios(run, fileSystem);
      scenario.maintainRack();
      return scenario.allCalls.appendSample(run.finishLoad());
    }
  }

  private void decommissionRack() throws IOException {
    long replicaCount = listRackNodes().mapToLong(DatanodeInfo::getNumBlocks).sum();
    run.getResult().putValue("replicas", replicaCount);
    refreshNodes(listRackNodes().map(DatanodeInfo::getIpAddr).collect(joining("\n")));
    measurePhase("firstHalf", () -> countCopies() >= replicaCount / 2 || hasElapsedShare(0.5));
    replaceActive();
    measurePhase("secondHalf", () -> countCopies() >= replicaCount * 0.99 || hasElapsedShare(1));
    waitForState(AdminStates.DECOMMISSIONED);
  }

  private void maintainRack() throws IOException {
    refreshNodes(
        listRackNodes().map(RackScenarios::formatMaintenanceEntry).collect(joining(",", "[", "]")));
    boolean isReached = waitForState(AdminStates.IN_MAINTENANCE);
    replaceActive();
    if (isReached && !hasState(AdminStates.IN_MAINTENANCE)) {
      run.getLoad().recordWrongAnswer("The failover has ended the rack's maintenance");
    }
    refreshNodes("");
  }

  private static String formatMaintenanceEntry(DatanodeInfo node) {
    return """
    {"hostName": "%s", "adminState": "IN_MAINTENANCE", "maintenanceExpireTimeInMS": %d}
    """
        .formatted(node.getIpAddr(), Long.MAX_VALUE);
  }

  private boolean waitForState(AdminStates state) throws IOException {
    measurePhase("completion", () -> hasState(state) || hasElapsedShare(1));
    boolean isReached = hasState(state);
    run.getResult().putValue("reached", isReached);
    run.getResult().putFigure("totalSeconds", ScenarioRun.getSecondsSince(startNanos));
    run.getResult().putValue("copies", countCopies());
    return isReached;
  }

  private void replaceActive() throws IOException {
    measurePhase(
        "failover",
        () -> {
          String activeId = run.findActive();
          run.getCluster().recordFinalFigures(List.of(activeId));
          run.applyAction(Action.KILL, activeId);
          run.findSuccessor(activeId);
          run.applyAction(Action.START, activeId);
          run.waitUntilWarm(_ -> {});
          return true;
        });
  }

  /** Records the duration, the rate of copies and the site's calls until {@code hasEnded}. */
  private void measurePhase(String name, Callable<Boolean> hasEnded) throws IOException {
    run.printEvent("Phase " + name);
    long copyCount = countCopies();
    double seconds =
        ScenarioRun.startTimedTask(
                () -> {
                  while (!hasEnded.call()) {
                    ScenarioRun.sleepSeconds(1);
                  }
                  return null;
                })
            .join();
    run.getResult().putFigure(name + "Seconds", seconds);
    run.getResult()
        .putFigure(name + "CopiesPerSecond", (double) (countCopies() - copyCount) / seconds);
    allCalls = allCalls.appendSample(run.putLatencies(name, run.getLoad().takeSample()));
  }

  private boolean hasElapsedShare(double share) {
    return ScenarioRun.getSecondsSince(startNanos) >= share * run.getSeconds();
  }

  private long countCopies() throws IOException {
    return run.getCluster().getSimulator().getStatistics().transferredReplicaCount()
        - initialCopyCount;
  }

  private void refreshNodes(String fileContent) throws IOException {
    Files.writeString(
        run.getAdmin().getConfig().storage().excludeFile().orElseThrow(), fileContent);
    fileSystem.refreshNodes();
  }

  private Stream<DatanodeInfo> listRackNodes() throws IOException {
    return Stream.of(fileSystem.getDataNodeStats(DatanodeReportType.LIVE))
        .filter(node -> hostNames.contains(node.getHostName()));
  }

  private boolean hasState(AdminStates state) throws IOException {
    return listRackNodes().filter(node -> node.getAdminState() == state).count()
        == hostNames.size();
  }
}
