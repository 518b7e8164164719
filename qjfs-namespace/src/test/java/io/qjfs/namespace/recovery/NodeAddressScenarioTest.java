package io.qjfs.namespace.recovery;

import static org.assertj.core.api.Assertions.assertThat;

import io.qjfs.blocks.BlockManager;
import io.qjfs.blocks.node.NodeRoster;
import io.qjfs.namespace.recovery.ModelDataNode.Status;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** DataNodes that start at the address of another. */
class NodeAddressScenarioTest extends ModelScenario {
  /** Stops {@code holder}, and starts another node at its address. */
  private void exchangeAddresses(ModelDataNode holder) {
    ModelDataNode other =
        cluster.nodes.stream().filter(node -> !node.equals(holder)).findFirst().orElseThrow();
    holder.stopProcess();
    other.stopProcess();
    String hostName = holder.hostName;
    holder.hostName = other.hostName;
    other.hostName = hostName;
    other.status = Status.RUNNING;
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void movedNodeDoesNotReplaceAbsentHolder(int serverRestartCount) throws Exception {
    ModelFile file = createSyncedFile(1);
    cluster.advanceSeconds(2);
    exchangeAddresses(file.pipeline.getFirst());
    for (int count = 0; count < serverRestartCount; count++) {
      restartServers();
      cluster.advanceSeconds(10);
    }
    cluster.advanceSeconds(40);

    assertThat(file.readLength()).isEqualTo(ModelFile.READ_FAILURE);
    file.recoverLease();
    assertBlocked(file, "(absent) has not answered");
    cluster.endNodeFaults();
    assertClosesWithin(10, file, SYNCED_LENGTH);
  }

  @Test
  void movedNodeWithoutJournaledAddressDoesNotReplaceHolder() throws Exception {
    cluster.nodes.getFirst().stopProcess();
    cluster.advanceSeconds(OUTAGE_SECONDS);
    ModelFile file = createSyncedFile(1);
    exchangeAddresses(file.pipeline.getFirst());

    file.recoverLease();

    assertBlocked(file, "(absent) has not answered");
  }

  @Test
  void unknownNodeDoesNotReplaceAbsentHolder() throws Exception {
    ModelFile file = createSyncedFile(1);
    cluster.nodes.stream()
        .filter(node -> !file.pipeline.contains(node))
        .forEach(ModelDataNode::replaceDisk);
    exchangeAddresses(file.pipeline.getFirst());
    file.recoverLease();
    cluster.advanceSeconds(20);

    cluster.endNodeFaults();
    cluster.advanceSeconds(20);

    assertThat(file.getLength()).as("length after the holder's return").isEqualTo(SYNCED_LENGTH);
  }

  @Test
  void nodeWithNewDiskIsListedOnce() {
    cluster.nodes.getFirst().replaceDisk();
    cluster.endNodeFaults();
    cluster.advanceSeconds(4);
    assertDeadNodeCount(0);

    cluster.nodes.getFirst().stopProcess();
    cluster.advanceSeconds(OUTAGE_SECONDS);
    assertDeadNodeCount(1);
  }

  @Test
  void nodeWhoseAddressWasTakenIsListedAsDead() {
    exchangeAddresses(cluster.nodes.getFirst());
    cluster.advanceSeconds(4);

    assertDeadNodeCount(1);
  }

  @Test
  void restartedServersListDeadNode() {
    // The model's servers do not journal the roster.
    var update =
        cluster.getActive().blocks.getNodeAdministration().collectUpdate(cluster.nodes.size());
    cluster.nodes.getFirst().stopProcess();
    restartServers();
    cluster
        .getActive()
        .blocks
        .getNodeAdministration()
        .setRoster(new NodeRoster(1, Map.of(), update.storedNodes()));
    cluster.advanceSeconds(OUTAGE_SECONDS);

    assertDeadNodeCount(1);
  }

  private void assertDeadNodeCount(int expectedCount) {
    BlockManager blocks = cluster.getActive().blocks;
    assertThat(blocks.getNodeReports(false)).as("dead nodes").hasSize(expectedCount);
    assertThat(blocks.getStatistics().deadNodeCount()).isEqualTo(expectedCount);
  }
}
