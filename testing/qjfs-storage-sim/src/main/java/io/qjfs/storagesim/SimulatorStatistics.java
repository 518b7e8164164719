package io.qjfs.storagesim;

/**
 * Gauges and counters of one or more simulator processes. A session is one running node's
 * relationship with one namespace server.
 *
 * @param runningNodeCount nodes that are not stopped
 * @param sessionCount running nodes times namespace servers
 * @param unreportedSessionCount sessions that are not registered, whose last heartbeat failed, or
 *     whose server has not acknowledged a full report since the last registration
 * @param pendingIncrementalCount replica changes that a server has not acknowledged
 * @param pendingWriteSessionCount sessions with such a change that is not a deletion
 * @param replicaCount replicas on all nodes, running or not
 * @param fullReportCount acknowledged full reports
 * @param reportedReplicaCount replicas in acknowledged full reports
 * @param incrementalReportCount acknowledged incremental report calls
 * @param deletedReplicaCount replicas deleted on command
 * @param transferredReplicaCount replicas copied on command
 * @param recoveredBlockCount block recoveries that the active accepted
 * @param lateHeartbeatCount heartbeats whose reply took more than 100 ms
 * @param ignoredCommandCount commands from a server that the node did not regard as active
 * @param queuedCommandCount deletions, copies and recoveries that nodes have yet to execute
 * @param copyingNodeCount nodes that are sending a copy at their limited rate
 * @param addedSiteReplicaCount replicas of generated blocks that were stored, less those removed
 */
public record SimulatorStatistics(
    long runningNodeCount,
    long sessionCount,
    long unreportedSessionCount,
    long pendingIncrementalCount,
    long pendingWriteSessionCount,
    long replicaCount,
    long fullReportCount,
    long reportedReplicaCount,
    long incrementalReportCount,
    long deletedReplicaCount,
    long transferredReplicaCount,
    long recoveredBlockCount,
    long lateHeartbeatCount,
    long ignoredCommandCount,
    long queuedCommandCount,
    long copyingNodeCount,
    long addedSiteReplicaCount) {

  SimulatorStatistics addStatistics(SimulatorStatistics other) {
    return new SimulatorStatistics(
        runningNodeCount + other.runningNodeCount,
        sessionCount + other.sessionCount,
        unreportedSessionCount + other.unreportedSessionCount,
        pendingIncrementalCount + other.pendingIncrementalCount,
        pendingWriteSessionCount + other.pendingWriteSessionCount,
        replicaCount + other.replicaCount,
        fullReportCount + other.fullReportCount,
        reportedReplicaCount + other.reportedReplicaCount,
        incrementalReportCount + other.incrementalReportCount,
        deletedReplicaCount + other.deletedReplicaCount,
        transferredReplicaCount + other.transferredReplicaCount,
        recoveredBlockCount + other.recoveredBlockCount,
        lateHeartbeatCount + other.lateHeartbeatCount,
        ignoredCommandCount + other.ignoredCommandCount,
        queuedCommandCount + other.queuedCommandCount,
        copyingNodeCount + other.copyingNodeCount,
        addedSiteReplicaCount + other.addedSiteReplicaCount);
  }
}
