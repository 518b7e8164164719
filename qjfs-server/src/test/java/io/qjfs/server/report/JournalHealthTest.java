package io.qjfs.server.report;

import static org.assertj.core.api.Assertions.assertThat;

import io.qjfs.common.JournalId;
import io.qjfs.common.admin.Json;
import io.qjfs.journal.JournalCounters;
import io.qjfs.journal.JournalEvent;
import io.qjfs.journal.JournalStatus;
import io.qjfs.journal.protocol.JournalServerStatus;
import io.qjfs.journal.protocol.Supersessions;
import io.qjfs.server.status.JournalProcessStatus;
import io.qjfs.server.status.NamespaceServerStatus;
import io.qjfs.server.status.ProcessStatus;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** jn3 judges itself by the reports of jn1 and jn2. */
class JournalHealthTest {
  private final JournalProgress progress = new JournalProgress();
  private Map<JournalEvent, Long> eventCounts = Map.of();
  private Set<String> holderIds = Set.of("jn1", "jn2");
  private String activeId = "ns1";
  private Supersessions supersessions = Supersessions.NONE;
  private long timeNanos;
  private ClusterReport report;

  private JournalProcessStatus createStatus(
      String id, long txid, String leaseHolderId, String obstacle) {
    var log =
        new JournalServerStatus(
            true, false, 1, 1, txid, txid, 0, 1, 0, 0, leaseHolderId, List.of(), supersessions);
    var process =
        new ProcessStatus(1, Long.MAX_VALUE, Long.MAX_VALUE, 0, holderIds.contains(id), 0, null);
    return new JournalProcessStatus(
        id, log, null, null, obstacle, eventCounts, 0, 0, null, process);
  }

  private ClusterReport createReport(long commitTxid, JournalProcessStatus local) {
    return ClusterReport.create(
        "cluster",
        Instant.EPOCH,
        List.of(),
        Stream.of(
                createStatus("jn1", commitTxid, activeId, null),
                createStatus("jn2", commitTxid, activeId, null),
                local)
            .map(status -> new ServerReport<>(status.id(), "host", 0, status, null))
            .toList());
  }

  /** Returns the state of jn3 one second later. */
  private String updateState(long commitTxid, long syncedTxid, String leaseHolderId) {
    timeNanos += TimeUnit.SECONDS.toNanos(1);
    JournalProcessStatus local = createStatus("jn3", syncedTxid, leaseHolderId, null);
    progress.updateProgress(createReport(commitTxid, local).journalServers(), local, timeNanos);
    local =
        createStatus("jn3", syncedTxid, leaseHolderId, progress.findNotReadyReason(eventCounts));
    report = createReport(commitTxid, local);
    return ServerStates.getStateName(local);
  }

  @Test
  void voterThatStopsStoringEditsIsNotReady() {
    assertThat(updateState(10, 10, "ns1")).isEqualTo("up");
    for (long txid = 20; txid <= 40; txid += 10) {
      assertThat(updateState(txid, 10, "ns1")).isEqualTo("up");
    }
    assertThat(updateState(50, 10, "ns1")).isEqualTo("recovering");
    assertThat(report.areAllServersReady()).isFalse();
    assertThat(report.warnings())
        .contains("jn3 lags behind the journal: syncedTxid=10, commitTxid=50");
    assertThat(updateState(60, 55, "ns1")).isEqualTo("up");
    assertThat(report.areAllServersReady()).isTrue();
  }

  @Test
  void restartedVoterIsNotReadyUntilItHasCaughtUp() {
    assertThat(updateState(1000, 10, null)).isEqualTo("recovering");
    assertThat(updateState(1000, 500, "ns1")).isEqualTo("recovering");
    assertThat(updateState(1100, 1050, "ns1")).isEqualTo("up");
  }

  @Test
  void voterThatTheActiveCannotReachIsNotReady() {
    updateState(10, 10, "ns1");
    updateState(10, 10, null);
    assertThat(updateState(10, 10, null)).isEqualTo("recovering");
    activeId = null;
    assertThat(updateState(10, 10, null)).isEqualTo("up");
  }

  @Test
  void replacedDiskIsNotReadyUntilTheCheckpointCopiesAreRestored() {
    eventCounts = Map.of(JournalEvent.STARTED_WITH_LOST_DATA, 1L);
    holderIds = Set.of("jn1");
    assertThat(updateState(10, 10, "ns1")).isEqualTo("recovering");
    holderIds = Set.of("jn1", "jn2");
    assertThat(updateState(10, 10, "ns1")).isEqualTo("up");
  }

  @Test
  void missingCheckpointCopyFailsTheWait() {
    holderIds = Set.of("jn1");
    assertThat(updateState(10, 10, "ns1")).isEqualTo("up");
    assertThat(report.areAllServersReady()).isFalse();
    assertThat(report.warnings())
        .anyMatch(text -> text.contains("1 of the 2 required checkpoint copies"));
  }

  @Test
  void isolatedVoterFailsTheWait() {
    updateState(10, 10, "ns1");
    assertThat(isReadyWithActive()).isTrue();
    report = createReport(100, createStatus("jn3", 10, null, null));
    assertThat(isReadyWithActive()).isFalse();
  }

  @Test
  void isolatedVoterReportsThatItIsNotReady() {
    updateState(10, 10, "ns1");
    JournalProcessStatus local = createStatus("jn3", 10, null, null);
    List<ServerReport<JournalProcessStatus>> servers =
        List.of(
            new ServerReport<>("jn1", "host", 0, null, "timeout"),
            new ServerReport<>("jn2", "host", 0, null, "timeout"),
            new ServerReport<>("jn3", "host", 0, local, null));
    for (int second = 2; second < 60; second++) {
      progress.updateProgress(servers, local, TimeUnit.SECONDS.toNanos(second));
    }
    assertThat(progress.findNotReadyReason(eventCounts))
        .as("obstacle of the isolated server")
        .isNotNull();
  }

  @Test
  void lastVoterIsCountedWhileNoServerIsActive() {
    JournalProcessStatus survivor = createStatus("jn3", 10, null, "has no connection");
    report =
        ClusterReport.create(
            "cluster",
            Instant.EPOCH,
            List.of(),
            List.of(
                new ServerReport<>("jn1", "host", 0, null, "timeout"),
                new ServerReport<>("jn2", "host", 0, null, "timeout"),
                new ServerReport<>("jn3", "host", 0, survivor, null)));
    assertThat(report.readiness().obstacles())
        .contains("1 of 3 journal servers vote, but 2 are needed");
  }

  @Test
  void serverWithoutTheUpgradeNonceOfAPeerHidesItsCheckpoints() {
    assertThat(progress.hasUpgradeNonceOfPeers()).isFalse();
    updateState(10, 10, "ns1");
    assertThat(progress.hasUpgradeNonceOfPeers()).isTrue();

    JournalProcessStatus local = createStatus("jn3", 10, null, null);
    supersessions = Supersessions.NONE.withUpgradeNonce(7);
    progress.updateProgress(createReport(10, local).journalServers(), local, timeNanos);
    assertThat(progress.hasUpgradeNonceOfPeers()).isFalse();

    updateState(10, 10, "ns1");
    assertThat(progress.hasUpgradeNonceOfPeers()).isTrue();
  }

  private boolean isReadyWithActive() {
    var active =
        new NamespaceServerStatus(
            "ns1",
            NamespaceServerStatus.State.ACTIVE,
            null,
            null,
            null,
            0,
            0,
            null,
            null,
            null,
            List.of(),
            List.of(),
            null,
            new ProcessStatus(1, Long.MAX_VALUE, Long.MAX_VALUE, 0, true, 0, null));
    return new ClusterReport(
            "cluster",
            0,
            report.service(),
            report.readiness(),
            List.of(),
            List.of(),
            List.of(new ServerReport<>("ns1", "host", 0, active, null)),
            report.journalServers())
        .areAllServersReady();
  }

  @Test
  void statusHasOnlyTheEventsThatThePreviousReleaseParses() {
    eventCounts = new JournalCounters().getCounts();
    var client =
        new JournalStatus(
            JournalId.LEGACY,
            JournalStatus.Role.ACTIVE,
            1,
            1,
            1,
            1,
            null,
            null,
            List.of(),
            List.of(),
            null,
            eventCounts,
            List.of());
    for (Object status : List.of(client, createStatus("jn1", 1, null, null))) {
      assertThat(
              Json.MAPPER
                  .readTree(Json.MAPPER.writeValueAsString(status))
                  .get("eventCounts")
                  .propertyNames())
          .as("release 0.3.0 rejects a status with any other event")
          .hasSize(39);
    }
  }
}
