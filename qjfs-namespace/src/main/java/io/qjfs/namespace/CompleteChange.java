package io.qjfs.namespace;

import io.qjfs.protocol.Caller;
import io.qjfs.protocol.ErrorType;
import io.qjfs.protocol.RemoteError;
import io.qjfs.store.EditBuilder;
import io.qjfs.store.Inode;
import io.qjfs.store.NamespacePrefetcher;
import org.jspecify.annotations.Nullable;

/**
 * {@code complete}. It waits for a report of the last block, because a false result makes the
 * client sleep for 400 ms.
 */
final class CompleteChange extends LeasedFileChange {
  private final @Nullable ClientBlock last;
  private boolean isLastReported;

  /** The field numbers are those of {@code CompleteRequestProto}. */
  private CompleteChange(Caller caller, MessageFields request) throws RemoteError {
    super(caller, request.getPath(1), request.getLongOrZero(4), request.getBytes(2));
    last = ClientBlock.fromField(request, 3);
  }

  static Change parse(Caller caller, byte[] request) throws RemoteError {
    return new CompleteChange(caller, new MessageFields(request, 4));
  }

  @Override
  public void prepare(CallContext context) throws NotReadyException {
    Inode file;
    try {
      file = leasedFile.getFile(context);
    } catch (RemoteError _) {
      return;
    }
    int lastIndex = file.getBlockCount() - 1;
    if (last == null
        || file.getConstruction() == null
        || !ClientBlock.matchesBlock(last, file, lastIndex)) {
      return;
    }
    isLastReported =
        context.blocks.hasFinalizedReplica(last.blockId(), last.generationStamp(), last.length());
    if (!isLastReported) {
      context.waitForReplica(last.blockId());
    }
  }

  @Override
  public void addPrefetchHints(NamespacePrefetcher prefetcher) {
    prefetcher.addOpenFile(leasedFile.fileId(), true);
  }

  @Override
  byte[] planEdit(CallContext context, long timeMillis, EditBuilder edit) throws RemoteError {
    if (last != null) {
      last.checkPool(context);
    }
    Inode inode = leasedFile.findInode(context);
    if (inode != null && !inode.isDirectory() && !inode.isOpen() && isLastBlockOf(inode)) {
      // A resend with a new call ID.
      return Outcomes.TRUE;
    }
    Inode file = leasedFile.checkLease(inode);
    if (file.getConstruction() != null) {
      if (last != null && !isLastBlockOf(file)) {
        throw new RemoteError(
            ErrorType.IO, "last=" + last + " is not the last block of " + leasedFile);
      }
      if (last == null || !isLastReported) {
        return Outcomes.FALSE;
      }
      LeasedFile.commitLastBlock(file, last, edit);
    }
    edit.closeFile(file.getId(), timeMillis);
    return Outcomes.TRUE;
  }

  private boolean isLastBlockOf(Inode file) {
    return ClientBlock.matchesBlock(last, file, file.getBlockCount() - 1);
  }
}
