package io.qjfs.blocks;

import io.qjfs.store.BlockConstruction;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Selects the locations of incomplete blocks. Thread-safe.
 *
 * <p>A client takes the length of such a block from the first location that has a replica, and
 * reads the block as empty if none has one. So a replica that may lack synced bytes is omitted, an
 * absent holder is listed, and the block has no location unless a live node can have the bytes.
 */
final class OpenBlockLocator {
  private final BlockContext context;
  private final BlockMaintenance maintenance;

  OpenBlockLocator(BlockContext context, BlockMaintenance maintenance) {
    this.context = context;
    this.maintenance = maintenance;
  }

  /** Implements {@link BlockService#findOpenBlockHolders}. */
  @Nullable OpenBlockHolders findHolders(
      long blockId,
      long generationStamp,
      long journaledLength,
      BlockConstruction construction,
      StoredProcesses storedProcesses) {
    context.edits.applyChanges();
    BlockRecord block = ThreadBuffers.getBuffers().block();
    if (!context.index.snapshotBlock(blockId, block)
        || block.isComplete()
        || block.generationStamp != generationStamp) {
      return null;
    }
    if (block.constructionState != construction.state()) {
      // The caller's view is older, and its reply would make the client ask a holder for the
      // length.
      return new OpenBlockHolders(new long[0], true);
    }
    if (block.constructionState == BlockConstruction.State.UNDER_RECOVERY) {
      // A command makes a holder's unacknowledged bytes visible, and the recovery may discard them.
      return new OpenBlockHolders(new long[0], !isRecoveryOverdue(block));
    }
    List<StorageNode> possibleHolders = block.selectPossibleHolders();
    List<Replica> pipeline =
        block.getReplicas().stream()
            .filter(replica -> possibleHolders.contains(replica.node))
            .filter(replica -> replica.node.isAmong(construction.targetKeys()))
            .toList();
    if (pipeline.stream().anyMatch(block::mayBeRewritten)) {
      return new OpenBlockHolders(new long[0], false);
    }
    if (block.constructionState == BlockConstruction.State.UNDER_TRUNCATION
        && construction.excessBytes() == 0) {
      return findTruncatedHolders(block, pipeline);
    }
    List<Replica> offered =
        block.constructionState == BlockConstruction.State.UNDER_TRUNCATION
            ? pipeline
            : selectLengthSources(block, pipeline, journaledLength, storedProcesses);
    if (!offered.isEmpty()
        && offered.size() == possibleHolders.size()
        && possibleHolders.stream().allMatch(StorageNode::isLive)) {
      return null;
    }
    return new OpenBlockHolders(
        offered.stream()
            .map(replica -> replica.node)
            .sorted(Comparator.comparing(node -> !node.isResponsive()))
            .mapToLong(StorageNode::getKey)
            .toArray(),
        offered.isEmpty()
            && (!maintenance.isWarm()
                || pipeline.stream().anyMatch(OpenBlockLocator::isUnreported)));
  }

  /** The Go client returns a replica's last checksum chunk whole, with the bytes to be removed. */
  private OpenBlockHolders findTruncatedHolders(BlockRecord block, List<Replica> pipeline) {
    long[] nodeKeys =
        pipeline.stream()
            .filter(
                replica ->
                    replica.state == ReplicaState.FINALIZED && replica.length == block.length)
            .mapToLong(replica -> replica.node.getKey())
            .toArray();
    return new OpenBlockHolders(nodeKeys, nodeKeys.length == 0 && !isRecoveryOverdue(block));
  }

  private boolean isRecoveryOverdue(BlockRecord block) {
    RepairScheduler scheduler = context.scheduler;
    return scheduler != null && scheduler.getRecoveries().isOverdue(block.blockId);
  }

  private static List<Replica> selectLengthSources(
      BlockRecord block,
      List<Replica> pipeline,
      long journaledLength,
      StoredProcesses storedProcesses) {
    List<Replica> trusted =
        pipeline.stream()
            .filter(
                replica ->
                    !mayHaveLostTail(block, replica)
                        || (!isUnreported(replica)
                            && replica.length >= journaledLength
                            && replica.node.findOpeningProcessId(block, storedProcesses) != null))
            .toList();
    List<Replica> sources =
        trusted.stream().filter(replica -> canSupplyLength(block, replica)).toList();
    if (!sources.isEmpty()) {
      // If no source had a replica, the bytes of an omitted holder would be read as none.
      boolean isSafe =
          trusted.size() == pipeline.size()
              || sources.stream()
                  .anyMatch(
                      replica ->
                          replica.state != ReplicaState.EXPECTED
                              || replica
                                  .node
                                  .getReports()
                                  .getProcess()
                                  .hasWrittenSince(block.blockId));
      return isSafe ? trusted : List.of();
    }
    if (trusted.size() == pipeline.size()) {
      // Without a journaled byte, the writer may not have created the replicas yet. Another node
      // may answer at the address of an absent one.
      boolean mayBeEmpty =
          journaledLength == 0 && pipeline.stream().allMatch(replica -> replica.node.isLive());
      return mayBeEmpty ? pipeline : List.of();
    }
    if (trusted.stream().anyMatch(replica -> !replica.node.isLive())
        || pipeline.stream().anyMatch(OpenBlockLocator::isUnreported)) {
      return List.of();
    }
    // Every holder has reported, so none has more than the longest replica.
    long maxLength =
        pipeline.stream()
            .filter(replica -> replica.state != ReplicaState.EXPECTED)
            .mapToLong(replica -> replica.length)
            .reduce(journaledLength, Math::max);
    return pipeline.stream()
        .filter(replica -> replica.state == ReplicaState.FINALIZED && replica.isPresent())
        .filter(replica -> replica.length == maxLength)
        .toList();
  }

  private static boolean mayHaveLostTail(BlockRecord block, Replica replica) {
    return isUnreported(replica)
        || (replica.state == ReplicaState.FINALIZED
            && !replica.node.getReports().getProcess().hasRunSinceOpening(block));
  }

  private static boolean isUnreported(Replica replica) {
    return replica.node.isLive() && !replica.node.getReports().getProcess().hasReported();
  }

  private static boolean canSupplyLength(BlockRecord block, Replica replica) {
    return replica.state == ReplicaState.EXPECTED
        ? replica.node.isLive()
            && replica.node.getReports().getProcess().mayHaveOpenReplica(block.blockId)
        : replica.state != ReplicaState.AWAITING_RECOVERY && replica.isPresent();
  }
}
