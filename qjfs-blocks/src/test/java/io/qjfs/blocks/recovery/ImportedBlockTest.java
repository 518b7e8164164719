package io.qjfs.blocks.recovery;

import static io.qjfs.store.inode.NamespaceView.INITIAL_GENERATION_STAMP;
import static org.assertj.core.api.Assertions.assertThat;

import io.qjfs.blocks.TestNode;
import io.qjfs.blocks.TestNode.StoredReplica;
import io.qjfs.blocks.TestServer;
import io.qjfs.blocks.format.GenerationStamps;
import io.qjfs.blocks.node.StoredAddresses;
import io.qjfs.blocks.node.StoredProcesses;
import io.qjfs.blocks.wire.ReplicaState;
import io.qjfs.store.inode.BlockConstruction;
import java.util.List;
import org.apache.hadoop.hdfs.protocol.proto.DatanodeProtocolProtos.DatanodeCommandProto;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A block that was open in an HDFS image. It has no targets, and its replicas a newer stamp. */
class ImportedBlockTest {
  private static final long BLOCK = (1L << 30) + 1;
  private static final long[] NO_TARGETS = {};
  private static final GenerationStamps STAMPS = GenerationStamps.forIncarnation(77);

  @AutoClose private final TestServer server = new TestServer();
  private final List<TestNode> nodes = TestNode.createNodes(2, 1);

  @BeforeEach
  void importBlock() {
    server.listener.onBlockAdded(
        BLOCK, INITIAL_GENERATION_STAMP, 0, nodes.size(), BlockConstruction.ofTargets(NO_TARGETS));
    server.manager.finishLoad(BLOCK);
    server.manager.setImport(BLOCK, true);
    server.manager.setGenerationStamps(STAMPS);
    server.becomeActive(1);
  }

  private void joinHolder(int nodeIndex, long length, ReplicaState state) {
    TestNode node = nodes.get(nodeIndex);
    node.storeReplica(new StoredReplica(BLOCK, INITIAL_GENERATION_STAMP + 5, length, state));
    server.joinNodes(List.of(node));
    server.advanceSeconds(1);
  }

  private List<DatanodeCommandProto> collectCommands(int nodeIndex) {
    nodes.forEach(node -> server.sendHeartbeat(node, false));
    assertThat(
            server
                .manager
                .findRecoveries()
                .collectDecisions(StoredAddresses.NONE, StoredProcesses.NONE))
        .isEmpty();
    return server.sendHeartbeat(nodes.get(nodeIndex), false).getCmdsList();
  }

  @Test
  void isReadFromAReplicaThatIsStillOpen() {
    joinHolder(0, 100, ReplicaState.UNFINALIZED);
    assertThat(server.findOpenBlockHolders(BLOCK, 0, NO_TARGETS)).isNull();
    assertThat(server.getLocations(BLOCK)).containsExactly("node-0");
  }

  @Test
  void isReadFromTheLongestFinalizedReplicaOnceAllHaveReported() {
    joinHolder(0, 100, ReplicaState.FINALIZED);
    assertThat(server.findOpenBlockHolders(BLOCK, 0, NO_TARGETS).nodeKeys()).isEmpty();
    joinHolder(1, 200, ReplicaState.FINALIZED);
    assertThat(server.findOpenBlockHolders(BLOCK, 0, NO_TARGETS).nodeKeys())
        .containsExactly(nodes.get(1).key);
  }

  @Test
  void isRecoveredFromTheLongestReplicaOnceAllHaveReported() {
    long recoveryId =
        STAMPS.computeNextStamp(
            STAMPS.floor(),
            new GenerationStamps.BlockState(BLOCK, INITIAL_GENERATION_STAMP, 0, 0),
            0,
            false);
    server.listener.onBlockChanged(
        BLOCK,
        INITIAL_GENERATION_STAMP,
        0,
        nodes.size(),
        new BlockConstruction(BlockConstruction.State.UNDER_RECOVERY, recoveryId, NO_TARGETS));
    joinHolder(0, 100, ReplicaState.AWAITING_RECOVERY);
    assertThat(collectCommands(0)).isEmpty();

    joinHolder(1, 200, ReplicaState.AWAITING_RECOVERY);
    assertThat(collectCommands(0)).isEmpty();
    server.advanceSeconds(1);
    server.manager.findRecoveries().collectDecisions(StoredAddresses.NONE, StoredProcesses.NONE);
    assertThat(server.sendHeartbeat(nodes.get(1), false).getCmdsList())
        .singleElement()
        .matches(DatanodeCommandProto::hasRecoveryCmd);
  }
}
