package io.qjfs.namespace;

import static io.qjfs.protocol.ProtoMessages.parseMessage;
import static java.util.Objects.requireNonNull;

import io.qjfs.protocol.Caller;
import io.qjfs.protocol.ErrorType;
import io.qjfs.protocol.Protocols;
import io.qjfs.protocol.RemoteError;
import io.qjfs.store.BlockConstruction;
import io.qjfs.store.EditBuilder;
import io.qjfs.store.Inode;
import org.apache.hadoop.hdfs.protocol.proto.ClientNamenodeProtocolProtos.RecoverLeaseRequestProto;
import org.apache.hadoop.hdfs.protocol.proto.ClientNamenodeProtocolProtos.RenewLeaseRequestProto;
import org.apache.hadoop.hdfs.protocol.proto.DatanodeProtocolProtos.CommitBlockSynchronizationRequestProto;

/** The methods that renew a lease, revoke it and finish a block recovery. */
final class LeaseMethods {
  private LeaseMethods() {}

  static void registerMethods(ClientMethods methods) {
    methods.registerRead(
        "renewLease",
        (context, _, bytes, _) -> {
          var request = parseMessage(RenewLeaseRequestProto.parser(), bytes);
          context.leaseTimers.renewLease(request.getClientNameBytes().toByteArray());
        });
    methods.registerChange("recoverLease", LeaseMethods::parseRecoverLease);
    methods.register(
        Protocols.DATANODE,
        "commitBlockSynchronization",
        new ChangeMethod((_, request) -> parseCommitBlockSynchronization(request)));
  }

  private static Change parseRecoverLease(Caller caller, byte[] bytes) throws RemoteError {
    var request = parseMessage(RecoverLeaseRequestProto.parser(), bytes);
    LeaseHolder holder =
        LeaseHolder.fromRequest(caller, request.getClientNameBytes().toByteArray());
    return new PathChange(caller, PathName.parse(request.getSrcBytes())) {
      @Override
      byte[] planEdit(CallContext context, long timeMillis, EditBuilder edit) throws RemoteError {
        Inode file = lookup.requireFile(lookup.findInode(context));
        if (!file.isOpen()) {
          return Outcomes.TRUE;
        }
        lookup.checkAccess(file, Permissions.WRITE);
        return LeaseRecovery.recoverFile(context, file, holder, timeMillis, edit)
            ? Outcomes.TRUE
            : Outcomes.FALSE;
      }
    };
  }

  /** The server must pass on this call only from a host that may run a storage node. */
  private static Change parseCommitBlockSynchronization(byte[] bytes) throws RemoteError {
    var request = parseMessage(CommitBlockSynchronizationRequestProto.parser(), bytes);
    if (!request.getCloseFile()) {
      // Apache DataNodes always close the file.
      throw FeatureQueries.createUnsupportedError(
          "commitBlockSynchronization with closeFile=false");
    }
    BlockConstruction holders =
        BlockConstruction.ofTargets(
            PipelineMethods.computeTargetKeys(request.getNewTaragetsList()));
    return new LastBlockChange(request.getBlock()) {
      @Override
      byte[] planBlockEdit(CallContext context, Inode file, long timeMillis, EditBuilder edit)
          throws RemoteError {
        long recoveryId = requireNonNull(file.getConstruction()).recoveryId();
        if (!LeaseRecovery.isUnderRecovery(file) || request.getNewGenStamp() != recoveryId) {
          throw new RemoteError(
              ErrorType.IO,
              "newGenStamp=%d is not recoveryId=%d of %s"
                  .formatted(request.getNewGenStamp(), recoveryId, block));
        }
        if (request.getDeleteBlock()) {
          edit.truncateBlocks(file.getId(), file.getBlockCount() - 1);
        } else {
          LeasedFile.checkLastBlockLength(file, request.getNewLength());
          // The new stamp invalidates every known replica, and a server may get the reports of the
          // recovered ones late. So the journal names their nodes, as for a pipeline.
          edit.updateLastBlock(file.getId(), recoveryId, request.getNewLength(), holders);
          edit.updateLastBlock(file.getId(), recoveryId, request.getNewLength(), null);
        }
        edit.closeFile(file.getId(), timeMillis);
        return Outcomes.EMPTY;
      }
    };
  }
}
