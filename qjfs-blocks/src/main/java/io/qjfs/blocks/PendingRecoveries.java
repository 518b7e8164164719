package io.qjfs.blocks;

import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Block recoveries journaled in this epoch and not yet issued. The first holder that sends a
 * heartbeat coordinates the recovery. Thread-safe.
 *
 * <p>A recovery ID is issued at most once. In a second run, replicas that already have that stamp
 * refuse to take part, and the coordinator may conclude that the block is empty. Retries, also
 * after a takeover, therefore come from the namespace, each with a new ID.
 */
final class PendingRecoveries {
  private static final int MAX_RECOVERIES_PER_HEARTBEAT = 256;

  private record Recovery(long recoveryId, List<StorageNode> holders) {}

  private final BlockContext context;
  private final Map<Long, Recovery> recoveriesByBlock = new HashMap<>();
  private final Map<StorageNode, Set<Long>> blocksByHolder = new HashMap<>();

  PendingRecoveries(BlockContext context) {
    this.context = context;
  }

  synchronized void addRecovery(BlockRecord block) {
    removeRecovery(block.blockId);
    List<StorageNode> holders = block.selectPossibleHolders();
    recoveriesByBlock.put(block.blockId, new Recovery(block.recoveryId, holders));
    for (StorageNode holder : holders) {
      blocksByHolder.computeIfAbsent(holder, _ -> new LinkedHashSet<>()).add(block.blockId);
    }
  }

  private @Nullable Recovery removeRecovery(long blockId) {
    Recovery recovery = recoveriesByBlock.remove(blockId);
    if (recovery != null) {
      for (StorageNode holder : recovery.holders()) {
        Objects.requireNonNull(blocksByHolder.get(holder)).remove(blockId);
      }
    }
    return recovery;
  }

  synchronized void collectCommands(StorageNode node, NodeCommands commands) {
    Set<Long> blockIds = blocksByHolder.get(node);
    if (blockIds == null) {
      return;
    }
    BlockRecord block = ThreadBuffers.getBuffers().block();
    for (long blockId : blockIds.stream().limit(MAX_RECOVERIES_PER_HEARTBEAT).toList()) {
      Recovery recovery = Objects.requireNonNull(removeRecovery(blockId));
      if (context.index.snapshotBlock(blockId, block)
          && block.recoveryId == recovery.recoveryId()) {
        commands.addRecovery(
            block,
            block.selectPossibleHolders().stream().filter(StorageNode::hasLocation).toList());
      }
    }
  }
}
