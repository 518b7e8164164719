package io.qjfs.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.qjfs.common.Epochs;
import io.qjfs.common.ExpectedFailure;
import io.qjfs.common.JournalId;
import io.qjfs.journal.JournalEvent;
import io.qjfs.journal.io.DurabilityStore;
import io.qjfs.journal.protocol.EpochHistory;
import io.qjfs.journal.protocol.JournalIdentity;
import io.qjfs.journal.protocol.LogPosition;
import io.qjfs.journal.protocol.Message;
import io.qjfs.journal.protocol.Supersessions;
import io.qjfs.journal.runtime.SegmentInspector;
import io.qjfs.journal.storage.LogFiles;
import io.qjfs.journal.storage.PersistentState;
import io.qjfs.journal.storage.StateFile;
import io.qjfs.simulation.cluster.ClusterObserver;
import io.qjfs.simulation.cluster.JournalConnection;
import io.qjfs.simulation.cluster.JournalNode;
import io.qjfs.simulation.cluster.Node;
import io.qjfs.simulation.cluster.SimulatedCluster;
import io.qjfs.simulation.environment.SimulatedDisk;
import io.qjfs.simulation.invariant.Invariants;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** An operator formats, restores or reconfigures some servers, and others keep their data. */
class IdentityScenarioTest extends ScenarioTestBase {
  private static final long BACKUP_TXID = 5;

  IdentityScenarioTest() {
    super(Duration.ofSeconds(2));
  }

  @Test
  void formattedServerCountsAsLostUntilItHasCaughtUp() {
    List<String> edits = commitEdits(ns1, 10);
    jn3.reformatDisk(0);
    jn3.start();
    runUntil(jn3::isVoter);
    assertThat(getEventCount(JournalEvent.FORMATTED_AFTER_FIRST_WRITER)).isEqualTo(1);
    jn1.kill();
    ns1.node.kill();
    runUntil(ns2::isActive);
    assertThat(ns2.appliedEdits).isEqualTo(edits);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void formattedMajorityDoesNotContinueAnOutdatedLog(boolean checkpointHasId) {
    commitEdits(ns1, 3);
    disconnect(ns1, jn1);
    commitEdits(ns1, 3);
    if (checkpointHasId) {
      ns1.node.setCheckpointJournalId(ns1.node.getJournalId());
    }
    stopCluster();
    reconnect(ns1, jn1);
    jn2.reformatDisk(0);
    jn3.reformatDisk(0);
    startStoppedNodes();
    assertNoActive("lost data");
    assertThat(jn1.getStatus().syncedTxid()).isEqualTo(4);
  }

  @Test
  void formattedJournalIsLostForASurvivingNamespaceUntilAClaimIsForced() {
    List<String> edits = commitEdits(ns1, 10);
    JournalId journalId = ns1.node.getJournalId();
    cluster.getJournalNodes().forEach(server -> server.reformatDisk(0));
    startStoppedNodes();
    assertNoActive("lost data");
    cluster.clearObservers();
    ns1.node.callClient(client -> client.forceClaim(Set.of(), client.getStatus().appliedTxid()));
    runUntil(ns1::isActive);
    assertThat(ns1.appliedEdits).isEqualTo(edits);
    assertThat(ns1.node.getStatus().journalId()).isEqualTo(journalId);
  }

  @Test
  void formattedNamespaceServersJoinTheSurvivingJournal() {
    List<String> edits = commitEdits(ns1, 10);
    JournalId journalId = ns1.node.getJournalId();
    stopCluster();
    startStoppedNodes();
    assertThat(getActive().appliedEdits).isEqualTo(edits);
    assertThat(getActive().node.getJournalId()).isEqualTo(journalId);
  }

  @ParameterizedTest
  @ValueSource(longs = {0, BACKUP_TXID})
  void diskOfAnEarlierFormatOrRestoreIsRefusedAlsoIfItAnswersFirst(long originTxid) {
    recreateCluster(originTxid);
    startStoppedNodes();
    commitEdits(getActive(), 20);
    runMillis(100);
    SimulatedDisk oldDisk = jn1.getDisk().copyDurable();
    long oldLastTxid = jn1.getStatus().syncedTxid();
    recreateCluster(originTxid);
    startStoppedNodes();
    List<String> edits = commitEdits(getActive(), 3);

    cluster.getNodes().forEach(Node::kill);
    jn1.replaceDisk(oldDisk);
    jn1.start();
    ns1.node.start();
    runMillis(1_000);
    assertThat(jn1.isVoter()).as("the mark of another journal is no proof").isFalse();
    startStoppedNodes();

    assertThat(getActive().appliedEdits).isEqualTo(edits);
    assertThat(ns1.appliedEdits).isEqualTo(edits);
    assertThat(ns1.node.getStatus().servers().getFirst().refusal()).contains("different formats");
    assertThat(jn1.getStatus().syncedTxid()).isEqualTo(oldLastTxid);
  }

  @Test
  void diskOfAnEarlierFormatAndAnEmptyDiskDoNotDecide() {
    commitEdits(ns1, 20);
    runMillis(100);
    SimulatedDisk oldDisk = jn1.getDisk().copyDurable();
    recreateCluster(0);
    startStoppedNodes();
    commitEdits(getActive(), 3);
    cluster.getNodes().forEach(Node::kill);
    jn1.replaceDisk(oldDisk);
    jn1.start();
    rebootWithEmptyDisk(jn2);
    ns1.node.start();
    runMillis(1_000);
    assertThat(ns1.node.getStatus().journalId().hasNonce()).isFalse();
    assertThat(ns1.appliedEdits).isEmpty();
  }

  @Test
  void answersFromBeforeTheFirstClaimDoNotLetADiskOfAnEarlierFormatDecide() {
    commitEdits(ns1, 20);
    runMillis(100);
    SimulatedDisk oldDisk = jn1.getDisk().copyDurable();
    recreateCluster(0);
    cluster.getNodes().forEach(Node::start);
    runMillis(200);
    disconnect(ns1, jn1, jn2, jn3);
    ns2.setEligible(true);
    List<String> edits = commitEdits(getActive(), 3);
    jn1.replaceDisk(oldDisk);
    jn1.start();
    reconnect(ns1, jn1);
    runMillis(3_000);
    assertThat(ns1.node.getStatus().journalId().hasNonce()).isFalse();
    reconnect(ns1, jn2, jn3);
    runUntil(() -> ns1.appliedEdits.equals(edits));
  }

  @Test
  void diskOfAnEarlierFormatWithoutANonceIsRefused() throws IOException {
    startLegacyCluster();
    commitEdits(getActive(), 20);
    for (int index = 0; index < 5; index++) {
      stopCluster();
      startStoppedNodes();
    }
    SimulatedDisk oldDisk = jn1.getDisk().copyDurable();
    startLegacyCluster();
    List<String> edits = commitEdits(getActive(), 3);
    stopCluster();
    jn1.replaceDisk(oldDisk);
    startStoppedNodes();
    assertThat(getActive().appliedEdits).as("the edits of the second format").isEqualTo(edits);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void diskFromBeforeTheUpgradeGetsTheCurrentLog(boolean isClusterRunning) throws IOException {
    SimulatedDisk oldDisk = createDiskOfAnEarlierRelease();
    startLegacyCluster();
    List<String> edits = commitEdits(getActive(), 3);
    if (!isClusterRunning) {
      cluster.getNodes().forEach(Node::kill);
    }
    jn1.replaceDisk(oldDisk);
    jn1.start();
    ns1.node.start();
    runMillis(1_000);
    jn2.start();
    runMillis(1_000);
    startStoppedNodes();
    assertThat(List.of(ns1.appliedEdits, ns2.appliedEdits)).containsOnly(edits);
    assertThat(jn1.isVoter()).isTrue();
    assertThat(jn1.getDisk().listFiles()).anyMatch(name -> name.startsWith("before-rollback-"));

    List<String> storedEdits = new ArrayList<>();
    SegmentInspector.inspect(
        jn1.getDisk().viewDurable(),
        batch -> storedEdits.add(StandardCharsets.UTF_8.decode(batch.getPayload()).toString()));
    assertThat(storedEdits).filteredOn(edit -> !edit.isEmpty()).isEqualTo(edits);
  }

  @Test
  void diskFromBeforeTheUpgradeFormsNoMajorityAlthoughItMatchesTheMark() throws IOException {
    startLegacyCluster();
    commitEdits(getActive(), 20);
    DurabilityStore.DurabilityRecord oldMark = jn1.readRecord();
    stopCluster();
    SimulatedDisk oldDisk = jn1.getDisk().copyDurable();
    startLegacyCluster();
    List<String> edits = commitEdits(getActive(), 3);
    Supersessions current = jn1.getStatus().supersessions();
    setSupersessions(oldDisk, new Supersessions(current.incarnations(), current.admissions()));
    cluster.getNodes().forEach(Node::kill);
    jn1.replaceDisk(oldDisk);
    jn1.writeRecord(oldMark);
    List.of(jn1, jn2, ns1.node).forEach(Node::start);
    ns1.setEligible(true);
    runMillis(3_000);
    assertThat(jn1.isVoter()).isTrue();

    startStoppedNodes();
    assertThat(getActive().appliedEdits).isEqualTo(edits);
  }

  @ExpectedFailure("the edits of the second format")
  void diskOfAnEarlierFormatThatReturnsBeforeTheUpgradeIsRefused() throws IOException {
    SimulatedDisk oldDisk = createDiskOfAnEarlierRelease();
    startLegacyCluster();
    List<String> edits = commitEdits(getActive(), 3);
    stopCluster();
    setSupersessions(jn2.getDisk(), Supersessions.NONE);
    setSupersessions(jn3.getDisk(), Supersessions.NONE);
    jn1.replaceDisk(oldDisk);
    startStoppedNodes();
    assertThat(getActive().appliedEdits).as("the edits of the second format").isEqualTo(edits);
  }

  @Test
  void serverThatMissedTheUpgradeCountsIfAnotherHasLostData() throws IOException {
    startLegacyCluster();
    SimulatedDisk oldDisk = jn2.getDisk().copyDurable();
    List<String> edits = commitEdits(getActive(), 3);
    killClusterAndRemoveUpgradeNonce(jn3);

    jn2.replaceDisk(oldDisk);
    startStoppedNodes();

    assertThat(getActive().appliedEdits).isEqualTo(edits);
  }

  @ExpectedFailure("an active on two voters")
  void serverThatMissedTheUpgradeFormsAMajority() throws IOException {
    startLegacyCluster();
    killClusterAndRemoveUpgradeNonce(jn3);

    List.of(jn1, jn3, ns1.node).forEach(Node::start);
    ns1.setEligible(true);
    runMillis(10_000);

    assertThat(List.of(jn1, jn3)).allMatch(JournalNode::isVoter);
    assertThat(ns1.isActive()).as("an active on two voters").isTrue();
  }

  private void killClusterAndRemoveUpgradeNonce(JournalNode server) throws IOException {
    Supersessions stored = server.getStatus().supersessions();
    cluster.getNodes().forEach(Node::kill);
    setSupersessions(server.getDisk(), stored.withUpgradeNonce(0));
  }

  private SimulatedDisk createDiskOfAnEarlierRelease() throws IOException {
    startLegacyCluster();
    commitEdits(getActive(), 20);
    for (int index = 0; index < 5; index++) {
      stopCluster();
      startStoppedNodes();
    }
    SimulatedDisk disk = jn1.getDisk().copyDurable();
    setSupersessions(disk, Supersessions.NONE);
    return disk;
  }

  private static void setSupersessions(SimulatedDisk disk, Supersessions supersessions)
      throws IOException {
    try (LogFiles files = new LogFiles(disk, SimulatedCluster.CLUSTER_ID)) {
      PersistentState state = files.recoverLog().state();
      files.writeState(
          new PersistentState(
              state.identity(),
              state.promisedEpoch(),
              state.dataLost(),
              state.purgedTxid(),
              state.finalTxid(),
              state.history(),
              supersessions));
    }
  }

  /** Starts on disks as releases 0.1.0 and 0.2.0 format them, without the invariants. */
  private void startLegacyCluster() throws IOException {
    recreateCluster(0);
    cluster.clearObservers();
    for (JournalNode server : cluster.getJournalNodes()) {
      var disk = new SimulatedDisk(environment);
      StateFile.formatDisk(
          disk,
          SimulatedCluster.CLUSTER_ID,
          new PersistentState(
              JournalIdentity.LEGACY,
              0,
              false,
              0,
              0,
              EpochHistory.startAt(LogPosition.ORIGIN),
              Supersessions.NONE));
      server.replaceDisk(disk);
    }
    List.of(ns1, ns2).forEach(server -> server.node.setCheckpointJournalId(JournalId.LEGACY));
    startStoppedNodes();
  }

  @Test
  void eachRestoreOfOneBackupStartsAnotherIncarnation() {
    recreateCluster(BACKUP_TXID);
    startStoppedNodes();
    long firstIncarnation = Epochs.getIncarnation(getActive().activeEpoch);
    recreateCluster(BACKUP_TXID);
    startStoppedNodes();
    assertThat(List.of(firstIncarnation, Epochs.getIncarnation(getActive().activeEpoch)))
        .doesNotHaveDuplicates()
        .allMatch(incarnation -> incarnation >= Epochs.MIN_STRIDE);
  }

  @Test
  void namespaceServerOfAnEarlierFormatIsRefused() {
    JournalId oldId = ns1.node.getJournalId();
    recreateCluster(0);
    startStoppedNodes();
    commitEdits(getActive(), 10);
    stopCluster();
    for (ScriptedServer server : List.of(ns1, ns2)) {
      server.node.setCheckpointJournalId(oldId);
    }
    startStoppedNodes();
    assertNoActive("different formats");
    assertThat(ns1.appliedEdits).isEmpty();
    assertThat(jn1.getStatus().standbys()).isEmpty();
  }

  @Test
  void restoreOnAMajorityLeavesTheRemainingLogIntact() {
    commitEdits(ns1, 10);
    runMillis(100);
    SimulatedDisk survivingDisk = jn3.getDisk().copyDurable();
    recreateCluster(BACKUP_TXID);
    jn3.replaceDisk(survivingDisk);
    startStoppedNodes();
    assertNoActive("jn3 refuses");
    assertThat(jn3.getStatus().syncedTxid()).isEqualTo(11);

    jn3.reformatDisk(BACKUP_TXID);
    startStoppedNodes();
    commitEdits(getActive(), 1);
  }

  @Test
  void serverRestoredInsideALiveClusterIsRefused() {
    commitEdits(ns1, 10);
    jn3.reformatDisk(BACKUP_TXID);
    startStoppedNodes();
    commitEdits(ns1, 1);
    assertThat(ns1.node.getStatus().servers().getLast().refusal()).contains("from txid 5");
  }

  @Test
  void journalServersWithDifferentBackupsDoNotStart() {
    recreateCluster(BACKUP_TXID);
    jn2.reformatDisk(BACKUP_TXID + 1);
    startStoppedNodes();
    assertNoActive("jn2 refuses");
  }

  @Test
  void onlyOneOfTwoBackupsWithTheSameTxidIsServed() {
    recreateCluster(BACKUP_TXID);
    ns2.node.setCheckpointJournalId(JournalId.createUnassigned(BACKUP_TXID, 2));
    startStoppedNodes();
    ScriptedServer refused = getActive() == ns1 ? ns2 : ns1;
    commitEdits(getActive(), 3);
    runMillis(1_000);
    assertThat(refused.appliedEdits).isEmpty();
    assertThat(refused.node.getStatus().claimObstacle()).contains("different formats or restores");
  }

  @Test
  void changedMemberListIsRefusedAlsoIfTheServersConfigurationHasIt() {
    commitEdits(ns1, 3);
    stopCluster();
    for (Node node : List.of(ns1.node, ns2.node, jn1)) {
      node.setJournalServerIds(List.of("jn1"));
    }
    startStoppedNodes();
    assertNoActive("jn1 has [jn1, jn2, jn3], ns1 is configured with [jn1]");

    ns1.node.kill();
    ns1.node.setJournalServerIds(List.of("jn3", "jn2", "jn1"));
    startStoppedNodes();
    assertThat(ns1.isActive()).isTrue();
  }

  /** Two candidates compete, and one machine or all lose power at each successive message. */
  @Test
  void firstStartAgreesOnOneIdWhereverItIsInterrupted() {
    for (int messageIndex = 0; messageIndex < 40; messageIndex++) {
      for (Node victim : cluster.getNodes()) {
        interruptFirstStart(messageIndex, victim::cutPower);
      }
      interruptFirstStart(messageIndex, this::stopCluster);
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void diskOfAnInterruptedFirstStartRejoins(boolean isClusterRunning) {
    recreateCluster(0);
    interceptMessage(
        jn1,
        Message.OpenStream.class::isInstance,
        _ -> environment.schedule(0, () -> List.of(jn2, jn3).forEach(Node::cutPower)));
    startStoppedNodes();
    SimulatedDisk oldDisk = jn1.getDisk().copyDurable();
    stopCluster();
    jn1.replaceDisk(new SimulatedDisk(environment));
    startStoppedNodes();
    commitEdits(getActive(), 3);
    if (!isClusterRunning) {
      stopCluster();
    }

    jn1.replaceDisk(oldDisk);
    startStoppedNodes();
    assertThat(jn1.isVoter()).isTrue();
    jn2.kill();
    commitEdits(getActive(), 1);
    assertThat(getActive().appliedEdits).hasSize(4);
  }

  @Test
  void diskOfAnEarlierFormatKeepsItsOnlyEdit() throws IOException {
    commitEdits(ns1, 1);
    runMillis(100);
    SimulatedDisk oldDisk = jn1.getDisk().copyDurable();
    // With full-size segments none would be final, so the disk would not show the commit.
    try (LogFiles files = new LogFiles(oldDisk, SimulatedCluster.CLUSTER_ID)) {
      PersistentState state = files.recoverLog().state();
      files.writeState(
          new PersistentState(
              state.identity(),
              state.promisedEpoch(),
              false,
              0,
              0,
              EpochHistory.startAt(LogPosition.ORIGIN),
              state.supersessions()));
    }
    recreateCluster(0);
    startStoppedNodes();

    jn1.replaceDisk(oldDisk);
    startStoppedNodes();

    assertThat(ns1.node.getStatus().servers().getFirst().refusal()).contains("different formats");
    assertThat(jn1.getStatus().syncedTxid()).isEqualTo(2);
  }

  private void interruptFirstStart(int messageIndex, Runnable fault) {
    JournalId previousId = ns1.node.getJournalId();
    recreateCluster(0);
    cluster.addObserver(
        new ClusterObserver() {
          private int messageCount;

          @Override
          public void onMessage(JournalConnection connection, Message message) {
            boolean isClaimStep =
                message instanceof Message.WriterReply
                    || message instanceof Message.WriterRequest
                    || message instanceof Message.OpenStream;
            if (isClaimStep && messageCount++ == messageIndex) {
              environment.schedule(0, fault);
            }
          }
        });
    startStoppedNodes();
    Set<JournalId> finalIds = new HashSet<>();
    Stream.of(ns1.node.getJournalId(), ns2.node.getJournalId())
        .filter(JournalId::hasNonce)
        .forEach(finalIds::add);
    startStoppedNodes();
    commitEdits(getActive(), 1);
    finalIds.addAll(List.of(ns1.node.getJournalId(), ns2.node.getJournalId()));
    assertThat(finalIds).hasSize(1).doesNotContain(previousId).allMatch(JournalId::hasNonce);
    assertThat(cluster.getJournalNodes()).allMatch(JournalNode::isVoter);
  }

  private void stopCluster() {
    cluster.getNodes().forEach(Node::cutPower);
  }

  /** Formats or restores every server. The invariants start again with the new journal. */
  private void recreateCluster(long originTxid) {
    stopCluster();
    cluster.getJournalNodes().forEach(server -> server.reformatDisk(originTxid));
    for (ScriptedServer server : List.of(ns1, ns2)) {
      server.checkpointTxid = originTxid;
      server.node.setCheckpointJournalId(JournalId.createUnassigned(originTxid, 1));
    }
    cluster.clearObservers();
    Invariants.install(cluster);
  }

  private void startStoppedNodes() {
    cluster.getNodes().forEach(Node::start);
    ns1.setEligible(true);
    ns2.setEligible(true);
    runMillis(6_000);
  }

  private ScriptedServer getActive() {
    runUntil(() -> ns1.isActive() || ns2.isActive());
    return ns1.isActive() ? ns1 : ns2;
  }

  private void assertNoActive(String expectedReason) {
    assertThat(List.of(ns1, ns2)).noneMatch(ScriptedServer::isActive);
    assertThat(ns1.node.getStatus().claimObstacle()).contains(expectedReason);
  }
}
