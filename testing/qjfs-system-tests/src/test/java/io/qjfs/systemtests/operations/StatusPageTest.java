package io.qjfs.systemtests.operations;

import static io.qjfs.systemtests.InstalledPrograms.assumeInstalled;
import static org.assertj.core.api.Assertions.assertThat;

import io.qjfs.common.admin.AdminClient;
import io.qjfs.common.admin.Json;
import io.qjfs.common.config.ClusterConfig;
import io.qjfs.common.tls.TlsIdentity;
import io.qjfs.harness.LocalCluster;
import io.qjfs.harness.Polling;
import io.qjfs.server.report.ClusterReporter;
import io.qjfs.server.status.Failover;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.apache.hadoop.fs.SafeModeAction;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/** What the status page shows during and after faults, in a browser. */
@Timeout(600)
class StatusPageTest {
  private static final String SERVED = "^good:Clients are being served";
  private static final Duration OUTAGE = Duration.ofSeconds(4);

  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  static Path directory;

  private static LocalCluster cluster;
  private static ClusterConfig config;
  private static Browser browser;

  @BeforeAll
  static void startCluster() throws IOException {
    assumeInstalled("chromium");
    // The long lease prevents unplanned failovers on an overloaded test machine.
    cluster =
        LocalCluster.newBuilder(directory.resolve("cluster"))
            .setConfig("journal.lease-timeout", "2s")
            .setConfig("storage.heartbeat-interval", "200ms")
            .start();
    config = ClusterConfig.load(cluster.getDirectory().resolve("qjfs.yaml"));
    browser = new Browser(directory.resolve("chromium"));
  }

  @AfterAll
  static void stopCluster() {
    try (var _ = cluster;
        var _ = browser) {
      browser = null;
    }
  }

  @BeforeEach
  void openActivePage() throws InterruptedException {
    cluster.waitUntilHealthy();
    openPage(cluster.waitForActive());
    browser.waitForElement("service", SERVED);
  }

  private static void openPage(String id) throws InterruptedException {
    browser.evaluateScript("(document.body.remove(), location = '%s')".formatted(getUrl(id)));
    browser.waitForElement("cluster", "as seen by " + id);
  }

  private static String getUrl(String id) {
    return "http://127.0.0.1:" + config.getServer(id).httpPort() + "/";
  }

  private static List<Failover> getFailovers() throws IOException {
    return new ClusterReporter(config, new AdminClient(TlsIdentity.load(config, "ns1")))
        .collectReport()
        .failovers();
  }

  @Test
  void linksToOtherServersAndKeepsASelection() throws InterruptedException {
    browser.waitForElement("readiness", "^good:Failover is possible now");
    browser.waitForElement("totals", "agree.*8 of 8");
    assertThat(browser.evaluateScript("document.body.innerHTML"))
        .contains("<canvas", "<td>jn3</td>", getUrl("ns1"), getUrl("ns2"));

    browser.evaluateScript(
        "getSelection().selectAllChildren(document.querySelector('#journal-servers td'))");
    String updateTime = browser.evaluateScript("document.getElementById('updated').innerText");
    browser.waitForElement("updated", "^:(?!" + updateTime + ")");

    assertThat(browser.evaluateScript("getSelection()")).isEqualTo("jn1");
  }

  @Test
  void phoneShowsTheStatesAndALinkAwayFromAFrozenServer() throws InterruptedException {
    String standbyId = cluster.waitForStandby();
    String activeId = cluster.waitForActive();
    openPage(standbyId);
    browser.sendCommand(
        "Emulation.setDeviceMetricsOverride",
        Map.of("width", 360, "height", 640, "deviceScaleFactor", 1, "mobile", true));
    cluster.freezeNode("jn1");
    try {
      browser.waitForElement("journal-servers", "jn1\\s+unreachable");
      cluster.freezeNode(standbyId);
      browser.waitForElement("service", "^bad:This server does not answer");
      browser.evaluateScript(
          "document.querySelectorAll('td:nth-child(3)').forEach(e => e.append('h'.repeat(80)))");

      assertThat(browser.evaluateScript("document.querySelector('#obstacles a').href"))
          .isEqualTo(getUrl(activeId));
      assertThat(
              browser.evaluateScript(
                  """
                  document.querySelector('#obstacles a').getBoundingClientRect().bottom < 640
                    && document.documentElement.scrollWidth <= 360
                    && [...document.querySelectorAll('td span')]
                      .filter(state => state.getBoundingClientRect().right < 360).length
                  """))
          .as("states in view")
          .isEqualTo("5");
    } finally {
      cluster.resumeNode("jn1");
      cluster.resumeNode(standbyId);
      browser.sendCommand("Emulation.clearDeviceMetricsOverride", Map.of());
    }
  }

  @Test
  void slowNetworkGivesASlowPage() throws InterruptedException {
    browser.sendCommand("Network.enable", Map.of());
    setLatency(Duration.ofSeconds(2));
    try {
      openPage(cluster.waitForStandby());
      // The page adds this to the timeout after which it reports a silent server.
      assertThat(Long.parseLong(browser.evaluateScript("roundTripMillis"))).isGreaterThan(1500);
      browser.waitForElement("service", SERVED);
    } finally {
      setLatency(Duration.ZERO);
      browser.sendCommand("Network.disable", Map.of());
    }
  }

  private static void setLatency(Duration latency) throws InterruptedException {
    browser.sendCommand(
        "Network.emulateNetworkConditions",
        Map.of(
            "offline",
            false,
            "latency",
            latency.toMillis(),
            "downloadThroughput",
            -1,
            "uploadThroughput",
            -1));
  }

  @Test
  void showsSafeModeAndSilentStorageNodes() throws IOException {
    try (var fileSystem = cluster.openFileSystem()) {
      fileSystem.setSafeMode(SafeModeAction.ENTER, true);
      browser.waitForElement("service", "^warning:Clients can only read");
      fileSystem.setSafeMode(SafeModeAction.LEAVE, true);
    }
    cluster.freezeNode("storage");
    try {
      browser.waitForElement("service", "^warning:Clients cannot read or write file data");
      browser.waitForElement("totals", "0 of 8");
    } finally {
      cluster.resumeNode("storage");
    }
  }

  @Test
  void reportsTheWholeOutageOfAJournalMajority() throws Exception {
    cluster.killNode("jn1");
    browser.waitForElement("warnings", "The loss of another journal server stops service");
    long startMillis = System.currentTimeMillis();
    cluster.killNode("jn2");
    browser.waitForElement("service", "^bad:Clients are not being served: the journal servers");
    browser.waitForElement("readiness", "1 of 3 journal servers vote");
    browser.waitForElement("warnings", "hold 1 of the 2 required checkpoint copies");
    Thread.sleep(OUTAGE);
    cluster.startAllNodes();

    browser.waitForElement("failovers", "The journal servers had no quorum");

    assertThat(getFailovers())
        .anySatisfy(
            failover -> {
              assertThat(failover.cause()).contains("no quorum");
              assertThat(failover.outageMillis())
                  .isBetween(OUTAGE.toMillis(), System.currentTimeMillis() - startMillis);
            });
  }

  @Test
  void keepsEachFailoverWithItsCauseAcrossRestarts() throws Exception {
    String firstId = cluster.waitForActive();
    String secondId = cluster.waitForStandby();
    LocalCluster.runQjfs("admin", "failover", "--dir=" + cluster.getDirectory()).getOutputOrThrow();
    browser.waitForElement(
        "failovers", "\\d{4}-\\d\\d-\\d\\d \\d\\d:.*Planned failover from " + firstId);
    Path copy = cluster.getDataDirectory(firstId).resolve("failovers.json");
    Polling.waitUntil(
        "the standby's copy",
        Duration.ofMinutes(1),
        () -> {
          JsonNode latest = Json.MAPPER.readTree(Files.readString(copy)).at("/failovers/0");
          return latest.path("cause").asString("").contains("Planned")
              && latest.hasNonNull("clientDelayMillis");
        });
    cluster.waitUntilHealthy();
    openPage(secondId);
    cluster.freezeNode(secondId);
    browser.waitForElement("service", "^bad:This server does not answer");
    openPage(firstId);
    browser.waitForElement("failovers", secondId + " stopped renewing its lease.*Planned failover");
    browser.waitForElement("failovers", "renewing its lease\\s+[\\d,]+ ms\\s+[\\d,]+ ms");
    browser.waitForElement("totals", "not compared");
    List<Failover> failovers = getFailovers();

    cluster.killNode(secondId);
    cluster.stopAllNodes();
    cluster.startAllNodes();

    browser.waitForElement("failovers", "The cluster started\\s+at most");
    assertThat(getFailovers()).containsAll(failovers);
  }
}
