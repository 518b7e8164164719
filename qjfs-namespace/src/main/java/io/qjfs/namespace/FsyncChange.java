package io.qjfs.namespace;

import io.qjfs.protocol.RemoteError;
import io.qjfs.store.BlockConstruction;
import io.qjfs.store.EditBuilder;
import io.qjfs.store.Inode;

/**
 * {@code fsync}. It names no block, and until a new pipeline is set up, the other threads of a
 * stream state the length of the full previous block. A block that is really full is finalized and
 * reported before the holder's second heartbeat, so such a length is ignored after that one.
 */
final class FsyncChange extends LeasedFileChange {
  /** The time of earlier attempts is measured in ticks of the background tasks. */
  private static final long CLOCK_TOLERANCE_MILLIS = 250;

  private final long length;

  /** The block of which no holder has sent a report or a heartbeat in time, or 0. */
  private long timedOutBlockId;

  FsyncChange(LeasedFile leasedFile, long length) {
    super(leasedFile);
    this.length = length;
  }

  @Override
  public void prepare(CallContext context) throws NotReadyException {
    Inode file;
    try {
      file = leasedFile.getFile(context);
    } catch (RemoteError _) {
      return;
    }
    BlockConstruction construction = file.getConstruction();
    if (construction != null
        && mayConcernPreviousBlock(context, file)
        && !context.blocks.hasRecentHeartbeat(
            construction.targetKeys(), context.pollTotalWaitedMillis() - CLOCK_TOLERANCE_MILLIS)) {
      long blockId = file.getBlockId(file.getBlockCount() - 1);
      context.waitForReplica(blockId);
      timedOutBlockId = blockId;
    }
  }

  @Override
  byte[] planEdit(CallContext context, long timeMillis, EditBuilder edit) throws RemoteError {
    Inode file = leasedFile.getFile(context);
    if (!mayConcernPreviousBlock(context, file)) {
      LeasedFile.raiseLastBlockLength(file, length, edit);
    }
    return Outcomes.EMPTY;
  }

  private boolean mayConcernPreviousBlock(CallContext context, Inode file) {
    int index = file.getBlockCount() - 1;
    return index > 0
        && file.getBlockId(index) != timedOutBlockId
        && length == file.getAttributes().getBlockSize()
        && length == file.getBlockLength(index - 1)
        && length > file.getBlockLength(index)
        && !context.blocks.hasFinalizedReplica(
            file.getBlockId(index), file.getBlockGenerationStamp(index), length);
  }
}
