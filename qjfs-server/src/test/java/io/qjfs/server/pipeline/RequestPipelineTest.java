package io.qjfs.server.pipeline;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.qjfs.journal.protocol.Batch;
import io.qjfs.namespace.call.CallContext;
import io.qjfs.namespace.call.Change;
import io.qjfs.namespace.call.ChangeMethod;
import io.qjfs.namespace.request.ChangeDescription;
import io.qjfs.protocol.FakeCall;
import io.qjfs.protocol.auth.Caller;
import io.qjfs.protocol.wire.ErrorType;
import io.qjfs.protocol.wire.Protocols;
import io.qjfs.server.dispatch.ServerRole;
import io.qjfs.server.state.BatchWriter;
import io.qjfs.server.state.StateVersion;
import io.qjfs.store.NamespaceStore;
import io.qjfs.store.edit.EditBuilder;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;
import org.apache.hadoop.hdfs.protocol.proto.AclProtos.FsPermissionProto;
import org.apache.hadoop.hdfs.protocol.proto.ClientNamenodeProtocolProtos.DeleteRequestProto;
import org.apache.hadoop.hdfs.protocol.proto.ClientNamenodeProtocolProtos.DeleteResponseProto;
import org.apache.hadoop.hdfs.protocol.proto.ClientNamenodeProtocolProtos.GetFileInfoRequestProto;
import org.apache.hadoop.hdfs.protocol.proto.ClientNamenodeProtocolProtos.GetFileInfoResponseProto;
import org.apache.hadoop.hdfs.protocol.proto.ClientNamenodeProtocolProtos.MkdirsRequestProto;
import org.apache.hadoop.hdfs.protocol.proto.ClientNamenodeProtocolProtos.RenameRequestProto;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RequestPipelineTest {
  @AutoClose private final PipelineFixture active = new PipelineFixture();
  @AutoClose private final PipelineFixture standby = new PipelineFixture();

  /** A defective method whose edit the store rejects. */
  private record InvalidChange() implements Change {
    @Override
    public byte[] plan(CallContext context, long timeMillis, EditBuilder edit) {
      edit.closeFile(999_999, timeMillis);
      return new byte[0];
    }

    @Override
    public ChangeDescription getDescription() {
      return new ChangeDescription("invalid");
    }
  }

  @BeforeEach
  void promoteFirstServer() {
    active.becomeActive(1);
  }

  @Test
  void changeIsNeitherAnsweredNorVisibleBeforeItsCommit() throws IOException {
    FakeCall mkdirs = active.sendCall(createMkdirs(1, "/a"));
    assertThat(pathExists(active, "/a")).isFalse();
    assertThat(mkdirs.isAnswered()).isFalse();
    active.commitAppendedBatches();
    assertThat(mkdirs.reply).isNotNull();
    assertThat(pathExists(active, "/a")).isTrue();
  }

  @Test
  void readWaitsForARoundSentAfterItArrived() {
    FakeCall firstRead = active.sendCall(createGetFileInfo("/"));
    long firstSequence = active.lastSequence;
    FakeCall secondRead = active.sendCall(setRetryCount(createGetFileInfo("/"), 0));
    assertThat(firstRead.isAnswered()).isFalse();
    active.pipeline.onConfirm(1, firstSequence);
    active.pipeline.onStepDown(1, 1, 1);
    active.runTasks();
    assertThat(firstRead.reply).isNotEmpty();
    assertThat(secondRead.error.hasType(ErrorType.STANDBY)).isTrue();
  }

  @Test
  void stepDownClosesTheConnectionOfASentEditAndRejectsAnUnsentOne() throws IOException {
    FakeCall sent = active.sendCall(createMkdirs(1, "/sent"));
    FakeCall unsent = active.sendCall(setRetryCount(createMkdirs(2, "/unsent"), 0));
    active.pipeline.onStepDown(1, 1, 2);
    active.runTasks();
    assertThat(sent.isOpen()).isFalse();
    assertThat(sent.isAnswered()).isFalse();
    assertThat(active.observedCalls).containsExactly(sent);
    assertThat(unsent.error.hasType(ErrorType.STANDBY)).isTrue();

    active.becomeActive(2);
    assertThat(pathExists(active, "/sent")).isFalse();
    active.sendCall(createMkdirs(1, "/sent"));
    active.commitAppendedBatches();
    assertThat(pathExists(active, "/sent")).isTrue();
  }

  @Test
  void retryOnTheNextActiveGetsTheOriginalOutcomeEvenOfANoOp() throws IOException {
    active.sendCall(createDelete(1, "/a"));
    active.sendCall(createMkdirs(2, "/a"));
    standby.replayBatches(active);
    standby.becomeActive(2);
    FakeCall retry = standby.sendCall(createDelete(1, "/a"));
    assertThat(retry.isAnswered()).isFalse();
    standby.pipeline.onConfirm(2, standby.lastSequence);
    standby.runTasks();
    assertThat(DeleteResponseProto.parseFrom(retry.reply).getResult()).isFalse();
    assertThat(pathExists(standby, "/a")).isTrue();
  }

  @Test
  void retryWaitsForItsOriginalAndNeedsNoCommitOfItsOwn() {
    active.sendCall(createMkdirs(1, "/a"));
    FakeCall retry = active.sendCall(createMkdirs(1, "/a"));
    active.pipeline.onConfirm(1, active.lastSequence);
    active.runTasks();
    assertThat(retry.isAnswered()).isFalse();
    active.commitAppendedBatches();
    active.pipeline.onConfirm(1, active.lastSequence);
    active.runTasks();
    assertThat(retry.reply).isNotNull();
    assertThat(active.appendedBatches).hasSize(1);
  }

  @Test
  void editsOfALaterEpochDoNotJoinAGroupThatPrecedesThePromotion() {
    standby.pipeline.onEdits(List.of(Batch.encode(1, 1, 1, ByteBuffer.allocate(0))));
    standby.pipeline.onActive(1, 1);
    standby.pipeline.onStepDown(1, 1, 1);
    standby.pipeline.onEdits(List.of(Batch.encode(2, 2, 1, ByteBuffer.allocate(0))));
    standby.runTasks();

    assertThat(standby.state.getCommittedVersion().txid()).isEqualTo(2);
  }

  @Test
  void longBacklogReplaysOnSeveralThreadsToTheSameState() {
    for (int callId = 1; callId <= 3000; callId++) {
      active.sendCall(createMkdirs(callId, "/a" + callId));
      active.commitAppendedBatches();
    }
    standby.replayBatches(active);

    assertThat(standby.state.getCommittedVersion()).isEqualTo(active.state.getCommittedVersion());
    assertThat(standby.mismatchCount).isZero();
  }

  @Test
  void partialBatchesContinueWhileCommitsAreSlow() {
    int callCount = 0;
    while (active.appendedBatches.size() == callCount) {
      active.sendCall(createMkdirs(++callCount, "/a"));
    }
    active.timeNanos += 1_000_000;
    active.sendCall(createMkdirs(callCount + 1, "/a"));

    assertThat(active.appendedBatches).hasSize(callCount);
    assertThat(active.appendedBatches.getLast().editCount()).isEqualTo(2);
  }

  @Test
  void evictedCallFailsInsteadOfExecutingAgain() throws IOException {
    active.sendCall(createDelete(1, "/a"));
    for (int callId = 2; callId <= 6; callId++) {
      active.sendCall(createMkdirs(callId, "/a"));
      active.commitAppendedBatches();
    }
    FakeCall retry = active.sendCall(createDelete(1, "/a"));
    active.commitAppendedBatches();
    assertThat(retry.error).hasMessageContaining("Outcome unknown");
    assertThat(pathExists(active, "/a")).isTrue();
    standby.replayBatches(active);
    assertThat(standby.state.getCommittedVersion()).isEqualTo(active.state.getCommittedVersion());
  }

  @Test
  void editThatTheStoreRejectsFailsOnlyItsOwnCall() throws IOException {
    active.methods.register(
        Protocols.CLIENT, "invalid", new ChangeMethod((_, _) -> new InvalidChange()));
    active.sendCall(createMkdirs(1, "/earlier-batch"));
    active.handler.handleCall(createMkdirs(2, "/same-batch"));
    FakeCall invalid = active.sendCall(new FakeCall("invalid", 3, new byte[0]));
    active.commitAppendedBatches();
    active.commitAppendedBatches();
    assertThat(invalid.error).hasMessageContaining("Internal server error");
    assertThat(pathExists(active, "/earlier-batch")).isTrue();
    assertThat(pathExists(active, "/same-batch")).isTrue();
    standby.replayBatches(active);
    assertThat(standby.state.getCommittedVersion()).isEqualTo(active.state.getCommittedVersion());
  }

  @Test
  void standbyWithADifferentDigestRefusesPromotion() {
    active.sendCall(createMkdirs(1, "/a"));
    // Byte 8 is the low byte of the batch's service time, which is replicated state.
    active.appendedBatches.getFirst().payload().put(8, (byte) 1);
    standby.replayBatches(active);
    standby.becomeActive(2);
    assertThat(standby.mismatchCount).isEqualTo(1);
    assertThat(standby.isEligible).isFalse();
    assertThat(standby.role).isEqualTo(new ServerRole.Standby());

    standby.pipeline.ignoreDigestMismatch();
    standby.becomeActive(3);
    assertThat(standby.role).isEqualTo(new ServerRole.Active(3));
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void overrideCoversLaterEditsOnlyDuringATakeover(boolean isTakeover) {
    active.sendCall(createMkdirs(1, "/a"));
    active.commitAppendedBatches();
    // An edit that the journal lacks.
    NamespaceStore store = standby.state.getStore();
    var edit = new EditBuilder().reset(store.getLatestView());
    edit.raiseCounters(0, 0, 5000);
    store.apply(edit.getPrimitives());
    standby.replayBatches(active);
    standby.pipeline.ignoreDigestMismatch();

    standby.pipeline.onActiveSuspected(isTakeover);
    active.sendCall(createMkdirs(2, "/b"));
    var batch = active.appendedBatches.getLast();
    standby.pipeline.onEdits(
        List.of(Batch.encode(1, batch.firstTxid(), batch.editCount(), batch.payload())));
    standby.runTasks();

    assertThat(standby.mismatchCount).isEqualTo(isTakeover ? 1 : 2);
    assertThat(standby.isEligible).isEqualTo(isTakeover);
  }

  @Test
  void activeWithADifferentRecomputedDigestHandsOver() {
    active.pipeline.reportDigestMismatch(new StateVersion(1, 0));
    active.runTasks();
    assertThat(active.isEligible).isFalse();
    assertThat(active.handoverCount).isEqualTo(1);
  }

  @Test
  void secondRejectionOfOneChangeIsAViolatedInvariant() {
    ChangePlanner planner =
        new ChangePlanner(
            active.state,
            new BatchWriter(active.state),
            active.methods.newContext(),
            active.methods.getAdmission());
    Change change = new InvalidChange();
    RuntimeException failure = new IllegalArgumentException("injected");
    planner.rejectChange(change, failure);
    assertThatThrownBy(() -> planner.rejectChange(change, failure))
        .isInstanceOf(IllegalStateException.class)
        .hasCause(failure);
  }

  @Test
  void standbyRejectsRetriesAtOnceOnlyAroundAHandover() {
    FakeCall rejected = createMkdirs(1, "/a");
    FakeCall held = createMkdirs(2, "/b");
    rejected.retryCount = 1;
    held.retryCount = 1;
    standby.pipeline.rejectRetriesFor(Duration.ofNanos(400));
    standby.runTasks();
    assertThat(standby.sendCall(rejected).error.hasType(ErrorType.STANDBY)).isTrue();
    standby.timeNanos += 400;
    assertThat(standby.sendCall(held).isAnswered()).isFalse();
  }

  @Test
  void candidateHoldsCallsUntilItIsActiveAndAnswersAPing() {
    assertThat(
            standby
                .sendCall(setRetryCount(createMkdirs(1, "/a"), 0))
                .error
                .hasType(ErrorType.STANDBY))
        .isTrue();
    standby.pipeline.onActiveSuspected(true);
    standby.runTasks();
    FakeCall held = standby.sendCall(createMkdirs(1, "/a"));
    FakeCall pinged = standby.sendCall(setRetryCount(createMkdirs(2, "/b"), 1));
    standby.handler.handlePing(pinged);
    assertThat(pinged.error.hasType(ErrorType.RETRIABLE)).isTrue();
    assertThat(held.isAnswered()).isFalse();
    standby.becomeActive(1);
    standby.commitAppendedBatches();
    assertThat(held.reply).isNotNull();
  }

  @Test
  void everySliceOfALongCallCountsAsClientContact() {
    createLargeTree();
    // Each turn of the scheduler then has time for one slice.
    active.clockStepNanos = 200_000;
    FakeCall delete = sendDeleteOfBob("/tree/large", 0);
    active.runTimers();
    int previousCount = active.clientContactCount;
    active.runTimers();
    active.runTimers();
    assertThat(delete.isAnswered()).isFalse();
    assertThat(active.clientContactCount).isEqualTo(previousCount + 2);
  }

  @Test
  void retryOfADeleteSucceedsAfterALargeTreeHasEnteredItsSubtree() {
    createLargeTree();
    active.sendCall(createMkdirs(1000, "/tree/small/child", 0777));
    active.commitAppendedBatches();
    var rename = RenameRequestProto.newBuilder().setSrc("/tree/large").setDst("/tree/small/large");
    active.sendCall(new FakeCall("rename", 1001, rename.build().toByteArray()));
    FakeCall first = sendDeleteOfBob("/tree/small", 0);
    active.commitAppendedBatches();
    assertThat(first.error.hasType(ErrorType.RETRIABLE)).isTrue();

    FakeCall retry = sendDeleteOfBob("/tree/small", 1);
    for (int slice = 0; slice < 50; slice++) {
      active.runTimers();
    }
    active.commitAppendedBatches();
    assertThat(retry.parseReply(DeleteResponseProto.parser()).getResult()).isTrue();
  }

  /** Creates 10,000 directories, which a check for another user must visit. */
  private void createLargeTree() {
    for (int index = 0; index < 1000; index++) {
      active.sendCall(createMkdirs(index, "/tree/large/" + index + "/d".repeat(9), 0777));
      active.commitAppendedBatches();
    }
  }

  private FakeCall sendDeleteOfBob(String path, int retryCount) {
    FakeCall delete = setRetryCount(createDelete(1, path), retryCount);
    delete.caller = Caller.createLocal("bob");
    return active.sendCall(delete);
  }

  @Test
  void pingFailsNoCallOfAClientThatIsNotKnownToRetry() {
    standby.pipeline.onActiveSuspected(true);
    standby.runTasks();
    for (int retryCount : new int[] {-1, 0}) {
      FakeCall call = standby.sendCall(setRetryCount(createMkdirs(1, "/a"), retryCount));
      standby.handler.handlePing(call);
      assertThat(call.isAnswered()).isFalse();
    }
  }

  @Test
  void candidateBoundsBytesOfHeldCallsWhoseConnectionsHaveClosed() {
    standby.pipeline.onActiveSuspected(true);
    standby.runTasks();
    standby.sendCall(new FakeCall("mkdirs", 1, new byte[32 << 20])).close();
    assertThat(standby.sendCall(createMkdirs(2, "/a")).error)
        .hasMessageContaining("Too many calls");
  }

  @Test
  void stalledSequencerDropsChangesOfClosedConnections() {
    FakeCall call;
    int callCount = 0;
    do {
      call = active.sendCall(createMkdirs(++callCount, "/a"));
    } while (active.appendedBatches.size() == callCount);
    call.close();
    active.runTimers();
    active.runTimers();
    active.commitAppendedBatches();
    assertThat(active.appendedBatches).hasSize(callCount - 1);
  }

  private static boolean pathExists(PipelineFixture server, String path) throws IOException {
    FakeCall call = server.sendCall(createGetFileInfo(path));
    server.pipeline.onConfirm(((ServerRole.Active) server.role).epoch(), server.lastSequence);
    server.runTasks();
    return GetFileInfoResponseProto.parseFrom(call.reply).hasFs();
  }

  private static FakeCall setRetryCount(FakeCall call, int retryCount) {
    call.retryCount = retryCount;
    return call;
  }

  private static FakeCall createGetFileInfo(String path) {
    return new FakeCall(
        "getFileInfo", 0, GetFileInfoRequestProto.newBuilder().setSrc(path).build().toByteArray());
  }

  private static FakeCall createMkdirs(int callId, String path) {
    return createMkdirs(callId, path, 0755);
  }

  private static FakeCall createMkdirs(int callId, String path, int mode) {
    MkdirsRequestProto.Builder request =
        MkdirsRequestProto.newBuilder().setSrc(path).setCreateParent(true);
    return new FakeCall(
        "mkdirs",
        callId,
        request.setMasked(FsPermissionProto.newBuilder().setPerm(mode)).build().toByteArray());
  }

  private static FakeCall createDelete(int callId, String path) {
    return new FakeCall(
        "delete",
        callId,
        DeleteRequestProto.newBuilder().setSrc(path).setRecursive(true).build().toByteArray());
  }
}
