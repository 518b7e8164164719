package io.qjfs.simulation.environment;

/** Unwinds the task during which its process was killed. Production code never catches it. */
final class ProcessKilledError extends Error {
  ProcessKilledError() {
    super(null, null, false, false);
  }
}
