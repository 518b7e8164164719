package io.qjfs.common.net;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.EventLoopGroup;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

class EventLoopTest {
  /** A scheduled task, like a socket, is noticed only by the next iteration. */
  @Test
  void slowTaskEndsIteration() throws Exception {
    EventLoopGroup eventLoop = Transport.newEventLoopGroup("test", 1);
    AtomicInteger taskCount = new AtomicInteger();
    CompletableFuture<Integer> precedingTaskCount = new CompletableFuture<>();
    try {
      eventLoop.execute(
          () -> {
            eventLoop.schedule(
                () -> precedingTaskCount.complete(taskCount.get()), 0, TimeUnit.NANOSECONDS);
            submitTaskChain(eventLoop, taskCount);
          });

      assertThat(precedingTaskCount.get()).isLessThanOrEqualTo(2);
    } finally {
      Transport.shutdownGroup(eventLoop);
    }
  }

  private static void submitTaskChain(EventLoopGroup eventLoop, AtomicInteger taskCount) {
    eventLoop.submit(
        () -> {
          Thread.sleep(1);
          if (taskCount.incrementAndGet() < 20) {
            submitTaskChain(eventLoop, taskCount);
          }
          return true;
        });
  }
}
