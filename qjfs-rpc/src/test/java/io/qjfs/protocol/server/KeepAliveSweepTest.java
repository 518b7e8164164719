package io.qjfs.protocol.server;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.embedded.EmbeddedChannel;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class KeepAliveSweepTest {
  private final EmbeddedChannel channel = new EmbeddedChannel();
  private final List<Integer> connections = IntStream.range(0, 1000).boxed().toList();
  private final List<Integer> visits = new ArrayList<>();
  private boolean isOverloaded = true;
  private final KeepAliveSweep<Integer> sweep =
      new KeepAliveSweep<>(channel.eventLoop(), connections, () -> isOverloaded, visits::add);

  @BeforeEach
  void freezeTime() {
    channel.freezeTime();
  }

  private void advanceTime(long nanos) {
    channel.advanceTimeBy(nanos, TimeUnit.NANOSECONDS);
    channel.runPendingTasks();
  }

  @Test
  void visitsAreSpreadOverThePeriodAndCatchUpAfterADelay() {
    sweep.recordProgress();
    advanceTime(KeepAliveSweep.PERIOD_NANOS / 100);
    assertThat(visits).hasSize(10);

    advanceTime(10 * KeepAliveSweep.PERIOD_NANOS);
    assertThat(visits).isEqualTo(connections);
  }

  @Test
  void loopThatCompletesNoCallLetsItsClientsTimeOut() {
    for (int count = 0; count < 3; count++) {
      sweep.recordProgress();
      advanceTime(KeepAliveSweep.PERIOD_NANOS);
    }
    assertThat(visits).hasSize(3000);

    for (int count = 0; count < 3; count++) {
      advanceTime(KeepAliveSweep.PERIOD_NANOS);
    }
    assertThat(visits).hasSizeLessThanOrEqualTo(4000);
  }

  @Test
  void loopWithoutOverloadVisitsNothing() {
    isOverloaded = false;
    sweep.recordProgress();
    advanceTime(KeepAliveSweep.PERIOD_NANOS);
    assertThat(visits).isEmpty();
  }
}
