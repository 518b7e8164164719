package io.qjfs.server.pipeline;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.qjfs.common.FeatureLevel;
import io.qjfs.common.JournalId;
import io.qjfs.common.memory.HeapShare;
import io.qjfs.journal.JournalStatus;
import io.qjfs.namespace.call.ReadMethod;
import io.qjfs.protocol.FakeCall;
import io.qjfs.protocol.RpcCall;
import io.qjfs.protocol.auth.Authentication;
import io.qjfs.protocol.auth.AuthenticationMethod;
import io.qjfs.protocol.auth.Caller;
import io.qjfs.protocol.auth.CallerContext;
import io.qjfs.protocol.auth.GroupResolver;
import io.qjfs.protocol.wire.ErrorType;
import io.qjfs.protocol.wire.Protocols;
import io.qjfs.server.failover.Readiness;
import io.qjfs.server.forwarding.ForwardingChannel;
import io.qjfs.server.forwarding.ForwardingMessage;
import java.net.InetAddress;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.apache.hadoop.hdfs.protocol.proto.AclProtos.FsPermissionProto;
import org.apache.hadoop.hdfs.protocol.proto.ClientNamenodeProtocolProtos.GetFileInfoRequestProto;
import org.apache.hadoop.hdfs.protocol.proto.ClientNamenodeProtocolProtos.MkdirsRequestProto;
import org.apache.hadoop.hdfs.protocol.proto.ClientNamenodeProtocolProtos.MkdirsResponseProto;
import org.apache.hadoop.hdfs.protocol.proto.ClientNamenodeProtocolProtos.SafeModeActionProto;
import org.apache.hadoop.hdfs.protocol.proto.ClientNamenodeProtocolProtos.SetSafeModeRequestProto;
import org.apache.hadoop.hdfs.protocol.proto.ClientNamenodeProtocolProtos.SetSafeModeResponseProto;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A standby and an active whose channels are their task queues. */
class ForwardingTest {
  private final class QueueChannel implements ForwardingChannel {
    private Listener peer;

    @Override
    public void sendMessage(ForwardingMessage message) {
      peer.getExecutor().execute(() -> peer.handleMessage(message));
    }

    @Override
    public boolean isWritable() {
      return areChannelsWritable;
    }

    @Override
    public void close() {
      peer.getExecutor().execute(peer::handleClose);
    }
  }

  @AutoClose private final PipelineFixture active = new PipelineFixture();
  @AutoClose private final PipelineFixture standby = new PipelineFixture();
  @AutoClose private final PipelineFixture standbyOfFive = new PipelineFixture(5);
  private boolean areChannelsWritable = true;
  private int lastCallId;

  @BeforeEach
  void startServers() {
    connectServers(standby, active);
    connectServers(standbyOfFive, active);
    connectServers(active, standby);
    active.becomeActive(1);
    reportStableHolder(standby, 1);
  }

  @Test
  void returningCallIsExecutedWithItsCallerAndIds() {
    var caller =
        new Caller(
            "root",
            Set.of("staff"),
            InetAddress.ofLiteral("192.0.2.7"),
            AuthenticationMethod.TOKEN,
            "hive");
    FakeCall first = createChange(7);
    first.caller = caller;
    assertRejected(standby.sendCall(first));
    FakeCall retry = createChange(7);
    retry.caller = caller;
    retry.retryCount = 2;
    sendThroughStandby(retry);
    assertThat(retry.isAnswered()).isFalse();

    active.commitAppendedBatches();
    standby.runTasks();
    assertThat(retry.parseReply(MkdirsResponseProto.parser()).getResult()).isTrue();
    assertThat(active.observedCalls)
        .singleElement()
        .extracting(
            RpcCall::getCaller,
            RpcCall::getClientIdHigh,
            RpcCall::getClientIdLow,
            RpcCall::getCallId,
            RpcCall::getRetryCount)
        .containsExactly(caller, 1L, 2L, 7, 2);
    assertThat(standby.observedCalls).isEmpty();
  }

  @Test
  void refreshNodesSucceedsOnAStandbyOnlyIfTheActiveExecutesIt() {
    for (PipelineFixture server : List.of(active, standby)) {
      server.methods.register(Protocols.CLIENT, "refreshNodes", (ReadMethod) (_, _, _, _) -> {});
    }
    FakeCall call = sendThroughStandby(new FakeCall("refreshNodes", 1, new byte[0]));
    assertThat(call.isAnswered()).isFalse();
    active.pipeline.onConfirm(1, active.lastSequence);
    active.runTasks();
    standby.runTasks();
    assertThat(call.reply).isNotNull();

    reportHolder(standby, null, 1, new Readiness.Ready());
    FakeCall withoutActive = standby.sendCall(new FakeCall("refreshNodes", 2, new byte[0]));
    advanceStandby(10_000);
    assertRejected(withoutActive);
  }

  @Test
  void activeAppliesItsOwnRulesToForwardedCalls() {
    var groups = new GroupResolver(Map.of("root", Set.of(), "alice", Set.of("staff")));
    active.authorizer = Authentication.createSimple(groups)::authorizeForwardedCaller;
    startForwarding();
    InetAddress remote = InetAddress.ofLiteral("192.0.2.7");
    InetAddress local = InetAddress.getLoopbackAddress();

    assertThat(forwardChange(Caller.createLocal("alice", "supergroup")).error)
        .hasMessageContaining("Permission denied");
    assertThat(
            forwardChange(new Caller("root", Set.of(), remote, AuthenticationMethod.SIMPLE, null))
                .error)
        .hasMessageContaining("not in a trusted network");
    assertThat(
            forwardChange(new Caller("root", Set.of(), local, AuthenticationMethod.SIMPLE, "hive"))
                .error)
        .hasMessageContaining("may not impersonate");
    assertThat(forwardChange(Caller.createLocal("root")).reply).isNotEmpty();
  }

  @Test
  void forwardedCallWaitsForTheGroupLookupOfTheActive() {
    startForwarding();
    var lookup = new CompletableFuture<Caller>();
    active.authorizer = _ -> lookup;
    FakeCall change = sendThroughStandby(createChange(++lastCallId));
    assertThat(active.appendedBatches).isEmpty();

    lookup.complete(change.caller);
    active.runTasks();
    assertThat(active.appendedBatches).hasSize(1);
  }

  @Test
  void contextIsForwardedOnceEveryServerCanReadIt() {
    var context = new CallerContext("job", InetAddress.ofLiteral("192.0.2.7"));
    Caller caller = Caller.createLocal("root").withContext(context);
    forwardChange(caller);
    assertThat(active.observedCalls.getLast().getCaller().context()).isNull();

    standby.forwarding.setFeatureLevel(FeatureLevel.LATEST);
    forwardChange(caller);
    assertThat(active.observedCalls.getLast().getCaller()).isEqualTo(caller);

    var groups = new GroupResolver(Map.of("root", Set.of()));
    active.authorizer = Authentication.createSimple(groups)::authorizeForwardedCaller;
    forwardChange(caller);
    assertThat(active.observedCalls.getLast().getCaller().context())
        .isEqualTo(new CallerContext("job", null));
  }

  private FakeCall forwardChange(Caller caller) {
    lastCallId++;
    FakeCall attempt = null;
    for (int retryCount = 0; retryCount < 2; retryCount++) {
      attempt = createChange(lastCallId);
      attempt.caller = caller;
      attempt.retryCount = retryCount;
      sendThroughStandby(attempt);
    }
    active.commitAppendedBatches();
    active.pipeline.onConfirm(1, active.lastSequence);
    active.runTasks();
    standby.runTasks();
    return attempt;
  }

  @Test
  void differentCallsAndReturnsInAnotherEpochAreRejected() {
    assertRejected(standby.sendCall(createChange(1)));
    assertRejected(standby.sendCall(createChange(2)));
    reportStableHolder(standby, 2);
    assertRejected(standby.sendCall(createChange(2)));
  }

  @Test
  void clientIsSentBackAfterAMultipleOfItsAbsence() {
    startForwarding();
    standby.timeNanos += SECONDS.toNanos(59);
    assertThat(sendThroughStandby(createRead(++lastCallId)).isAnswered()).isFalse();
    standby.timeNanos += SECONDS.toNanos(2);
    assertRejected(standby.sendCall(createRead(++lastCallId)));
  }

  @Test
  void clientThatReachesASlowActiveIsSentBackAtOnce() {
    assertRejected(standby.sendCall(createRead(1)));
    FakeCall directRetry = createRead(1);
    directRetry.retryCount = 1;
    active.sendCall(directRetry);
    assertThat(sendThroughStandby(createRead(1)).isAnswered()).isFalse();
    assertRejected(standby.sendCall(createRead(2)));
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void overloadedActiveReturnsTheForwardedCallOfAClientThatItHasSeenDirectly(int directCallId) {
    ReadMethod slowRead = (_, _, _, _) -> active.timeNanos += SECONDS.toNanos(1);
    active.methods.register(Protocols.CLIENT, "getFileInfo", slowRead);
    assertRejected(standby.sendCall(createRead(1)));
    FakeCall directRetry = createRead(directCallId);
    directRetry.retryCount = 1;
    active.handler.handleCall(directRetry);
    for (int callId = 10; callId < 50; callId++) {
      active.handler.handleCall(createRead(callId));
    }
    active.sendCall(createRead(50));
    active.pipeline.onConfirm(1, active.lastSequence);
    active.runTasks();

    assertRejected(sendThroughStandby(createRead(1)));
    assertRejected(standby.sendCall(createRead(51)));
    assertRejected(standby.sendCall(createRead(51)));
    standby.timeNanos += SECONDS.toNanos(1) / 10;
    assertThat(standby.sendCall(createRead(51)).isAnswered()).isFalse();
  }

  @Test
  void readsWaitForAFullChannelOnlyBriefly() {
    FakeCall expired = startForwarding();
    areChannelsWritable = false;
    active.timeNanos += SECONDS.toNanos(2);
    FakeCall recent = sendThroughStandby(createRead(++lastCallId));
    active.pipeline.onConfirm(1, active.lastSequence);
    active.runTasks();
    active.runTimers();
    standby.runTasks();
    assertThat(expired.error.hasType(ErrorType.RETRIABLE)).isTrue();
    assertThat(recent.isAnswered()).isFalse();

    areChannelsWritable = true;
    active.runTimers();
    active.runTimers();
    standby.runTasks();
    assertThat(recent.reply).isNotNull();
  }

  @Test
  void endOfLeaseClosesTheConnectionOfAChangeAndRejectsARead() {
    FakeCall read = startForwarding();
    FakeCall change = sendThroughStandby(createChange(++lastCallId));
    reportHolder(standby, null, 1, new Readiness.Ready());
    assertRejected(read);
    assertDisconnected(change);
  }

  @Test
  void takeoverReleasesPendingCallsAndServesTheReads() {
    FakeCall read = startForwarding();
    FakeCall change = sendThroughStandby(createChange(++lastCallId));
    standby.becomeActive(2);
    assertDisconnected(change);
    standby.pipeline.onConfirm(2, standby.lastSequence);
    standby.runTasks();
    assertThat(read.reply).isNotEmpty();
  }

  @Test
  void unknownOutcomeOnTheActiveClosesTheClientConnection() {
    startForwarding();
    FakeCall change = sendThroughStandby(createChange(++lastCallId));
    active.pipeline.onStepDown(1, 1, active.appendedBatches.getLast().getLastTxid());
    active.runTasks();
    standby.runTasks();
    assertDisconnected(change);
  }

  @Test
  void changeIsRejectedIfTheActiveAcceptsNoChannel() {
    standby.connector = ForwardingChannel.Connector.DISCONNECTED;
    for (int attempt = 0; attempt < 4; attempt++) {
      assertRejected(standby.sendCall(createChange(1)));
    }
  }

  @Test
  void laggingStandbyForwardsNothing() {
    startForwarding();
    reportHolder(standby, "peer", 1, new Readiness.Lagging(1));
    assertRejected(standby.sendCall(createChange(++lastCallId)));
  }

  @Test
  void deposedActiveForwardsNoneOfItsBacklog() {
    startForwarding();
    standby.becomeActive(2);
    FakeCall read = standby.sendCall(createRead(++lastCallId));
    standby.pipeline.onStepDown(2, 1, 1);
    standby.runTasks();
    assertRejected(read);
    assertRejected(standby.sendCall(createChange(++lastCallId)));

    // Two attempts of one call waited in socket buffers during a pause.
    standby.timeNanos += SECONDS.toNanos(40);
    reportHolder(standby, "peer", 3, new Readiness.Ready());
    assertRejected(standby.sendCall(createChange(++lastCallId)));
    assertRejected(standby.sendCall(createChange(lastCallId)));
  }

  @Test
  void forwardedCallIsNotForwardedAgain() {
    startForwarding();
    active.pipeline.onStepDown(1, 1, 1);
    reportStableHolder(active, 2);
    assertRejected(active.sendCall(createChange(++lastCallId)));
    assertRejected(sendThroughStandby(createChange(lastCallId)));
    assertThat(standby.forwarding.getReceivedCallCount()).isZero();
  }

  @Test
  void abandonedCallsAreBoundedPerUserAndInTotal() {
    int[] acceptedCounts = new int[5];
    for (int userIndex = 0; userIndex < acceptedCounts.length; userIndex++) {
      for (int index = -1; index < 5000; index++) {
        FakeCall call = createRead(Math.max(0, index));
        call.caller = Caller.createLocal("user" + userIndex);
        standby.sendCall(call).close();
        if (!call.isAnswered()) {
          acceptedCounts[userIndex]++;
        } else if (index >= 0) {
          assertRejected(call);
        }
      }
    }
    // A user has a quarter of the bytes, and a call counts slightly more than 1 KiB.
    int maxCount =
        (int) (Math.min(16 << 20, HeapShare.FORWARDED_CALLS.getLimitBytesPerEventLoop()) / 4096);
    assertThat(acceptedCounts[0]).isBetween(maxCount * 98 / 100, maxCount);
    assertThat(acceptedCounts[3]).isBetween(maxCount * 98 / 100, maxCount);
    assertThat(acceptedCounts[4]).isZero();
  }

  @Test
  void fullChannelSendsAClientBackToTheActive() {
    startForwarding();
    FakeCall refused;
    do {
      refused = standby.sendCall(createRead(++lastCallId));
    } while (!refused.isAnswered());
    assertRejected(refused);

    active.runTasks();
    active.pipeline.onConfirm(1, active.lastSequence);
    active.runTasks();
    standby.runTasks();
    assertRejected(standby.sendCall(createRead(++lastCallId)));
  }

  @Test
  void uncheckedSafeModeChangeAtAStandbyIsCommittedByTheActive() {
    FakeCall enter = sendThroughStandby(createSetSafeMode(SafeModeActionProto.SAFEMODE_ENTER));
    commitForwardedChange(enter);
    assertThat(enter.parseReply(SetSafeModeResponseProto.parser()).getResult()).isTrue();
    FakeCall refused = active.sendCall(createChange(++lastCallId));
    active.commitAppendedBatches();
    assertThat(refused.error.hasType(ErrorType.SAFE_MODE)).isTrue();

    reportHolder(standby, "peer", 1, new Readiness.Lagging(1));
    commitForwardedChange(
        sendThroughStandby(createSetSafeMode(SafeModeActionProto.SAFEMODE_LEAVE)));
    FakeCall accepted = active.sendCall(createChange(++lastCallId));
    active.commitAppendedBatches();
    assertThat(accepted.reply).isNotNull();
  }

  @Test
  void withoutAnActiveSafeModeChangeIsRejectedAndQueryIsAnswered() {
    reportHolder(standby, null, 1, new Readiness.Ready());
    FakeCall enter = standby.sendCall(createSetSafeMode(SafeModeActionProto.SAFEMODE_ENTER));
    advanceStandby(10_000);
    assertRejected(enter);
    assertThat(standby.sendCall(createSetSafeMode(SafeModeActionProto.SAFEMODE_GET)).reply)
        .isNotNull();
  }

  @Test
  void laggingStandbyForwardsNoSafeModeChangeOfAToken() {
    reportHolder(standby, "peer", 1, new Readiness.Lagging(1));
    FakeCall enter = createSetSafeMode(SafeModeActionProto.SAFEMODE_ENTER);
    enter.caller =
        new Caller(
            "root", Set.of(), InetAddress.getLoopbackAddress(), AuthenticationMethod.TOKEN, null);
    sendThroughStandby(enter);
    advanceStandby(10_000);
    assertRejected(enter);
  }

  @Test
  void formerActiveServesAClientWithoutRetryCountsUntilItMayUseTheSuccessor() {
    handOverFromStandby();
    FakeCall held = standby.sendCall(createChangeWithRetryCount(-1));
    assertRejected(standby.sendCall(createChangeWithRetryCount(0)));
    advanceStandby(500);
    reportStableHolder(standby, 3);
    advanceStandby(20);
    commitForwardedChange(held);

    advanceStandby(4600);
    commitForwardedChange(sendThroughStandby(createChangeWithRetryCount(-1)));

    advanceStandby(1000);
    FakeCall late = standby.sendCall(createChangeWithRetryCount(-1));
    advanceStandby(50);
    assertRejected(late);
  }

  @Test
  void secondHandoverClosesNoConnectionOfAForwardedChange() {
    handOverFromStandby();
    reportStableHolder(standby, 3);
    FakeCall change = sendThroughStandby(createChangeWithRetryCount(-1));
    standby.pipeline.onActiveSuspected(true);
    standby.runTasks();
    assertThat(change.isOpen()).isTrue();
    commitForwardedChange(change);
  }

  @Test
  void callWithoutRetryCountWaitsForAnImminentTakeover() {
    FakeCall change = standby.sendCall(createChangeWithRetryCount(-1));
    assertThat(change.isAnswered()).isFalse();
    standby.becomeActive(2);
    standby.commitAppendedBatches();
    assertThat(change.reply).isNotNull();
  }

  @Test
  void onlyAReturningCallIsEvidenceAgainstTheActive() {
    FakeCall retry = standby.sendCall(createChangeWithRetryCount(5));
    advanceStandby(100);
    assertRejected(retry);
    assertThat(standby.retriedCallReportCount).isZero();

    startForwarding();
    advanceStandby(100);
    assertThat(standby.retriedCallReportCount).isOne();
    assertThat(standby.clientContactCount).isZero();
  }

  @Test
  void clientThatResumesLateInItsForwardingPeriodIsNoEvidenceAgainstTheActive() {
    startForwarding();
    advanceStandby(100);
    advanceStandby(12_000);
    int reportCount = standby.retriedCallReportCount;

    sendThroughStandby(createRead(++lastCallId));
    advanceStandby(100);

    assertThat(active.forwarding.getReceivedCallCount()).isEqualTo(2);
    assertThat(standby.retriedCallReportCount).isEqualTo(reportCount);
  }

  @Test
  void activeSkipsAForwardedAttemptOnceALaterOneArrives() {
    FakeCall first = startForwarding();
    FakeCall second = sendThroughStandby(createReadAttempt(1));
    assertDisconnected(first);

    // This attempt has waited in a socket buffer, so it says nothing about the second.
    active.sendCall(createReadAttempt(1)).close();
    standby.runTasks();
    assertThat(second.isOpen()).isTrue();

    FakeCall direct = active.sendCall(createReadAttempt(2));
    active.pipeline.onConfirm(1, active.lastSequence);
    active.runTasks();
    standby.runTasks();
    assertDisconnected(second);
    assertThat(active.observedCalls).containsExactly(direct);
  }

  @Test
  void standbyOfFiveForwardsARetryOnceClientsWithAShortBackoffHaveLeft() {
    for (int update = 0; update < 6; update++) {
      assertRejected(sendRetryToStandbyOfFive());
      reportHolder(standbyOfFive, "peer", 1, new Readiness.Ready());
    }
    FakeCall retry = sendRetryToStandbyOfFive();
    standbyOfFive.runTasks();
    active.runTasks();
    active.commitAppendedBatches();
    standbyOfFive.runTasks();
    assertThat(retry.reply).isNotNull();
    assertRejected(standbyOfFive.sendCall(createChange(++lastCallId)));

    reportHolder(standbyOfFive, null, 1, new Readiness.Ready());
    assertRejected(sendRetryToStandbyOfFive());
  }

  @Test
  void standbyOfFiveForwardsAClientsRetriesForOneSecondEarlyInEachEpoch() {
    for (int epoch = 1; epoch <= 2; epoch++) {
      reportStableHolder(standbyOfFive, epoch);
      sendRetryToStandbyOfFive();
      sendRetryToStandbyOfFive();
      advanceStandbyOfFive(1000);
      assertRejected(sendRetryToStandbyOfFive());
      assertThat(active.forwarding.getReceivedCallCount()).isEqualTo(2L * epoch);
    }
    for (int update = 0; update < 100; update++) {
      reportHolder(standbyOfFive, "peer", 3, new Readiness.Ready());
    }
    assertRejected(sendRetryToStandbyOfFive());
  }

  private FakeCall sendRetryToStandbyOfFive() {
    FakeCall retry = standbyOfFive.sendCall(createChangeWithRetryCount(1));
    advanceStandbyOfFive(50);
    return retry;
  }

  private void advanceStandbyOfFive(long millis) {
    standbyOfFive.timeNanos += MILLISECONDS.toNanos(millis);
    standbyOfFive.runTimers();
    active.runTasks();
  }

  private FakeCall createReadAttempt(int retryCount) {
    FakeCall call = createRead(lastCallId);
    call.retryCount = retryCount;
    return call;
  }

  private void handOverFromStandby() {
    standby.becomeActive(2);
    standby.pipeline.onHandover();
    standby.pipeline.onStepDown(2, 1, 1);
    standby.runTasks();
  }

  private void advanceStandby(long millis) {
    standby.timeNanos += MILLISECONDS.toNanos(millis);
    standby.runTimers();
    active.runTasks();
  }

  private void commitForwardedChange(FakeCall call) {
    assertThat(call.isAnswered()).isFalse();
    active.commitAppendedBatches();
    standby.runTasks();
    assertThat(call.reply).isNotNull();
  }

  /** Returns a read that has come back after one second and is pending on the active. */
  private FakeCall startForwarding() {
    assertRejected(standby.sendCall(createRead(++lastCallId)));
    standby.timeNanos += SECONDS.toNanos(1);
    FakeCall read = sendThroughStandby(createRead(lastCallId));
    assertThat(active.forwarding.getReceivedCallCount()).isOne();
    return read;
  }

  private FakeCall sendThroughStandby(FakeCall call) {
    standby.sendCall(call);
    active.runTasks();
    standby.runTasks();
    return call;
  }

  private void connectServers(PipelineFixture source, PipelineFixture target) {
    source.connector =
        (_, listener) -> {
          var remote = new QueueChannel();
          remote.peer = listener;
          var local = new QueueChannel();
          local.peer = target.forwarding.acceptChannel(remote);
          return local;
        };
  }

  private static void reportStableHolder(PipelineFixture server, long epoch) {
    for (int update = 0; update < 10; update++) {
      reportHolder(server, "peer", epoch, new Readiness.Ready());
    }
  }

  private static void reportHolder(
      PipelineFixture server, String holderId, long epoch, Readiness readiness) {
    server.forwarding.updateLeaseHolder(
        new JournalStatus(
            JournalId.LEGACY,
            JournalStatus.Role.STANDBY,
            epoch,
            0,
            0,
            epoch,
            holderId,
            null,
            List.of(),
            List.of(),
            null,
            Map.of(),
            List.of()),
        readiness);
    server.runTasks();
  }

  private static FakeCall createRead(int callId) {
    return createFirstAttempt(
        "getFileInfo",
        callId,
        GetFileInfoRequestProto.newBuilder().setSrc("/").build().toByteArray());
  }

  private static FakeCall createChange(int callId) {
    MkdirsRequestProto request =
        MkdirsRequestProto.newBuilder()
            .setSrc("/directory" + callId)
            .setMasked(FsPermissionProto.newBuilder().setPerm(0755))
            .setCreateParent(false)
            .build();
    return createFirstAttempt("mkdirs", callId, request.toByteArray());
  }

  private FakeCall createChangeWithRetryCount(int retryCount) {
    FakeCall call = createChange(++lastCallId);
    call.retryCount = retryCount;
    return call;
  }

  private FakeCall createSetSafeMode(SafeModeActionProto action) {
    return createFirstAttempt(
        "setSafeMode",
        ++lastCallId,
        SetSafeModeRequestProto.newBuilder().setAction(action).build().toByteArray());
  }

  private static FakeCall createFirstAttempt(String method, int callId, byte[] request) {
    FakeCall call = new FakeCall(method, callId, request);
    call.retryCount = 0;
    return call;
  }

  private static void assertRejected(FakeCall call) {
    assertThat(call.error).isNotNull().matches(error -> error.hasType(ErrorType.STANDBY));
  }

  private static void assertDisconnected(FakeCall call) {
    assertThat(call.isOpen()).isFalse();
    assertThat(call.isAnswered()).isFalse();
  }
}
