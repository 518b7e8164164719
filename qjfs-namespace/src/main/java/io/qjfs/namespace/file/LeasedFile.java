package io.qjfs.namespace.file;

import io.qjfs.namespace.access.PathLookup;
import io.qjfs.namespace.call.CallContext;
import io.qjfs.namespace.lease.LeaseHolder;
import io.qjfs.namespace.lease.LeaseRecovery;
import io.qjfs.namespace.request.Limits;
import io.qjfs.namespace.request.MessageFields;
import io.qjfs.protocol.auth.Caller;
import io.qjfs.protocol.wire.ErrorType;
import io.qjfs.protocol.wire.RemoteError;
import io.qjfs.store.edit.EditBuilder;
import io.qjfs.store.inode.Inode;
import org.jspecify.annotations.Nullable;

/**
 * A writer's reference to its open file. The request's path is that of the file when it was opened.
 * It identifies the file only if the ID is 0, so it is parsed on demand.
 */
final class LeasedFile {
  private final Caller caller;
  private final byte[] request;
  private final int pathField;
  private final long fileId;

  /** The writer's {@code clientName}. */
  private final byte[] holder;

  /** The holder array of the lease that has passed {@link #checkHolder}. */
  private byte @Nullable [] verifiedHolder;

  LeasedFile(Caller caller, byte[] request, int pathField, long fileId, byte[] holder) {
    this.caller = caller;
    this.request = request;
    this.pathField = pathField;
    this.fileId = fileId;
    this.holder = holder;
  }

  Caller getCaller() {
    return caller;
  }

  long getFileId() {
    return fileId;
  }

  private PathLookup createLookup() throws RemoteError {
    return new PathLookup(caller, new MessageFields(request, pathField).getPath(pathField));
  }

  String formatPath() {
    try {
      return createLookup().getPath().toString();
    } catch (RemoteError _) {
      return "(invalid path)";
    }
  }

  /** Returns the inode in {@link CallContext#inode}. Only open files are found after a rename. */
  @Nullable Inode findInode(CallContext context) throws RemoteError {
    if (fileId == 0) {
      return createLookup().findInode(context);
    }
    if (context.getView().readOpenFile(fileId, context.inode)) {
      return context.inode;
    }
    PathLookup lookup = createLookup();
    try {
      Inode inode = lookup.findInode(context);
      return inode != null && inode.getId() == fileId ? inode : null;
    } catch (RemoteError _) {
      // The path is only a hint, and the caller may not traverse it.
      return null;
    }
  }

  /** Returns the file, which {@code holder} has open and which is not under recovery. */
  Inode getFile(CallContext context) throws RemoteError {
    return checkLease(findInode(context));
  }

  @SuppressWarnings("ReferenceEquality")
  Inode checkLease(@Nullable Inode inode) throws RemoteError {
    if (inode == null) {
      throw new RemoteError(ErrorType.FILE_NOT_FOUND, "File does not exist: " + this);
    }
    if (!inode.isOpen()) {
      throw new RemoteError(ErrorType.LEASE_EXPIRED, "File is not open for writing: " + this);
    }
    // The second check, on the sequencer, compares references and loads no array.
    if (inode.getHolder() != verifiedHolder) {
      checkHolder(inode, caller, holder, this);
      verifiedHolder = inode.getHolder();
    }
    if (LeaseRecovery.isUnderRecovery(inode)) {
      throw new RemoteError(ErrorType.IO, "The last block is under recovery: " + this);
    }
    return inode;
  }

  static void checkHolder(Inode file, Caller caller, byte[] holder, Object description)
      throws RemoteError {
    if (!LeaseHolder.holdsLease(file, caller, holder)) {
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
    return formatPath() + " (inode " + fileId + ")";
  }
}
