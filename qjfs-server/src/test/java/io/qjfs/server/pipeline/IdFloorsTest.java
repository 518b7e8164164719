package io.qjfs.server.pipeline;

import static org.assertj.core.api.Assertions.assertThat;

import io.qjfs.blocks.format.BlockIds;
import io.qjfs.common.Epochs;
import io.qjfs.namespace.storage.HdfsImport;
import io.qjfs.store.NamespaceStore;
import io.qjfs.store.chunk.StoredRecord;
import io.qjfs.store.edit.EditBuilder;
import io.qjfs.store.inode.NamespaceView;
import io.qjfs.store.inode.RecordType;
import java.nio.ByteBuffer;
import java.util.function.Consumer;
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
    addToken();

    applyFloors(INCARNATION);

    assertThat(readRevocation()).isEqualTo(ByteBuffer.allocate(Long.BYTES).putLong(8).array());
  }

  @Test
  void importKeepsTheDelegationTokensUntilTheFirstRollback() {
    addToken();
    StoredRecord record = new HdfsImport(1L << 30, true).toRecord();
    applyEdit(edit -> edit.putRecord(record.recordType(), record.key(), record.value()));
    applyEdit(edit -> edit.raiseCounters(400_000_000, 1L << 30, 5000));

    applyFloors(INCARNATION);
    assertThat(readRevocation()).isNull();

    applyFloors(2 * INCARNATION);
    assertThat(readRevocation()).isNotNull();
  }

  private void addToken() {
    byte[] key = ByteBuffer.allocate(12).putLong(7).array();
    applyEdit(edit -> edit.putRecord(RecordType.DELEGATION_TOKEN, key, new byte[1]));
  }

  private void applyFloors(long incarnation) {
    var context = server.methods.newContext().reset(server.state.getStore().getLatestView(), false);
    applyEdit(edit -> new IdFloors(incarnation).plan(context, 0, edit));
  }

  private void applyEdit(Consumer<EditBuilder> change) {
    NamespaceStore store = server.state.getStore();
    EditBuilder edit = new EditBuilder().reset(store.getLatestView());
    change.accept(edit);
    store.apply(edit.getPrimitives());
  }

  private byte[] readRevocation() {
    return server
        .state
        .getStore()
        .getLatestView()
        .getRecord(RecordType.TOKEN_REVOCATION, new byte[1]);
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
