package io.qjfs.blocks.query;

import io.qjfs.blocks.event.CurrentIndex;
import io.qjfs.blocks.format.BlockRecord;
import io.qjfs.blocks.format.Replica;
import io.qjfs.blocks.format.ReplicaClass;
import io.qjfs.blocks.health.LocationCoverage;
import io.qjfs.blocks.node.NodeReportState;
import io.qjfs.blocks.node.StorageNode;
import io.qjfs.blocks.node.StoredProcesses;
import io.qjfs.blocks.repair.ActiveEpoch;
import io.qjfs.blocks.report.ReportLeases;
import io.qjfs.blocks.wire.ReplicaState;
import io.qjfs.store.inode.BlockConstruction;
import java.util.Comparator;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Selects the locations of incomplete blocks. Thread-safe.
 *
 * <p>A client takes the length of such a block from the first location that has a replica, and
 * reads the block as empty if none has one. So a replica that may lack synced bytes is omitted, an
 * absent holder is listed, and the block has no location unless a live node can have the bytes.
 */
public final class OpenBlockLocator {
  private static final ThreadLocal<BlockRecord> BLOCKS = ThreadLocal.withInitial(BlockRecord::new);

  private final CurrentIndex index;
  private final LocationCoverage coverage;
  private final ReportLeases leases;
  private final Supplier<@Nullable ActiveEpoch> activeEpoch;

  public OpenBlockLocator(
      CurrentIndex index,
      LocationCoverage coverage,
      ReportLeases leases,
      Supplier<@Nullable ActiveEpoch> activeEpoch) {
    this.index = index;
    this.coverage = coverage;
    this.leases = leases;
    this.activeEpoch = activeEpoch;
  }

  /** Implements {@code BlockService.findOpenBlockHolders}. */
  public @Nullable OpenBlockHolders findHolders(
      long blockId,
      long generationStamp,
      long journaledLength,
      BlockConstruction construction,
      StoredProcesses storedProcesses) {
    BlockRecord block = BLOCKS.get();
    if (!index.snapshotBlock(blockId, block)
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
    // An HDFS image names no targets.
    boolean isImported = construction.targetKeys().length == 0;
    List<StorageNode> possibleHolders = block.selectPossibleHolders();
    List<Replica> pipeline =
        block.getReplicas().stream()
            .filter(replica -> possibleHolders.contains(replica.node))
            .filter(replica -> isImported || replica.node.isAmong(construction.targetKeys()))
            .toList();
    if (pipeline.stream().map(block::classifyReplica).anyMatch(ReplicaClass::mayBeRewritten)) {
      return new OpenBlockHolders(new long[0], false);
    }
    if (block.constructionState == BlockConstruction.State.UNDER_TRUNCATION
        && construction.excessBytes() == 0) {
      return findTruncatedHolders(block, pipeline);
    }
    List<Replica> offered =
        block.constructionState == BlockConstruction.State.UNDER_TRUNCATION
            ? pipeline
            : selectLengthSources(
                block,
                pipeline,
                isImported && pipeline.size() < block.replication,
                journaledLength,
                storedProcesses);
    if (mayHaveLeftPipeline(block, offered)) {
      offered = List.of();
    }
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
        offered.isEmpty() && (requestMissingReports(pipeline) || !coverage.hasInitialReports()));
  }

  /** Returns whether a live holder has yet to send its own full report to this server. */
  private boolean requestMissingReports(List<Replica> pipeline) {
    boolean isReportMissing = false;
    for (Replica replica : pipeline) {
      NodeReportState reports = replica.node.getReports();
      if (isUnreported(replica) || (replica.node.isLive() && !reports.hasEverReported())) {
        isReportMissing = true;
        leases.prioritizeNode(replica.node);
        // The node's first call may make the report unnecessary.
        if (reports.getProcess().hasReported()) {
          reports.requireReportIfCopied();
        }
      }
    }
    return isReportMissing;
  }

  /** After a rollback, targets without a replica do not prove that the block is empty. */
  private static boolean mayHaveLeftPipeline(BlockRecord block, List<Replica> offered) {
    return block.constructionState == BlockConstruction.State.UNDER_CONSTRUCTION
        && block.stamps.predatesRollback(block.blockId, block.generationStamp)
        && offered.stream().allMatch(replica -> replica.state == ReplicaState.EXPECTED);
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
    ActiveEpoch active = activeEpoch.get();
    return active != null && active.recoveries().isOverdue(block.blockId);
  }

  private static List<Replica> selectLengthSources(
      BlockRecord block,
      List<Replica> pipeline,
      boolean hasUnknownHolder,
      long journaledLength,
      StoredProcesses storedProcesses) {
    List<Replica> trusted =
        pipeline.stream()
            .filter(
                replica ->
                    !mayHaveLostTail(block, replica)
                        || (!isUnreported(replica)
                            && replica.length >= journaledLength
                            && block.findOpeningProcessId(replica.node, storedProcesses) != null))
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
    if (hasUnknownHolder) {
      return List.of();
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
            && !replica
                .node
                .getReports()
                .getProcess()
                .hasRunSinceOpening(block.blockId, block.generationStamp));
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
