package io.qjfs.simulation;

import static io.qjfs.simulation.environment.SimulationEnvironment.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.qjfs.common.Epochs;
import io.qjfs.journal.JournalEvent;
import io.qjfs.journal.JournalOptions;
import io.qjfs.journal.protocol.Message;
import io.qjfs.journal.storage.SegmentFormat;
import io.qjfs.simulation.cluster.ClusterObserver;
import io.qjfs.simulation.cluster.JournalConnection;
import io.qjfs.simulation.cluster.JournalNode;
import io.qjfs.simulation.cluster.Node;
import io.qjfs.simulation.environment.SimulatedDisk;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Disk faults and reboots, and the operator's override for faults beyond the model. */
class HealingScenarioTest extends ScenarioTestBase {
  HealingScenarioTest() {
    super(JournalOptions.DEFAULTS.confirmTimeout());
  }

  /** Checks that {@code server} alone can give a new standby every edit. */
  private void assertServesAllEdits(JournalNode server) {
    List<String> edits = List.copyOf(ns1.appliedEdits);
    runUntil(
        () ->
            !server.hasLostData()
                && server.isVoter()
                && server.getStatus().commitTxid() == ns1.node.getStatus().commitTxid());
    ns2.node.kill();
    cluster.addObserver(
        new ClusterObserver() {
          @Override
          public void onMessage(JournalConnection connection, Message message) {
            if (message instanceof Message.Edits && connection.getSender() != server) {
              connection.setNextCopyCount(0);
            }
          }
        });
    ns2.node.start();
    runUntil(() -> ns2.appliedEdits.equals(edits));

    // One server does not suffice to learn the journal ID or a later incarnation.
    ns2.node.setCheckpointJournalId(ns1.node.getJournalId());
    cluster.getJournalNodes().stream()
        .filter(other -> other != server)
        .forEach(other -> disconnect(ns2, other));
    if (Epochs.getIncarnation(ns1.activeEpoch) == 0) {
      ns2.node.kill();
      ns2.node.start();
      runUntil(() -> ns2.appliedEdits.equals(edits));
    }
    runUntil(
        () ->
            ns2.node.getStatus().servers().stream().filter(link -> link.status() != null).count()
                == 1);
    commitEdits(ns1, 10);
    runUntil(() -> ns2.appliedEdits.equals(ns1.appliedEdits));
  }

  private void forceClaimAfterWaiting(String expectedReason, String... excludedIds) {
    runMillis(10_000);
    assertThat(ns1.isActive() || ns2.isActive()).isFalse();
    assertThat(ns1.node.getStatus().claimObstacle()).contains(expectedReason);
    assertThat(forceClaim(ns1, excludedIds)).isTrue();
    runUntil(ns1::isActive);
    commitEdits(ns1, 1);
  }

  static IntStream getOperationCounts() {
    return IntStream.rangeClosed(1, 40);
  }

  @ParameterizedTest
  @MethodSource("getOperationCounts")
  void survivesAPowerLossAtEachDiskOperationOfARebuild(int operationCount) {
    commitEdits(ns1, 30);
    rebootWithEmptyDisk(jn1);
    jn1.getDisk().scheduleCrash(operationCount, jn1::cutPower);
    runUntil(() -> jn1.getProcess() == null);
    jn1.start();
    assertServesAllEdits(jn1);
  }

  @Test
  void refetchesAllSegmentsIfOnlyTheStateFilesRemain() {
    commitEdits(ns1, 60);
    SimulatedDisk disk = jn1.getDisk().copyDurable();
    disk.listFiles().stream().filter(name -> name.startsWith("segment")).forEach(disk::loseFile);
    jn1.replaceDisk(disk);
    jn1.start();
    assertServesAllEdits(jn1);
    assertThat(getEventCount(JournalEvent.SEGMENT_REPAIRED)).isGreaterThan(5);
  }

  @Test
  void fullDiskRefusesAppendsAndCatchesUpLater() {
    jn1.getDisk().setFullUntil(environment.getTimeNanos() + 3 * SECOND);
    commitEdits(ns1, 60);
    assertThat(getEventCount(JournalEvent.DISK_FAILED)).isPositive();
    assertServesAllEdits(jn1);
    assertThat(ns1.activeEpoch).isEqualTo(1);
  }

  @Test
  void fullDisksCanStillBePurged() {
    commitEdits(ns1, 60);
    ns1.node.kill();
    for (JournalNode server : cluster.getJournalNodes()) {
      server.kill();
      server.getDisk().setFullUntil(Long.MAX_VALUE);
      server.start();
    }
    runMillis(3000);
    assertThat(ns2.isActive()).isFalse();
    ns2.node.callClient(client -> client.purge(50));
    runUntil(() -> !jn1.getDisk().listFiles().contains(SegmentFormat.getFileName(1)));
  }

  @Test
  void serversWithFullDisksStayConnectedUntilThereIsSpace() {
    List<String> edits = commitEdits(ns1, 60);
    ns1.node.kill();
    for (JournalNode server : List.of(jn1, jn2)) {
      server.kill();
      server.getDisk().setFullUntil(environment.getTimeNanos() + 20 * SECOND);
      server.start();
    }
    runMillis(3000);
    long failureCount = getEventCount(JournalEvent.DISK_FAILED);

    runMillis(10_000);

    assertThat(getEventCount(JournalEvent.DISK_FAILED)).isEqualTo(failureCount);
    assertThat(ns2.node.getStatus().claimObstacle()).contains("disks are full");
    runUntil(ns2::isActive);
    assertThat(ns2.appliedEdits).isEqualTo(edits);
  }

  @Test
  void rebootedMajorityWaitsForAllServersIfNeedBeEmpty() {
    List<String> edits = commitEdits(ns1, 10);
    cluster.getNodes().forEach(Node::cutPower);
    List.of(jn1, jn2, ns2.node).forEach(Node::start);
    ns2.setEligible(true);
    runMillis(10_000);
    assertThat(ns2.isActive()).isFalse();
    assertThat(ns2.node.getStatus().claimObstacle()).contains("all must be running", "jn3");

    rebootWithEmptyDisk(jn3);
    runUntil(ns2::isActive);
    assertThat(ns2.appliedEdits).isEqualTo(edits);
  }

  @Test
  void overrideEndsTheWaitForAllServers() {
    commitEdits(ns1, 10);
    cluster.getJournalNodes().forEach(Node::cutPower);
    List.of(jn1, jn2).forEach(Node::start);
    forceClaimAfterWaiting("all must be running", "jn3");
    jn3.start();
    assertServesAllEdits(jn3);
  }

  @Test
  void overrideRecoversFromTheOnlyRemainingLog() {
    commitEdits(ns1, 10);
    List.of(jn1, jn2).forEach(this::rebootWithEmptyDisk);
    forceClaimAfterWaiting("has lost data");
    assertServesAllEdits(jn1);
  }

  @Test
  void overrideContinuesFromTheCheckpointIfTheOnlyLogIsDamaged() {
    List<String> edits = commitEdits(ns1, 60);
    jn3.getDisk().loseFile(SegmentFormat.getFileName(1));
    List.of(jn1, jn2).forEach(this::rebootWithEmptyDisk);
    forceClaimAfterWaiting("has lost data");
    runUntil(() -> jn3.getStatus().damagedSegmentCount() == 0);
    assertThat(ns1.appliedEdits).containsAll(edits);
  }

  @Test
  void overrideContinuesFromTheNamespaceServerIfAllLogsAreLost() {
    commitEdits(ns1, 10);
    runMillis(100);
    cluster.getJournalNodes().forEach(this::rebootWithEmptyDisk);
    forceClaimAfterWaiting("has lost data");
    runUntil(() -> ns2.appliedEdits.equals(ns1.appliedEdits));
    assertThat(ns2.appliedEdits).hasSize(11);

    ns2.node.kill();
    ns2.node.start();
    runUntil(() -> ns2.purgedTxid == 11);
  }

  @Test
  void overrideIsRefusedWhileAClaimQuorumExists() {
    ns2.setEligible(false);
    ns1.node.kill();
    runMillis(100);
    assertThat(forceClaim(ns2)).isFalse();
  }

  @Test
  void oneTailRequestDeliversBoundedBytes() {
    ns2.node.kill();
    int editBytes = 16 * 1024;
    for (int index = 0; index < 16; index++) {
      ns1.appendEdit("x".repeat(editBytes));
    }
    commitEdits(ns1, 1);
    List<Message.Edits> replies = new ArrayList<>();
    cluster.addObserver(
        new ClusterObserver() {
          @Override
          public void onMessage(JournalConnection connection, Message message) {
            if (message instanceof Message.Edits edits) {
              replies.add(edits);
            }
          }
        });
    ns2.node.start();
    runUntil(() -> !ns2.appliedEdits.isEmpty());
    // The first batch is the epoch-start record.
    assertThat(replies)
        .filteredOn(reply -> reply.afterTxid() > 0)
        .isNotEmpty()
        .noneMatch(Message.Edits::continued);
  }
}
