package io.qjfs.systemtests;

import static io.qjfs.systemtests.ProgressTimeoutInterceptor.runWhileProgressing;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.qjfs.harness.Commands;
import io.qjfs.harness.CompletedSteps;
import io.qjfs.harness.Polling;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.InvocationInterceptor.Invocation;

@ProgressTimeout(seconds = 300)
class ProgressTimeoutTest {
  private static final Duration TIMEOUT = Duration.ofMillis(20);

  @Test
  void interruptsATestOnlyAfterItsLastStep() {
    var pollCount = new AtomicLong();
    Invocation<Void> blockedTest =
        () -> {
          new CountDownLatch(1).await();
          return null;
        };

    assertThatThrownBy(
            () ->
                runWhileProgressing(
                    blockedTest, TIMEOUT, () -> Math.min(pollCount.incrementAndGet(), 50)))
        .hasMessageContaining("No step has completed")
        .hasCauseInstanceOf(InterruptedException.class);
    assertThat(pollCount).hasValue(60);
  }

  @Test
  void rethrowsTheFailureOfATest() {
    var failure = new AssertionError("expected");
    Invocation<Void> failingTest =
        () -> {
          throw failure;
        };

    assertThatThrownBy(
            () -> runWhileProgressing(failingTest, TIMEOUT, new AtomicLong()::incrementAndGet))
        .isSameAs(failure);
  }

  @Test
  void countsCommandsAndWaits() {
    long initialCount = CompletedSteps.getCount();

    Commands.runCommand(List.of("true"), Map.of()).getOutputOrThrow();
    Polling.waitUntil("a constant", TIMEOUT, () -> true);

    assertThat(CompletedSteps.getCount()).isGreaterThanOrEqualTo(initialCount + 2);
  }
}
