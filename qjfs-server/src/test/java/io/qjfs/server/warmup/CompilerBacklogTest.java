package io.qjfs.server.warmup;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class CompilerBacklogTest {
  private long timeMillis;
  private long compilationMillis = 70_000;
  private final CompilerBacklog backlog =
      new CompilerBacklog(15, () -> compilationMillis, () -> timeMillis);

  @Test
  void backlogLastsUntilAWholeIntervalLeavesMostThreadsIdle() {
    assertThat(pollAfter(499, 0)).isTrue();
    assertThat(pollAfter(1, 5000)).isTrue();
    assertThat(pollAfter(100, 0)).isTrue();
    assertThat(pollAfter(400, 2600)).isTrue();
    assertThat(pollAfter(500, 2400)).isFalse();
    assertThat(pollAfter(500, 5000)).isTrue();
  }

  private boolean pollAfter(long elapsedMillis, long busyMillis) {
    timeMillis += elapsedMillis;
    compilationMillis += busyMillis;
    return backlog.pollBacklog();
  }
}
