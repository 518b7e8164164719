package io.qjfs.faulttests.contents;

import java.util.List;
import java.util.Map;

/**
 * Totals of a {@link ContentWorkload} so far.
 *
 * @param operationCounts successful operations by name
 * @param violations descriptions of the first few violations
 */
public record ContentReport(
    Map<String, Long> operationCounts,
    long failedCalls,
    long violationCount,
    List<String> violations) {
  public boolean hasPassed() {
    return failedCalls == 0 && violationCount == 0;
  }
}
