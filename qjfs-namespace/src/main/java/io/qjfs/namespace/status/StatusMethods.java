package io.qjfs.namespace.status;

import static io.qjfs.protocol.wire.ProtoMessages.parseMessage;
import static io.qjfs.protocol.wire.ProtoMessages.writeMessage;
import static io.qjfs.protocol.wire.ProtoWriter.beginMessage;
import static io.qjfs.protocol.wire.ProtoWriter.endMessage;
import static io.qjfs.protocol.wire.ProtoWriter.writeVarintField;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.qjfs.blocks.BlockService;
import io.qjfs.namespace.access.PathLookup;
import io.qjfs.namespace.access.SnapshotRules;
import io.qjfs.namespace.accesstime.AccessRecorder;
import io.qjfs.namespace.attribute.InodeExtension;
import io.qjfs.namespace.attribute.Permissions;
import io.qjfs.namespace.call.CallContext;
import io.qjfs.namespace.call.MethodTable;
import io.qjfs.namespace.lease.RollbackRepair;
import io.qjfs.namespace.metadata.XattrMethods;
import io.qjfs.namespace.request.MessageFields;
import io.qjfs.namespace.request.NotReadyException;
import io.qjfs.namespace.request.PathName;
import io.qjfs.namespace.storage.ReplicaWaits;
import io.qjfs.protocol.auth.Caller;
import io.qjfs.protocol.wire.ErrorType;
import io.qjfs.protocol.wire.RemoteError;
import io.qjfs.store.history.SnapshotView;
import io.qjfs.store.inode.Inode;
import io.qjfs.store.inode.NamespaceView;
import java.util.Arrays;
import org.apache.hadoop.hdfs.protocol.proto.ClientNamenodeProtocolProtos.CheckAccessRequestProto;
import org.apache.hadoop.hdfs.protocol.proto.ClientNamenodeProtocolProtos.GetBlockLocationsRequestProto;
import org.apache.hadoop.hdfs.protocol.proto.ClientNamenodeProtocolProtos.GetBlockLocationsResponseProto;
import org.apache.hadoop.hdfs.protocol.proto.ClientNamenodeProtocolProtos.GetFileInfoRequestProto;
import org.apache.hadoop.hdfs.protocol.proto.ClientNamenodeProtocolProtos.GetFileInfoResponseProto;
import org.apache.hadoop.hdfs.protocol.proto.ClientNamenodeProtocolProtos.GetListingRequestProto;
import org.apache.hadoop.hdfs.protocol.proto.ClientNamenodeProtocolProtos.GetListingResponseProto;
import org.apache.hadoop.hdfs.protocol.proto.ClientNamenodeProtocolProtos.GetPreferredBlockSizeRequestProto;
import org.apache.hadoop.hdfs.protocol.proto.ClientNamenodeProtocolProtos.GetPreferredBlockSizeResponseProto;
import org.apache.hadoop.hdfs.protocol.proto.ClientNamenodeProtocolProtos.IsFileClosedRequestProto;
import org.apache.hadoop.hdfs.protocol.proto.ClientNamenodeProtocolProtos.IsFileClosedResponseProto;
import org.apache.hadoop.hdfs.protocol.proto.HdfsProtos.DirectoryListingProto;
import org.jspecify.annotations.Nullable;

/** The reads that return the status, entries or block locations of a path. */
public final class StatusMethods {
  /** Entries per page, and replicas per page of a listing with locations. */
  private static final int PAGE_LIMIT = 1000;

  /** The number of the status field in the file info responses and in a listing. */
  private static final int STATUS_FIELD = GetFileInfoResponseProto.FS_FIELD_NUMBER;

  /** The work of locating one block; see {@link CallContext#MAX_SHORT_WORK}. */
  private static final long BLOCK_WORK = 4;

  private final BlockService blocks;
  private final RollbackRepair rollbackRepair;
  private final StatusWriter statusWriter;
  private final ReplicaWaits replicaWaits;
  private final AccessRecorder accessRecorder;

  public StatusMethods(
      BlockService blocks,
      ReplicaWaits replicaWaits,
      RollbackRepair rollbackRepair,
      AccessRecorder accessRecorder) {
    this.accessRecorder = accessRecorder;
    this.blocks = blocks;
    this.rollbackRepair = rollbackRepair;
    statusWriter = new StatusWriter(blocks);
    this.replicaWaits = replicaWaits;
  }

  public void registerMethods(MethodTable methods) {
    methods.registerRead("getFileInfo", this::getFileInfo);
    // There are no symbolic links, and the two methods have the same fields.
    methods.registerRead("getFileLinkInfo", this::getFileInfo);
    methods.registerRead(
        "getLocatedFileInfo",
        (context, caller, request, reply) -> writeFileInfo(context, caller, request, reply, true));
    methods.registerRead("getBlockLocations", this::getBlockLocations);
    methods.registerRead("getListing", this::getListing);
    methods.registerRead("isFileClosed", StatusMethods::isFileClosed);
    methods.registerRead("getPreferredBlockSize", StatusMethods::getPreferredBlockSize);
    methods.registerRead("checkAccess", StatusMethods::checkAccess);
  }

  private void getFileInfo(CallContext context, Caller caller, byte[] request, ByteBuf reply)
      throws RemoteError, NotReadyException {
    writeFileInfo(context, caller, request, reply, false);
  }

  private void writeFileInfo(
      CallContext context, Caller caller, byte[] request, ByteBuf reply, boolean includesLocations)
      throws RemoteError, NotReadyException {
    var fields = new MessageFields(request, GetFileInfoRequestProto.SRC_FIELD_NUMBER);
    var lookup = new PathLookup(caller, fields.getPath(GetFileInfoRequestProto.SRC_FIELD_NUMBER));
    Inode inode = lookup.resolvePath(context, context.inode);
    // For a superuser, HDFS reports a path below a file as absent instead of failing.
    if (!lookup.hasFileAsAncestor() || !context.isSuperuser(caller)) {
      lookup.checkTraversal();
    }
    if (inode != null) {
      writeUnnamedStatus(context, caller, reply, lookup, inode, includesLocations);
    }
  }

  private void writeUnnamedStatus(
      CallContext context,
      Caller caller,
      ByteBuf reply,
      PathLookup lookup,
      Inode inode,
      boolean includesLocations)
      throws RemoteError, NotReadyException {
    context.requestWork(estimateWork(inode, includesLocations));
    int policy = lookup.getInheritedPolicy();
    boolean isReady =
        statusWriter.writeStatus(
            context, caller, reply, STATUS_FIELD, inode, policy, false, includesLocations);
    replicaWaits.waitForLocations(context, isReady);
  }

  private void getBlockLocations(CallContext context, Caller caller, byte[] request, ByteBuf reply)
      throws RemoteError, NotReadyException {
    var fields = new MessageFields(request, GetBlockLocationsRequestProto.LENGTH_FIELD_NUMBER);
    var lookup =
        new PathLookup(caller, fields.getPath(GetBlockLocationsRequestProto.SRC_FIELD_NUMBER));
    long offset = fields.getLong(GetBlockLocationsRequestProto.OFFSET_FIELD_NUMBER);
    long length = fields.getLong(GetBlockLocationsRequestProto.LENGTH_FIELD_NUMBER);
    if (offset < 0 || length < 0) {
      throw new RemoteError(
          ErrorType.ILLEGAL_ARGUMENT, "Negative range: offset=" + offset + ", length=" + length);
    }
    Inode file = lookup.requireFile(lookup.findInode(context));
    lookup.checkAccess(file, Permissions.READ);
    XattrMethods.checkReadableBySuperuser(context, lookup, file);
    context.requestWork(
        BLOCK_WORK
            * Math.min(
                file.getBlockCount(), length / Math.max(1, file.getAttributes().getBlockSize())));
    OpenFileReads.waitForTruncation(context, lookup.getPath(), file, offset, length);
    int start = reply.writerIndex();
    boolean hasLocations =
        statusWriter.writeLocations(
            context,
            caller,
            reply,
            GetBlockLocationsResponseProto.LOCATIONS_FIELD_NUMBER,
            file,
            offset,
            length);
    boolean isCurrent = !SnapshotView.isBelowSnapshots(context.getView(), file);
    if (!hasLocations && !context.isStandbyRead() && isCurrent) {
      rollbackRepair.requestIfNeeded(lookup.getPath(), file);
    }
    replicaWaits.waitForLocations(context, hasLocations);
    boolean showsOpenBlock = file.getConstruction() != null && !StatusWriter.hasOpenGroup(file);
    if (showsOpenBlock && !StatusWriter.hasFinalLength(file)) {
      byte[] response = ByteBufUtil.getBytes(reply, start, reply.writerIndex() - start);
      OpenFileReads.checkLastBlockLocated(
          lookup.getPath(), response, offset, length, !hasLocations || blocks.isAwaitingReports());
    } else if (showsOpenBlock) {
      OpenFileReads.waitForRunningTruncation(blocks, context, file);
    }
    if (isCurrent) {
      accessRecorder.recordRead(file);
    }
  }

  private void getListing(CallContext context, Caller caller, byte[] request, ByteBuf reply)
      throws RemoteError, NotReadyException {
    var fields = new MessageFields(request, GetListingRequestProto.NEEDLOCATION_FIELD_NUMBER);
    var lookup = new PathLookup(caller, fields.getPath(GetListingRequestProto.SRC_FIELD_NUMBER));
    byte[] startAfter = fields.getBytes(GetListingRequestProto.STARTAFTER_FIELD_NUMBER);
    if (startAfter.length > PathName.MAX_NAME_BYTES) {
      // No name lies between the cursor and its prefix of the maximum name length.
      startAfter = Arrays.copyOf(startAfter, PathName.MAX_NAME_BYTES);
    }
    boolean includesLocations = fields.getBoolean(GetListingRequestProto.NEEDLOCATION_FIELD_NUMBER);
    Inode inode = lookup.findInode(context);
    if (inode == null) {
      checkMissingSnapshotList(lookup);
      return;
    }
    int start = beginMessage(reply, GetListingResponseProto.DIRLIST_FIELD_NUMBER);
    int remainingCount = 0;
    if (inode.isDirectory()) {
      lookup.checkAccess(inode, Permissions.READ | Permissions.EXECUTE);
      context.requestWork(
          (long) Math.min(PAGE_LIMIT, inode.getChildCount())
              + SnapshotView.countSkippedEntries(context.getView(), inode.getDirectory()));
      int policy = InodeExtension.resolvePolicy(inode.getExtension(), lookup.getInheritedPolicy());
      PageWriter page = new PageWriter(context, caller, reply, policy, includesLocations);
      remainingCount =
          context.getView().list(inode.getDirectory(), startAfter, context.scratchInode, page);
      if (page.error != null) {
        throw page.error;
      }
      context.requestWork(page.work);
      replicaWaits.waitForLocations(context, page.isReady);
    } else {
      writeUnnamedStatus(context, caller, reply, lookup, inode, includesLocations);
    }
    writeVarintField(reply, DirectoryListingProto.REMAININGENTRIES_FIELD_NUMBER, remainingCount);
    endMessage(reply, start);
  }

  /** In HDFS the root always has a {@code .snapshot}, so a missing one is no error there. */
  private static void checkMissingSnapshotList(PathLookup lookup) throws RemoteError {
    int depth = lookup.getDepth();
    if (depth > 1 && lookup.getPath().isSnapshotName(depth)) {
      lookup.requireParent();
      throw SnapshotRules.createNotSnapshottableError(lookup.getPath().formatPrefix(depth - 1));
    }
  }

  private static long estimateWork(Inode inode, boolean includesLocations) {
    return 1 + (includesLocations ? BLOCK_WORK * inode.getBlockCount() : 0);
  }

  private final class PageWriter implements NamespaceView.InodeVisitor {
    private final CallContext context;
    private final Caller caller;
    private final ByteBuf reply;
    private final int policy;
    private final boolean includesLocations;
    private int entryCount;
    private long replicaCount;
    long work;
    boolean isReady = true;
    @Nullable RemoteError error;

    PageWriter(
        CallContext context, Caller caller, ByteBuf reply, int policy, boolean includesLocations) {
      this.context = context;
      this.policy = policy;
      this.caller = caller;
      this.reply = reply;
      this.includesLocations = includesLocations;
    }

    @Override
    public boolean visitInode(Inode inode) {
      work += estimateWork(inode, includesLocations);
      if (!context.allowsWork(work)) {
        return false;
      }
      try {
        isReady &=
            statusWriter.writeStatus(
                context, caller, reply, STATUS_FIELD, inode, policy, true, includesLocations);
      } catch (RemoteError e) {
        error = e;
        return false;
      }
      if (includesLocations) {
        replicaCount += (long) inode.getBlockCount() * inode.getAttributes().getTargetCount();
      }
      return ++entryCount < PAGE_LIMIT && replicaCount < PAGE_LIMIT;
    }
  }

  private static void isFileClosed(
      CallContext context, Caller caller, byte[] request, ByteBuf reply) throws RemoteError {
    var lookup =
        new PathLookup(
            caller, parseMessage(IsFileClosedRequestProto.parser(), request).getSrcBytes());
    Inode file = lookup.requireFile(lookup.findInode(context));
    writeMessage(reply, IsFileClosedResponseProto.newBuilder().setResult(!file.isOpen()).build());
  }

  private static void getPreferredBlockSize(
      CallContext context, Caller caller, byte[] request, ByteBuf reply) throws RemoteError {
    var message = parseMessage(GetPreferredBlockSizeRequestProto.parser(), request);
    var lookup = new PathLookup(caller, message.getFilenameBytes());
    long blockSize = lookup.requireFile(lookup.findInode(context)).getAttributes().getBlockSize();
    writeMessage(
        reply, GetPreferredBlockSizeResponseProto.newBuilder().setBsize(blockSize).build());
  }

  private static void checkAccess(CallContext context, Caller caller, byte[] request, ByteBuf reply)
      throws RemoteError {
    var message = parseMessage(CheckAccessRequestProto.parser(), request);
    new PathLookup(caller, message.getPathBytes()).getInode(context, message.getMode().getNumber());
  }
}
