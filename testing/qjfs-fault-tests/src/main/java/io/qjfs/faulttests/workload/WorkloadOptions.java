package io.qjfs.faulttests.workload;

import java.nio.file.Path;
import java.time.Duration;

/**
 * Size and output of a {@link Workload}.
 *
 * @param groupCount groups of four clients; each group has its own paths
 * @param stockClientCount groups in which one client is the unmodified Hadoop client
 * @param callDelay mean delay between two operations of a client
 * @param repeatChanges whether answered changes are sent again to check the retry table
 * @param historyDirectory receives the history of each round that fails its check
 * @param keepAllHistories whether the histories of the other rounds are written too
 */
public record WorkloadOptions(
    long seed,
    int groupCount,
    int stockClientCount,
    Duration callDelay,
    boolean repeatChanges,
    Path historyDirectory,
    boolean keepAllHistories) {
  private static final int MAXIMUM_GROUP_COUNT = 1024;

  public WorkloadOptions {
    if (groupCount < 1 || groupCount > MAXIMUM_GROUP_COUNT) {
      throw new IllegalArgumentException(
          "groupCount must be between 1 and %d: %d".formatted(MAXIMUM_GROUP_COUNT, groupCount));
    }
  }
}
