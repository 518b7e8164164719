package io.qjfs.blocks.report;

import static org.assertj.core.api.Assertions.assertThat;

import io.qjfs.blocks.TestNode;
import io.qjfs.blocks.TestNode.StoredReplica;
import io.qjfs.blocks.TestServer;
import io.qjfs.blocks.format.BlockIds;
import io.qjfs.blocks.format.GenerationStamps;
import io.qjfs.blocks.wire.ReplicaState;
import io.qjfs.common.Epochs;
import io.qjfs.common.FeatureLevel;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** What a server and its storage nodes exchange after a rollback. */
class RollbackReportTest {
  @AutoClose private final TestServer server = new TestServer().finishEmptyLoad();
  private final TestNode node = new TestNode(1, 0);

  /** Each call of the test has its own connection. */
  @Test
  void heartbeatTxidIncreasesWithEachConnectionAndStaysBelowThatOfTheNextEpoch() {
    server.joinNodes(List.of(node));
    List<Long> txids = new ArrayList<>();
    long first = Epochs.getFirstEpoch(Epochs.MIN_STRIDE);
    long last = Epochs.getFirstEpoch(Epochs.MAX_INCARNATION) + Epochs.RESTORED;
    long lastTxid = 0;
    for (long epoch : List.of(1L, Epochs.RESTORED, first, first + 1, first + 2, last)) {
      server.manager.setFeatureLevel(epoch > first ? FeatureLevel.LATEST : FeatureLevel.BASE);
      server.becomeActive(epoch);
      txids.clear();
      for (int i = 0; i < 2000; i++) {
        txids.add(server.sendHeartbeat(node, false).getHaStatus().getTxid());
      }
      assertThat(txids).isSorted();
      assertThat(txids.getFirst()).isGreaterThan(lastTxid);
      // A server of release 0.3.0 leaves no room between two epochs after a rollback.
      assertThat(txids.stream().distinct().count())
          .isEqualTo(epoch < first ? 2000 : epoch == first ? 1 : 1000);
      lastTxid = txids.getLast();
    }
  }

  @Test
  void heartbeatTxidIncreasesWithTheEpochAcrossIncarnations() {
    server.joinNodes(List.of(node));
    List<Long> txids = new ArrayList<>();
    long first = Epochs.getFirstEpoch(Epochs.MIN_STRIDE);
    for (long epoch :
        List.of(
            1L, Epochs.RESTORED, first, first + 1, Epochs.getFirstEpoch(Epochs.MAX_INCARNATION))) {
      server.becomeActive(epoch);
      txids.add(server.sendHeartbeat(node, false).getHaStatus().getTxid());
    }
    assertThat(txids).isSorted().doesNotHaveDuplicates();
  }

  @Test
  void firstBlockOfAnIncarnationNeedsTheReportsOfHalfOfTheNodes() {
    long floor = BlockIds.composeId(Epochs.MIN_STRIDE, 0);
    server.manager.setGenerationStamps(GenerationStamps.forIncarnation(Epochs.MIN_STRIDE));
    List<TestNode> nodes = TestNode.createNodes(4, 1);
    nodes.forEach(server::registerNode);
    server.sendFullReport(nodes.get(0));
    assertThat(server.manager.areNextIdsUnused(floor)).isFalse();
    assertThat(server.manager.areNextIdsUnused(floor + 1)).isTrue();
    server.sendFullReport(nodes.get(1));
    assertThat(server.manager.areNextIdsUnused(floor)).isTrue();
    nodes.get(2).storeReplica(floor + 1);
    server.sendFullReport(nodes.get(2));
    assertThat(server.manager.areNextIdsUnused(floor)).isFalse();
  }

  @Test
  void recordsUnknownIdsUnlessTheyWouldExhaustTheIncarnations() {
    long blockId = BlockIds.composeId(3_000_000, 7);
    long stamp = Epochs.getFirstEpoch(3_000_000);
    server.addCompleteBlock(BlockIds.FIRST_ID, 1);
    node.storeReplica(new StoredReplica(BlockIds.FIRST_ID, stamp, 1, ReplicaState.FINALIZED));
    node.storeReplica(
        new StoredReplica(BlockIds.FIRST_ID + 1, Long.MAX_VALUE, 1, ReplicaState.FINALIZED));
    node.storeReplica(blockId);
    node.storeReplica(Long.MAX_VALUE - 1);
    server.joinNodes(List.of(node));
    assertThat(server.manager.getReportedIds().getBlockId()).isEqualTo(blockId);
    assertThat(server.manager.getReportedIds().getGenerationStamp()).isEqualTo(stamp);
  }
}
