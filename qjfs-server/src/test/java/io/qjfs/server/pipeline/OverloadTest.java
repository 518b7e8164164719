package io.qjfs.server.pipeline;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.qjfs.protocol.FakeCall;
import io.qjfs.protocol.auth.Caller;
import java.util.List;
import java.util.stream.Stream;
import org.apache.hadoop.hdfs.protocol.proto.ClientNamenodeProtocolProtos.GetFileInfoRequestProto;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** An active with 1,000 confirmed reads of one user, each of which takes 8 ms. */
class OverloadTest {
  @AutoClose private final PipelineFixture active = new PipelineFixture();
  private List<FakeCall> slowReads;

  @BeforeEach
  void confirmSlowReads() {
    active.becomeActive(1);
    active.callDurationNanos = MILLISECONDS.toNanos(8);
    slowReads = Stream.generate(() -> sendRead("alice")).limit(1000).toList();
    confirmReads();
  }

  @Test
  void readsOfClientsThatLeaveDuringTheOverloadAreSkipped() {
    slowReads.subList(0, 999).forEach(FakeCall::close);
    active.runTimers();
    assertThat(slowReads.getLast().reply).isNotNull();
    assertThat(active.observedCalls).hasSize(3);
  }

  @Test
  void readOfAnotherUserOvertakesTheBacklog() {
    FakeCall read = sendRead("bob");
    confirmReads();
    active.runTimers();
    assertThat(read.reply).isNotNull();
    assertThat(active.observedCalls).hasSize(4);

    for (int slice = 0; slice < slowReads.size(); slice++) {
      active.runTimers();
    }
    assertThat(slowReads).allMatch(call -> call.reply != null);
  }

  private FakeCall sendRead(String user) {
    FakeCall read =
        new FakeCall(
            "getFileInfo",
            0,
            GetFileInfoRequestProto.newBuilder().setSrc("/").build().toByteArray());
    read.caller = Caller.createLocal(user);
    active.handler.handleCall(read);
    return read;
  }

  private void confirmReads() {
    active.handler.handleReadComplete();
    active.runTasks();
    active.pipeline.onConfirm(1, active.lastSequence);
    active.runTasks();
  }
}
