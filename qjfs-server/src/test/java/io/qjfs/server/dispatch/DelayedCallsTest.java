package io.qjfs.server.dispatch;

import static org.assertj.core.api.Assertions.assertThat;

import io.qjfs.namespace.call.ReadMethod;
import io.qjfs.protocol.FakeCall;
import io.qjfs.server.pipeline.PipelineFixture;
import java.lang.ref.WeakReference;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class DelayedCallsTest {
  @Test
  void unusedCallbackRetainsNoRequestAfterTheDelay() {
    try (PipelineFixture eventLoop = new PipelineFixture()) {
      List<Runnable> callbacks = new ArrayList<>();
      WeakReference<byte[]> request = addDelayedCall(eventLoop, callbacks);

      eventLoop.runTimers();
      System.gc();

      assertThat(request.get()).isNull();
      assertThat(callbacks).hasSize(1);
    }
  }

  private static WeakReference<byte[]> addDelayedCall(
      PipelineFixture eventLoop, List<Runnable> callbacks) {
    byte[] request = new byte[1];
    ReadMethod method = (_, _, _, _) -> {};
    ClientCall call = new ClientCall(new FakeCall("complete", 1, request), method, 0);
    new DelayedCalls(eventLoop, _ -> {}).addCall(call, 1_000_000, callbacks::add);
    return new WeakReference<>(request);
  }

  /** A long takeover delays each call anew after a keep-alive or a change of the role. */
  @Test
  void callThatHasLeftDoesNotCountUntilItsTimerRuns() {
    try (PipelineFixture eventLoop = new PipelineFixture()) {
      var delayedCalls = new DelayedCalls(eventLoop, _ -> {});
      byte[] request = new byte[(int) DelayedCalls.MAX_RETAINED_BYTES];
      ReadMethod method = (_, _, _, _) -> {};
      for (int callId = 0; callId < 3; callId++) {
        ClientCall call = new ClientCall(new FakeCall("complete", callId, request), method, 0);
        delayedCalls.addCall(call, 10_000_000_000L);
        assertThat(delayedCalls.removeAllCalls()).containsExactly(call);
      }
    }
  }

  @Test
  void notificationEndsDelayExactlyOnce() {
    try (PipelineFixture eventLoop = new PipelineFixture()) {
      List<ClientCall> resumedCalls = new ArrayList<>();
      List<Runnable> callbacks = new ArrayList<>();
      ReadMethod method = (_, _, _, _) -> {};
      ClientCall call = new ClientCall(new FakeCall("complete", 1, new byte[0]), method, 0);

      new DelayedCalls(eventLoop, resumedCalls::add).addCall(call, 1_000_000, callbacks::add);
      eventLoop.runTasks();
      assertThat(resumedCalls).isEmpty();

      callbacks.getFirst().run();
      eventLoop.runTasks();
      assertThat(resumedCalls).containsExactly(call);

      callbacks.getFirst().run();
      eventLoop.runTimers();
      assertThat(resumedCalls).containsExactly(call);
    }
  }
}
