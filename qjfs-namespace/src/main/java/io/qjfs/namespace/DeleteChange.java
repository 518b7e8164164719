package io.qjfs.namespace;

import io.qjfs.protocol.Caller;
import io.qjfs.protocol.ErrorType;
import io.qjfs.protocol.RemoteError;
import io.qjfs.store.EditBuilder;
import io.qjfs.store.Inode;
import org.jspecify.annotations.Nullable;

/** {@code delete}. */
final class DeleteChange extends PathChange {
  private final boolean isRecursive;
  private @Nullable SubtreeAccessCheck preparedCheck;

  /** The field numbers are those of {@code DeleteRequestProto}. */
  private DeleteChange(Caller caller, MessageFields request) throws RemoteError {
    super(caller, request.getPath(1));
    isRecursive = request.getBoolean(2);
  }

  static Change parse(Caller caller, byte[] request) throws RemoteError {
    return new DeleteChange(caller, new MessageFields(request, 2));
  }

  @Override
  public void prepare(CallContext context) throws NotReadyException {
    preparedCheck = RemovalCheck.prepareCheck(context, lookup, lookup.prepare(context));
  }

  @Override
  byte[] planEdit(CallContext context, long timeMillis, EditBuilder edit) throws RemoteError {
    Inode inode = lookup.findInode(context);
    lookup.checkRemoval(inode);
    if (inode == null) {
      return Outcomes.FALSE;
    }
    if (inode.getChildCount() > 0) {
      RemovalCheck.checkSubtree(context, lookup, inode, preparedCheck);
      if (!isRecursive) {
        throw new RemoteError(
            ErrorType.PATH_IS_NOT_EMPTY_DIRECTORY, lookup.getPath() + " is non empty");
      }
    }
    if (lookup.getDepth() == 0) {
      return Outcomes.FALSE;
    }
    edit.remove(inode, timeMillis);
    return Outcomes.TRUE;
  }

  @Override
  public ChangeDescription getDescription() {
    return describeChange(isRecursive ? "recursive" : null);
  }
}
