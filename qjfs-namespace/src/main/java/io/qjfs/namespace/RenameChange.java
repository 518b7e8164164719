package io.qjfs.namespace;

import static io.qjfs.protocol.ProtoMessages.parseMessage;

import io.qjfs.protocol.Caller;
import io.qjfs.protocol.ErrorType;
import io.qjfs.protocol.RemoteError;
import io.qjfs.store.EditBuilder;
import io.qjfs.store.Inode;
import io.qjfs.store.NamespacePrefetcher;
import org.apache.hadoop.hdfs.protocol.proto.ClientNamenodeProtocolProtos.Rename2RequestProto;
import org.apache.hadoop.hdfs.protocol.proto.ClientNamenodeProtocolProtos.RenameRequestProto;
import org.apache.hadoop.thirdparty.protobuf.ByteString;
import org.jspecify.annotations.Nullable;

/** {@code rename}, which reports most failures as false, and {@code rename2}, which throws. */
abstract class RenameChange extends PathChange {
  final PathLookup destination;

  private RenameChange(Caller caller, ByteString source, ByteString destinationPath)
      throws RemoteError {
    super(caller, PathName.parse(source));
    destination = new PathLookup(caller, destinationPath);
    destination.getPath().checkLength();
  }

  static Change parseRename(Caller caller, byte[] request) throws RemoteError {
    return new Rename(caller, parseMessage(RenameRequestProto.parser(), request));
  }

  static Change parseRename2(Caller caller, byte[] request) throws RemoteError {
    return new Rename2(caller, parseMessage(Rename2RequestProto.parser(), request));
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

  /** Checks limits and quotas, and moves {@code inode} to {@code target}, whose parent exists. */
  final void moveInode(
      CallContext context,
      Inode inode,
      PathLookup target,
      @Nullable Inode replaced,
      long timeMillis,
      EditBuilder edit)
      throws RemoteError {
    PathName path = target.getPath();
    InodeCreator.checkNameLength(path, path.getDepth());
    if (target.getAncestor() != lookup.getAncestor()) {
      InodeCreator.checkEntryCount(context, target);
      Quotas.checkMove(context, lookup, inode, target, replaced);
    }
    InodeCreator.checkNotReserved(path, path.getDepth());
    if (replaced != null) {
      edit.remove(replaced, timeMillis);
    }
    context.accessChanges.recordInsertion(context.getView(), target);
    context.accessChanges.recordMove(context.getView(), inode);
    edit.move(inode, target.getAncestor(), path.getName(path.getDepth()), timeMillis);
  }

  private static final class Rename extends RenameChange {
    Rename(Caller caller, RenameRequestProto request) throws RemoteError {
      super(caller, request.getSrcBytes(), request.getDstBytes());
    }

    @Override
    public void prepare(CallContext context) {
      lookup.prepare(context);
      destination.prepare(context);
    }

    @Override
    byte[] planEdit(CallContext context, long timeMillis, EditBuilder edit) throws RemoteError {
      PathName sourcePath = lookup.getPath();
      Inode source = lookup.findInode(context);
      PathLookup target = destination;
      Inode existing = target.findDestination(context, context.destinationInode);
      if (existing != null && existing.isDirectory() && sourcePath.getDepth() > 0) {
        byte[] childPath =
            target.getPath().appendName(sourcePath.getName(sourcePath.getDepth())).getBytes();
        target = new PathLookup(lookup.getCaller(), PathName.parse(childPath));
        existing = target.resolvePath(context, context.destinationInode);
        target.checkTraversal();
      }
      lookup.checkRemoval(source);
      target.checkInsertion();
      if (source == null || sourcePath.getDepth() == 0) {
        return Outcomes.FALSE;
      }
      if (target.getPath().startsWith(sourcePath)) {
        return target.getPath().getDepth() == sourcePath.getDepth()
            ? Outcomes.TRUE
            : Outcomes.FALSE;
      }
      if (existing != null || !target.hasParent()) {
        return Outcomes.FALSE;
      }
      moveInode(context, source, target, null, timeMillis, edit);
      return Outcomes.TRUE;
    }
  }

  private static final class Rename2 extends RenameChange {
    private final boolean overwrites;

    /** A move to the trash needs the permissions of a recursive delete. */
    private final boolean movesToTrash;

    private @Nullable SubtreeAccessCheck preparedCheck;

    Rename2(Caller caller, Rename2RequestProto request) throws RemoteError {
      super(caller, request.getSrcBytes(), request.getDstBytes());
      overwrites = request.getOverwriteDest();
      movesToTrash = request.getMoveToTrash();
    }

    @Override
    public void prepare(CallContext context) throws NotReadyException {
      destination.prepare(context);
      Inode source = lookup.prepare(context);
      if (movesToTrash) {
        preparedCheck = RemovalCheck.prepareCheck(context, lookup, source);
      }
    }

    @Override
    byte[] planEdit(CallContext context, long timeMillis, EditBuilder edit) throws RemoteError {
      Inode found = lookup.findInode(context);
      Inode existing = destination.findDestination(context, context.destinationInode);
      lookup.checkRemoval(found);
      destination.checkInsertion();
      Inode source = lookup.requireInode(found);
      if (movesToTrash) {
        RemovalCheck.checkSubtree(context, lookup, source, preparedCheck);
      }
      checkPaths();
      if (existing != null) {
        checkReplacement(source, existing);
      }
      destination.requireParent();
      moveInode(context, source, destination, existing, timeMillis, edit);
      return Outcomes.EMPTY;
    }

    private void checkPaths() throws RemoteError {
      PathName sourcePath = lookup.getPath();
      PathName destinationPath = destination.getPath();
      if (sourcePath.getDepth() == 0 || destinationPath.getDepth() == 0) {
        throw createError(ErrorType.IO, "neither path may be the root");
      }
      if (destinationPath.startsWith(sourcePath)) {
        throw destinationPath.getDepth() == sourcePath.getDepth()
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
