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
import java.util.Objects;
import org.apache.hadoop.hdfs.protocol.proto.ClientNamenodeProtocolProtos.CompleteRequestProto;
import org.jspecify.annotations.Nullable;

/**
 * {@code complete}. It waits for a report of the last block, because a false result makes the
 * client sleep for 400 ms.
 */
final class CompleteChange extends BlockCommitChange {
  private final ReplicaWaits replicaWaits;
  private final boolean waitsForReport;

  /** The last block with its final length, once the file may close. */
  private @Nullable ClientBlock closableBlock;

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
  public void prepareChange(CallContext context) throws NotReadyException {
    super.prepareChange(context);
    Inode file;
    try {
      file = leasedFile.getFile(context);
    } catch (RemoteError _) {
      return;
    }
    if (file.getConstruction() == null || (finishedBlock != null && !isLastBlockOf(file))) {
      return;
    }
    ClientBlock block = resolveLastBlock(file);
    // Only the reports show that the client has striped a block group.
    boolean needsReport =
        finishedBlock == null || waitsForReport || file.getAttributes().isStriped();
    closableBlock = !needsReport || isReported(block) ? block : null;
    if (closableBlock == null && (finishedBlock != null || block.length() > 0)) {
      waitForReport(context, block);
    }
  }

  /** The Go client names its block only in the first call, which journals the length. */
  private ClientBlock resolveLastBlock(Inode file) {
    int index = file.getBlockCount() - 1;
    return finishedBlock != null
        ? finishedBlock
        : new ClientBlock(
            blocks.getBlockPoolId(),
            file.getBlockId(index),
            file.getBlockGenerationStamp(index),
            LeasedFile.getStatedLength(file));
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
      ClientBlock block = resolveLastBlock(file);
      if (!Objects.equals(block, closableBlock)) {
        // The Go client repeats its stated length. Any other client counts acknowledged bytes.
        if (block.length() > LeasedFile.getStatedLength(file)) {
          LeasedFile.raiseLastBlockLength(file, block.length(), edit);
        }
        return Outcomes.FALSE;
      }
      LeasedFile.commitLastBlock(file, block, edit);
    }
    edit.closeFile(file.getId(), timeMillis);
    return Outcomes.TRUE;
  }

  private boolean isLastBlockOf(Inode file) {
    return ClientBlock.matchesBlock(finishedBlock, file, file.getBlockCount() - 1);
  }
}
