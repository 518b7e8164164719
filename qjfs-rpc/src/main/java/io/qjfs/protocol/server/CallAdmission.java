package io.qjfs.protocol.server;

import java.util.HashMap;
import java.util.Map;

/**
 * Limits the outstanding calls of each user on one event loop. Calls beyond a limit stay in their
 * socket, where they cost the server nothing. See journal/overload.md.
 */
final class CallAdmission {
  /** The loop is congested once it has the outstanding calls of this many users at their limit. */
  private static final int CONGESTION_FACTOR = 16;

  private static final int MIN_CALLS_PER_USER = 2;

  private final Map<String, UserQuota> quotas = new HashMap<>();
  private final int maxCallsPerUser;
  private final int congestionWeight;
  private int outstandingWeight;
  private int busyUserCount;

  CallAdmission(int maxCallsPerUser) {
    this.maxCallsPerUser = maxCallsPerUser;
    congestionWeight = CONGESTION_FACTOR * maxCallsPerUser;
  }

  UserQuota acquireQuota(String user) {
    UserQuota quota = quotas.computeIfAbsent(user, UserQuota::new);
    quota.connectionCount++;
    return quota;
  }

  void releaseQuota(UserQuota quota) {
    if (--quota.connectionCount == 0) {
      quotas.remove(quota.user);
    }
  }

  void adjustWeight(UserQuota quota, int deltaWeight) {
    busyUserCount -= Integer.signum(quota.outstandingWeight);
    quota.outstandingWeight += deltaWeight;
    busyUserCount += Integer.signum(quota.outstandingWeight);
    outstandingWeight += deltaWeight;
  }

  /** The users of a congested loop divide its calls equally. */
  boolean hasCapacity(UserQuota quota) {
    return quota.outstandingWeight < maxCallsPerUser
        && (quota.outstandingWeight < MIN_CALLS_PER_USER
            || outstandingWeight < congestionWeight
            || quota.outstandingWeight < congestionWeight / busyUserCount);
  }

  /** Stays true while replies and admissions alternate around the limit. */
  boolean isNearCongestion() {
    return outstandingWeight >= congestionWeight / 2;
  }
}
