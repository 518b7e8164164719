package io.qjfs.namespace.recovery;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.qjfs.namespace.recovery.ModelDataNode.Status;
import io.qjfs.namespace.recovery.ModelReplica.State;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Reads and recoveries of open blocks whose holders or servers have restarted. */
class RestartedHolderScenarioTest extends ModelScenario {
  @Test
  void doesNotTruncateToFinalizedReplicaThatIsShorterThanReported() throws Exception {
    ModelFile file = createSyncedFile(3);
    file.finalizeReplica(2);
    cluster.runStep();
    file.pipeline.get(2).shortenReplica(file.blockId, 500);
    file.recoverLease();
    assertClosesWithin(10, file, SYNCED_LENGTH);
  }

  /** What happens to the servers between the faults of the nodes and the recovery. */
  private enum ServerEvent {
    NONE,
    FAILOVER,
    RESTART
  }

  private void injectEvent(ServerEvent event) {
    switch (event) {
      case NONE -> {}
      case FAILOVER -> cluster.failOver();
      case RESTART -> restartServers();
    }
    cluster.advanceSeconds(10);
  }

  @ParameterizedTest
  @EnumSource
  void distrustsFinalizedReplicaOfRestartedNode(ServerEvent event) throws Exception {
    ModelFile appended = createSyncedFile(3);
    ModelFile created = new ModelFile(cluster, "/created", 3);
    created.createReplicas();
    created.syncBytes(SYNCED_LENGTH);
    ModelDataNode node = cluster.nodes.getFirst();
    List<ModelFile> files = List.of(appended, created);
    files.forEach(file -> file.finalizeReplica(file.pipeline.indexOf(node)));
    cluster.nodes.forEach(ModelDataNode::stopProcess);
    files.forEach(file -> node.shortenReplica(file.blockId, JOURNALED_LENGTH));
    node.status = Status.RUNNING;
    cluster.advanceSeconds(4);
    injectEvent(event);
    for (ModelFile file : files) {
      file.recoverLease();
      assertBlocked(file, "has 100 bytes");
      assertThat(file.readLength()).isEqualTo(ModelFile.READ_FAILURE);
    }

    cluster.endNodeFaults();
    for (ModelFile file : files) {
      assertClosesWithin(10, file, SYNCED_LENGTH);
    }
  }

  @Test
  void readerNeverUsesShortenedFinalizedReplica() throws Exception {
    ModelFile file = createSyncedFile(3);
    file.finalizeReplica(2);
    file.pipeline.get(2).stopProcess();
    file.pipeline.get(2).shortenReplica(file.blockId, 500);
    cluster.endNodeFaults();
    cluster.advanceSeconds(4);
    List<ModelDataNode> others = file.pipeline.subList(0, 2);
    others.forEach(node -> node.status = Status.FROZEN);
    assertThat(file.readLength()).isEqualTo(ModelFile.READ_FAILURE);

    cluster.endNodeFaults();
    file.finalizeReplica(1);
    cluster.runStep();
    assertThat(file.readLength()).isEqualTo(SYNCED_LENGTH);
    others.forEach(node -> node.status = Status.FROZEN);
    assertThat(file.readLength()).isEqualTo(ModelFile.READ_FAILURE);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void readerNeverUsesReplicaBelowJournaledLength(boolean isAppend) throws Exception {
    ModelFile file = createSyncedFile(3);
    if (isAppend) {
      file.closeFile();
      file.reopenFile();
    } else {
      file.journalLength(SYNCED_LENGTH);
      IntStream.range(0, 3).forEach(file::finalizeReplica);
    }
    cluster.nodes.forEach(ModelDataNode::stopProcess);
    file.pipeline.getFirst().shortenReplica(file.blockId, 500);
    file.pipeline.getFirst().status = Status.RUNNING;
    injectEvent(ServerEvent.RESTART);
    assertThat(file.readLength()).isEqualTo(ModelFile.READ_FAILURE);

    file.pipeline.subList(1, 3).forEach(node -> node.status = Status.RUNNING);
    cluster.advanceSeconds(30);
    for (int count = 0; count < 20; count++) {
      assertThat(file.readLength()).isEqualTo(SYNCED_LENGTH);
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void readerAvoidsNodeBetweenRegistrationAndReport(boolean areOthersRunning) throws Exception {
    ModelFile file = createSyncedFile(3);
    file.finalizeReplica(0);
    cluster.runStep();
    ModelDataNode node = file.pipeline.getFirst();
    file.pipeline.subList(0, areOthersRunning ? 1 : 3).forEach(ModelDataNode::stopProcess);
    node.shortenReplica(file.blockId, 500);
    node.delaysFullReport = true;
    node.status = Status.RUNNING;
    cluster.advanceSeconds(4);
    for (int count = 0; count < 20; count++) {
      assertThat(file.readLength())
          .isEqualTo(areOthersRunning ? SYNCED_LENGTH : ModelFile.READ_FAILURE);
    }
  }

  @Test
  void readerIsRetriedUntilHoldersHaveReportedToRestartedServer() throws Exception {
    ModelFile file = createSyncedFile(3);
    cluster.nodes.forEach(node -> node.delaysFullReport = true);
    cluster.restartStandby();
    cluster.failOver();
    cluster.advanceSeconds(4);
    // A stock client that gets no location fails without asking again.
    assertThatThrownBy(file::getLocations).hasMessageContaining("not known yet");

    cluster.nodes.forEach(node -> node.delaysFullReport = false);
    cluster.advanceSeconds(4);
    assertThat(file.readLength()).isEqualTo(SYNCED_LENGTH);
  }

  @Test
  void distrustsRecoveredReplicaOfRestartedNode() throws Exception {
    ModelFile file = createSyncedFile(2);
    ModelDataNode node = file.pipeline.getFirst();
    file.pipeline.getLast().stopProcess();
    node.losesRecoveryResults = true;
    file.recoverLease();
    while (file.getReplica(0).state != State.FINALIZED) {
      cluster.runStep();
    }
    node.stopProcess();
    node.shortenReplica(file.blockId, 500);
    node.losesRecoveryResults = false;
    node.status = Status.RUNNING;
    assertBlocked(file, "has 500 bytes");

    cluster.endNodeFaults();
    assertClosesWithin(10, file, SYNCED_LENGTH);
  }

  @ParameterizedTest
  @EnumSource(names = {"NONE", "FAILOVER"})
  void trustsReplicaThatItsRunningNodeHasFinalized(ServerEvent event) throws Exception {
    ModelFile file = createSyncedFile(3);
    file.finalizeReplica(2);
    file.pipeline.subList(0, 2).forEach(ModelDataNode::stopProcess);
    injectEvent(event);
    file.recoverLease();
    assertClosesWithin(4, file, SYNCED_LENGTH);
  }

  @Test
  void truncationNeedsOnlyOneRestartedHolder() throws Exception {
    ModelFile file = createSyncedFile(3);
    file.closeFile();
    file.truncateFile(50);
    cluster.nodes.forEach(ModelDataNode::stopProcess);
    file.pipeline.getFirst().status = Status.RUNNING;
    injectEvent(ServerEvent.RESTART);
    assertClosesWithin(0, file, file.syncedLength);
  }

  @Test
  void keepsBytesOfClientThatAppendsWithoutNewStamp() throws Exception {
    ModelFile file = createSyncedFile(3);
    file.closeFile();
    file.reopenFile();
    file.pipeline.forEach(node -> node.replicas.get(file.blockId).state = State.BEING_WRITTEN);
    file.syncBytes(2 * SYNCED_LENGTH);
    file.journalLength(2 * SYNCED_LENGTH);
    file.syncBytes(3 * SYNCED_LENGTH);
    file.finalizeReplica(2);
    cluster.nodes.forEach(ModelDataNode::stopProcess);
    file.pipeline.get(2).shortenReplica(file.blockId, 2 * SYNCED_LENGTH);
    file.pipeline.get(2).status = Status.RUNNING;
    file.recoverLease();
    assertBlocked(file, "has 1800 bytes");

    cluster.endNodeFaults();
    assertClosesWithin(10, file, 3 * SYNCED_LENGTH);
  }
}
