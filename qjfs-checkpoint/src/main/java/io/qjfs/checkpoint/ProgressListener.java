package io.qjfs.checkpoint;

/** Observes a load, verification or download. Called after each chunk, by one thread at a time. */
@FunctionalInterface
public interface ProgressListener {
  ProgressListener NONE = (_, _) -> {};

  void reportProgress(long completedBytes, long totalBytes);
}
