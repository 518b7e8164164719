package io.qjfs.namespace;

import io.qjfs.protocol.Caller;
import io.qjfs.protocol.ErrorType;
import io.qjfs.protocol.RemoteError;
import io.qjfs.store.EditBuilder;
import io.qjfs.store.Inode;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * A writer's reference to its open file.
 *
 * @param path the path when the file was opened; it identifies the file only if {@code fileId} is 0
 * @param holder the writer's {@code clientName}
 */
record LeasedFile(Caller caller, PathName path, long fileId, byte[] holder) {
  /** Returns the inode in {@link CallContext#inode}. Only open files are found after a rename. */
  @Nullable Inode findInode(CallContext context) throws RemoteError {
    if (fileId == 0) {
      return new PathLookup(caller, path).findInode(context);
    }
    if (context.getView().readOpenFile(fileId, context.inode)) {
      return context.inode;
    }
    Inode inode = new PathLookup(caller, path).resolvePath(context, context.inode);
    return inode != null && inode.getId() == fileId ? inode : null;
  }

  /** Returns the file, which {@code holder} has open and which is not under recovery. */
  Inode getFile(CallContext context) throws RemoteError {
    return checkLease(findInode(context));
  }

  Inode checkLease(@Nullable Inode inode) throws RemoteError {
    if (inode == null) {
      throw new RemoteError(ErrorType.FILE_NOT_FOUND, "File does not exist: " + this);
    }
    if (!inode.isOpen()) {
      throw new RemoteError(ErrorType.LEASE_EXPIRED, "File is not open for writing: " + this);
    }
    checkHolder(inode, holder, this);
    if (LeaseRecovery.isUnderRecovery(inode)) {
      throw new RemoteError(ErrorType.IO, "The last block is under recovery: " + this);
    }
    return inode;
  }

  static void checkHolder(Inode file, byte[] holder, Object description) throws RemoteError {
    if (!Arrays.equals(file.getHolder(), holder)) {
      throw new RemoteError(
          ErrorType.LEASE_EXPIRED, "Another client holds the lease of " + description);
    }
  }

  /** Records the final length of a last block that is under construction. */
  static void commitLastBlock(Inode file, ClientBlock block, EditBuilder edit) throws RemoteError {
    checkLastBlockLength(file, block.length());
    edit.updateLastBlock(file.getId(), block.generationStamp(), block.length(), null);
  }

  /** The recorded length is no lower bound: a delayed fsync can set that of the previous block. */
  static void checkLastBlockLength(Inode file, long length) throws RemoteError {
    Limits.checkRange("blockLength", length, 0, file.getAttributes().getBlockSize());
  }

  @Override
  public String toString() {
    return path + " (inode " + fileId + ")";
  }
}
