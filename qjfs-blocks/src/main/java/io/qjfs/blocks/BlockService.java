package io.qjfs.blocks;

import io.netty.buffer.ByteBuf;
import io.qjfs.blocks.format.GenerationStamps;
import io.qjfs.blocks.health.BlockHealth;
import io.qjfs.blocks.health.BlockStatistics;
import io.qjfs.blocks.node.StoredAddresses;
import io.qjfs.blocks.node.StoredProcesses;
import io.qjfs.blocks.policy.ExclusionTable;
import io.qjfs.blocks.policy.PlacementHints;
import io.qjfs.blocks.policy.ReplicaExclusion;
import io.qjfs.blocks.query.NodeReport;
import io.qjfs.blocks.query.OpenBlockHolders;
import io.qjfs.blocks.query.StorageTotals;
import io.qjfs.blocks.recovery.BlockRecoveries;
import io.qjfs.common.StripeLayout;
import io.qjfs.protocol.wire.RemoteError;
import io.qjfs.store.inode.BlockConstruction;
import java.net.InetAddress;
import java.util.BitSet;
import java.util.Collection;
import java.util.List;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * Block operations that client methods use. Thread-safe unless noted. Storage nodes are identified
 * by {@code NodeKeys}. The index reflects committed edits only.
 */
public interface BlockService {
  String getBlockPoolId();

  /**
   * Returns the next unused block ID, which is greater than {@code lastBlockId}. The result may be
   * discarded. Sequencer only.
   *
   * @param lastBlockId highest ID assigned so far, including uncommitted edits, or 0
   */
  long allocateBlockId(long lastBlockId) throws RemoteError;

  /** Returns false while storage nodes may hold replicas with the IDs after {@code lastBlockId}. */
  boolean areNextIdsUnused(long lastBlockId);

  /**
   * Returns {@code chosenKeys} followed by up to {@code additionalCount} new targets.
   *
   * @throws RemoteError if the result would be empty
   */
  long[] chooseTargets(
      int additionalCount,
      long blockSize,
      InetAddress clientAddress,
      long[] excludedKeys,
      long[] chosenKeys,
      PlacementHints hints)
      throws RemoteError;

  default long[] chooseTargets(
      int additionalCount,
      long blockSize,
      InetAddress clientAddress,
      long[] excludedKeys,
      long[] chosenKeys)
      throws RemoteError {
    return chooseTargets(
        additionalCount, blockSize, clientAddress, excludedKeys, chosenKeys, PlacementHints.NONE);
  }

  /**
   * Appends a {@code LocatedBlockProto} field with the block's current locations, nearest first.
   *
   * @return false if the caller should retry shortly, because storage node reports are outstanding
   *     or the block has changed since the caller's view. The field is written in either case.
   */
  boolean writeLocatedBlock(
      ByteBuf output,
      int fieldNumber,
      long blockId,
      long generationStamp,
      long length,
      long offset,
      InetAddress clientAddress);

  /**
   * Appends a {@code LocatedBlockProto} field with those of {@code nodeKeys} that have registered
   * or are in {@code storedAddresses}. Returns false if it omits one that may still register
   * because this server has just started.
   */
  boolean writeLocatedBlock(
      ByteBuf output,
      int fieldNumber,
      long blockId,
      long generationStamp,
      long length,
      long offset,
      long[] nodeKeys,
      StoredAddresses storedAddresses);

  /**
   * Returns the target of each internal block of a new group. The last parity blocks have none if
   * there are too few nodes.
   *
   * @throws RemoteError if a data block would have none
   */
  long[] chooseGroupTargets(
      StripeLayout layout,
      long blockSize,
      InetAddress clientAddress,
      long[] excludedKeys,
      PlacementHints hints)
      throws RemoteError;

  /**
   * Like {@code writeLocatedBlock} for a complete group. The field has the internal ID of index 0,
   * and an index and an empty token for each location.
   */
  boolean writeLocatedGroup(
      ByteBuf output,
      int fieldNumber,
      long groupId,
      long generationStamp,
      long length,
      long offset);

  /** The same with the given nodes. An index with the key 0 has no location. */
  boolean writeLocatedGroup(
      ByteBuf output,
      int fieldNumber,
      long groupId,
      long generationStamp,
      long length,
      long offset,
      long[] keysByIndex,
      StoredAddresses storedAddresses);

  /**
   * Returns the address with which a node has registered, or null if this or an earlier call has
   * found it in {@code committedAddresses}.
   */
  byte @Nullable [] findUnstoredAddress(long nodeKey, StoredAddresses committedAddresses);

  /**
   * Returns an ID that changes when the node restarts or loses a disk, or null if it has not
   * registered.
   */
  @Nullable UUID findProcessId(long nodeKey);

  /** Returns whether the node has registered with this server and is not dead. */
  boolean isNodeLive(long nodeKey);

  /**
   * Returns whether a live node has reported a finalized replica with this stamp and length. For a
   * group, that must be true of as many internal blocks as a reader needs.
   */
  boolean hasFinalizedReplica(long blockId, long generationStamp, long length);

  /**
   * Returns whether one of the nodes owes no full report, and has sent two heartbeats in the last
   * {@code maxAgeMillis}. A node sends its pending incremental reports between two heartbeats.
   */
  boolean hasRecentHeartbeat(long[] nodeKeys, long maxAgeMillis);

  /** Returns whether any node has reported a byte of the block. Takes no lock. */
  boolean hasReportedBytes(long blockId);

  /** Returns whether a responsive node's last report has the block's stamp, but fewer bytes. */
  boolean hasShorterReplica(long blockId);

  /**
   * Runs {@code callback} at most once, on a storage thread, after the next incremental report of a
   * finalized replica of the block. It may also run too early or never, so the caller checks {@link
   * #hasFinalizedReplica} after this call and keeps a timer.
   */
  void notifyOnReport(long blockId, Runnable callback);

  /**
   * Call it repeatedly while a report of the block is overdue. It applies the deferred reports of
   * the block's nodes, and gives their full reports precedence, because a node that registers again
   * may discard its incremental reports.
   */
  void prioritizeReports(long blockId);

  /**
   * Returns the live holders of a complete block, without drained nodes unless there is no other.
   * For a block under construction, returns every node that may hold it, including dead nodes.
   */
  long[] getReplicaNodeKeys(long blockId);

  /**
   * Returns the live holders of a complete block or, without any, those of replicas that an append
   * has extended before a rollback. Omits drained nodes unless there is no other.
   */
  long[] getSourceNodeKeys(long blockId);

  /** Returns whether a complete block only has replicas whose append a rollback has lost. */
  boolean hasLostAppend(long blockId);

  /** Returns whether a complete block has replicas that a failed append has left open. */
  boolean hasFailedAppend(long blockId);

  /** Returns the highest stamp among the block's replicas, or 0. */
  long findMaxReplicaStamp(long blockId);

  GenerationStamps getGenerationStamps();

  /** Call it at takeover, before the first client call. */
  void setGenerationStamps(GenerationStamps stamps);

  /**
   * Returns the locations of an incomplete block, or null if they are its valid replicas and all of
   * those are live.
   */
  @Nullable OpenBlockHolders findOpenBlockHolders(
      long blockId,
      long generationStamp,
      long journaledLength,
      BlockConstruction construction,
      StoredProcesses storedProcesses);

  /** Returns the recoveries of the current epoch, or null on a standby. */
  @Nullable BlockRecoveries findRecoveries();

  /** Marks a replica as corrupt. Ignores unknown replicas and outdated generation stamps. */
  void reportBadReplica(long blockId, long generationStamp, long nodeKey);

  /** Marks a replica as corrupt later, if this server reads it and finds a checksum mismatch. */
  void reportSuspectedReplica(String reporter, ReplicaExclusion replica);

  /** Returns the table whose additions and removals the active must journal. */
  ExclusionTable getExclusions();

  /** Call it at a takeover, before the first client call or node command. */
  void loadExclusions(Collection<ReplicaExclusion> committed);

  /** Returns whether the counts of unhealthy blocks are exact. If not, it hastens the next scan. */
  boolean refreshBlockCounts();

  /** Returns whether a complete block has no valid replica on a live node, or a group too few. */
  boolean isMissing(long blockId);

  /**
   * Returns the indexes of blocks that are complete and have exactly their replication, in service
   * and well placed. It takes no lock, and may omit some.
   */
  BitSet findHealthyBlocks(long[] blockIds);

  /** Returns null if the block is not in the index. May wait for a lock. */
  @Nullable BlockHealth findBlockHealth(long blockId);

  /** Returns whether the initial full reports have been applied, or have stopped arriving. */
  boolean hasInitialReports();

  /** Returns whether a block without a location is more likely unreported than lost. */
  boolean isAwaitingReports();

  StorageTotals getTotals();

  /** Takes about a microsecond for each storage node. */
  BlockStatistics getStatistics();

  /** Returns the node information and storage reports of the live or of the dead nodes. */
  List<NodeReport> getNodeReports(boolean isLive);
}
