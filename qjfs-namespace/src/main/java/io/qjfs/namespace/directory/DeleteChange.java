package io.qjfs.namespace.directory;

import io.qjfs.namespace.access.PathChange;
import io.qjfs.namespace.access.SnapshotRules;
import io.qjfs.namespace.call.CallContext;
import io.qjfs.namespace.request.ChangeDescription;
import io.qjfs.namespace.request.MessageFields;
import io.qjfs.namespace.request.NotReadyException;
import io.qjfs.namespace.request.Outcomes;
import io.qjfs.namespace.subtree.SubtreeAccessCheck;
import io.qjfs.namespace.subtree.SubtreeChecker;
import io.qjfs.protocol.auth.Caller;
import io.qjfs.protocol.wire.ErrorType;
import io.qjfs.protocol.wire.RemoteError;
import io.qjfs.store.edit.EditBuilder;
import io.qjfs.store.inode.Inode;
import org.apache.hadoop.hdfs.protocol.proto.ClientNamenodeProtocolProtos.DeleteRequestProto;
import org.jspecify.annotations.Nullable;

/** {@code delete}. */
final class DeleteChange extends PathChange {
  private final SubtreeChecker subtreeChecker;
  private final boolean isRecursive;
  private @Nullable SubtreeAccessCheck preparedCheck;

  DeleteChange(SubtreeChecker subtreeChecker, Caller caller, byte[] bytes) throws RemoteError {
    var request = new MessageFields(bytes, DeleteRequestProto.RECURSIVE_FIELD_NUMBER);
    super(caller, request.getPath(DeleteRequestProto.SRC_FIELD_NUMBER));
    this.subtreeChecker = subtreeChecker;
    isRecursive = request.getBoolean(DeleteRequestProto.RECURSIVE_FIELD_NUMBER);
  }

  @Override
  public void prepareChange(CallContext context) throws NotReadyException {
    preparedCheck = subtreeChecker.prepareRemoval(context, lookup, lookup.prepareLookup(context));
  }

  @Override
  public byte[] planEdit(CallContext context, long timeMillis, EditBuilder edit)
      throws RemoteError {
    Inode inode = lookup.findInode(context);
    lookup.checkRemoval(inode);
    if (inode == null) {
      return Outcomes.FALSE;
    }
    if (inode.getChildCount() > 0) {
      subtreeChecker.checkRemoval(context, lookup, inode, preparedCheck);
      if (!isRecursive) {
        throw new RemoteError(
            ErrorType.PATH_IS_NOT_EMPTY_DIRECTORY, lookup.getPath() + " is non empty");
      }
    }
    if (lookup.getDepth() == 0) {
      return Outcomes.FALSE;
    }
    SnapshotRules.checkRemoval(context.getView(), lookup, inode);
    edit.remove(inode, timeMillis);
    return Outcomes.TRUE;
  }

  @Override
  public ChangeDescription getDescription() {
    return describeChange(isRecursive ? "recursive" : null);
  }
}
