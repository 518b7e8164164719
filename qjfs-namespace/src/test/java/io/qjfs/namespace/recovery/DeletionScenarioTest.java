package io.qjfs.namespace.recovery;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.qjfs.common.ExpectedFailure;
import org.junit.jupiter.api.Test;

/** Deletion commands that a DataNode executes late. */
class DeletionScenarioTest extends ModelScenario {
  @ExpectedFailure("replicas after the copy")
  void repeatedDeletionKeepsNewerCopy() throws Exception {
    ModelFile file = createClosedFile(3);
    cluster.advanceSeconds(40);
    cluster.nodes.forEach(node -> node.commandDelayMillis = 100_000);
    file.setReplication(2);
    advanceUntilReplicaCount(file, 2);
    cluster.endNodeFaults();
    file.setReplication(3);
    advanceUntilReplicaCount(file, 3);

    for (int second = 0; second < 200; second++) {
      cluster.advanceSeconds(1);
      assertThat(countReplicas(file)).as("replicas after the copy").isEqualTo(3);
    }
  }

  /** Returns a file with a replication of 1 whose two other holders have accepted a deletion. */
  private ModelFile createFileWithPendingDeletions() throws Exception {
    ModelFile file = createClosedFile(3);
    cluster.advanceSeconds(40);
    cluster.nodes.forEach(node -> node.commandDelayMillis = 2000L * OUTAGE_SECONDS);
    file.setReplication(1);
    cluster.advanceSeconds(40);
    return file;
  }

  @Test
  void appendOmitsReplicasWithPendingDeletion() throws Exception {
    ModelFile file = createFileWithPendingDeletions();

    file.reopenFile();
    file.reopenReplicas();
    file.syncBytes(SYNCED_LENGTH);
    cluster.advanceSeconds(2 * OUTAGE_SECONDS);

    assertThat(countReplicas(file)).isEqualTo(1);
    assertThat(file.pipeline).isNotEmpty().allMatch(file::hasIntactReplica);
  }

  @Test
  void refusesAppendIfEveryLiveReplicaHasPendingDeletion() throws Exception {
    ModelFile file = createFileWithPendingDeletions();
    cluster.nodes.stream()
        .filter(node -> !node.hasQueuedDeletion())
        .forEach(ModelDataNode::stopProcess);
    cluster.advanceSeconds(OUTAGE_SECONDS);

    assertThatThrownBy(file::reopenFile).hasMessageContaining("pending deletion");
  }

  private void advanceUntilReplicaCount(ModelFile file, long expectedCount) {
    for (int second = 0; second < 200 && countReplicas(file) != expectedCount; second++) {
      cluster.advanceSeconds(1);
    }
    assertThat(countReplicas(file)).isEqualTo(expectedCount);
  }

  private long countReplicas(ModelFile file) {
    return cluster.nodes.stream().filter(node -> node.replicas.containsKey(file.blockId)).count();
  }
}
