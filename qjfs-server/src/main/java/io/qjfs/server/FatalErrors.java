package io.qjfs.server;

import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Ends the process after a violated invariant. Its state is rebuilt from disk at the restart. */
final class FatalErrors {
  private static final Logger LOG = LoggerFactory.getLogger(FatalErrors.class);
  private static final int EXIT_CODE = 70;

  private FatalErrors() {}

  static void terminateProcess(Throwable failure) {
    try {
      LOG.error("Terminating after an internal error", failure);
    } finally {
      Runtime.getRuntime().halt(EXIT_CODE);
    }
  }
}
