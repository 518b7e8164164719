package io.qjfs.namespace.file;

import io.qjfs.blocks.BlockService;
import io.qjfs.namespace.call.CallContext;
import io.qjfs.namespace.request.NotReadyException;
import io.qjfs.namespace.request.Outcomes;
import io.qjfs.namespace.storage.ReplicaWaits;
import io.qjfs.protocol.wire.RemoteError;
import io.qjfs.store.edit.EditBuilder;
import io.qjfs.store.inode.BlockConstruction;
import io.qjfs.store.inode.Inode;

/**
 * {@code fsync}. It names no block, and until a new pipeline is set up, the other threads of a
 * stream state the length of the full previous block. A block that is really full is finalized and
 * reported before the holder's second heartbeat, so such a length is ignored after that one.
 */
final class FsyncChange extends LeasedFileChange {
  /** The time of earlier attempts is measured in ticks of the background tasks. */
  private static final long CLOCK_TOLERANCE_MILLIS = 250;

  private final BlockService blocks;
  private final ReplicaWaits replicaWaits;
  private final long length;

  /** The block of which no holder has sent a report or a heartbeat in time, or 0. */
  private long timedOutBlockId;

  FsyncChange(BlockService blocks, ReplicaWaits replicaWaits, LeasedFile leasedFile, long length) {
    super(leasedFile);
    this.blocks = blocks;
    this.replicaWaits = replicaWaits;
    this.length = length;
  }

  @Override
  public void prepareChange(CallContext context) throws NotReadyException {
    Inode file;
    try {
      file = leasedFile.getFile(context);
    } catch (RemoteError _) {
      return;
    }
    BlockConstruction construction = file.getConstruction();
    if (construction != null
        && mayConcernPreviousBlock(file)
        && !blocks.hasRecentHeartbeat(
            construction.targetKeys(),
            replicaWaits.pollTotalWaitedMillis(context) - CLOCK_TOLERANCE_MILLIS)) {
      long blockId = file.getBlockId(file.getBlockCount() - 1);
      context.waitUntil(!replicaWaits.mayWaitForReplica(context, blockId));
      timedOutBlockId = blockId;
    }
  }

  @Override
  public byte[] planEdit(CallContext context, long timeMillis, EditBuilder edit)
      throws RemoteError {
    Inode file = leasedFile.getFile(context);
    if (!mayConcernPreviousBlock(file)) {
      LeasedFile.raiseLastBlockLength(file, length, edit);
    }
    return Outcomes.EMPTY;
  }

  private boolean mayConcernPreviousBlock(Inode file) {
    int index = file.getBlockCount() - 1;
    return index > 0
        && !file.getAttributes().isStriped()
        && file.getBlockId(index) != timedOutBlockId
        && length == file.getAttributes().getBlockSize()
        && length == file.getBlockLength(index - 1)
        && length > file.getBlockLength(index)
        && !blocks.hasFinalizedReplica(
            file.getBlockId(index), file.getBlockGenerationStamp(index), length);
  }
}
