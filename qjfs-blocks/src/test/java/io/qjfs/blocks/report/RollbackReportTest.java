package io.qjfs.blocks.report;

import static org.assertj.core.api.Assertions.assertThat;

import io.qjfs.blocks.TestNode;
import io.qjfs.blocks.TestNode.StoredReplica;
import io.qjfs.blocks.TestServer;
import io.qjfs.blocks.format.BlockIds;
import io.qjfs.blocks.wire.ReplicaState;
import io.qjfs.common.Epochs;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** What a server and its storage nodes exchange after a rollback. */
class RollbackReportTest {
  @AutoClose private final TestServer server = new TestServer().finishEmptyLoad();
  private final TestNode node = new TestNode(1, 0);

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
