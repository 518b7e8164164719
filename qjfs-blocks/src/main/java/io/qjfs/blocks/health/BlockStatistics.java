package io.qjfs.blocks.health;

/**
 * Counters for status pages, metrics and {@code getFsStats}. A count of unhealthy blocks is 0 only
 * if that is exact. Otherwise it is the positive result of the last index scan, or {@link
 * #UNKNOWN_COUNT}. A block group counts as one block, which is missing if too few of its internal
 * blocks are left to read it, and under-replicated if it lacks any.
 *
 * @param replicaCount replicas on live nodes
 * @param missingBlockCount complete blocks without a valid live replica
 * @param unreachableBlockCount complete blocks whose live replicas are all on stale nodes, at the
 *     last count
 * @param underReplicatedBlockCount complete blocks below their replication
 * @param corruptBlockCount complete blocks with an invalid replica
 * @param pendingDeletionCount replicas of deleted blocks that await a deletion command
 * @param deferredReplicaCount reported replicas that await the edit of their block
 * @param staleNodeCount live nodes without a recent heartbeat
 * @param declaredDeadCount times that a node was declared dead since the start
 * @param unreportedNodeCount live nodes that have sent no full report since they registered
 * @param fullReportCount full reports applied since the start
 * @param indexBytes off-heap memory of the block table
 * @param failedVolumeCount as the live nodes report them
 */
public record BlockStatistics(
    long blockCount,
    long replicaCount,
    long missingBlockCount,
    long unreachableBlockCount,
    long underReplicatedBlockCount,
    long corruptBlockCount,
    long pendingDeletionCount,
    long deferredReplicaCount,
    int liveNodeCount,
    int staleNodeCount,
    int deadNodeCount,
    long declaredDeadCount,
    int unreportedNodeCount,
    long fullReportCount,
    long capacityBytes,
    long usedBytes,
    long remainingBytes,
    long indexBytes,
    long failedVolumeCount) {
  public static final long UNKNOWN_COUNT = -1;
}
