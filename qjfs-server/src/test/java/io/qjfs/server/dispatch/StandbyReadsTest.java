package io.qjfs.server.dispatch;

import static org.assertj.core.api.Assertions.assertThat;

import io.qjfs.journal.protocol.Batch;
import io.qjfs.protocol.FakeCall;
import io.qjfs.protocol.auth.Caller;
import io.qjfs.protocol.wire.ErrorType;
import io.qjfs.server.pipeline.PipelineFixture;
import java.nio.ByteBuffer;
import java.util.List;
import org.apache.hadoop.ha.proto.HAServiceProtocolProtos.HAServiceStateProto;
import org.apache.hadoop.hdfs.protocol.proto.AclProtos.FsPermissionProto;
import org.apache.hadoop.hdfs.protocol.proto.ClientNamenodeProtocolProtos.GetListingRequestProto;
import org.apache.hadoop.hdfs.protocol.proto.ClientNamenodeProtocolProtos.GetListingResponseProto;
import org.apache.hadoop.hdfs.protocol.proto.ClientNamenodeProtocolProtos.HAServiceStateResponseProto;
import org.apache.hadoop.hdfs.protocol.proto.ClientNamenodeProtocolProtos.MkdirsRequestProto;
import org.apache.hadoop.thirdparty.protobuf.ByteString;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class StandbyReadsTest {
  @AutoClose private final PipelineFixture active = new PipelineFixture();
  @AutoClose private final PipelineFixture standby = new PipelineFixture();
  private int lastCallId;

  @BeforeEach
  void startServers() {
    active.becomeActive(1);
    standby.pipeline.setReadyForStandbyReads(true);
  }

  private void createDirectory(String path, int permission) {
    var request =
        MkdirsRequestProto.newBuilder()
            .setSrc(path)
            .setCreateParent(true)
            .setMasked(FsPermissionProto.newBuilder().setPerm(permission));
    active.sendCall(new FakeCall("mkdirs", ++lastCallId, request.build().toByteArray()));
  }

  /** Creates a call that has opted in. Other methods ignore the fields after the path. */
  private FakeCall createCall(String method, String path) {
    var call =
        new FakeCall(
            method,
            ++lastCallId,
            GetListingRequestProto.newBuilder()
                .setSrc(path)
                .setStartAfter(ByteString.EMPTY)
                .setNeedLocation(false)
                .build()
                .toByteArray());
    call.hasStateId = true;
    call.retryCount = 0;
    call.caller = Caller.createLocal("alice");
    return call;
  }

  private FakeCall readOnStandby(String method, String path, boolean isCurrent) {
    FakeCall call = standby.sendCall(createCall(method, path));
    assertThat(call.isAnswered()).isFalse();
    standby.pipeline.onStandbyConfirm(standby.lastSequence, isCurrent);
    standby.runTasks();
    standby.runTimers();
    return call;
  }

  @Test
  void servesARecordedAndPermissionCheckedReadAfterItsOwnRound() {
    createDirectory("/private", 0700);
    standby.replayBatches(active);
    FakeCall read = readOnStandby("getFileInfo", "/private", true);
    FakeCall denied = readOnStandby("getFileInfo", "/private/file", true);
    FakeCall refused = readOnStandby("getFileInfo", "/private", false);
    assertThat(read.reply).isNotEmpty();
    assertThat(denied.error.hasType(ErrorType.ACCESS_CONTROL)).isTrue();
    assertThat(refused.error.hasType(ErrorType.STANDBY)).isTrue();
    assertThat(standby.observedCalls).containsExactly(read, denied);
  }

  @Test
  void promotedServerRejectsOneReadOfEachFormerReaderOnceAStandbyIsReady() {
    FakeCall reader = readOnStandby("getFileInfo", "/", true);
    standby.becomeActive(2);
    assertThat(readOnPromotedServer(reader).reply).isNotEmpty();

    standby.pipeline.setHasReadyStandby(true);

    assertThat(readOnPromotedServer(createCall("getFileInfo", "/")).reply).isNotEmpty();
    assertThat(readOnPromotedServer(reader).error.hasType(ErrorType.RETRIABLE)).isTrue();
    assertThat(readOnPromotedServer(reader).reply).isNotEmpty();
  }

  /** Reads on the connection of {@code previousCall}. */
  private FakeCall readOnPromotedServer(FakeCall previousCall) {
    FakeCall call = createCall("getFileInfo", "/");
    call.connection = previousCall.connection;
    standby.sendCall(call);
    standby.pipeline.onConfirm(2, standby.lastSequence);
    standby.runTasks();
    return call;
  }

  @Test
  void rejectsOrRedirectsEveryOtherCall() {
    FakeCall withoutStateId = createCall("getFileInfo", "/");
    withoutStateId.hasStateId = false;
    for (FakeCall call :
        List.of(
            withoutStateId,
            createCall("msync", "/"),
            createCall("renewLease", "client"),
            createCall("delete", "/a"))) {
      assertThat(standby.sendCall(call).error.hasType(ErrorType.STANDBY))
          .as(call.getMethod())
          .isTrue();
    }
    assertThat(
            standby
                .sendCall(createCall("getFsStats", "/"))
                .error
                .hasType(ErrorType.RETRY_ON_ACTIVE))
        .isTrue();
  }

  private HAServiceStateProto getState(boolean hasStateId) {
    FakeCall call = createCall("getHAServiceState", "");
    call.hasStateId = hasStateId;
    return standby.sendCall(call).parseReply(HAServiceStateResponseProto.parser()).getState();
  }

  @Test
  void isAnObserverOnlyWhileReadyAndToClientsThatOptIn() {
    assertThat(getState(true)).isEqualTo(HAServiceStateProto.OBSERVER);
    assertThat(getState(false)).isEqualTo(HAServiceStateProto.STANDBY);
    standby.pipeline.setReadyForStandbyReads(false);
    assertThat(getState(true)).isEqualTo(HAServiceStateProto.STANDBY);
    assertThat(standby.sendCall(createCall("getFileInfo", "/")).error.hasType(ErrorType.STANDBY))
        .isTrue();
  }

  @Test
  void showsNoVersionWithAWrongDigest() {
    createDirectory("/a", 0755);
    // Byte 8 is the low byte of the batch's service time, which is replicated state.
    active.appendedBatches.getFirst().payload().put(8, (byte) 1);
    standby.replayBatches(active);
    assertThat(readOnStandby("getFileInfo", "/a", true).error.hasType(ErrorType.RETRY_ON_ACTIVE))
        .isTrue();
  }

  @Test
  void servesALongListingButRedirectsAWalkOfSeveralSlices() {
    createDirectory("/tree", 0755);
    for (int index = 0; index < 3000; index++) {
      createDirectory("/tree/" + index, 0755);
      active.commitAppendedBatches();
    }
    createDirectory("/tree/private", 0700);
    standby.replayBatches(active);
    var listing =
        readOnStandby("getListing", "/tree", true).parseReply(GetListingResponseProto.parser());
    assertThat(listing.getDirList().getPartialListingCount()).isEqualTo(1000);
    assertThat(
            readOnStandby("getContentSummary", "/tree", true)
                .error
                .hasType(ErrorType.RETRY_ON_ACTIVE))
        .isTrue();
  }

  @Test
  void readOnTheActiveWaitsUntilAnEarlierCommitIsPublished() {
    createDirectory("/a", 0755);
    active.pauseSequencer();
    active.commitAppendedBatches();
    FakeCall read = active.sendCall(createCall("getFileInfo", "/a"));
    active.pipeline.onConfirm(1, active.lastSequence);
    active.runTasks();
    active.resumeSequencer();
    assertThat(read.reply).isNotEmpty();
  }

  @Test
  void readAfterAShortEpochWaitsForTheReplayThatPrecededIt() {
    createDirectory("/a", 0755);
    standby.pauseSequencer();
    standby.replayBatches(active);
    standby.pipeline.onEdits(List.of(Batch.encode(2, 3, 1, ByteBuffer.allocate(0))));
    standby.pipeline.onActive(2, 3);
    standby.pipeline.onStepDown(2, 3, 3);
    FakeCall read = readOnStandby("getFileInfo", "/a", true);
    standby.resumeSequencer();
    assertThat(read.reply).isNotEmpty();
  }
}
