package io.qjfs.server.dispatch;

import static org.assertj.core.api.Assertions.assertThat;

import io.qjfs.namespace.call.CallContext;
import io.qjfs.namespace.call.Change;
import io.qjfs.namespace.call.ChangeMethod;
import io.qjfs.namespace.call.ReadMethod;
import io.qjfs.namespace.request.ChangeDescription;
import io.qjfs.protocol.FakeCall;
import io.qjfs.protocol.auth.Caller;
import io.qjfs.protocol.wire.Protocols;
import io.qjfs.server.pipeline.PipelineFixture;
import io.qjfs.store.edit.EditBuilder;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.hadoop.hdfs.protocol.proto.AclProtos.FsPermissionProto;
import org.apache.hadoop.hdfs.protocol.proto.ClientNamenodeProtocolProtos.GetListingRequestProto;
import org.apache.hadoop.hdfs.protocol.proto.ClientNamenodeProtocolProtos.GetListingResponseProto;
import org.apache.hadoop.hdfs.protocol.proto.ClientNamenodeProtocolProtos.MkdirsRequestProto;
import org.apache.hadoop.hdfs.protocol.proto.ClientNamenodeProtocolProtos.RenewLeaseRequestProto;
import org.apache.hadoop.thirdparty.protobuf.ByteString;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The order of calls in a backlog. Each {@code runTimers} is one iteration of the event loop. */
class OverloadTest {
  @AutoClose private final PipelineFixture server = new PipelineFixture();

  /** The user of each executed read and planned change. */
  private final List<String> servedUsers = new ArrayList<>();

  private int lastCallId;

  /** Both methods advance the clock by the microseconds in their request. */
  @BeforeEach
  void registerMethods() {
    ReadMethod read = (_, caller, request, _) -> spendTime(caller, request);
    server.methods.register(Protocols.CLIENT, "read", read);
    server.methods.register(Protocols.CLIENT, "change", new ChangeMethod(this::createChange));
    server.timeNanos = -CallScheduler.TAKEOVER_NANOS;
    server.becomeActive(1);
    server.timeNanos = 0;
  }

  @Test
  void callsThatWaitedForATakeoverPrecedeNewOnes() {
    server.timeNanos = -CallScheduler.TAKEOVER_NANOS;
    sendCalls(createCalls("waiting", "read", 20, 200));
    sendCalls(createCalls("new", "read", 20, 1));
    runTurns(20);
    assertThat(servedUsers).hasSize(201).endsWith("new");
  }

  @Test
  void callsReturnToTheirUsersAfterATakeover() {
    server.timeNanos = -CallScheduler.TAKEOVER_NANOS;
    sendCalls(createCalls("heavy", "read", 20, 2000));
    FakeCall light = sendCalls(createCalls("light", "read", 20, 1)).getFirst();
    server.timeNanos = 0;
    runTurns(1);
    assertThat(light.reply).isNotNull();
  }

  @Test
  void takeoverUnderOverloadServesLightUsersFirst() {
    server.timeNanos = -CallScheduler.TAKEOVER_NANOS;
    for (int index = 0; index < 20; index++) {
      sendCalls(createCalls("heavy" + index, "read", 20, 200));
    }
    FakeCall light = sendCalls(createCalls("light", "read", 20, 1)).getFirst();

    runTurns(2);

    assertThat(light.reply).isNotNull();
  }

  @Test
  void lightUserWaitsForOneTurnOfABacklog() {
    for (int index = 0; index < 100; index++) {
      sendCalls(createCalls("heavy" + index, "read", 10, 100));
    }
    for (int index = 0; index < 50; index++) {
      runTurns(3);
      FakeCall light = sendCalls(createCalls("light", "read", 10, 1)).getFirst();
      long startNanos = server.timeNanos;
      runTurns(1);
      assertThat(light.reply).isNotNull();
      assertThat(server.timeNanos - startNanos).isLessThan(2 * CallScheduler.TURN_NANOS);
    }
    assertThat(servedUsers).hasSizeLessThan(10_000);
  }

  @Test
  void usersShareTimeInsteadOfCalls() {
    sendCalls(createCalls("slow", "read", 2000, 1000));
    sendCalls(createCalls("fast", "read", 20, 20_000));
    while (server.timeNanos < 400_000_000) {
      runTurns(1);
    }
    assertThat(Collections.frequency(servedUsers, "slow")).isBetween(95, 105);
    assertThat(Collections.frequency(servedUsers, "fast")).isBetween(9500, 10_500);
  }

  @Test
  void callsGetHalfOfALoopThatIsBusyWithSockets() {
    sendCalls(createCalls("alice", "read", 100, 20_000));
    for (int index = 0; index < 100; index++) {
      server.timeNanos += 10_000_000;
      runTurns(1);
    }
    assertThat(servedUsers).hasSizeBetween(8900, 10_100);
  }

  @Test
  void turnsStayShortIfTheTimeBetweenThemIsSpentOnTheirCalls() {
    sendCalls(createCalls("heavy", "read", 20, 5000));
    for (int index = 0; index < 500; index++) {
      servedUsers.clear();
      runTurns(1);
      int callCount = servedUsers.size();
      assertThat(callCount).isBetween(1, 2 * CallScheduler.GROUP_SIZE);
      // Each reply is written, and its client's next call is read.
      server.timeNanos += callCount * 60_000L;
      sendCalls(createCalls("heavy", "read", 20, callCount));
    }
  }

  @Test
  void readsOfClosedConnectionsAreNotExecuted() {
    sendCalls(createCalls("alice", "read", 2000, 2000)).forEach(FakeCall::close);
    FakeCall remaining = sendCalls(createCalls("alice", "read", 10, 1)).getFirst();
    runTurns(1);
    assertThat(remaining.reply).isNotNull();
    assertThat(servedUsers).hasSize(2);
  }

  @Test
  void readsOfClientsThatLeaveDuringTheOverloadAreSkipped() {
    List<FakeCall> slowReads = sendCalls(createCalls("alice", "read", 8000, 1000));
    slowReads.subList(0, 999).forEach(FakeCall::close);
    runTurns(1);
    assertThat(slowReads.getLast().reply).isNotNull();
    assertThat(servedUsers).hasSize(2);
  }

  @Test
  void readOfAnotherUserOvertakesABacklogOfSlowReads() {
    List<FakeCall> slowReads = sendCalls(createCalls("alice", "read", 8000, 1000));
    FakeCall read = sendCalls(createCalls("bob", "read", 8000, 1)).getFirst();
    runTurns(1);
    assertThat(read.reply).isNotNull();
    assertThat(servedUsers).containsExactly("alice", "bob");

    runTurns(slowReads.size());
    assertThat(slowReads).allMatch(call -> call.reply != null);
  }

  @Test
  void resentReadPrecedesLaterCallsOfItsUser() {
    sendCalls(createCalls("alice", "read", 2000, 100));
    List<FakeCall> resent = createCalls("alice", "read", 2000, 1);
    resent.getFirst().retryCount = 2;
    sendCalls(resent);
    runTurns(1);
    assertThat(resent.getFirst().reply).isNotNull();
  }

  @Test
  void leaseRenewalPrecedesEveryCallOfItsUser() {
    List<FakeCall> backlog = createCalls("alice", "read", 2000, 100);
    backlog.forEach(call -> call.retryCount = 100);
    sendCalls(backlog);
    FakeCall renewal = sendCalls(List.of(createRenewal())).getFirst();
    runTurns(1);
    assertThat(renewal.reply).isNotNull();
  }

  @Test
  void leaseRenewalsOfOneUserAreNotLimitedToItsShare() {
    for (int index = 0; index < 1000; index++) {
      sendCalls(createCalls("heavy" + index, "read", 20, 30));
    }
    servedUsers.clear();
    List<FakeCall> renewals = sendCalls(Stream.generate(this::createRenewal).limit(240).toList());
    runTurns(10);
    assertThat(renewals).allMatch(call -> call.reply != null);
    // Nor does a flood of renewals stop the other calls.
    assertThat(servedUsers).hasSizeBetween(200, 240);
  }

  @Test
  void leaseRenewalDoesNotWaitForTheUnreadRepliesOfItsConnection() {
    FakeCall renewal = createRenewal();
    renewal.isWritable = false;
    sendCalls(List.of(renewal));
    assertThat(renewal.reply).isNotNull();
  }

  private FakeCall createRenewal() {
    byte[] request =
        RenewLeaseRequestProto.newBuilder().setClientName("client").build().toByteArray();
    return createCall("alice", "renewLease", request);
  }

  @Test
  void longCallIsNotStarvedByShortOnes() {
    FakeCall listing = createCall("alice", "getListing", prepareLongListing());
    sendCalls(createCalls("heavy", "read", 20, 10_000));
    sendCalls(List.of(listing));
    runTurns(5);
    assertThat(listing.reply).isNotNull();
    assertThat(servedUsers).hasSizeLessThan(500);
  }

  private byte[] prepareLongListing() {
    var mkdirs = MkdirsRequestProto.newBuilder().setCreateParent(true);
    mkdirs.setMasked(FsPermissionProto.newBuilder().setPerm(0755));
    for (int index = 0; index < 300; index++) {
      byte[] request = mkdirs.setSrc("/" + index).build().toByteArray();
      server.sendCall(createCall("root", "mkdirs", request));
      server.commitAppendedBatches();
    }
    return GetListingRequestProto.newBuilder()
        .setSrc("/")
        .setStartAfter(ByteString.EMPTY)
        .setNeedLocation(false)
        .build()
        .toByteArray();
  }

  @Test
  void longListingsOfManyUsersYieldToAShortRead() {
    byte[] request = prepareLongListing();
    List<FakeCall> calls = new ArrayList<>();
    IntStream.range(0, 100)
        .forEach(index -> calls.add(createCall("user" + index, "getListing", request)));
    calls.addAll(createCalls("light", "read", 10, 1));
    server.observedCalls.clear();

    sendCalls(calls);
    runTurns(1);

    assertThat(server.observedCalls).hasSize(101).first().isSameAs(calls.getLast());
    var listing = calls.getFirst().parseReply(GetListingResponseProto.parser()).getDirList();
    assertThat(listing.getPartialListingCount()).isEqualTo(300);
  }

  @Test
  void deposedServerRejectsItsBacklog() {
    List<FakeCall> reads = sendCalls(createCalls("alice", "read", 2000, 10));
    List<FakeCall> changes = sendCalls(createCalls("alice", "change", 10, 10));
    server.pipeline.onStepDown(1, 1, 1);
    server.runTasks();
    assertThat(Stream.concat(reads.stream().skip(1), changes.stream()))
        .allSatisfy(call -> assertThat(call.error).hasMessageContaining("is a standby"));
  }

  @Test
  void lightChangeOvertakesTheSequencersBacklog() {
    // Without commits, and with a clock that stands still, the sequencer keeps a partial batch.
    for (int index = 0; index < 4; index++) {
      sendCalls(createCalls("earlier", "change", 0, 1));
    }
    servedUsers.clear();
    for (String user : List.of("slow1", "slow2")) {
      sendCalls(createCalls(user, "change", 1000, 20));
    }
    sendCalls(createCalls("departed", "change", 1000, 20)).forEach(FakeCall::close);
    sendCalls(createCalls("light", "change", 5, 1));
    assertThat(servedUsers).isEmpty();

    server.commitAppendedBatches();

    assertThat(servedUsers).hasSize(41).doesNotContain("departed");
    assertThat(servedUsers.indexOf("light")).isLessThanOrEqualTo(2);
    assertThat(Collections.frequency(servedUsers.subList(0, 21), "slow2")).isBetween(9, 11);
    assertThat(server.appendedBatches).allMatch(batch -> batch.editCount() <= 2);
  }

  private void spendTime(Caller caller, byte[] request) {
    servedUsers.add(caller.user());
    server.timeNanos += 1000L * ByteBuffer.wrap(request).getInt();
  }

  private Change createChange(Caller caller, byte[] request) {
    return new Change() {
      @Override
      public byte[] plan(CallContext context, long timeMillis, EditBuilder edit) {
        spendTime(caller, request);
        return new byte[1];
      }

      @Override
      public ChangeDescription getDescription() {
        return new ChangeDescription("test");
      }
    };
  }

  private List<FakeCall> createCalls(String user, String method, int micros, int count) {
    byte[] request = ByteBuffer.allocate(Integer.BYTES).putInt(micros).array();
    return Stream.generate(() -> createCall(user, method, request)).limit(count).toList();
  }

  private FakeCall createCall(String user, String method, byte[] request) {
    FakeCall call = new FakeCall(method, ++lastCallId, request);
    call.caller = Caller.createLocal(user);
    call.retryCount = 0;
    return call;
  }

  private List<FakeCall> sendCalls(List<FakeCall> calls) {
    return server.sendAndConfirmCalls(calls);
  }

  private void runTurns(int count) {
    for (int index = 0; index < count; index++) {
      server.runTimers();
    }
  }
}
