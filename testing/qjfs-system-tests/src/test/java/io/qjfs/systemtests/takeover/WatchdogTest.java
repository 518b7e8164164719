package io.qjfs.systemtests.takeover;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.qjfs.common.config.NamespaceServerConfig;
import io.qjfs.faulttests.faults.ClusterProbe;
import io.qjfs.faulttests.faults.FaultCluster;
import io.qjfs.harness.Polling;
import io.qjfs.harness.Signal;
import io.qjfs.harness.StockClients;
import java.io.IOException;
import java.net.ConnectException;
import java.net.Socket;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.FileSystem;
import org.apache.hadoop.fs.Path;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** The test timeout is below Hadoop's default RPC timeout, so only a reset lets a client leave. */
@Timeout(100)
class WatchdogTest {
  private static final Duration TIMEOUT = Duration.ofMinutes(1);
  private static final Pattern MONITOR_START = Pattern.compile("monitorPid=(\\d+)");

  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  private static java.nio.file.Path directory;

  @AutoClose private static FaultCluster cluster;

  private String activeId = "";
  private String standbyId = "";

  @BeforeAll
  static void startCluster() throws IOException {
    // The lease outlasts the pause of a server together with its watchdog.
    var topology =
        new FaultCluster.Topology(3, 2, false, List.of("--set=journal.lease-timeout=8s"));
    cluster = new FaultCluster(directory, topology, Map.of());
  }

  @BeforeEach
  void waitForMonitors() {
    ClusterProbe.Roles roles = cluster.waitUntilHealthy();
    activeId = roles.activeId();
    standbyId = roles.standbyIds().getFirst();
    for (String id : cluster.getNamespaceIds()) {
      Polling.waitUntil("the monitor of " + id, TIMEOUT, () -> !getMonitorPids(id).isEmpty());
    }
    // The active learns of the standby's readiness through the journal servers.
    Polling.sleepFor(Duration.ofSeconds(1));
  }

  @Test
  @Timeout(400)
  void defaultClientLeavesAFrozenActiveThatResumesWithoutFullReports() throws IOException {
    // A server that has copied its locations requests the nodes' own reports a minute later.
    long nodeCount = cluster.getProbe().getStatus(activeId).findValue("liveNodeCount").asLong();
    long fullReportCount =
        Polling.waitForValue(
            "a full report of each node",
            Duration.ofMinutes(5),
            () -> getFullReportCount(activeId),
            count -> count >= nodeCount);
    assertThat(fullReportCount).isPositive();
    try (FileSystem fileSystem = openDefaultClient(activeId, standbyId)) {
      fileSystem.create(new Path("/before"), false).close();
      cluster.freezeJvm(activeId);
      assertThat(fileSystem.rename(new Path("/before"), new Path("/during"))).isTrue();
      assertPortsRefuse(activeId);

      cluster.resumeNode(activeId);
      assertThat(cluster.waitUntilHealthy().activeId()).isEqualTo(standbyId);
      waitForMonitors();
      cluster.freezeJvm(activeId);
      assertThat(fileSystem.exists(new Path("/during"))).isTrue();
      assertThat(getFullReportCount(standbyId)).isEqualTo(fullReportCount);
    } finally {
      cluster.removeFaults();
    }
  }

  @ParameterizedTest
  @EnumSource(names = {"KILL", "STOP"})
  void replacedMonitorLetsNewClientsPassAFrozenStandby(Signal signal) throws IOException {
    List<Long> pids = getMonitorPids(standbyId);
    signal.sendTo(pids.getLast());
    Polling.waitUntil(
        "a new monitor", TIMEOUT, () -> getMonitorPids(standbyId).size() > pids.size());
    assertThat(ProcessHandle.of(pids.getLast())).isEmpty();
    assertThat(cluster.getProcesses().readLog(standbyId))
        .contains(signal == Signal.KILL ? "sender has exited" : "monitor sends no heartbeats");

    cluster.freezeJvm(standbyId);
    try (FileSystem fileSystem = openDefaultClient(standbyId, activeId)) {
      assertThat(fileSystem.mkdirs(new Path("/" + signal))).isTrue();
      assertPortsRefuse(standbyId);
    } finally {
      cluster.removeFaults();
    }
    assertThat(cluster.waitUntilHealthy().activeId()).isEqualTo(activeId);
  }

  @Test
  void pauseOfTheServerAndItsWatchdogResetsNothing() {
    int logLength = cluster.getProcesses().readLog(activeId).length();
    cluster.freezeNode(activeId);
    Polling.sleepFor(Duration.ofSeconds(3));
    cluster.resumeNode(activeId);
    Polling.sleepFor(Duration.ofSeconds(1));

    assertThat(cluster.waitUntilHealthy().activeId()).isEqualTo(activeId);
    assertThat(cluster.getProcesses().readLog(activeId).substring(logLength))
        .doesNotContain("Reset the connections", "Restarting");
  }

  @Test
  void journalServersMissTheMachineHeartbeatsOfAPausedMachine() {
    cluster.freezeNode(activeId);
    try {
      Pattern expiry =
          Pattern.compile(
              "expired: holderId=%s, .* machineSilenceMillis=[1-9]".formatted(activeId));
      // The successor's claim can reach the third server before the expiry.
      Polling.waitUntil(
          "the expiry on a majority",
          TIMEOUT,
          () ->
              cluster.getJournalIds().stream()
                      .filter(id -> expiry.matcher(cluster.getProcesses().readLog(id)).find())
                      .count()
                  >= 2);
    } finally {
      cluster.removeFaults();
    }
  }

  @Test
  void stoppedChildrenExitWithTheServer() {
    long pid = cluster.getProcesses().getPid(standbyId);
    List<ProcessHandle> children = ProcessHandle.of(pid).orElseThrow().children().toList();
    assertThat(children).hasSizeGreaterThanOrEqualTo(3);
    cluster.freezeNode(standbyId);
    cluster.killNodes(List.of(standbyId));

    // A zombie has no command.
    Polling.waitUntil(
        "the exit of " + children,
        TIMEOUT,
        () -> children.stream().allMatch(child -> child.info().command().isEmpty()));
    int startCount = getMonitorPids(standbyId).size();
    cluster.removeFaults();
    Polling.waitUntil(
        "a new monitor", TIMEOUT, () -> getMonitorPids(standbyId).size() > startCount);
  }

  private static FileSystem openDefaultClient(String firstId, String secondId) throws IOException {
    Configuration configuration = cluster.getProcesses().loadClientConfiguration();
    var defaults = new Configuration(false);
    defaults.addResource("core-default.xml");
    defaults.getValByRegex("^ipc\\.").forEach(configuration::set);
    assertThat(configuration.getInt("ipc.client.rpc-timeout.ms", 0)).isEqualTo(120_000);
    configuration.setStrings(
        "dfs.ha.namenodes." + configuration.get("dfs.nameservices"), firstId, secondId);
    return StockClients.openFileSystem(configuration, System.getProperty("user.name"));
  }

  private static void assertPortsRefuse(String id) {
    Polling.waitUntil(
        "the end of the resets",
        TIMEOUT,
        () -> cluster.getProcesses().readLog(id).lines().toList().getLast().contains("resetCount"));
    NamespaceServerConfig server = cluster.getConfig().getNamespaceServer(id);
    for (int port : List.of(server.clientPort(), server.storagePort())) {
      assertThatThrownBy(() -> new Socket(server.host(), port).close())
          .isInstanceOf(ConnectException.class);
    }
  }

  private static long getFullReportCount(String id) throws IOException {
    return cluster.getProbe().getStatus(id).findValue("fullReportCount").asLong();
  }

  private static List<Long> getMonitorPids(String id) {
    return MONITOR_START
        .matcher(cluster.getProcesses().readLog(id))
        .results()
        .map(match -> Long.valueOf(match.group(1)))
        .toList();
  }
}
