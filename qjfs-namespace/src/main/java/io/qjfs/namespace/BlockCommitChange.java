package io.qjfs.namespace;

import io.qjfs.protocol.Caller;
import io.qjfs.protocol.RemoteError;
import io.qjfs.store.NamespacePrefetcher;
import org.jspecify.annotations.Nullable;

/**
 * A change that names the writer's finished block. These are most of all changes, so they leave the
 * sequencer few objects to load.
 */
abstract class BlockCommitChange extends LeasedFileChange {
  final @Nullable ClientBlock finishedBlock;
  private final boolean closesFile;
  private boolean isPoolValid;

  /**
   * {@code AddBlockRequestProto} and {@code CompleteRequestProto} share their first three fields.
   */
  BlockCommitChange(
      Caller caller, byte[] bytes, MessageFields request, int fileIdField, boolean closesFile)
      throws RemoteError {
    super(
        new LeasedFile(caller, bytes, 1, request.getLongOrZero(fileIdField), request.getBytes(2)));
    finishedBlock = ClientBlock.fromField(request, 3);
    this.closesFile = closesFile;
  }

  @Override
  public void prepare(CallContext context) throws NotReadyException {
    isPoolValid = finishedBlock == null || finishedBlock.isInPool(context);
  }

  @Override
  public void addPrefetchHints(NamespacePrefetcher prefetcher) {
    prefetcher.addOpenFile(leasedFile.getFileId(), closesFile);
    if (finishedBlock != null) {
      prefetcher.addLoadedValue(finishedBlock.blockId() + finishedBlock.length());
    }
  }

  final void checkPool(CallContext context) throws RemoteError {
    if (!isPoolValid && finishedBlock != null) {
      finishedBlock.checkPool(context);
    }
  }
}
