package io.qjfs.systemtests.operations;

import static org.assertj.core.api.Assertions.assertThat;

import io.qjfs.harness.Polling;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicIntegerArray;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.hadoop.fs.FileSystem;
import org.apache.hadoop.fs.Path;

/**
 * Stock clients that create, rename and delete files until closed. Every call must succeed, and
 * would fail if an earlier change had been lost or applied twice.
 */
final class StockClientLoad implements AutoCloseable {
  static final Duration TIMEOUT = Duration.ofMinutes(2);

  private static final int THREAD_COUNT = 4;

  private final ExecutorService executor = Executors.newFixedThreadPool(THREAD_COUNT);
  private final AtomicIntegerArray iterationCounts = new AtomicIntegerArray(THREAD_COUNT);
  private final List<Future<?>> workers = new ArrayList<>();
  private final Path root = new Path("/load-" + UUID.randomUUID());
  private final FileSystem fileSystem;
  private volatile boolean isRunning = true;

  /** Starts the load and takes ownership of {@code fileSystem}. */
  StockClientLoad(FileSystem fileSystem) {
    this.fileSystem = fileSystem;
    IntStream.range(0, THREAD_COUNT)
        .forEach(index -> workers.add(executor.submit(() -> runWorker(index))));
  }

  private Void runWorker(int workerIndex) throws IOException, InterruptedException {
    Path directory = new Path(root, "worker-" + workerIndex);
    assertThat(fileSystem.mkdirs(directory)).isTrue();
    for (int iteration = 0; isRunning; iteration++) {
      Path temporary = new Path(directory, "temporary");
      Path target = new Path(directory, "file-" + iteration);
      fileSystem.create(temporary, false).close();
      assertThat(fileSystem.rename(temporary, target)).as("rename to %s", target).isTrue();
      assertThat(fileSystem.exists(target)).as("existence of %s", target).isTrue();
      if (iteration % 2 == 1) {
        assertThat(fileSystem.delete(target, false)).as("deletion of %s", target).isTrue();
      }
      iterationCounts.incrementAndGet(workerIndex);
      // Leaves processor time for starting servers on a small machine.
      Thread.sleep(2);
    }
    return null;
  }

  /** Waits until every thread has completed more iterations, and rethrows a failed call. */
  void waitForProgress() throws Exception {
    for (int index = 0; index < THREAD_COUNT; index++) {
      int workerIndex = index;
      int expectedCount = iterationCounts.get(index) + 20;
      Future<?> worker = workers.get(index);
      Polling.waitUntil(
          "client progress",
          TIMEOUT,
          () -> worker.isDone() || iterationCounts.get(workerIndex) >= expectedCount);
      if (worker.isDone()) {
        worker.get();
      }
    }
  }

  /** Stops the load, and checks that the namespace holds exactly the acknowledged changes. */
  void stopAndVerify() throws Exception {
    waitForProgress();
    isRunning = false;
    for (int index = 0; index < THREAD_COUNT; index++) {
      workers.get(index).get(TIMEOUT.toSeconds(), TimeUnit.SECONDS);
      List<String> expectedNames =
          IntStream.range(0, iterationCounts.get(index))
              .filter(iteration -> iteration % 2 == 0)
              .mapToObj(iteration -> "file-" + iteration)
              .sorted()
              .toList();
      assertThat(
              Stream.of(fileSystem.listStatus(new Path(root, "worker-" + index)))
                  .map(status -> status.getPath().getName())
                  .toList())
          .isEqualTo(expectedNames);
    }
  }

  @Override
  public void close() throws IOException {
    isRunning = false;
    executor.shutdownNow();
    fileSystem.close();
  }
}
