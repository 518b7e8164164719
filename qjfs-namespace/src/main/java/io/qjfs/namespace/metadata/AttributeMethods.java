package io.qjfs.namespace.metadata;

import static io.qjfs.protocol.wire.ProtoMessages.parseMessage;

import io.qjfs.namespace.access.PathChange;
import io.qjfs.namespace.access.PathLookup;
import io.qjfs.namespace.access.Quotas;
import io.qjfs.namespace.attribute.Permissions;
import io.qjfs.namespace.call.AccessChangeLog;
import io.qjfs.namespace.call.Change;
import io.qjfs.namespace.call.MethodTable;
import io.qjfs.namespace.request.Limits;
import io.qjfs.namespace.request.Outcomes;
import io.qjfs.protocol.auth.Caller;
import io.qjfs.protocol.wire.RemoteError;
import io.qjfs.store.inode.Inode;
import io.qjfs.store.inode.InodeAttributes;
import io.qjfs.store.inode.NamespaceView;
import org.apache.hadoop.hdfs.protocol.proto.ClientNamenodeProtocolProtos.SetOwnerRequestProto;
import org.apache.hadoop.hdfs.protocol.proto.ClientNamenodeProtocolProtos.SetPermissionRequestProto;
import org.apache.hadoop.hdfs.protocol.proto.ClientNamenodeProtocolProtos.SetReplicationRequestProto;
import org.apache.hadoop.hdfs.protocol.proto.ClientNamenodeProtocolProtos.SetTimesRequestProto;

/** The changes to an inode's mode, ownership, times and replication. */
public final class AttributeMethods {
  private final AccessChangeLog accessChanges;

  public AttributeMethods(AccessChangeLog accessChanges) {
    this.accessChanges = accessChanges;
  }

  public void registerMethods(MethodTable methods) {
    methods.registerChange("setPermission", this::parseSetPermission);
    methods.registerChange("setOwner", this::parseSetOwner);
    methods.registerChange("setTimes", AttributeMethods::parseSetTimes);
    methods.registerChange("setReplication", AttributeMethods::parseSetReplication);
  }

  private Change parseSetPermission(Caller caller, byte[] bytes) throws RemoteError {
    var request = parseMessage(SetPermissionRequestProto.parser(), bytes);
    int mode = request.getPermission().getPerm() & Permissions.MODE_MASK;
    return PathChange.fromPlanner(
        caller,
        request.getSrcBytes(),
        "permission=" + Integer.toOctalString(mode),
        (context, lookup, edit) -> {
          Inode inode = lookup.beginPermissionChange(context, accessChanges);
          edit.setAttributes(inode, inode.getAttributes().withPermission(mode));
          return Outcomes.EMPTY;
        });
  }

  private Change parseSetOwner(Caller caller, byte[] bytes) throws RemoteError {
    var request = parseMessage(SetOwnerRequestProto.parser(), bytes);
    Limits.checkIdentifier("username", request.getUsernameBytes().size());
    Limits.checkIdentifier("groupname", request.getGroupnameBytes().size());
    String owner = request.getUsername();
    String group = request.getGroupname();
    return PathChange.fromPlanner(
        caller,
        request.getSrcBytes(),
        "owner=" + owner + ":" + group,
        (context, lookup, edit) -> {
          Inode inode = lookup.beginPermissionChange(context, accessChanges);
          if (request.hasUsername() && !owner.equals(caller.user())) {
            context.checkSuperuser(caller);
          }
          if (request.hasGroupname()
              && !caller.groups().contains(group)
              && !context.isSuperuser(caller)) {
            throw Permissions.createError(caller, "does not belong to group=" + group);
          }
          InodeAttributes current = inode.getAttributes();
          if (request.hasUsername() && !owner.equals(current.getOwner())) {
            recordOwnerChange(context.getView(), lookup, inode);
          }
          edit.setAttributes(
              inode,
              current.withOwnership(
                  request.hasUsername() ? owner : current.getOwner(),
                  request.hasGroupname() ? group : current.getGroup()));
          return Outcomes.EMPTY;
        });
  }

  private void recordOwnerChange(NamespaceView view, PathLookup lookup, Inode inode) {
    if (inode.isDirectory()) {
      // The sticky bit did not restrict the previous owner.
      accessChanges.recordDirectory(view, inode.getDirectory());
    }
    if (lookup.hasParent()) {
      lookup.recordInsertion(view, accessChanges);
    }
  }

  private static Change parseSetTimes(Caller caller, byte[] bytes) throws RemoteError {
    var request = parseMessage(SetTimesRequestProto.parser(), bytes);
    return PathChange.fromPlanner(
        caller,
        request.getSrcBytes(),
        null,
        (context, lookup, edit) -> {
          Inode inode = lookup.getInode(context, Permissions.WRITE);
          edit.setTimes(
              inode,
              request.getMtime() < 0 ? inode.getModificationTime() : request.getMtime(),
              request.getAtime() < 0 ? inode.getAccessTime() : request.getAtime());
          return Outcomes.EMPTY;
        });
  }

  private static Change parseSetReplication(Caller caller, byte[] bytes) throws RemoteError {
    var request = parseMessage(SetReplicationRequestProto.parser(), bytes);
    int replication = request.getReplication();
    Limits.checkReplication(replication);
    return PathChange.fromPlanner(
        caller,
        request.getSrcBytes(),
        "replication=" + replication,
        (context, lookup, edit) -> {
          Inode inode = lookup.findInode(context);
          if (inode != null) {
            lookup.checkAccess(inode, Permissions.WRITE);
          }
          if (inode == null || inode.isDirectory() || inode.getAttributes().isStriped()) {
            return Outcomes.FALSE;
          }
          int oldReplication = inode.getAttributes().getReplication();
          long replicaBytes = inode.getSpaceConsumed() / oldReplication;
          Quotas.checkGrowth(context, lookup, 0, replicaBytes * (replication - oldReplication));
          edit.setAttributes(inode, inode.getAttributes().withReplication(replication));
          return Outcomes.TRUE;
        });
  }
}
