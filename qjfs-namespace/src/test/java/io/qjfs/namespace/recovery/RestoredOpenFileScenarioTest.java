package io.qjfs.namespace.recovery;

import static org.assertj.core.api.Assertions.assertThat;

import io.qjfs.namespace.recovery.ModelDataNode.Status;
import io.qjfs.namespace.recovery.ModelReplica.State;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Files that were open in the state to which the namespace returns, and were closed later. */
class RestoredOpenFileScenarioTest extends ModelScenario {
  private int editCount;

  private ModelFile createFileThatClosesAfterBackup() throws Exception {
    var file = new ModelFile(cluster, "/file", 1);
    file.createReplicas();
    file.syncBytes(JOURNALED_LENGTH);
    file.journalLength(JOURNALED_LENGTH);
    file.syncBytes(SYNCED_LENGTH);
    editCount = cluster.getEditCount();
    file.closeFile();
    return file;
  }

  @Test
  void recoveryKeepsSyncedBytesOfMovedReplica() throws Exception {
    ModelFile file = createFileThatClosesAfterBackup();
    file.moveReplicas(file.pipeline);
    cluster.rollBack(editCount);

    file.recoverLease();

    assertClosesWithin(15, file, SYNCED_LENGTH);
    assertThat(file.getLocations().getLastBlock().getLocsCount()).isOne();
  }

  @Test
  void recoveryWaitsForMovedReplicaThatIsNotReported() throws Exception {
    ModelFile file = createFileThatClosesAfterBackup();
    ModelDataNode holder = file.moveReplicas(file.pipeline).getFirst();
    cluster.beginRollback(editCount);
    holder.status = Status.STOPPED;

    file.recoverLease();

    assertBlocked(file, "may have moved before a rollback");
    cluster.endNodeFaults();
    assertClosesWithin(15, file, SYNCED_LENGTH);
  }

  @Test
  void operatorClosesFileWhoseReplicasWereDeleted() throws Exception {
    ModelFile file = createFileThatClosesAfterBackup();
    file.pipeline.getFirst().replicas.clear();
    cluster.rollBack(editCount);
    file.recoverLease();
    assertBlocked(file, "may have moved before a rollback");

    forceRecovery(file);

    assertClosesWithin(7, file, JOURNALED_LENGTH);
  }

  /** Releases up to 0.2.0 left such a replica with the stamp of the recovery. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void recoveryPrefersPipelineToReplicaThatMissedARecovery(boolean isClosed) throws Exception {
    ModelFile file = createSyncedFile(1);
    file.recoverLease();
    assertClosesWithin(7, file, SYNCED_LENGTH);
    file.reopenFile();
    file.reopenReplicas();
    file.syncBytes(SYNCED_LENGTH + 1);
    editCount = cluster.getEditCount();
    if (isClosed) {
      file.closeFile();
    }
    var lateReplica =
        new ModelReplica(State.FINALIZED, file.getReplica(0).generationStamp, SYNCED_LENGTH + 2);
    cluster.nodes.forEach(node -> node.replicas.putIfAbsent(file.blockId, lateReplica));
    cluster.beginRollback(editCount);
    file.pipeline.getFirst().status = Status.STOPPED;
    file.recoverLease();
    cluster.advanceSeconds(10);

    cluster.endNodeFaults();

    assertClosesWithin(15, file, SYNCED_LENGTH + 1);
  }
}
