package io.qjfs.common.placement;

import static io.qjfs.common.placement.PauseControl.MAX_PAUSE_NANOS;
import static io.qjfs.common.placement.PauseControl.TICK_NANOS;
import static org.assertj.core.api.Assertions.assertThat;

import io.qjfs.common.placement.LoopThread.IdleAction;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class PauseControlTest {
  private final LoopThread loop = LoopThread.createGroup(1, 1, () -> true).getFirst();
  private final PauseControl control;
  private final PauseControl otherProcess;
  private long nowNanos;

  PauseControlTest(@TempDir Path cpuDirectory) {
    control = new PauseControl(new LinuxCpuSystem(cpuDirectory), 0);
    otherProcess = new PauseControl(new LinuxCpuSystem(cpuDirectory), 0);
  }

  @Test
  void pausesOtherProcessOnRequest() {
    assertThat(otherProcess.runTick(List.of(), 0)).isFalse();

    control.requestPause();
    assertThat(control.runTick(List.of(), 0)).isTrue();
    assertThat(otherProcess.runTick(List.of(), 0)).isTrue();

    assertThat(control.runTick(List.of(), MAX_PAUSE_NANOS)).isFalse();
    assertThat(otherProcess.runTick(List.of(), MAX_PAUSE_NANOS)).isFalse();
  }

  @Test
  void ignoresSleepingAndFrequentlyPollingLoops() {
    for (int tick = 0; tick < 10; tick++) {
      assertThat(runTick()).isFalse();
    }
    loop.setIdleAction(IdleAction.POLL);
    for (int tick = 0; tick < 10; tick++) {
      for (int poll = 0; poll < PauseControl.MIN_POLLS_PER_TICK; poll++) {
        loop.recordPoll();
      }
      assertThat(runTick()).isFalse();
    }
  }

  @Test
  void lengthensPausesForRepeatedBacklogs() {
    assertThat(Stream.generate(this::measurePauseMillis).limit(5))
        .containsExactly(40L, 160L, 640L, 2000L, 40L);

    nowNanos += MAX_PAUSE_NANOS;
    assertThat(measurePauseMillis()).isEqualTo(40);
  }

  private long measurePauseMillis() {
    loop.setIdleAction(IdleAction.POLL);
    for (int tick = 1; tick <= PauseControl.BACKLOG_TICK_LIMIT; tick++) {
      assertThat(runTick()).isEqualTo(tick == PauseControl.BACKLOG_TICK_LIMIT);
    }
    loop.setIdleAction(IdleAction.SLEEP);
    long pauseNanos = TICK_NANOS;
    while (runTick()) {
      pauseNanos += TICK_NANOS;
    }
    return pauseNanos / 1_000_000;
  }

  private boolean runTick() {
    nowNanos += TICK_NANOS;
    return control.runTick(List.of(loop), nowNanos);
  }
}
