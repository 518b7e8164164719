package io.qjfs.namespace;

import io.qjfs.protocol.Caller;
import io.qjfs.protocol.ErrorType;
import io.qjfs.protocol.RemoteError;
import io.qjfs.store.EditBuilder;
import io.qjfs.store.Inode;
import io.qjfs.store.NamespacePrefetcher;
import org.apache.hadoop.hdfs.protocol.proto.ClientNamenodeProtocolProtos.Rename2RequestProto;
import org.jspecify.annotations.Nullable;

/** {@code rename}, which reports most failures as false, and {@code rename2}, which throws. */
abstract class RenameChange extends PathChange {
  final PathLookup destination;

  /** Whether the destination path equals the source path or is below it. */
  final boolean isDestinationInSource;

  @Nullable SubtreeAccessCheck preparedCheck;

  /** The requests of both methods have the paths in fields 1 and 2. */
  private RenameChange(Caller caller, MessageFields request) throws RemoteError {
    super(caller, request.getPath(1));
    destination = new PathLookup(caller, request.getPath(2));
    destination.getPath().checkLength();
    isDestinationInSource = destination.getPath().startsWith(lookup.getPath());
  }

  static Change parseRename(Caller caller, byte[] request) throws RemoteError {
    return new Rename(caller, new MessageFields(request, 2));
  }

  static Change parseRename2(Caller caller, byte[] request) throws RemoteError {
    return new Rename2(caller, new MessageFields(request, 4));
  }

  @Override
  public void addPrefetchHints(NamespacePrefetcher prefetcher) {
    super.addPrefetchHints(prefetcher);
    destination.addPrefetchHint(prefetcher);
  }

  @Override
  public ChangeDescription getDescription() {
    return new ChangeDescription(
        lookup.getPath().toString(), destination.getPath().toString(), null);
  }

  /** The server deletes what is in a trash directory, so such a move counts as a removal. */
  final boolean entersTrash(CallContext context, Inode source, PathLookup target) {
    return TrashEmptier.entersTrash(context, source, lookup.getPath(), target.getPath());
  }

  final void preparePaths(CallContext context, boolean isRemoval) throws NotReadyException {
    destination.prepareParent(context);
    PathName path = destination.getPath();
    if (isRemoval || TrashEmptier.isInTrash(path) || TrashEmptier.isAboveTrash(path)) {
      Inode source = lookup.prepare(context);
      if (source != null && (isRemoval || entersTrash(context, source, destination))) {
        preparedCheck = RemovalCheck.prepareCheck(context, lookup, source);
      }
    } else {
      lookup.prepareParent(context);
    }
  }

  /** Checks limits and quotas, and moves {@code inode} to {@code target}, whose parent exists. */
  final void moveInode(
      CallContext context,
      Inode inode,
      PathLookup target,
      @Nullable Inode replaced,
      long timeMillis,
      EditBuilder edit)
      throws RemoteError {

    InodeCreator.checkNameLength(target, target.getDepth());
    if (target.getAncestor() != lookup.getAncestor()) {
      InodeCreator.checkEntryCount(context, target);
      Quotas.checkMove(context, lookup, inode, target, replaced);
    }
    if (inode.isDirectory() && target.getDepth() > lookup.getDepth()) {
      NestingCheck.checkMove(context.getView(), inode.getDirectory(), target.getDepth());
    }
    InodeCreator.checkNotReserved(target, target.getDepth());
    if (replaced != null) {
      edit.remove(replaced, timeMillis);
    }
    context.accessChanges.recordMove(context.getView(), inode, target);
    if (inode.isDirectory() && TrashEmptier.createsCheckpoint(lookup.getPath(), target.getPath())) {
      TrashEmptier.recordCheckpointTime(inode, timeMillis, edit);
    }
    edit.move(inode, target.getAncestor(), target.getLastName(), timeMillis);
  }

  private static final class Rename extends RenameChange {
    Rename(Caller caller, MessageFields request) throws RemoteError {
      super(caller, request);
    }

    @Override
    public void prepare(CallContext context) throws NotReadyException {
      preparePaths(context, false);
    }

    @Override
    byte[] planEdit(CallContext context, long timeMillis, EditBuilder edit) throws RemoteError {
      PathName sourcePath = lookup.getPath();
      Inode source = lookup.findInode(context);
      PathLookup target = destination;
      boolean isTargetInSource = isDestinationInSource;
      Inode existing = target.findDestination(context, context.destinationInode);
      if (existing != null && existing.isDirectory() && lookup.getDepth() > 0) {
        byte[] childPath = target.getPath().appendName(lookup.getLastName()).getBytes();
        target = new PathLookup(lookup.getCaller(), PathName.parse(childPath));
        existing = target.resolvePath(context, context.destinationInode);
        target.checkTraversal();
        isTargetInSource = target.getPath().startsWith(sourcePath);
      }
      lookup.checkRemoval(source);
      target.checkInsertion();
      if (source == null || lookup.getDepth() == 0) {
        return Outcomes.FALSE;
      }
      if (isTargetInSource) {
        return target.getDepth() == lookup.getDepth() ? Outcomes.TRUE : Outcomes.FALSE;
      }
      if (existing != null || !target.hasParent()) {
        return Outcomes.FALSE;
      }
      if (entersTrash(context, source, target)) {
        RemovalCheck.checkSubtree(context, lookup, source, preparedCheck);
      }
      moveInode(context, source, target, null, timeMillis, edit);
      return Outcomes.TRUE;
    }
  }

  private static final class Rename2 extends RenameChange {
    private final boolean overwrites;

    /** A move to the trash needs the permissions of a recursive delete. */
    private final boolean movesToTrash;

    Rename2(Caller caller, MessageFields request) throws RemoteError {
      super(caller, request);
      overwrites = request.getBoolean(Rename2RequestProto.OVERWRITEDEST_FIELD_NUMBER);
      movesToTrash = request.getLongOrZero(Rename2RequestProto.MOVETOTRASH_FIELD_NUMBER) != 0;
    }

    @Override
    public void prepare(CallContext context) throws NotReadyException {
      preparePaths(context, movesToTrash);
    }

    @Override
    byte[] planEdit(CallContext context, long timeMillis, EditBuilder edit) throws RemoteError {
      Inode found = lookup.findInode(context);
      Inode existing = destination.findDestination(context, context.destinationInode);
      lookup.checkRemoval(found);
      destination.checkInsertion();
      Inode source = lookup.requireInode(found);
      if (movesToTrash || entersTrash(context, source, destination)) {
        RemovalCheck.checkSubtree(context, lookup, source, preparedCheck);
      }
      checkPaths();
      if (existing != null) {
        checkReplacement(source, existing);
        destination.checkRemoval(existing);
      }
      destination.requireParent();
      moveInode(context, source, destination, existing, timeMillis, edit);
      return Outcomes.EMPTY;
    }

    private void checkPaths() throws RemoteError {

      if (lookup.getDepth() == 0 || destination.getDepth() == 0) {
        throw createError(ErrorType.IO, "neither path may be the root");
      }
      if (isDestinationInSource) {
        throw destination.getDepth() == lookup.getDepth()
            ? createError(ErrorType.FILE_ALREADY_EXISTS, "the paths are equal")
            : createError(ErrorType.IO, "the destination is below the source");
      }
    }

    private void checkReplacement(Inode source, Inode existing) throws RemoteError {
      if (source.isDirectory() != existing.isDirectory()) {
        throw createError(ErrorType.IO, "one is a file and the other is a directory");
      }
      if (!overwrites) {
        throw createError(ErrorType.FILE_ALREADY_EXISTS, "the destination already exists");
      }
      if (existing.getChildCount() > 0) {
        throw createError(ErrorType.IO, "the destination directory is not empty");
      }
    }

    private RemoteError createError(ErrorType type, String reason) {
      return new RemoteError(
          type,
          "Cannot rename " + lookup.getPath() + " to " + destination.getPath() + ": " + reason);
    }
  }
}
