package io.qjfs.faulttests.workload;

import java.util.List;

/**
 * Totals of a workload so far.
 *
 * @param recordedCalls calls that have ended
 * @param checkedCalls calls in rounds that were shown to be linearizable
 * @param acknowledgedChanges changes that succeeded
 * @param unknownOutcomes changes that deliberately were not retried after a connection failure
 * @param failedCalls calls that exhausted their retries
 * @param repeatedChanges answered changes that were sent again and got their original result
 * @param expiredRepeats repeated or retried changes whose outcome had left the retry table
 * @param standbyReads reads that another server than the last known active answered
 * @param checkedSnapshots times that a whole snapshot was read and compared
 * @param missingLocations complete blocks that a read returned without a location
 * @param failovers times that answers began to come from another server
 * @param longestCallMillis the longest call of a client that fails over
 * @param violationCount broken promises
 * @param violations descriptions of the first few
 */
public record WorkloadReport(
    long recordedCalls,
    long checkedCalls,
    long acknowledgedChanges,
    long unknownOutcomes,
    long failedCalls,
    long repeatedChanges,
    long expiredRepeats,
    long standbyReads,
    long checkedSnapshots,
    long missingLocations,
    long failovers,
    long longestCallMillis,
    long violationCount,
    List<String> violations) {

  public boolean hasPassed() {
    return violationCount == 0
        && failedCalls == 0
        && missingLocations == 0
        && acknowledgedChanges > 0;
  }
}
