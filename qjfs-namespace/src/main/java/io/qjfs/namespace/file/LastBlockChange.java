package io.qjfs.namespace.file;

import io.qjfs.blocks.BlockService;
import io.qjfs.namespace.call.CallContext;
import io.qjfs.namespace.call.GuardedChange;
import io.qjfs.namespace.lease.LeaseRecovery;
import io.qjfs.namespace.request.ChangeDescription;
import io.qjfs.protocol.auth.Caller;
import io.qjfs.protocol.wire.ErrorType;
import io.qjfs.protocol.wire.RemoteError;
import io.qjfs.store.edit.EditBuilder;
import io.qjfs.store.inode.Inode;
import io.qjfs.store.inode.NamespaceView;
import org.apache.hadoop.hdfs.protocol.proto.HdfsProtos.ExtendedBlockProto;
import org.apache.hadoop.thirdparty.protobuf.ByteString;

/** A change that identifies an open file by its incomplete last block. */
abstract class LastBlockChange extends GuardedChange {
  private final BlockService blocks;
  final ClientBlock block;
  private final long wireId;

  LastBlockChange(BlockService blocks, ExtendedBlockProto block) {
    this.blocks = blocks;
    wireId = block.getBlockId();
    this.block = ClientBlock.fromMessage(block);
  }

  @Override
  public final byte[] planEdit(CallContext context, long timeMillis, EditBuilder edit)
      throws RemoteError {
    block.checkPool(blocks);
    Inode file = context.inode;
    if (!context.getView().readFileOfIncompleteBlock(block.blockId(), file)
        || file.getParent() == NamespaceView.NO_DIRECTORY
        || wireId != ClientBlock.getWireId(file.getAttributes(), block.blockId())) {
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
