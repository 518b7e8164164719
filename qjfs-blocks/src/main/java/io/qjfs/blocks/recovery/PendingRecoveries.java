package io.qjfs.blocks.recovery;

import io.qjfs.blocks.config.ServiceClock;
import io.qjfs.blocks.format.BlockRecord;
import io.qjfs.blocks.index.BlockIndex;
import io.qjfs.blocks.node.NodeRegistry;
import io.qjfs.blocks.node.NodeReportState;
import io.qjfs.blocks.node.StorageNode;
import io.qjfs.blocks.node.StoredAddresses;
import io.qjfs.blocks.node.StoredProcesses;
import io.qjfs.blocks.wire.InternalIds;
import io.qjfs.protocol.auth.Caller;
import io.qjfs.protocol.wire.ErrorType;
import io.qjfs.protocol.wire.RemoteError;
import io.qjfs.store.history.BlockCopy;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Function;
import org.agrona.collections.LongHashSet;
import org.apache.hadoop.hdfs.protocol.proto.DatanodeProtocolProtos.CommitBlockSynchronizationRequestProto;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Routes the commands and results of each {@link AbstractAttempt}, and paces its evaluation. */
public final class PendingRecoveries implements BlockRecoveries {
  private static final Logger LOG = LoggerFactory.getLogger(PendingRecoveries.class);
  private static final long LOG_INTERVAL_MILLIS = 60_000;

  private static final int MAX_EVALUATIONS_PER_CALL = 1000;
  private static final int EVALUATIONS_PER_HEARTBEAT = 4;

  /** Receives a command. With a {@code copy}, the holder truncates a copy of that replica. */
  @FunctionalInterface
  public interface CommandSink {
    void addRecovery(BlockRecord block, StorageNode holder, @Nullable BlockCopy copy);
  }

  private record ScheduledAttempt(AbstractAttempt attempt, long dueMillis) {}

  private final BlockIndex index;
  private final NodeRegistry registry;
  private final ServiceClock clock;
  private final long heartbeatIntervalMillis;

  /** The last block ID that an earlier epoch has allocated. */
  private final long lastInheritedBlockId;

  /** Ordered by {@code dueMillis}. */
  private final SequencedMap<Long, ScheduledAttempt> attemptsByBlock = new LinkedHashMap<>();

  private final Map<StorageNode, RecoveryQueue> queues = new HashMap<>();

  /** The blocks whose recovery an earlier epoch has begun, and may have found overdue. */
  private final LongHashSet resumedBlockIds = new LongHashSet();

  /** The blocks whose recovery was forced before this epoch has resumed it. */
  private final LongHashSet forcedBlockIds = new LongHashSet();

  /** The result of a copy names its source block, which no other block is copied from. */
  private final Map<Long, Long> copiesBySource = new HashMap<>();

  private final BlockRecord block = new BlockRecord();
  private final AtomicBoolean hasLostAppends = new AtomicBoolean();
  private volatile Set<Long> unrepairableBlockIds = Set.of();
  private final Function<StorageNode, RecoveryQueue> queueSource = this::getQueue;
  private long nextLogMillis;

  public PendingRecoveries(
      BlockIndex index, NodeRegistry registry, ServiceClock clock, long heartbeatIntervalMillis) {
    this.index = index;
    lastInheritedBlockId = index.getLastBlockId();
    this.registry = registry;
    this.clock = clock;
    this.heartbeatIntervalMillis = heartbeatIntervalMillis;
  }

  /** Starts the attempt that a committed edit of this epoch describes. */
  public synchronized void addAttempt(
      long blockId, long recoveryId, long[] targetKeys, boolean wasUnderRecovery) {
    // The attempt of a finished recovery remains until its next evaluation.
    AbstractAttempt previous = wasUnderRecovery ? findAttempt(blockId) : null;
    removeAttempt(blockId);
    scheduleAtOnce(
        blockId,
        previous == null
            ? createAttempt(blockId, recoveryId, targetKeys)
            : previous.createSuccessor(recoveryId, targetKeys));
    if (!wasUnderRecovery) {
      resumedBlockIds.remove(blockId);
    } else if (previous == null) {
      resumedBlockIds.add(blockId);
    }
    if (forcedBlockIds.remove(blockId) && wasUnderRecovery) {
      forceRecovery(blockId);
    }
  }

  private AbstractAttempt createAttempt(long blockId, long recoveryId, long[] targetKeys) {
    var timer = new RecoveryTimer(clock, heartbeatIntervalMillis);
    return index.readBlock(blockId, block) && block.isGroup()
        ? new GroupRecoveryAttempt(registry, queueSource, timer, recoveryId, targetKeys)
        : new RecoveryAttempt(registry, queueSource, timer, recoveryId, targetKeys);
  }

  private void removeAttempt(long blockId) {
    ScheduledAttempt scheduled = attemptsByBlock.remove(blockId);
    if (scheduled != null) {
      scheduled.attempt().cancelQueuedCommands();
      BlockCopy copy = scheduled.attempt().copy;
      if (copy != null) {
        copiesBySource.remove(copy.sourceBlockId());
      }
    }
  }

  private @Nullable AbstractAttempt findAttempt(long blockId) {
    ScheduledAttempt scheduled = attemptsByBlock.get(blockId);
    return scheduled == null ? null : scheduled.attempt();
  }

  private void scheduleAtOnce(long blockId, AbstractAttempt attempt) {
    attemptsByBlock.putFirst(blockId, new ScheduledAttempt(attempt, 0));
  }

  private RecoveryQueue getQueue(StorageNode node) {
    return queues.computeIfAbsent(node, _ -> new RecoveryQueue());
  }

  /** Loads {@code block}. Returns false if it was removed or has another recovery ID. */
  private boolean loadBlock(long blockId, AbstractAttempt attempt) {
    return index.snapshotBlock(blockId, block) && block.recoveryId == attempt.getRecoveryId();
  }

  /** Returns whether a recovery is waiting to send the node a command. */
  public synchronized boolean hasQueuedCommands(StorageNode node) {
    RecoveryQueue queue = queues.get(node);
    return queue != null && queue.hasDueBlocks();
  }

  public synchronized void collectCommands(StorageNode node, CommandSink commandSink) {
    // Only the first report of a process shows what the restart has done to its replicas.
    NodeReportState reports = node.getReports();
    // The entries of a copied process may be outdated.
    if (!hasQueuedCommands(node)
        || !reports.getProcess().hasReported()
        || !reports.hasEverReported()
        || reports.deferredReplicas.getMinBlockId() <= index.getLastBlockId()) {
      return;
    }
    RecoveryQueue queue = getQueue(node);
    int maxCount =
        queue.beginBatch(
            clock.getTimeMillis(), RecoveryTimer.computeWindowMillis(heartbeatIntervalMillis));
    for (int count = 0; count < maxCount && queue.hasDueBlocks(); count++) {
      long blockId = queue.removeFirstBlock();
      AbstractAttempt attempt = findAttempt(InternalIds.getRowId(blockId));
      if (attempt != null && loadBlock(blockId, attempt) && attempt.tryBeginCommand(block, node)) {
        commandSink.addRecovery(block, node, attempt.copy);
      }
    }
  }

  /** Records the result of a command of {@link #collectCommands}. */
  public synchronized void recordResult(
      CommitBlockSynchronizationRequestProto result, Caller sender) throws RemoteError {
    long namedId = result.getBlock().getBlockId();
    long replicaId = copiesBySource.getOrDefault(namedId, namedId);
    long blockId = InternalIds.getRowId(replicaId);
    long nodeIndex = result.getBlock().getNumBytes();
    long length = result.getDeleteBlock() ? 0 : result.getNewLength();
    AbstractAttempt attempt = findAttempt(blockId);
    if (attempt == null
        || attempt.getRecoveryId() != result.getNewGenStamp()
        || length < 0
        || !attempt.tryRecordResult(replicaId, nodeIndex, sender, length)) {
      throw new RemoteError(
          ErrorType.IO,
          "No recovery command awaits this result: blockId=%d, newGenStamp=%d, newLength=%d"
              .formatted(replicaId, result.getNewGenStamp(), length));
    }
    scheduleAtOnce(blockId, attempt);
  }

  @Override
  public List<RecoveryDecision> collectDecisions(
      StoredAddresses storedAddresses, StoredProcesses storedProcesses, CopySources copySources) {
    List<RecoveryDecision> decisions = new ArrayList<>();
    int count = 0;
    while (count < MAX_EVALUATIONS_PER_CALL
        && evaluateNextAttempt(storedAddresses, storedProcesses, copySources, decisions)) {
      count++;
    }
    return decisions;
  }

  /** Returns false if none is due. The monitor, which commits need, is held for one attempt. */
  private synchronized boolean evaluateNextAttempt(
      StoredAddresses storedAddresses,
      StoredProcesses storedProcesses,
      CopySources copySources,
      List<RecoveryDecision> decisions) {
    long nowMillis = clock.getTimeMillis();
    Map.Entry<Long, ScheduledAttempt> entry = attemptsByBlock.firstEntry();
    if (entry == null || entry.getValue().dueMillis() > nowMillis) {
      return false;
    }
    long blockId = entry.getKey();
    AbstractAttempt attempt = entry.getValue().attempt();
    long delayMillis = Math.ceilDiv(heartbeatIntervalMillis, EVALUATIONS_PER_HEARTBEAT);
    attemptsByBlock.putLast(blockId, new ScheduledAttempt(attempt, nowMillis + delayMillis));
    if (!index.snapshotBlock(blockId, block) || !block.isUnderRecovery()) {
      removeAttempt(blockId);
      resumedBlockIds.remove(blockId);
    } else if (block.recoveryId == attempt.getRecoveryId() && copySources.knowsBlock(blockId)) {
      BlockCopy copy = copySources.findCopy(blockId);
      if (copy != null) {
        attempt.copy = copy;
        copiesBySource.put(copy.sourceBlockId(), blockId);
      }
      RecoveryDecision decision =
          attempt.findDecision(
              block, blockId <= lastInheritedBlockId, storedAddresses, storedProcesses);
      if (decision == null) {
        attempt.queueCommands();
        attempt.getHolderNodes().forEach(node -> node.getReports().requireReportIfCopied());
        logIfOverdue(blockId, attempt);
      } else {
        decisions.add(decision);
      }
    }
    return true;
  }

  private void logIfOverdue(long blockId, AbstractAttempt attempt) {
    if (attempt.isOverdue() && clock.getTimeMillis() >= nextLogMillis) {
      nextLogMillis = clock.getTimeMillis() + LOG_INTERVAL_MILLIS;
      LOG.warn(
          "A block recovery is overdue; 'qjfs admin force-recovery /' lists the files:"
              + " blockId={}, holders=[{}]",
          blockId,
          attempt.describeHolders());
    }
  }

  @Override
  public synchronized boolean needsNewId(long blockId, long recoveryId) {
    AbstractAttempt attempt = findAttempt(blockId);
    return (attempt == null || attempt.getRecoveryId() != recoveryId)
        && registry.getMembershipVersion() > 0;
  }

  @Override
  public synchronized @Nullable String findOverdueReason(long blockId) {
    AbstractAttempt attempt = findAttempt(blockId);
    if (attempt == null) {
      return "this active has not resumed the recovery yet";
    }
    return attempt.isOverdue() || resumedBlockIds.contains(blockId)
        ? attempt.describeHolders()
        : null;
  }

  @Override
  public synchronized int getAttemptCount() {
    return attemptsByBlock.size();
  }

  public void recordLostAppend() {
    hasLostAppends.set(true);
  }

  public boolean isUnrepairable(long blockId) {
    return unrepairableBlockIds.contains(blockId);
  }

  @Override
  public void setUnrepairableBlocks(Set<Long> blockIds) {
    unrepairableBlockIds = new HashSet<>(blockIds);
  }

  @Override
  public boolean pollLostAppends() {
    return hasLostAppends.getAndSet(false);
  }

  public synchronized boolean isOverdue(long blockId) {
    AbstractAttempt attempt = findAttempt(blockId);
    return attempt != null && attempt.isOverdue();
  }

  @Override
  public synchronized boolean hasOnlyUnverifiedReplicas(long blockId) {
    return index.snapshotBlock(blockId, block)
        && block.isComplete()
        && block.selectTruncationTargets().isEmpty()
        && block.countReplicas(
                replica ->
                    replica.isPresent()
                        && replica.length >= block.length
                        && block.classifyReplica(replica).mayBeRewritten())
            > 0;
  }

  @Override
  public synchronized void forceRecovery(long blockId) {
    if (hasOnlyUnverifiedReplicas(blockId)) {
      index.forceRepair(blockId);
      recordLostAppend();
      return;
    }
    AbstractAttempt attempt = findAttempt(blockId);
    if (attempt == null) {
      forcedBlockIds.add(blockId);
    } else {
      LOG.warn(
          "Forcing a block recovery: blockId={}, holders=[{}]", blockId, attempt.describeHolders());
      attempt.acceptDataLoss();
      scheduleAtOnce(blockId, attempt);
    }
  }
}
