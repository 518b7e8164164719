package io.qjfs.server.runtime;

import io.qjfs.common.Failures;
import io.qjfs.common.UnsupportedFeatureLevelException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Ends the process after a violated invariant outside a {@link FailureDomain}. Its state is rebuilt
 * from disk at the restart.
 */
public final class FatalErrors {
  private static final Logger LOG = LoggerFactory.getLogger(FatalErrors.class);
  private static final int EXIT_CODE = 70;

  private static volatile Runnable terminationAction = () -> {};

  private FatalErrors() {}

  /** Sets what precedes the termination. It must neither block nor allocate. */
  public static void setTerminationAction(Runnable action) {
    terminationAction = action;
  }

  /** Makes an uncaught exception fatal. Its thread may have held a lock of the block table. */
  public static void installDefaultHandler() {
    Thread.setDefaultUncaughtExceptionHandler((_, failure) -> handleFailure(failure));
  }

  /** Runs task for an executor that would otherwise only log or store its exception. */
  public static void runOrTerminate(Runnable task) {
    try {
      if (!FailureDomain.hasCurrentDomainFailed()) {
        task.run();
      }
    } catch (Throwable failure) {
      handleFailure(failure);
    }
  }

  public static void handleFailure(Throwable failure) {
    if (FailureDomain.tryConfineFailure(failure)) {
      return;
    }
    try {
      terminationAction.run();
      if (Failures.unwrapFailure(failure) instanceof UnsupportedFeatureLevelException refusal) {
        LOG.error("Terminating: {}", refusal.getMessage());
      } else {
        LOG.error("Terminating after an internal error", failure);
      }
    } finally {
      Runtime.getRuntime().halt(EXIT_CODE);
    }
  }
}
