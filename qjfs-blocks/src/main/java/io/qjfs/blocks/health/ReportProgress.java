package io.qjfs.blocks.health;

import java.util.Locale;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Estimates and logs the time until a starting server has all replica locations. Maintenance thread
 * only, except {@link #describeProgress}.
 */
final class ReportProgress {
  private static final Logger LOG = LoggerFactory.getLogger(ReportProgress.class);
  private static final long LOG_INTERVAL_MILLIS = 5000;

  private record Sample(long timeMillis, long replicaCount, long requiredCount) {}

  /** The rate is measured from here: the last sample before the first report. */
  private volatile Sample origin = new Sample(0, 0, 0);

  private volatile Sample latest = origin;
  private Sample lastLogged = origin;

  void addSample(long timeMillis, long replicaCount, long requiredCount, boolean hasReports) {
    latest = new Sample(timeMillis, replicaCount, requiredCount);
    if (!hasReports) {
      origin = latest;
      lastLogged = latest;
    } else if (timeMillis - lastLogged.timeMillis() >= LOG_INTERVAL_MILLIS) {
      lastLogged = latest;
      LOG.info("Waiting for block reports: {}", describeProgress());
    }
  }

  String describeProgress() {
    Sample start = origin;
    Sample end = latest;
    String counts =
        String.format(Locale.ROOT, "%,d of %,d replicas", end.replicaCount(), end.requiredCount());
    long addedCount = end.replicaCount() - start.replicaCount();
    if (addedCount <= 0) {
      return counts;
    }
    double secondsPerReplica = (end.timeMillis() - start.timeMillis()) / 1e3 / addedCount;
    long missingCount = Math.max(0, end.requiredCount() - end.replicaCount());
    return counts + ", " + (long) Math.ceil(secondsPerReplica * missingCount) + " s left";
  }
}
