package io.qjfs.protocol.auth;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class WorkerPoolTest {
  @Test
  void boundsQueuedBytes() {
    var pool = new WorkerPool("test", 1, 256 << 20);
    var blocker = new CompletableFuture<Integer>();
    pool.submitTask(0, blocker::join);
    var queued = pool.submitTask(200 << 20, () -> 1);
    assertThat(pool.submitTask(200 << 20, () -> 2)).isCompletedExceptionally();

    blocker.complete(0);
    queued.join();
    assertThat(pool.submitTask(200 << 20, () -> 3).join()).isEqualTo(3);
  }
}
