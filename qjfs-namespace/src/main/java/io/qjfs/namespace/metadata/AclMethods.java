package io.qjfs.namespace.metadata;

import static io.qjfs.protocol.wire.ProtoMessages.parseMessage;
import static io.qjfs.protocol.wire.ProtoMessages.writeMessage;

import io.netty.buffer.ByteBuf;
import io.qjfs.namespace.access.PathChange;
import io.qjfs.namespace.access.PathLookup;
import io.qjfs.namespace.attribute.Acl;
import io.qjfs.namespace.attribute.AclEntry;
import io.qjfs.namespace.attribute.InodeExtension;
import io.qjfs.namespace.attribute.Permissions;
import io.qjfs.namespace.call.AccessChangeLog;
import io.qjfs.namespace.call.CallContext;
import io.qjfs.namespace.call.Change;
import io.qjfs.namespace.call.MethodTable;
import io.qjfs.namespace.request.Limits;
import io.qjfs.namespace.request.Outcomes;
import io.qjfs.protocol.auth.Caller;
import io.qjfs.protocol.wire.ErrorType;
import io.qjfs.protocol.wire.RemoteError;
import io.qjfs.store.inode.Inode;
import io.qjfs.store.inode.InodeAttributes;
import java.util.List;
import org.apache.hadoop.hdfs.protocol.proto.AclProtos.AclEntryProto;
import org.apache.hadoop.hdfs.protocol.proto.AclProtos.AclStatusProto;
import org.apache.hadoop.hdfs.protocol.proto.AclProtos.FsPermissionProto;
import org.apache.hadoop.hdfs.protocol.proto.AclProtos.GetAclStatusRequestProto;
import org.apache.hadoop.hdfs.protocol.proto.AclProtos.GetAclStatusResponseProto;
import org.apache.hadoop.hdfs.protocol.proto.AclProtos.ModifyAclEntriesRequestProto;
import org.apache.hadoop.hdfs.protocol.proto.AclProtos.RemoveAclEntriesRequestProto;
import org.apache.hadoop.hdfs.protocol.proto.AclProtos.RemoveAclRequestProto;
import org.apache.hadoop.hdfs.protocol.proto.AclProtos.RemoveDefaultAclRequestProto;
import org.apache.hadoop.hdfs.protocol.proto.AclProtos.SetAclRequestProto;
import org.apache.hadoop.thirdparty.protobuf.ByteString;

/** The methods that read and change POSIX ACLs. */
public final class AclMethods {
  @FunctionalInterface
  private interface AclUpdate {
    Acl updateAcl(Acl current) throws RemoteError;
  }

  private final AccessChangeLog accessChanges;

  public AclMethods(AccessChangeLog accessChanges) {
    this.accessChanges = accessChanges;
  }

  public void registerMethods(MethodTable methods) {
    methods.registerRead("getAclStatus", AclMethods::getAclStatus);
    methods.registerChange(
        "setAcl",
        (caller, bytes) -> {
          var request = parseMessage(SetAclRequestProto.parser(), bytes);
          List<AclEntry> entries = convertEntries(request.getAclSpecList());
          return createChange(caller, request.getSrcBytes(), acl -> acl.replaceEntries(entries));
        });
    methods.registerChange(
        "modifyAclEntries",
        (caller, bytes) -> {
          var request = parseMessage(ModifyAclEntriesRequestProto.parser(), bytes);
          List<AclEntry> entries = convertEntries(request.getAclSpecList());
          return createChange(caller, request.getSrcBytes(), acl -> acl.mergeEntries(entries));
        });
    methods.registerChange(
        "removeAclEntries",
        (caller, bytes) -> {
          var request = parseMessage(RemoveAclEntriesRequestProto.parser(), bytes);
          List<AclEntry> entries = convertEntries(request.getAclSpecList());
          return createChange(caller, request.getSrcBytes(), acl -> acl.removeEntries(entries));
        });
    methods.registerChange(
        "removeDefaultAcl",
        (caller, bytes) -> {
          var request = parseMessage(RemoveDefaultAclRequestProto.parser(), bytes);
          return createChange(caller, request.getSrcBytes(), Acl::removeDefaultEntries);
        });
    methods.registerChange(
        "removeAcl",
        (caller, bytes) -> {
          var request = parseMessage(RemoveAclRequestProto.parser(), bytes);
          return createChange(caller, request.getSrcBytes(), Acl::removeAllEntries);
        });
  }

  private static List<AclEntry> convertEntries(List<AclEntryProto> messages) throws RemoteError {
    if (messages.size() > 2 * Acl.MAX_ENTRIES_PER_SCOPE) {
      throw new RemoteError(
          ErrorType.ACL, "Invalid ACL: too many entries, entryCount=" + messages.size());
    }
    for (AclEntryProto message : messages) {
      Limits.checkIdentifier("An ACL entry's name", message.getNameBytes().size());
    }
    return messages.stream().map(AclEntry::fromMessage).toList();
  }

  private Change createChange(Caller caller, ByteString path, AclUpdate update) throws RemoteError {
    return PathChange.fromPlanner(
        caller,
        path,
        null,
        (context, lookup, edit) -> {
          Inode inode = lookup.beginPermissionChange(context, accessChanges);
          InodeAttributes attributes = inode.getAttributes();
          InodeExtension extension = InodeExtension.fromBytes(inode.getExtension());
          Acl acl = update.updateAcl(new Acl(attributes.getPermission(), extension.aclEntries()));
          if (acl.hasDefaultEntries() && !inode.isDirectory()) {
            throw new RemoteError(
                ErrorType.ACL,
                "Invalid ACL: a file cannot have default entries: " + lookup.getPath());
          }
          edit.setAttributes(inode, attributes.withPermission(acl.mode()));
          edit.setExtension(inode, extension.withAclEntries(acl.entries()).toBytes());
          return Outcomes.EMPTY;
        });
  }

  private static void getAclStatus(CallContext context, Caller caller, byte[] bytes, ByteBuf reply)
      throws RemoteError {
    var request = parseMessage(GetAclStatusRequestProto.parser(), bytes);
    var lookup = new PathLookup(caller, request.getSrcBytes());
    Inode found = lookup.findInode(context);
    Inode inode = found != null && lookup.isSnapshotList() ? found : lookup.requireInode(found);
    InodeAttributes attributes = inode.getAttributes();
    var status =
        AclStatusProto.newBuilder()
            .setOwner(attributes.getOwner())
            .setGroup(attributes.getGroup())
            .setSticky((attributes.getPermission() & Permissions.STICKY_BIT) != 0)
            .setPermission(FsPermissionProto.newBuilder().setPerm(attributes.getPermission()));
    for (AclEntry entry : InodeExtension.decodeAclEntries(inode.getExtension())) {
      status.addEntries(entry.toMessage());
    }
    writeMessage(reply, GetAclStatusResponseProto.newBuilder().setResult(status).build());
  }
}
