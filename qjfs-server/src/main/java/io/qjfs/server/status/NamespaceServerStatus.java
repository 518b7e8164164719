package io.qjfs.server.status;

import io.qjfs.blocks.health.BlockStatistics;
import io.qjfs.checkpoint.CheckpointInfo;
import io.qjfs.journal.JournalStatus;
import io.qjfs.namespace.memory.MemoryStatistics;
import io.qjfs.protocol.server.RpcStatistics;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Reply of a namespace server's {@code /status}.
 *
 * @param takeoverObstacle why the server is not ready, or null; an active may lack a checkpoint
 * @param loadProgress progress of the current checkpoint load, or null
 * @param namespace null while the namespace is loading
 * @param digestMismatchCount times that the local digest differed from the journaled one
 * @param lastCheckpoint newest checkpoint on this server's disk, or null
 * @param takeovers this process's recent promotions, oldest first
 * @param failovers the cluster's failovers that this server has stored, newest first
 */
public record NamespaceServerStatus(
    String id,
    State state,
    @Nullable String takeoverObstacle,
    @Nullable LoadProgress loadProgress,
    @Nullable Namespace namespace,
    int digestMismatchCount,
    long droppedAuditEntryCount,
    @Nullable CheckpointInfo lastCheckpoint,
    Calls reads,
    Calls changes,
    List<Takeover> takeovers,
    List<Failover> failovers,
    Failover.@Nullable StepDown lastStepDown,
    ProcessStatus process) {
  public NamespaceServerStatus {
    // Release 0.3.0 reports only its takeovers.
    if (failovers == null) {
      failovers = Failover.convertTakeovers(id, takeovers);
    }
  }

  /** Only {@code STANDBY} means ready to take over with complete block locations. */
  public enum State {
    LOADING,
    CATCHING_UP,
    STANDBY,
    ACTIVE,
    DIVERGED
  }

  /** A checkpoint load or download, with an estimate of the time left. */
  public record LoadProgress(
      String source, long completedBytes, long totalBytes, long remainingSeconds) {}

  /**
   * The loaded namespace.
   *
   * @param digest the digest at {@code appliedTxid}
   * @param storeBytes off-heap memory of the inode tables
   * @param memoryLimitBytes limit for {@link #getUsedBytes}
   * @param silentNodeCount live storage nodes whose heartbeat is overdue
   * @param copiedBlockCount blocks that storage nodes are copying now
   */
  public record Namespace(
      long appliedTxid,
      long digest,
      long fileCount,
      long directoryCount,
      long storeBytes,
      long memoryLimitBytes,
      MemoryStatistics memory,
      JournalStatus journal,
      BlockStatistics blocks,
      RpcStatistics clientRpc,
      long silentNodeCount,
      boolean safeMode,
      boolean importPending,
      int featureLevel,
      int openFileCount,
      int copiedBlockCount) {
    public long getUsedBytes() {
      return memory.usedBytes();
    }
  }

  /**
   * Counts since the process started, and the rate and server-side latencies of the last second.
   */
  public record Calls(
      long count,
      long errorCount,
      long perSecond,
      long p50Micros,
      long p99Micros,
      long maxMicros) {}

  /**
   * A promotion that completed at {@code timeMillis}, in milliseconds since 1970.
   *
   * @param clientPhases null during the two seconds in which they are measured
   */
  public record Takeover(
      long timeMillis, JournalStatus.Takeover phases, @Nullable ClientPhases clientPhases) {}

  /**
   * The overlapping phases that follow a promotion.
   *
   * @param redirectionMicros until the first retried call arrived; 0 if one was waiting or none
   *     came
   * @param reconnectionMicros until 90% of the added connections were open
   * @param backlogMicros longest time from a retried call's arrival, or the promotion, to its reply
   * @param compilationMicros time of all JIT compiler threads, as a measure of cold code
   */
  public record ClientPhases(
      long redirectionMicros,
      long reconnectionMicros,
      long backlogMicros,
      long compilationMicros,
      int addedConnectionCount) {}
}
