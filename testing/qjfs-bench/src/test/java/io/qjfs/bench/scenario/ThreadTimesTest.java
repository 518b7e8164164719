package io.qjfs.bench.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.util.Collections;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import org.junit.jupiter.api.Test;

class ThreadTimesTest {
  private static final long TASK_CPU_NANOS = 100_000_000;

  @Test
  void sumsThePeriodOfNumberedThreads() throws InterruptedException {
    long pid = ProcessHandle.current().pid();
    Callable<Object> task = Executors.callable(ThreadTimesTest::consumeCpuTime);
    try (ExecutorService executor =
        Executors.newFixedThreadPool(2, Thread.ofPlatform().name("a) b-", 0).factory())) {
      executor.invokeAll(Collections.nCopies(2, task));
      ThreadTimes start = ThreadTimes.readProcess(pid);
      executor.invokeAll(Collections.nCopies(2, task));

      assertThat(ThreadTimes.readProcess(pid).getSecondsSince(start))
          .hasEntrySatisfying("a) b", seconds -> assertThat(seconds.cpu()).isBetween(0.15, 0.35));
    }
  }

  @Test
  void missingProcessHasNoThreads() {
    ThreadTimes times = ThreadTimes.readProcess(Long.MAX_VALUE);

    assertThat(times.getSecondsSince(times)).isEmpty();
  }

  private static void consumeCpuTime() {
    ThreadMXBean threads = ManagementFactory.getThreadMXBean();
    long endNanos = threads.getCurrentThreadCpuTime() + TASK_CPU_NANOS;
    while (threads.getCurrentThreadCpuTime() < endNanos) {
      Thread.onSpinWait();
    }
  }
}
