package io.qjfs.faulttests.workload;

import io.qjfs.faulttests.history.Operation;
import io.qjfs.faulttests.history.Result;
import java.io.IOException;

/** How one client sends and retries its calls. Not thread-safe. */
@FunctionalInterface
interface CallStrategy {
  /**
   * Returns the result of {@code operation}, or {@link Result#UNKNOWN}.
   *
   * @throws IOException if the retries are exhausted
   */
  Result callCluster(Operation operation) throws IOException, InterruptedException;

  /** Runs between two operations. */
  default void checkRetryTable() throws IOException, InterruptedException {}
}
