package io.qjfs.localcluster;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.qjfs.cli.support.ProgressReporter;
import io.qjfs.harness.Polling;
import io.qjfs.harness.ProcessStat;
import io.qjfs.storagesim.SimulatorControl;
import io.qjfs.storagesim.SimulatorStatistics;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;

/** Waits for a starting cluster and reports its progress. */
final class ClusterStartup {
  private static final Duration TIMEOUT = Duration.ofMinutes(15);
  private static final int LOG_LINE_COUNT = 15;

  private ClusterStartup() {}

  /**
   * Returns once every node answers, there is an active and the simulated storage nodes have
   * reported.
   */
  static void waitUntilServing(List<LocalNode> nodes) throws IOException, InterruptedException {
    List<InetSocketAddress> simulatorAddresses =
        nodes.stream()
            .filter(node -> node.role().equals(LocalNode.STORAGE_ROLE))
            .map(LocalNode::getSocketAddress)
            .toList();
    long deadlineNanos = System.nanoTime() + TIMEOUT.toNanos();
    try (SimulatorControl simulators = new SimulatorControl(simulatorAddresses);
        ProgressReporter progress = new ProgressReporter("Starting")) {
      while (true) {
        LocalClusterStatus status = LocalClusterStatus.probeNodes(nodes);
        checkNoNodeExited(status);
        if (status.findActiveId().isPresent()
            && status.nodes().stream().allMatch(ClusterStartup::hasStarted)
            && (simulatorAddresses.isEmpty() || haveNodesReported(status, simulators))) {
          return;
        }
        String states =
            status.nodes().stream()
                .map(node -> node.node().id() + "=" + node.state())
                .collect(Collectors.joining(" "));
        progress.setMessage("Starting: " + states);
        if (System.nanoTime() - deadlineNanos > 0) {
          throw new IOException(
              "The cluster does not serve after %d minutes: %s"
                  .formatted(TIMEOUT.toMinutes(), states));
        }
        Thread.sleep(Polling.CLUSTER_PROBE_INTERVAL);
      }
    }
  }

  /** A standby may still be loading, and a frozen node is not waited for. */
  private static boolean hasStarted(LocalClusterStatus.NodeStatus status) {
    return !Set.of(LocalClusterStatus.UNREACHABLE, "connecting").contains(status.state())
        || status.node().process().getState() == ProcessStat.State.FROZEN;
  }

  private static boolean haveNodesReported(LocalClusterStatus status, SimulatorControl simulators) {
    if (countFrozenNodes(status, LocalNode.STORAGE_ROLE) > 0) {
      return true;
    }
    try {
      SimulatorStatistics statistics = simulators.getStatistics();
      return statistics.unreportedSessionCount()
          <= statistics.runningNodeCount() * countFrozenNodes(status, LocalNode.NAMESPACE_ROLE);
    } catch (IOException e) {
      return false;
    }
  }

  private static long countFrozenNodes(LocalClusterStatus status, String role) {
    return status.nodes().stream()
        .map(LocalClusterStatus.NodeStatus::node)
        .filter(
            node ->
                node.role().equals(role) && node.process().getState() == ProcessStat.State.FROZEN)
        .count();
  }

  private static void checkNoNodeExited(LocalClusterStatus status) throws IOException {
    for (LocalClusterStatus.NodeStatus nodeStatus : status.nodes()) {
      if (nodeStatus.state().equals(LocalClusterStatus.DOWN)) {
        Path logFile = nodeStatus.node().process().getLogFile();
        List<String> lines = new String(Files.readAllBytes(logFile), UTF_8).lines().toList();
        throw new IOException(
            "Node %s exited; 'qjfs cluster stop' stops the others. End of %s:%n%s"
                .formatted(
                    nodeStatus.node().id(),
                    logFile,
                    String.join(
                        "\n",
                        lines.subList(Math.max(0, lines.size() - LOG_LINE_COUNT), lines.size()))));
      }
    }
  }
}
