package io.qjfs.bench;

import static java.util.Objects.requireNonNull;

import io.qjfs.bench.report.ProgressLog;
import io.qjfs.common.Failures;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;

/** Abandons a run whose cluster has broken, because its further results would only mislead. */
final class RunSupervisor {
  private static final Duration CHECK_INTERVAL = Duration.ofMillis(200);

  /** Lets an interrupted scenario end its fault before the cluster stops. */
  private static final Duration INTERRUPT_TIMEOUT = Duration.ofSeconds(10);

  /** Returns why the run cannot continue. */
  interface Check {
    Optional<String> findFailure() throws IOException;
  }

  private RunSupervisor() {}

  /** Returns the result of {@code run}, or interrupts it and returns false after a failed check. */
  static boolean superviseRun(Callable<Boolean> run, Check check, ProgressLog log)
      throws IOException {
    var task = new FutureTask<>(run);
    Thread thread = Thread.ofPlatform().name("scenarios").daemon().start(task);
    try {
      while (true) {
        boolean hasEnded = thread.join(CHECK_INTERVAL);
        Optional<String> failure = check.findFailure();
        if (failure.isPresent()) {
          log.printEvent("The run stops. " + failure.get());
          thread.interrupt();
          thread.join(INTERRUPT_TIMEOUT);
          return false;
        }
        if (hasEnded) {
          return task.get();
        }
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException("Interrupted during the scenarios");
    } catch (ExecutionException e) {
      Throwable cause = requireNonNull(e.getCause());
      throw new IOException(Failures.describeFailure(cause), cause);
    }
  }
}
