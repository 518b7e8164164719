package io.qjfs.namespace.directory;

import io.qjfs.namespace.access.PathChange;
import io.qjfs.namespace.access.PathLookup;
import io.qjfs.namespace.access.Quotas;
import io.qjfs.namespace.access.SnapshotRules;
import io.qjfs.namespace.call.CallContext;
import io.qjfs.namespace.request.ChangeDescription;
import io.qjfs.namespace.request.MessageFields;
import io.qjfs.namespace.request.NotReadyException;
import io.qjfs.namespace.request.Outcomes;
import io.qjfs.namespace.request.PathName;
import io.qjfs.namespace.subtree.SubtreeAccessCheck;
import io.qjfs.namespace.subtree.SubtreeChecker;
import io.qjfs.protocol.auth.Caller;
import io.qjfs.protocol.wire.ErrorType;
import io.qjfs.protocol.wire.RemoteError;
import io.qjfs.store.edit.EditBuilder;
import io.qjfs.store.inode.Inode;
import io.qjfs.store.tree.NamespacePrefetcher;
import org.apache.hadoop.hdfs.protocol.proto.ClientNamenodeProtocolProtos.Rename2RequestProto;
import org.apache.hadoop.hdfs.protocol.proto.ClientNamenodeProtocolProtos.RenameRequestProto;
import org.jspecify.annotations.Nullable;

/** {@code rename}, which reports most failures as false, and {@code rename2}, which throws. */
abstract class RenameChange extends PathChange {
  private final InodeCreator inodeCreator;
  final SubtreeChecker subtreeChecker;
  final PathLookup destination;

  /** Whether the destination path equals the source path or is below it. */
  final boolean isDestinationInSource;

  @Nullable SubtreeAccessCheck preparedCheck;

  /** The requests of both methods have the paths in the same fields. */
  private RenameChange(
      InodeCreator inodeCreator,
      SubtreeChecker subtreeChecker,
      Caller caller,
      MessageFields request)
      throws RemoteError {
    super(caller, request.getPath(RenameRequestProto.SRC_FIELD_NUMBER));
    this.inodeCreator = inodeCreator;
    this.subtreeChecker = subtreeChecker;
    destination = new PathLookup(caller, request.getPath(RenameRequestProto.DST_FIELD_NUMBER));
    destination.getPath().checkLength();
    addPath(destination.getPath());
    isDestinationInSource = destination.getPath().startsWith(lookup.getPath());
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
      Inode source = lookup.prepareLookup(context);
      if (source != null && (isRemoval || entersTrash(context, source, destination))) {
        preparedCheck = subtreeChecker.prepareRemoval(context, lookup, source);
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
    if (replaced != null) {
      SnapshotRules.checkRemoval(context.getView(), target, replaced);
    }
    SnapshotRules.checkMove(context.getView(), inode, target);
    InodeCreator.checkNameLength(target, target.getDepth());
    if (target.getAncestor() != lookup.getAncestor()) {
      inodeCreator.checkEntryCount(context, target);
      Quotas.checkMove(context, lookup, inode, target, replaced);
    }
    if (inode.isDirectory() && target.getDepth() > lookup.getDepth()) {
      NestingCheck.checkMove(context.getView(), inode.getDirectory(), target.getDepth());
    }
    InodeCreator.checkNotReserved(target, target.getDepth());
    if (replaced != null) {
      edit.remove(replaced, timeMillis);
    }
    if (inode.isDirectory() && TrashEmptier.createsCheckpoint(lookup.getPath(), target.getPath())) {
      TrashEmptier.recordCheckpointTime(inode, timeMillis, edit);
    }
    inodeCreator.moveInode(context, inode, target, timeMillis, edit);
  }

  static final class Rename extends RenameChange {
    Rename(InodeCreator inodeCreator, SubtreeChecker subtreeChecker, Caller caller, byte[] bytes)
        throws RemoteError {
      var request = new MessageFields(bytes, RenameRequestProto.DST_FIELD_NUMBER);
      super(inodeCreator, subtreeChecker, caller, request);
    }

    @Override
    public void prepareChange(CallContext context) throws NotReadyException {
      preparePaths(context, false);
    }

    @Override
    public byte[] planEdit(CallContext context, long timeMillis, EditBuilder edit)
        throws RemoteError {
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
      SnapshotRules.checkRemoval(context.getView(), lookup, source);
      if (isTargetInSource) {
        return target.getDepth() == lookup.getDepth() ? Outcomes.TRUE : Outcomes.FALSE;
      }
      if (existing != null || !target.hasParent()) {
        return Outcomes.FALSE;
      }
      if (entersTrash(context, source, target)) {
        subtreeChecker.checkRemoval(context, lookup, source, preparedCheck);
      }
      moveInode(context, source, target, null, timeMillis, edit);
      return Outcomes.TRUE;
    }
  }

  static final class Rename2 extends RenameChange {
    private final boolean overwrites;

    /** A move to the trash needs the permissions of a recursive delete. */
    private final boolean movesToTrash;

    Rename2(InodeCreator inodeCreator, SubtreeChecker subtreeChecker, Caller caller, byte[] bytes)
        throws RemoteError {
      var request = new MessageFields(bytes, Rename2RequestProto.MOVETOTRASH_FIELD_NUMBER);
      super(inodeCreator, subtreeChecker, caller, request);
      overwrites = request.getBoolean(Rename2RequestProto.OVERWRITEDEST_FIELD_NUMBER);
      movesToTrash = request.getLongOrZero(Rename2RequestProto.MOVETOTRASH_FIELD_NUMBER) != 0;
    }

    @Override
    public void prepareChange(CallContext context) throws NotReadyException {
      preparePaths(context, movesToTrash);
    }

    @Override
    public byte[] planEdit(CallContext context, long timeMillis, EditBuilder edit)
        throws RemoteError {
      Inode found = lookup.findInode(context);
      Inode existing = destination.findDestination(context, context.destinationInode);
      lookup.checkRemoval(found);
      destination.checkInsertion();
      Inode source = lookup.requireInode(found);
      if (movesToTrash || entersTrash(context, source, destination)) {
        subtreeChecker.checkRemoval(context, lookup, source, preparedCheck);
      }
      if (lookup.getDepth() > 0) {
        SnapshotRules.checkRemoval(context.getView(), lookup, source);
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
