package io.qjfs.blocks.repair;

import io.qjfs.blocks.config.ServiceClock;
import io.qjfs.blocks.format.BlockRecord;
import io.qjfs.blocks.index.BlockIndex;
import io.qjfs.blocks.node.NodeProcess;
import io.qjfs.blocks.node.StorageNode;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;

/**
 * The transfer commands of one epoch that may still add a replica, so that no other copy replaces
 * it. Thread-safe.
 */
final class PendingTransfers {
  private static final int MIN_CHECKS_PER_STEP = 1024;

  /** Ended transfers are removed as fast as any number of nodes can add them. */
  private static final int MAX_STEPS_PER_PASS = 64;

  /** The slowest running transfer that is not repeated: about 1 MB/s. */
  private static final long MIN_BYTES_PER_MILLI = 1024;

  /**
   * A restart ends a node's transfers, but a new registration does not. Two concurrent copies to
   * one DataNode can leave a temporary file there, which makes every later copy fail.
   */
  private record Participant(StorageNode node, NodeProcess process) {
    Participant(StorageNode node) {
      this(node, node.getReports().getProcess());
    }

    boolean isRunning() {
      return node.isResponsive() && node.getReports().getProcess().equals(process);
    }
  }

  /**
   * {@code relays} are the earlier targets of the same pipeline. The source of a reconstruction
   * computes the block from others.
   */
  private record Transfer(
      Participant source,
      boolean isReconstruction,
      List<Participant> relays,
      Participant target,
      long generationStamp,
      long deadlineMillis) {
    boolean maySucceed(BlockRecord block) {
      return generationStamp == block.generationStamp
          && source.isRunning()
          && relays.stream().allMatch(Participant::isRunning)
          && target.isRunning()
          && (isReconstruction || block.selectCopySources().contains(source.node()));
    }
  }

  private final BlockIndex index;
  private final ServiceClock clock;
  private final long timeoutMillis;
  private final Map<Long, List<Transfer>> transfersByBlock = new LinkedHashMap<>();
  private final BlockRecord checkedBlock = new BlockRecord();
  private Iterator<Long> pass = Collections.emptyIterator();
  private int checksPerStep;

  PendingTransfers(BlockIndex index, ServiceClock clock, long timeoutMillis) {
    this.index = index;
    this.clock = clock;
    this.timeoutMillis = timeoutMillis;
  }

  synchronized void addTransfers(BlockRecord block, StorageNode source, List<StorageNode> targets) {
    List<Participant> pipeline = targets.stream().map(Participant::new).toList();
    List<Transfer> transfers =
        transfersByBlock.computeIfAbsent(block.blockId, _ -> new ArrayList<>(pipeline.size()));
    for (int position = 0; position < pipeline.size(); position++) {
      transfers.add(
          new Transfer(
              new Participant(source),
              block.countReplicas(block::isReadable) == 0 && block.isInternalBlock(),
              pipeline.subList(0, position),
              pipeline.get(position),
              block.generationStamp,
              clock.getTimeMillis() + timeoutMillis));
    }
  }

  /** Returns the nodes to which the block is being copied. */
  synchronized List<StorageNode> findTargets(BlockRecord block) {
    removeTransfers(block.blockId, transfer -> hasEnded(transfer, block));
    return transfersByBlock.getOrDefault(block.blockId, List.of()).stream()
        .map(transfer -> transfer.target().node())
        .toList();
  }

  synchronized int getBlockCount() {
    return transfersByBlock.size();
  }

  /** Removes some ended and overdue transfers. Maintenance thread only. */
  void runStep() {
    if (!pass.hasNext()) {
      List<Long> blockIds = getBlockIds();
      pass = blockIds.iterator();
      checksPerStep = Math.max(MIN_CHECKS_PER_STEP, blockIds.size() / MAX_STEPS_PER_PASS);
    }
    for (int i = 0; i < checksPerStep && pass.hasNext(); i++) {
      checkTransfers(pass.next());
    }
  }

  private synchronized List<Long> getBlockIds() {
    return List.copyOf(transfersByBlock.keySet());
  }

  private synchronized void checkTransfers(long blockId) {
    boolean isRemoved = !index.snapshotBlock(blockId, checkedBlock);
    removeTransfers(
        blockId,
        transfer ->
            isRemoved
                || hasEnded(transfer, checkedBlock)
                || tryExpireTransfer(transfer, checkedBlock.length));
  }

  private static boolean hasEnded(Transfer transfer, BlockRecord block) {
    return block.findReplica(transfer.target().node()) != null || !transfer.maySucceed(block);
  }

  private boolean tryExpireTransfer(Transfer transfer, long blockLength) {
    // A source that has been busy for the second half of the timeout may still be sending.
    long idleMillis = transfer.source().node().getTransferIdleMillis();
    long extensionMillis =
        idleMillis < transfer.deadlineMillis() - timeoutMillis / 2
            ? blockLength / MIN_BYTES_PER_MILLI
            : 0;
    if (transfer.deadlineMillis() + extensionMillis >= clock.getTimeMillis()) {
      return false;
    }
    // A transfer fails if its source has lost the replica or its target has an unreported one.
    transfer.source().node().getOverdueCommands().recordTimeout();
    transfer.target().node().getOverdueCommands().recordTimeout();
    return true;
  }

  private void removeTransfers(long blockId, Predicate<Transfer> filter) {
    transfersByBlock.computeIfPresent(
        blockId,
        (_, transfers) -> transfers.removeIf(filter) && transfers.isEmpty() ? null : transfers);
  }
}
