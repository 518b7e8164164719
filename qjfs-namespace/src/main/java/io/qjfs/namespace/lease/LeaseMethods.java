package io.qjfs.namespace.lease;

import static io.qjfs.protocol.wire.ProtoMessages.parseMessage;

import io.qjfs.blocks.BlockService;
import io.qjfs.namespace.access.PathChange;
import io.qjfs.namespace.attribute.Permissions;
import io.qjfs.namespace.call.CallContext;
import io.qjfs.namespace.call.Change;
import io.qjfs.namespace.call.MethodTable;
import io.qjfs.namespace.request.Outcomes;
import io.qjfs.namespace.request.PathName;
import io.qjfs.protocol.auth.Caller;
import io.qjfs.protocol.wire.RemoteError;
import io.qjfs.store.edit.EditBuilder;
import io.qjfs.store.inode.Inode;
import org.apache.hadoop.hdfs.protocol.proto.ClientNamenodeProtocolProtos.RecoverLeaseRequestProto;
import org.apache.hadoop.hdfs.protocol.proto.ClientNamenodeProtocolProtos.RenewLeaseRequestProto;

/** The methods that renew and revoke a lease. */
public final class LeaseMethods {
  private final BlockService blocks;
  private final LeaseTimers leaseTimers;

  public LeaseMethods(BlockService blocks, LeaseTimers leaseTimers) {
    this.blocks = blocks;
    this.leaseTimers = leaseTimers;
  }

  public void registerMethods(MethodTable methods) {
    methods.registerRead(
        "renewLease",
        (_, caller, bytes, _) -> {
          var request = parseMessage(RenewLeaseRequestProto.parser(), bytes);
          leaseTimers.renewLease(
              LeaseHolder.fromRequest(caller, request.getClientNameBytes().toByteArray()));
        });
    methods.registerChange("recoverLease", this::parseRecoverLease);
  }

  private Change parseRecoverLease(Caller caller, byte[] bytes) throws RemoteError {
    var request = parseMessage(RecoverLeaseRequestProto.parser(), bytes);
    LeaseHolder holder =
        LeaseHolder.fromRequest(caller, request.getClientNameBytes().toByteArray());
    return new PathChange(caller, PathName.parse(request.getSrcBytes())) {
      @Override
      public byte[] planEdit(CallContext context, long timeMillis, EditBuilder edit)
          throws RemoteError {
        Inode file = lookup.requireFile(lookup.findInode(context));
        if (!file.isOpen()) {
          return Outcomes.TRUE;
        }
        lookup.checkAccess(file, Permissions.WRITE);
        return LeaseRecovery.recoverFile(blocks, context.getView(), file, holder, timeMillis, edit)
            ? Outcomes.TRUE
            : Outcomes.FALSE;
      }
    };
  }
}
