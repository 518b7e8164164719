package io.qjfs.blocks.node;

import io.qjfs.blocks.wire.ReplicaBatch;
import io.qjfs.blocks.wire.ReplicaState;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.util.Objects;
import java.util.UUID;
import org.agrona.collections.LongArrayList;
import org.jspecify.annotations.Nullable;

/**
 * What this server knows about one storage node between two restarts. Thread-safe.
 *
 * <p>A DataNode does not sync a replica that it finalizes. One that the process found on its disks
 * may therefore have lost its tail, whereas one that the process has written has every synced byte.
 * The first full report bounds the IDs and stamps of the former, in any order of reports and edits.
 */
public final class NodeProcess {
  private static final int MAX_OPENED_BLOCK_COUNT = 1024;

  /** The older blocks whose replicas this process has had open for a writer, oldest first. */
  private final LongArrayList openedBlockIds = new LongArrayList();

  /** The RPC client ID, which a DataNode draws at its start. */
  private @Nullable UUID clientId;

  /** The last block ID in the index at the first full report. */
  private long initialLastBlockId = Long.MAX_VALUE;

  private long maxInitialBlockId;
  private long maxInitialStamp;
  private long minNewOpenedBlockId = Long.MAX_VALUE;
  private boolean hasEvictedBlockIds;
  private volatile boolean hasReported;

  NodeProcess(@Nullable UUID clientId) {
    this.clientId = clientId;
  }

  synchronized boolean hasClientId(UUID otherId) {
    return otherId.equals(clientId);
  }

  /** Makes the next registration count as a restart, because replicas may be gone. */
  synchronized void recordStorageLoss() {
    clientId = null;
    initialLastBlockId = Long.MAX_VALUE;
  }

  /** Returns whether the index reflects a full report of this process. */
  public boolean hasReported() {
    return hasReported;
  }

  /** Call it before {@code batch} is applied to the index. */
  public void recordReplicas(ReplicaBatch batch, boolean isFullReport) {
    long maxBlockId = 0;
    long maxStamp = 0;
    for (int i = 0; i < batch.count; i++) {
      maxBlockId = Math.max(maxBlockId, batch.getRowId(i));
      maxStamp = Math.max(maxStamp, batch.generationStamps[i]);
      if (!batch.isFinalized(i) && batch.getState(i) == ReplicaState.UNFINALIZED) {
        addOpenedBlock(batch.getRowId(i));
      }
    }
    if (isFullReport && !hasReported) {
      raiseInitialBounds(maxBlockId, maxStamp);
    }
  }

  private synchronized void raiseInitialBounds(long blockId, long generationStamp) {
    maxInitialBlockId = Math.max(maxInitialBlockId, blockId);
    maxInitialStamp = Math.max(maxInitialStamp, generationStamp);
  }

  public synchronized void finishFullReport(long lastBlockId) {
    if (!hasReported) {
      initialLastBlockId = lastBlockId;
      raiseInitialBounds(lastBlockId, 0);
      hasReported = true;
    }
  }

  public synchronized void addOpenedBlock(long blockId) {
    if (isNewOrOpened(blockId)) {
      if (blockId > maxInitialBlockId) {
        minNewOpenedBlockId = Math.min(minNewOpenedBlockId, blockId);
      }
      return;
    }
    if (openedBlockIds.size() == MAX_OPENED_BLOCK_COUNT) {
      openedBlockIds.removeAt(0);
      hasEvictedBlockIds = true;
    }
    openedBlockIds.addLong(blockId);
  }

  public synchronized void removeOpenedBlock(long blockId) {
    if (blockId <= maxInitialBlockId) {
      openedBlockIds.removeLong(blockId);
    }
  }

  private boolean isNewOrOpened(long blockId) {
    return (hasReported && blockId > maxInitialBlockId) || openedBlockIds.containsLong(blockId);
  }

  /** Returns whether a valid replica of an incomplete block cannot have lost bytes in a restart. */
  public synchronized boolean hasRunSinceOpening(long blockId, long generationStamp) {
    return hasReported && (generationStamp > maxInitialStamp || isNewOrOpened(blockId));
  }

  /** Returns false if the block predates this process, which has not reported it as open. */
  public synchronized boolean mayHaveOpenReplica(long blockId) {
    return hasEvictedBlockIds || isNewOrOpened(blockId);
  }

  /**
   * Stricter than {@link #mayHaveOpenReplica}: on a standby that lags, a block whose replica the
   * node has lost in its restart looks new.
   */
  public synchronized boolean hasWrittenSince(long blockId) {
    return blockId >= minNewOpenedBlockId || openedBlockIds.containsLong(blockId);
  }

  /** Valid only for a block that this server has allocated in its current epoch. */
  public synchronized boolean hasRunSinceAllocation(long blockId) {
    return initialLastBlockId < blockId;
  }

  /** Implements {@link NodeReportState#predatesInitialReport}. */
  synchronized boolean predatesInitialReport(long blockId) {
    return blockId > initialLastBlockId && blockId < maxInitialBlockId;
  }

  /** Writes the state of a process that {@link #hasReported}. */
  synchronized void writeTo(DataOutput output) throws IOException {
    output.writeBoolean(clientId != null);
    output.writeLong(initialLastBlockId);
    output.writeLong(maxInitialBlockId);
    output.writeLong(maxInitialStamp);
    output.writeLong(minNewOpenedBlockId);
    output.writeBoolean(hasEvictedBlockIds);
    output.writeInt(openedBlockIds.size());
    for (long blockId : openedBlockIds.toLongArray()) {
      output.writeLong(blockId);
    }
  }

  static NodeProcess readFrom(DataInput input, UUID clientId) throws IOException {
    var process = new NodeProcess(input.readBoolean() ? clientId : null);
    process.initialLastBlockId = input.readLong();
    process.maxInitialBlockId = input.readLong();
    process.maxInitialStamp = input.readLong();
    process.minNewOpenedBlockId = input.readLong();
    process.hasEvictedBlockIds = input.readBoolean();
    for (int count = Objects.checkIndex(input.readInt(), MAX_OPENED_BLOCK_COUNT + 1);
        count > 0;
        count--) {
      process.openedBlockIds.addLong(input.readLong());
    }
    process.hasReported = true;
    return process;
  }
}
