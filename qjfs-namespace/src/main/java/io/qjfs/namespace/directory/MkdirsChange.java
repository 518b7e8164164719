package io.qjfs.namespace.directory;

import static io.qjfs.protocol.wire.ProtoMessages.parseMessage;

import io.qjfs.namespace.access.PathChange;
import io.qjfs.namespace.call.CallContext;
import io.qjfs.namespace.directory.InodeCreator.RequestedMode;
import io.qjfs.namespace.request.Outcomes;
import io.qjfs.namespace.request.PathName;
import io.qjfs.protocol.auth.Caller;
import io.qjfs.protocol.wire.ErrorType;
import io.qjfs.protocol.wire.RemoteError;
import io.qjfs.store.edit.EditBuilder;
import io.qjfs.store.inode.Inode;
import org.apache.hadoop.hdfs.protocol.proto.ClientNamenodeProtocolProtos.MkdirsRequestProto;

/** {@code mkdirs}. */
final class MkdirsChange extends PathChange {
  private final InodeCreator inodeCreator;
  private final RequestedMode mode;
  private final boolean createsParents;

  MkdirsChange(InodeCreator inodeCreator, Caller caller, byte[] bytes) throws RemoteError {
    var request = parseMessage(MkdirsRequestProto.parser(), bytes);
    super(caller, PathName.parse(request.getSrcBytes()));
    this.inodeCreator = inodeCreator;
    lookup.getPath().checkLength();
    int masked = request.getMasked().getPerm();
    mode =
        new RequestedMode(masked, request.hasUnmasked() ? request.getUnmasked().getPerm() : masked);
    createsParents = request.getCreateParent();
  }

  @Override
  public byte[] planEdit(CallContext context, long timeMillis, EditBuilder edit)
      throws RemoteError {
    PathName path = lookup.getPath();
    Inode existing = lookup.findDestination(context, context.inode);
    if (existing != null) {
      if (!existing.isDirectory()) {
        throw new RemoteError(ErrorType.FILE_ALREADY_EXISTS, "Path is not a directory: " + path);
      }
      return Outcomes.TRUE;
    }
    lookup.checkInsertion();
    if (!createsParents) {
      lookup.requireParent();
    }
    inodeCreator.checkNewNames(context, lookup);
    var parentMode =
        new RequestedMode(InodeCreator.getImplicitParentMode(mode.masked()), mode.unmasked());
    int parent = inodeCreator.addParents(context, lookup, parentMode, timeMillis, edit);
    inodeCreator.addDirectory(context, lookup, parent, path.getDepth(), mode, timeMillis, edit);
    return Outcomes.TRUE;
  }
}
