package io.qjfs.blocks;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicReference;
import org.junit.jupiter.api.Test;

/** A failure can leave the block index inconsistent, so it must reach the fatal error handler. */
class BlockFailureTest {
  @Test
  void failureReachesTheUncaughtExceptionHandlerAlthoughTheExecutorCatchesIt() throws Exception {
    var failure = new IllegalStateException("injected");
    var handledFailure = new AtomicReference<Throwable>();
    try (TestServer server = new TestServer().finishEmptyLoad()) {
      server.workers =
          _ -> {
            throw failure;
          };
      // Like a timer or an event loop, FutureTask catches the exception.
      var task = new FutureTask<>(() -> server.joinNodes(TestNode.createNodes(1, 1)), null);
      Thread.ofPlatform()
          .uncaughtExceptionHandler((_, thrown) -> handledFailure.set(thrown))
          .start(task)
          .join();
    }
    assertThat(handledFailure).hasValue(failure);
  }
}
