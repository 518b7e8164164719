package io.qjfs.namespace.recovery;

import static io.qjfs.store.inode.NamespaceView.INITIAL_GENERATION_STAMP;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.qjfs.namespace.recovery.ModelDataNode.Status;
import io.qjfs.namespace.recovery.ModelReplica.State;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** One scripted case per rule of block recovery, with the default heartbeat interval of 3 s. */
class RecoveryScenarioTest extends ModelScenario {
  @ParameterizedTest
  @CsvSource({"0, false", "0, true", "500, false", "500, true"})
  void waitsForHoldersThatMayHaveMoreBytes(long length, boolean restartsServers) throws Exception {
    ModelFile file = createSyncedFile(3);
    cluster.nodes.forEach(ModelDataNode::stopProcess);
    ModelDataNode first = file.pipeline.getFirst();
    first.shortenReplica(file.blockId, length);
    first.replicas.values().removeIf(replica -> replica.length == 0);
    if (restartsServers) {
      restartServers();
    }
    file.recoverLease();
    cluster.advanceSeconds(1);
    first.status = Status.RUNNING;

    assertBlocked(file, "(absent) has not answered");
    assertThat(file.readLength()).isEqualTo(ModelFile.READ_FAILURE);
    cluster.failOver();
    cluster.endNodeFaults();

    assertClosesWithin(10, file, SYNCED_LENGTH);
  }

  @ParameterizedTest
  @CsvSource({"1, 0, 6", "2, 0, 6", "1, 35, 4", "2, 700, 4"})
  void doesNotWaitForSilentHolders(int silentCount, int silentSeconds, int maxSeconds)
      throws Exception {
    ModelFile file = createSyncedFile(3);
    file.pipeline.subList(0, silentCount).forEach(node -> node.status = Status.FROZEN);
    cluster.advanceSeconds(silentSeconds);

    file.recoverLease();

    assertClosesWithin(maxSeconds, file, SYNCED_LENGTH);
    cluster.endNodeFaults();
    cluster.runStep();
    assertThat(file.getNodes(file.getLocations().getLastBlock()))
        .containsExactlyInAnyOrderElementsOf(file.pipeline.subList(silentCount, 3));
  }

  @Test
  void truncationContinuesWithinOneHeartbeatOfTakeover() throws Exception {
    ModelFile file = createSyncedFile(3);
    file.closeFile();
    file.truncateFile(50);
    assertThat(file.readLength()).isEqualTo(50);

    cluster.failOver();

    assertClosesWithin(4, file, 50);
    assertThat(file.getLocations().getLastBlock().getLocsCount()).isEqualTo(3);
  }

  @Test
  void truncationSendsNoCommandToShorterReplica() throws Exception {
    ModelFile file = createClosedFile(1);
    file.truncateFile(50);
    file.pipeline.getFirst().stopProcess();
    file.pipeline.getFirst().shortenReplica(file.blockId, 20);
    cluster.endNodeFaults();
    assertBlocked(file, "has 20 bytes after a restart");

    forceRecovery(file);

    assertClosesWithin(7, file, 20);
  }

  @Test
  void endsAlthoughEveryCommandTakesMinutes() throws Exception {
    ModelFile file = createSyncedFile(3);
    cluster.nodes.forEach(node -> node.commandDelayMillis = 120_000);

    file.recoverLease();

    assertClosesWithin(400, file, SYNCED_LENGTH);
  }

  @Test
  void keepsAllReplicasThatDifferOnlyInUnacknowledgedBytes() throws Exception {
    ModelFile file = createSyncedFile(3);
    file.getReplica(0).length += 20;
    file.getReplica(1).length += 10;

    file.recoverLease();

    assertClosesWithin(7, file, SYNCED_LENGTH);
    assertThat(file.getLocations().getLastBlock().getLocsCount()).isEqualTo(3);
  }

  @Test
  void doesNotTruncateToFinalizedReplicaThatLostItsTail() throws Exception {
    ModelFile file = createSyncedFile(3);
    file.finalizeReplica(2);
    file.pipeline.get(2).stopProcess();
    file.pipeline.get(2).shortenReplica(file.blockId, 500);
    cluster.endNodeFaults();

    file.recoverLease();

    assertClosesWithin(10, file, SYNCED_LENGTH);
  }

  @Test
  void doesNotAcceptResultBelowJournaledLength() throws Exception {
    ModelFile file = createSyncedFile(3);
    file.finalizeReplica(2);
    cluster.nodes.forEach(ModelDataNode::stopProcess);
    file.pipeline.get(2).shortenReplica(file.blockId, 50);
    file.pipeline.get(2).status = Status.RUNNING;

    file.recoverLease();

    assertBlocked(file, "has 50 bytes");
    cluster.endNodeFaults();
    assertClosesWithin(10, file, SYNCED_LENGTH);
  }

  @Test
  void ignoresRunningHolderBelowJournaledLength() throws Exception {
    ModelFile file = createSyncedFile(3);
    file.pipeline.get(2).shortenReplica(file.blockId, 50);

    file.recoverLease();

    assertClosesWithin(10, file, SYNCED_LENGTH);
  }

  @Test
  void ignoresLengthFromDelayedFsyncOfPreviousBlock() throws Exception {
    ModelFile file = createSyncedFile(3);
    file.journalLength(1 << 20);

    file.recoverLease();

    assertClosesWithin(4, file, SYNCED_LENGTH);
  }

  @Test
  void doesNotWaitForHolderThatReturnsWithOldDisk() throws Exception {
    ModelFile file = createSyncedFile(3);
    cluster.nodes.forEach(ModelDataNode::stopProcess);
    var oldReplica = new ModelReplica(State.FINALIZED, INITIAL_GENERATION_STAMP, JOURNALED_LENGTH);
    file.pipeline.getFirst().replicas.put(file.blockId, oldReplica);
    cluster.endNodeFaults();
    cluster.advanceSeconds(10);

    file.recoverLease();

    assertClosesWithin(60, file, SYNCED_LENGTH);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void dropsUnwrittenBlockWhoseOnlyTargetHasNoReplica(boolean isReplaced) throws Exception {
    ModelFile file = new ModelFile(cluster, "/file", 1);
    file.pipeline.getFirst().stopProcess();
    if (isReplaced) {
      file.pipeline.getFirst().replaceDisk();
    }
    restartServers();
    file.recoverLease();
    assertBlocked(file, "(absent) has not answered");

    cluster.endNodeFaults();
    if (isReplaced) {
      assertBlocked(file, "(absent) has not answered");
      forceRecovery(file);
    }

    assertClosesWithin(7, file, 0);
    assertThat(file.getLocations().hasLastBlock()).isFalse();
  }

  @Test
  void dropsUnwrittenBlockAlthoughOneOfThreeTargetsIsSilent() throws Exception {
    ModelFile file = new ModelFile(cluster, "/file", 3);
    file.pipeline.getFirst().status = Status.FROZEN;

    file.recoverLease();

    assertClosesWithin(6, file, 0);
  }

  @Test
  void keepsBytesOfClientThatJournalsNoLength() throws Exception {
    ModelFile file = new ModelFile(cluster, "/file", 3);
    file.createReplicas();
    file.syncBytes(SYNCED_LENGTH);
    cluster.nodes.forEach(ModelDataNode::stopProcess);
    file.pipeline.getFirst().replicas.clear();
    file.pipeline.getFirst().status = Status.RUNNING;

    file.recoverLease();

    assertBlocked(file, "has no replica");
    cluster.endNodeFaults();
    assertClosesWithin(10, file, SYNCED_LENGTH);
  }

  @ParameterizedTest
  @CsvSource({"2, false", "2, true", "3, false", "3, true"})
  void keepsUnjournaledBytesIfOnlyRestartedHoldersHaveNoReplica(
      int replication, boolean restartsServers) throws Exception {
    ModelFile file = new ModelFile(cluster, "/file", replication);
    file.createReplicas();
    file.syncBytes(SYNCED_LENGTH);
    cluster.nodes.forEach(ModelDataNode::stopProcess);
    for (ModelDataNode node : file.pipeline.subList(1, replication)) {
      node.replicas.clear();
      node.status = Status.RUNNING;
    }
    if (restartsServers) {
      restartServers();
    }
    file.recoverLease();
    assertBlocked(file, "has no replica");
    cluster.endNodeFaults();
    assertClosesWithin(10, file, SYNCED_LENGTH);
  }

  @ParameterizedTest
  @CsvSource({"false, false", "false, true", "true, true"})
  void distrustsFinalizedReplicaThatIsShorterThanAnother(
      boolean areOthersFinalized, boolean areOthersFrozen) throws Exception {
    ModelFile file = createSyncedFile(3);
    for (int index = areOthersFinalized ? 0 : 2; index < 3; index++) {
      file.finalizeReplica(index);
    }
    cluster.nodes.forEach(ModelDataNode::stopProcess);
    file.pipeline.get(2).shortenReplica(file.blockId, 500);
    cluster.endNodeFaults();
    cluster.advanceSeconds(10);
    if (areOthersFrozen) {
      file.pipeline.subList(0, 2).forEach(node -> node.status = Status.FROZEN);
    }
    file.recoverLease();
    cluster.advanceSeconds(20);
    cluster.failOver();
    cluster.advanceSeconds(20);
    cluster.endNodeFaults();
    assertClosesWithin(10, file, SYNCED_LENGTH);
  }

  @Test
  void closesWithMissingBlockIfEveryReplicaIsLost() throws Exception {
    ModelFile file = createSyncedFile(1);
    file.pipeline.getFirst().replaceDisk();
    cluster.endNodeFaults();
    file.recoverLease();
    assertBlocked(file, "(absent) has not answered");

    forceRecovery(file);

    assertClosesWithin(7, file, JOURNALED_LENGTH);
    assertThat(cluster.getActive().blocks.isMissing(file.blockId)).isTrue();
  }

  @Test
  void onlyOperatorAcceptsLessThanJournaledLength() throws Exception {
    ModelFile file = createSyncedFile(1);
    file.pipeline.getFirst().stopProcess();
    file.pipeline.getFirst().shortenReplica(file.blockId, 50);
    cluster.endNodeFaults();
    file.recoverLease();
    assertBlocked(file, "has 50 bytes after a restart");

    forceRecovery(file);

    assertClosesWithin(4, file, 50);
  }

  @Test
  void forcedRecoveryWithoutAnyHolderDeletesNoReplica() throws Exception {
    ModelFile file = createSyncedFile(3);
    cluster.nodes.forEach(ModelDataNode::stopProcess);
    file.recoverLease();
    assertBlocked(file, "(absent)");

    forceRecovery(file);

    assertClosesWithin(1, file, JOURNALED_LENGTH);
    cluster.endNodeFaults();
    cluster.advanceSeconds(OUTAGE_SECONDS);
    assertThat(cluster.nodes).allMatch(node -> node.replicas.containsKey(file.blockId));
  }

  @Test
  void forcedRecoveryWaitsForReportOfRunningHolder() throws Exception {
    ModelFile file = createSyncedFile(2);
    file.pipeline.forEach(ModelDataNode::stopProcess);
    ModelDataNode holder = file.pipeline.getFirst();
    holder.delaysFullReport = true;
    holder.status = Status.RUNNING;
    file.recoverLease();
    cluster.advanceSeconds(40);

    forceRecovery(file);

    assertBlocked(file, "has not reported");
    holder.delaysFullReport = false;
    assertClosesWithin(10, file, SYNCED_LENGTH);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 2})
  void listsAndForcesRecoveryRightAfterFailover(int elapsedSeconds) throws Exception {
    ModelFile file = createSyncedFile(1);
    file.pipeline.getFirst().stopProcess();
    file.recoverLease();
    assertBlocked(file, "(absent)");
    cluster.failOver();
    cluster.advanceSeconds(elapsedSeconds);

    assertThat(cluster.getActive().listBlockedRecoveries("//file/")).hasSize(1);
    forceRecovery(file);

    assertClosesWithin(12, file, JOURNALED_LENGTH);
  }

  @Test
  void forcedRecoveryLetsHolderRegisterWithNewActive() throws Exception {
    ModelFile file = createSyncedFile(1);
    file.pipeline.getFirst().status = Status.FROZEN;
    file.recoverLease();
    restartServers();

    forceRecovery(file);
    cluster.advanceSeconds(9);
    cluster.endNodeFaults();

    assertClosesWithin(10, file, SYNCED_LENGTH);
  }

  @ParameterizedTest
  @ValueSource(strings = {"/missing", "/file/child"})
  void refusesToListRecoveriesOfMissingPath(String path) throws Exception {
    createSyncedFile(1);

    assertThatThrownBy(() -> cluster.getActive().listBlockedRecoveries(path))
        .hasMessageContaining("Path does not exist: " + path);
  }

  @Test
  void forcedRecoveryWaitsForSlowHolder() throws Exception {
    ModelFile file = createSyncedFile(1);
    file.pipeline.getFirst().commandDelayMillis = 60_000;
    file.recoverLease();
    cluster.advanceSeconds(15);

    forceRecovery(file);

    assertClosesWithin(200, file, SYNCED_LENGTH);
  }

  @Test
  void forcedRecoveryGivesUpHolderThatNeverAnswers() throws Exception {
    ModelFile file = createSyncedFile(1);
    file.pipeline.getFirst().commandDelayMillis = Integer.MAX_VALUE;
    file.recoverLease();
    assertBlocked(file, "has not answered");

    forceRecovery(file);

    assertClosesWithin(310, file, JOURNALED_LENGTH);
  }

  @Test
  void writerCannotAbandonBlockWithJournaledBytes() throws Exception {
    ModelFile file = createSyncedFile(3);

    assertThatThrownBy(file::abandonBlock).hasMessageContaining("length=" + JOURNALED_LENGTH);
  }

  @Test
  void pipelineRecoveryKeepsJournaledLength() throws Exception {
    ModelFile file = createSyncedFile(3);
    file.syncBytes(0);

    file.setUpPipeline(file.pipeline);
    file.updatePipeline();

    assertThat(file.getLength()).isEqualTo(JOURNALED_LENGTH);
  }
}
