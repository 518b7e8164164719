package io.qjfs.hdfsimport;

/** Receives the progress of each phase of an import, on any thread. */
@FunctionalInterface
public interface ImportProgress {
  /** {@code totalCount} is 0 if the phase has no measure. */
  void reportProgress(String activity, long completedCount, long totalCount);
}
