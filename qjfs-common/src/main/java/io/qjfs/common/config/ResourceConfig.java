package io.qjfs.common.config;

import java.util.Optional;

/**
 * The {@code resources} section, for namespace servers.
 *
 * @param clientThreads event loops for client calls; by default three for every eight cores, 24 at
 *     most
 * @param memoryLimitBytes limit for inodes, blocks, open files, tokens and client records; by
 *     default the machine's memory less the maximum heap, the retry table and 1 GiB, and at least
 *     an eighth of it
 * @param retryTableOutcomes outcomes of changes that are retained for retries; by default 2^24, and
 *     more if they are recent
 * @param storageConnections connections of the storage port; by default a third of all, 30,000 at
 *     most
 * @param watchdog whether child processes end the connections of a killed or paused server
 * @param retainMemory whether the tables outlive the process, for the next one
 */
public record ResourceConfig(
    @Range(min = 1, max = 1024) Optional<Integer> clientThreads,
    @Range(min = 1 << 20, max = 1L << 42) Optional<Long> memoryLimitBytes,
    @Range(min = 1, max = 1 << 25) Optional<Integer> retryTableOutcomes,
    @Range(min = 1, max = 1 << 16) Optional<Integer> storageConnections,
    @Default("true") boolean watchdog,
    @Default("true") boolean retainMemory) {
  private static final int DEFAULT_OUTCOME_COUNT = 1 << 24;

  /** Returns the number of outcomes that are retained at any age. */
  public int getRetainedOutcomeCount() {
    return retryTableOutcomes.orElse(DEFAULT_OUTCOME_COUNT);
  }
}
