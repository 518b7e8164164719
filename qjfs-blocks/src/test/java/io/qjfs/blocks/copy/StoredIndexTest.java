package io.qjfs.blocks.copy;

import static io.qjfs.store.inode.NamespaceView.INITIAL_GENERATION_STAMP;
import static org.assertj.core.api.Assertions.assertThat;

import io.qjfs.blocks.TestNode;
import io.qjfs.blocks.TestNode.StoredReplica;
import io.qjfs.blocks.TestServer;
import io.qjfs.blocks.format.BlockIds;
import io.qjfs.blocks.wire.ReplicaState;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import org.apache.hadoop.hdfs.protocol.proto.DatanodeProtocolProtos.BlockCommandProto;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A cold start from an index that was stored while its blocks went on moving. */
class StoredIndexTest {
  private static final long BLOCK = BlockIds.FIRST_ID;
  private static final long SINGLE_BLOCK = BLOCK + 1;
  private static final long NEW_BLOCK = BLOCK + 2;

  @AutoClose private final TestServer source = new TestServer().finishEmptyLoad();
  @AutoClose private final TestServer restarted = new TestServer();
  @AutoClose private TestCopy image;
  private final List<TestNode> nodes = TestNode.createNodes(6, 1);
  private final ByteArrayOutputStream moveBytes = new ByteArrayOutputStream();
  private ReplicaMoves moves;

  @BeforeEach
  void storeIndex() throws IOException {
    source.addCompleteBlock(BLOCK, 2);
    source.addCompleteBlock(SINGLE_BLOCK, 1);
    nodes.get(0).storeReplica(BLOCK);
    nodes.get(1).storeReplica(BLOCK);
    nodes.get(0).storeReplica(SINGLE_BLOCK);
    source.joinNodes(nodes);
    source.advanceSeconds(1);
    source.manager.updater.setRemovalListener(
        block -> moveBytes.writeBytes(ReplicaMoves.encodeMove(block)));
    image = new TestCopy(source.manager.getCopies().newExport()).writeChunks();
  }

  private void moveReplica(long blockId, int sourceIndex, int targetIndex) {
    source.sendIncrementalReport(
        nodes.get(targetIndex), nodes.get(targetIndex).storeReplica(blockId));
    StoredReplica removed = nodes.get(sourceIndex).replicas.remove(blockId);
    source.sendIncrementalReport(nodes.get(sourceIndex), removed.withState(ReplicaState.DELETED));
  }

  private void startCold() throws IOException {
    image.importStoredInto(restarted, 2, SINGLE_BLOCK);
    moves = restarted.manager.getCopies().newReplicaMoves();
    moves.addMoves(ByteBuffer.wrap(moveBytes.toByteArray()));
    restarted.advanceSeconds(1);
  }

  @Test
  void servesLocationsOfRegisteredNodesBeforeAnyReport() throws IOException {
    startCold();
    assertThat(restarted.isReadyToLocate(BLOCK)).isFalse();
    assertThat(restarted.sendHeartbeat(nodes.get(0), false).getCmdsList())
        .singleElement()
        .matches(command -> command.hasRegisterCmd());

    nodes.forEach(restarted::registerNode);
    restarted.advanceSeconds(1);
    assertThat(restarted.isReadyToLocate(BLOCK)).isTrue();
    assertThat(restarted.getLocations(BLOCK)).containsExactlyInAnyOrder("node-0", "node-1");
    assertThat(restarted.manager.hasInitialReports()).isFalse();
  }

  @Test
  void servesSingleStoredLocationOnlyAfterItsReport() throws IOException {
    startCold();
    nodes.forEach(restarted::registerNode);
    assertThat(restarted.isReadyToLocate(SINGLE_BLOCK)).isFalse();

    restarted.sendFullReport(nodes.get(0));
    assertThat(restarted.isReadyToLocate(SINGLE_BLOCK)).isTrue();
    assertThat(restarted.getLocations(SINGLE_BLOCK)).containsExactly("node-0");
  }

  @Test
  void followsEveryReplicaThatHasMoved() throws IOException {
    moveReplica(BLOCK, 0, 2);
    moveReplica(BLOCK, 1, 3);
    moveReplica(BLOCK, 2, 4);
    startCold();
    nodes.forEach(restarted::registerNode);

    assertThat(restarted.getLocations(BLOCK)).containsExactlyInAnyOrder("node-3", "node-4");
    assertThat(
            restarted.manager.hasFinalizedReplica(
                BLOCK, INITIAL_GENERATION_STAMP, TestNode.BLOCK_LENGTH))
        .isFalse();
  }

  @Test
  void followsMovesOfNewerBlockOnceTheReplayHasCompletedIt() throws IOException {
    source.addOpenBlock(NEW_BLOCK, nodes.subList(0, 2));
    nodes
        .subList(0, 2)
        .forEach(node -> source.sendIncrementalReport(node, node.storeReplica(NEW_BLOCK)));
    source.completeBlock(NEW_BLOCK, 2);
    moveReplica(NEW_BLOCK, 0, 2);
    moveReplica(NEW_BLOCK, 1, 3);
    startCold();
    nodes.forEach(restarted::registerNode);

    restarted.addOpenBlock(NEW_BLOCK, nodes.subList(0, 2));
    restarted.advanceSeconds(1);
    moves.applyPendingMoves();
    assertThat(restarted.getLocations(NEW_BLOCK)).containsExactlyInAnyOrder("node-0", "node-1");
    restarted.completeBlock(NEW_BLOCK, 2);
    restarted.advanceSeconds(1);
    moves.applyPendingMoves();
    assertThat(restarted.getLocations(NEW_BLOCK)).containsExactlyInAnyOrder("node-2", "node-3");
  }

  @Test
  void reportsReplaceStoredLocationsBeforeAnyDeletion() throws IOException {
    startCold();
    // While the server was down, so that no move is logged.
    nodes.get(1).replicas.remove(BLOCK);
    nodes.get(2).storeReplica(BLOCK);
    restarted.becomeActive(1);
    nodes.forEach(restarted::registerNode);
    List<TestNode> holders = List.of(nodes.get(0), nodes.get(2));
    holders.forEach(restarted::sendFullReport);
    for (int second = 0; second < 200; second++) {
      restarted.advanceSeconds(1);
      restarted.sendHeartbeat(nodes.get(1), false);
      holders.forEach(
          node ->
              assertThat(restarted.sendHeartbeat(node, false).getCmdsList())
                  .noneMatch(
                      command ->
                          command.hasBlkCmd()
                              && command.getBlkCmd().getAction()
                                  == BlockCommandProto.Action.INVALIDATE));
    }
    assertThat(restarted.getLocations(BLOCK))
        .containsExactlyInAnyOrder("node-0", "node-1", "node-2");

    restarted.registerNode(nodes.get(1));
    restarted.sendFullReport(nodes.get(1));
    assertThat(restarted.getLocations(BLOCK)).containsExactlyInAnyOrder("node-0", "node-2");
  }
}
