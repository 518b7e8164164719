package io.qjfs.storagesim.site;

/** Iterates over generated replicas in the order of a full report. Not thread-safe. */
public interface ReplicaCursor {
  /**
   * Writes the next replicas to three arrays of equal length, at least 3.
   *
   * @return the number of replicas written, 0 at the end
   */
  int readReplicas(long[] blockIds, int[] lengths, long[] stamps);
}
