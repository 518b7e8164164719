package io.qjfs.common.placement;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class BackgroundScopeTest {
  @Test
  void loopsCreatedInTheScopeNeverPoll() {
    LoopThread background =
        ScopedValue.where(CpuPlacement.BACKGROUND_SCOPE, true)
            .call(BackgroundScopeTest::createLoop);
    assertThat(background.mayPoll.getAsBoolean()).isFalse();
    assertThat(createLoop().mayPoll.getAsBoolean()).isTrue();
  }

  private static LoopThread createLoop() {
    return LoopThread.createGroup(1, 1, () -> true).getFirst();
  }
}
