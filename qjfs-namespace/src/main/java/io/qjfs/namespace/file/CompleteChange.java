package io.qjfs.namespace.file;

import io.qjfs.blocks.BlockService;
import io.qjfs.namespace.call.CallContext;
import io.qjfs.namespace.request.MessageFields;
import io.qjfs.namespace.request.NotReadyException;
import io.qjfs.namespace.request.Outcomes;
import io.qjfs.namespace.storage.ReplicaWaits;
import io.qjfs.protocol.auth.Caller;
import io.qjfs.protocol.wire.ErrorType;
import io.qjfs.protocol.wire.RemoteError;
import io.qjfs.store.edit.EditBuilder;
import io.qjfs.store.inode.Inode;
import org.apache.hadoop.hdfs.protocol.proto.ClientNamenodeProtocolProtos.CompleteRequestProto;

/**
 * {@code complete}. It waits for a report of the last block, because a false result makes the
 * client sleep for 400 ms.
 */
final class CompleteChange extends BlockCommitChange {
  private final ReplicaWaits replicaWaits;
  private final boolean waitsForReport;
  private boolean mayClose;

  CompleteChange(
      BlockService blocks,
      ReplicaWaits replicaWaits,
      boolean waitsForReport,
      Caller caller,
      byte[] bytes)
      throws RemoteError {
    var request = new MessageFields(bytes, CompleteRequestProto.FILEID_FIELD_NUMBER);
    super(blocks, caller, bytes, request, CompleteRequestProto.FILEID_FIELD_NUMBER, true);
    this.replicaWaits = replicaWaits;
    this.waitsForReport = waitsForReport;
  }

  @Override
  public void prepare(CallContext context) throws NotReadyException {
    super.prepare(context);
    Inode file;
    try {
      file = leasedFile.getFile(context);
    } catch (RemoteError _) {
      return;
    }
    int lastIndex = file.getBlockCount() - 1;
    if (finishedBlock == null
        || file.getConstruction() == null
        || !ClientBlock.matchesBlock(finishedBlock, file, lastIndex)) {
      return;
    }
    mayClose = !waitsForReport || isReported(finishedBlock);
    if (!mayClose) {
      waitForReport(context, finishedBlock);
    }
  }

  private void waitForReport(CallContext context, ClientBlock block) throws NotReadyException {
    if (replicaWaits.mayWaitForReplica(context, block.blockId())) {
      throw new NotReadyException(
          callback -> {
            blocks.notifyOnReport(block.blockId(), callback);
            if (isReported(block)) {
              callback.run();
            }
          });
    }
  }

  private boolean isReported(ClientBlock block) {
    return blocks.hasFinalizedReplica(block.blockId(), block.generationStamp(), block.length());
  }

  @Override
  public byte[] planEdit(CallContext context, long timeMillis, EditBuilder edit)
      throws RemoteError {
    checkPool();
    Inode inode = leasedFile.findInode(context);
    if (inode != null && !inode.isDirectory() && !inode.isOpen() && isLastBlockOf(inode)) {
      // A resend with a new call ID.
      return Outcomes.TRUE;
    }
    Inode file = leasedFile.checkLease(inode);
    if (file.getConstruction() != null) {
      if (finishedBlock != null && !isLastBlockOf(file)) {
        throw new RemoteError(
            ErrorType.IO, "last=" + finishedBlock + " is not the last block of " + leasedFile);
      }
      if (finishedBlock == null || !mayClose) {
        return Outcomes.FALSE;
      }
      LeasedFile.commitLastBlock(file, finishedBlock, edit);
    }
    edit.closeFile(file.getId(), timeMillis);
    return Outcomes.TRUE;
  }

  private boolean isLastBlockOf(Inode file) {
    return ClientBlock.matchesBlock(finishedBlock, file, file.getBlockCount() - 1);
  }
}
