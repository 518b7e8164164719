package io.qjfs.server.pipeline;

import static org.assertj.core.api.Assertions.assertThat;

import io.qjfs.blocks.format.BlockIds;
import io.qjfs.common.Epochs;
import io.qjfs.store.NamespaceStore;
import io.qjfs.store.edit.EditBuilder;
import io.qjfs.store.inode.NamespaceView;
import io.qjfs.store.inode.RecordType;
import java.nio.ByteBuffer;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

class IdFloorsTest {
  private static final long INCARNATION = 70_000;
  private static final long EPOCH = Epochs.getFirstEpoch(INCARNATION);
  private static final long LATER_BLOCK_ID = BlockIds.composeId(90_000, 5);

  @AutoClose private final PipelineFixture server = new PipelineFixture();

  private void confirmEpoch(long epoch) {
    server.runTasks();
    server.pipeline.onConfirm(epoch, server.lastSequence);
    server.runTasks();
  }

  @Test
  void formattedClusterKeepsItsCounters() {
    server.becomeActive(1);
    server.pipeline.checkReportedIds(1, LATER_BLOCK_ID, 0);
    confirmEpoch(1);
    assertThat(server.appendedBatches).isEmpty();
    assertThat(server.endedEpoch).isZero();
  }

  @Test
  void everyActiveRaisesTheCountersUntilOneCommitsThat() {
    server.becomeActive(EPOCH + 1);
    server.pipeline.onStepDown(EPOCH + 1, 1, 1);
    server.becomeActive(EPOCH + 2);
    server.commitAppendedBatches();
    server.pipeline.onStepDown(EPOCH + 2, 3, 3);
    server.becomeActive(EPOCH + 3);
    server.runTimers();

    NamespaceView view = server.state.getStore().getLatestView();
    assertThat(view.getLastBlockId()).isEqualTo(BlockIds.composeId(INCARNATION, 0));
    assertThat(view.getLastGenerationStamp()).isEqualTo(INCARNATION << 34);
    assertThat(view.getLastInodeId()).isEqualTo(EPOCH);
    assertThat(server.appendedBatches).hasSize(2);
    assertThat(server.usedIncarnation).isEqualTo(INCARNATION);
  }

  @Test
  void keepsTheStampFloorOfARollbackByAnEarlierRelease() {
    var floors = new IdFloors(INCARNATION);
    NamespaceView view = server.state.getStore().getLatestView();
    assertThat(floors.createStamps(view).floor()).isEqualTo(INCARNATION << 34);

    EditBuilder edit = new EditBuilder().reset(view);
    edit.raiseCounters(EPOCH, BlockIds.composeId(INCARNATION, 0), EPOCH);
    server.state.getStore().apply(edit.getPrimitives());

    assertThat(floors.createStamps(server.state.getStore().getLatestView()).floor())
        .isEqualTo(EPOCH);
  }

  @Test
  void rollbackRevokesTheDelegationTokens() {
    NamespaceStore store = server.state.getStore();
    EditBuilder edit = new EditBuilder().reset(store.getLatestView());
    edit.putRecord(RecordType.DELEGATION_TOKEN, ByteBuffer.allocate(12).putLong(7).array(), new byte[1]);
    store.apply(edit.getPrimitives());

    NamespaceView view = store.getLatestView();
    new IdFloors(INCARNATION)
        .plan(server.methods.newContext().reset(view, false), 0, edit.reset(view));
    store.apply(edit.getPrimitives());

    assertThat(store.getLatestView().getRecord(RecordType.TOKEN_REVOCATION, new byte[1]))
        .isEqualTo(ByteBuffer.allocate(Long.BYTES).putLong(8).array());
  }

  @Test
  void unknownBlockIdEndsTheIncarnationOnceTheEpochIsConfirmed() {
    server.becomeActive(EPOCH);
    server.pipeline.checkReportedIds(EPOCH, BlockIds.composeId(INCARNATION, 0), EPOCH);
    confirmEpoch(EPOCH);
    server.pipeline.checkReportedIds(EPOCH, LATER_BLOCK_ID, 0);
    server.runTasks();
    assertThat(server.endedEpoch).isZero();
    confirmEpoch(EPOCH);
    assertThat(server.endedEpoch).isEqualTo(EPOCH);
    assertThat(server.usedIncarnation).isEqualTo(90_000);
  }

  @Test
  void unknownGenerationStampEndsTheIncarnation() {
    server.becomeActive(EPOCH);
    server.pipeline.checkReportedIds(EPOCH, 0, (80_000L << 34) + 1);
    confirmEpoch(EPOCH);
    assertThat(server.endedEpoch).isEqualTo(EPOCH);
    assertThat(server.usedIncarnation).isEqualTo(80_000);
  }

  @Test
  void deposedActiveIgnoresTheIdsOfItsSuccessor() {
    server.becomeActive(EPOCH);
    server.pipeline.checkReportedIds(EPOCH, BlockIds.composeId(INCARNATION, 1), 0);
    server.runTasks();
    server.pipeline.onStepDown(EPOCH, 1, 2);
    server.runTasks();
    assertThat(server.endedEpoch).isZero();
  }
}
