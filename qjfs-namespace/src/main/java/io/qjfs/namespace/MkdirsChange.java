package io.qjfs.namespace;

import static io.qjfs.protocol.ProtoMessages.parseMessage;

import io.qjfs.namespace.InodeCreator.RequestedMode;
import io.qjfs.protocol.Caller;
import io.qjfs.protocol.ErrorType;
import io.qjfs.protocol.RemoteError;
import io.qjfs.store.EditBuilder;
import io.qjfs.store.Inode;
import org.apache.hadoop.hdfs.protocol.proto.ClientNamenodeProtocolProtos.MkdirsRequestProto;

/** {@code mkdirs}. */
final class MkdirsChange extends PathChange {
  private final RequestedMode mode;
  private final boolean createsParents;

  private MkdirsChange(Caller caller, MkdirsRequestProto request) throws RemoteError {
    super(caller, PathName.parse(request.getSrcBytes()));
    lookup.getPath().checkLength();
    int masked = request.getMasked().getPerm();
    mode =
        new RequestedMode(masked, request.hasUnmasked() ? request.getUnmasked().getPerm() : masked);
    createsParents = request.getCreateParent();
  }

  static Change parse(Caller caller, byte[] request) throws RemoteError {
    return new MkdirsChange(caller, parseMessage(MkdirsRequestProto.parser(), request));
  }

  @Override
  byte[] planEdit(CallContext context, long timeMillis, EditBuilder edit) throws RemoteError {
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
    InodeCreator.checkNewNames(context, lookup);
    var parentMode =
        new RequestedMode(InodeCreator.getImplicitParentMode(mode.masked()), mode.unmasked());
    int parent = InodeCreator.addParents(context, lookup, parentMode, timeMillis, edit);
    InodeCreator.addDirectory(context, lookup, parent, path.getDepth(), mode, timeMillis, edit);
    return Outcomes.TRUE;
  }
}
