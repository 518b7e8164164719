package io.qjfs.namespace;

import io.qjfs.protocol.Caller;
import io.qjfs.protocol.ErrorType;
import io.qjfs.protocol.RemoteError;
import io.qjfs.store.EditBuilder;
import io.qjfs.store.Inode;
import org.apache.hadoop.hdfs.protocol.proto.HdfsProtos.ExtendedBlockProto;
import org.apache.hadoop.thirdparty.protobuf.ByteString;

/** A change that identifies an open file by its incomplete last block. */
abstract class LastBlockChange extends GuardedChange {
  final ClientBlock block;

  LastBlockChange(ExtendedBlockProto block) {
    this.block = ClientBlock.fromMessage(block);
  }

  @Override
  final byte[] planEdit(CallContext context, long timeMillis, EditBuilder edit) throws RemoteError {
    block.checkPool(context);
    Inode file = context.inode;
    if (!context.getView().readFileOfIncompleteBlock(block.blockId(), file)) {
      throw new RemoteError(ErrorType.IO, block + " is not the incomplete block of an open file");
    }
    return planBlockEdit(context, file, timeMillis, edit);
  }

  abstract byte[] planBlockEdit(CallContext context, Inode file, long timeMillis, EditBuilder edit)
      throws RemoteError;

  /** Requires that {@code clientName} is still writing the block. */
  final void checkWriter(Inode file, Caller caller, ByteString clientName) throws RemoteError {
    if (LeaseRecovery.isUnderRecovery(file)) {
      throw new RemoteError(ErrorType.IO, block + " is under recovery");
    }
    LeasedFile.checkHolder(file, caller, clientName.toByteArray(), block);
  }

  @Override
  public final ChangeDescription getDescription() {
    return new ChangeDescription(block.toString());
  }
}
