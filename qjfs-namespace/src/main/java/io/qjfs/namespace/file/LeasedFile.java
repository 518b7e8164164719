package io.qjfs.namespace.file;

import static java.util.Objects.requireNonNull;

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
import io.qjfs.store.inode.BlockConstruction;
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
    checkLastBlockLength(block.length());
    edit.updateLastBlock(file.getId(), block.generationStamp(), block.length(), null);
  }

  /** Records a synced length. Calls of one stream can arrive out of order, so it only grows. */
  static void raiseLastBlockLength(Inode file, long length, EditBuilder edit) throws RemoteError {
    int index = file.getBlockCount() - 1;
    if (file.getConstruction() != null && length > file.getBlockLength(index)) {
      updateLengths(file, length, Math.max(length, getStatedLength(file)), edit);
    }
  }

  /**
   * Records the length for a {@code complete} that names no block. It is no synced length: after a
   * failed {@code Close}, the Go client also counts the bytes that it could not send.
   */
  static void raiseStatedLength(Inode file, long length, EditBuilder edit) throws RemoteError {
    if (length > getStatedLength(file)) {
      updateLengths(file, file.getBlockLength(file.getBlockCount() - 1), length, edit);
    }
  }

  /** Requires a last block that is under construction. */
  static long getStatedLength(Inode file) {
    return file.getBlockLength(file.getBlockCount() - 1)
        + requireNonNull(file.getConstruction()).excessBytes();
  }

  private static void updateLengths(
      Inode file, long syncedLength, long statedLength, EditBuilder edit) throws RemoteError {
    checkLastBlockLength(statedLength);
    if (file.getAttributes().isStriped()) {
      // No client syncs a block group, and its recovery may drop the last stripe.
      return;
    }
    BlockConstruction current = requireNonNull(file.getConstruction());
    edit.updateLastBlock(
        file.getId(),
        file.getBlockGenerationStamp(file.getBlockCount() - 1),
        syncedLength,
        new BlockConstruction(
            current.state(),
            current.recoveryId(),
            statedLength - syncedLength,
            current.targetKeys()));
  }

  /**
   * The recorded length is no lower bound: a delayed fsync can set that of the previous block. The
   * file's block size is no upper bound: HBase writes its whole log into one block.
   */
  static void checkLastBlockLength(long length) throws RemoteError {
    Limits.checkRange("blockLength", length, 0, Limits.MAX_BLOCK_SIZE);
  }

  /**
   * Returns whether the recorded length of an incomplete last block is 0, or may be that of the
   * previous block: an fsync names no block, and another thread's addBlock can overtake it.
   */
  static boolean mayHaveEmptyLastBlock(Inode file) {
    int index = file.getBlockCount() - 1;
    return file.getBlockLength(index) <= (index == 0 ? 0 : file.getBlockLength(index - 1));
  }

  @Override
  public String toString() {
    return formatPath() + " (inode " + fileId + ")";
  }
}
