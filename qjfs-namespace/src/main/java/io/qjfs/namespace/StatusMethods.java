package io.qjfs.namespace;

import static io.qjfs.protocol.ProtoMessages.parseMessage;
import static io.qjfs.protocol.ProtoMessages.writeMessage;
import static io.qjfs.protocol.ProtoWriter.beginMessage;
import static io.qjfs.protocol.ProtoWriter.endMessage;
import static io.qjfs.protocol.ProtoWriter.writeVarintField;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.qjfs.protocol.Caller;
import io.qjfs.protocol.ErrorType;
import io.qjfs.protocol.RemoteError;
import io.qjfs.store.Inode;
import io.qjfs.store.NamespaceView;
import java.util.Arrays;
import org.apache.hadoop.hdfs.protocol.proto.ClientNamenodeProtocolProtos.CheckAccessRequestProto;
import org.apache.hadoop.hdfs.protocol.proto.ClientNamenodeProtocolProtos.GetBlockLocationsResponseProto;
import org.apache.hadoop.hdfs.protocol.proto.ClientNamenodeProtocolProtos.GetListingResponseProto;
import org.apache.hadoop.hdfs.protocol.proto.ClientNamenodeProtocolProtos.GetPreferredBlockSizeRequestProto;
import org.apache.hadoop.hdfs.protocol.proto.ClientNamenodeProtocolProtos.GetPreferredBlockSizeResponseProto;
import org.apache.hadoop.hdfs.protocol.proto.ClientNamenodeProtocolProtos.IsFileClosedRequestProto;
import org.apache.hadoop.hdfs.protocol.proto.ClientNamenodeProtocolProtos.IsFileClosedResponseProto;
import org.apache.hadoop.hdfs.protocol.proto.HdfsProtos.DirectoryListingProto;
import org.jspecify.annotations.Nullable;

/** The reads that return the status, entries or block locations of a path. */
final class StatusMethods {
  /** Entries per page, and replicas per page of a listing with locations. */
  private static final int PAGE_LIMIT = 1000;

  /** The number of the status field in the file info responses and in a listing. */
  private static final int STATUS_FIELD = 1;

  private StatusMethods() {}

  static void registerMethods(ClientMethods methods) {
    methods.registerRead("getFileInfo", StatusMethods::getFileInfo);
    // There are no symbolic links, and the two methods have the same fields.
    methods.registerRead("getFileLinkInfo", StatusMethods::getFileInfo);
    methods.registerRead(
        "getLocatedFileInfo",
        (context, caller, request, reply) -> writeFileInfo(context, caller, request, reply, true));
    methods.registerRead("getBlockLocations", StatusMethods::getBlockLocations);
    methods.registerRead("getListing", StatusMethods::getListing);
    methods.registerRead("isFileClosed", StatusMethods::isFileClosed);
    methods.registerRead("getPreferredBlockSize", StatusMethods::getPreferredBlockSize);
    methods.registerRead("checkAccess", StatusMethods::checkAccess);
  }

  private static void getFileInfo(CallContext context, Caller caller, byte[] request, ByteBuf reply)
      throws RemoteError, NotReadyException {
    writeFileInfo(context, caller, request, reply, false);
  }

  private static void writeFileInfo(
      CallContext context, Caller caller, byte[] request, ByteBuf reply, boolean includesLocations)
      throws RemoteError, NotReadyException {
    PathLookup lookup = new PathLookup(caller, new MessageFields(request, 1).getPath(1));
    Inode inode = lookup.resolvePath(context, context.inode);
    // For a superuser, HDFS reports a path below a file as absent instead of failing.
    if (!lookup.hasFileAsAncestor() || !context.isSuperuser(caller)) {
      lookup.checkTraversal();
    }
    if (inode != null) {
      context.waitForLocations(
          StatusWriter.writeStatus(
              context, caller, reply, STATUS_FIELD, inode, false, includesLocations));
    }
  }

  private static void getBlockLocations(
      CallContext context, Caller caller, byte[] request, ByteBuf reply)
      throws RemoteError, NotReadyException {
    MessageFields fields = new MessageFields(request, 3);
    PathLookup lookup = new PathLookup(caller, fields.getPath(1));
    long offset = fields.getLong(2);
    long length = fields.getLong(3);
    if (offset < 0 || length < 0) {
      throw new RemoteError(
          ErrorType.ILLEGAL_ARGUMENT, "Negative range: offset=" + offset + ", length=" + length);
    }
    Inode file = lookup.requireFile(lookup.findInode(context));
    lookup.checkAccess(file, Permissions.READ);
    XattrMethods.checkReadableBySuperuser(context, lookup, file);
    OpenFileReads.waitForTruncation(context, lookup.getPath(), file, offset, length);
    int start = reply.writerIndex();
    boolean hasLocations =
        StatusWriter.writeLocations(
            context,
            caller,
            reply,
            GetBlockLocationsResponseProto.LOCATIONS_FIELD_NUMBER,
            file,
            offset,
            length);
    if (!hasLocations) {
      context.rollbackRepair.requestIfNeeded(context, lookup.getPath(), file);
    }
    context.waitForLocations(hasLocations);
    if (!StatusWriter.hasFinalLength(file)) {
      byte[] response = ByteBufUtil.getBytes(reply, start, reply.writerIndex() - start);
      OpenFileReads.checkLastBlockLocated(
          lookup.getPath(),
          response,
          offset,
          length,
          !hasLocations || context.blocks.isAwaitingReports());
    } else if (file.getConstruction() != null) {
      OpenFileReads.waitForRunningTruncation(context, file);
    }
  }

  private static void getListing(CallContext context, Caller caller, byte[] request, ByteBuf reply)
      throws RemoteError, NotReadyException {
    MessageFields fields = new MessageFields(request, 3);
    PathLookup lookup = new PathLookup(caller, fields.getPath(1));
    byte[] startAfter = fields.getBytes(2);
    if (startAfter.length > PathName.MAX_NAME_BYTES) {
      // No name lies between the cursor and its prefix of the maximum name length.
      startAfter = Arrays.copyOf(startAfter, PathName.MAX_NAME_BYTES);
    }
    boolean includesLocations = fields.getBoolean(3);
    Inode inode = lookup.findInode(context);
    if (inode == null) {
      return;
    }
    int start = beginMessage(reply, GetListingResponseProto.DIRLIST_FIELD_NUMBER);
    int remainingCount = 0;
    if (inode.isDirectory()) {
      lookup.checkAccess(inode, Permissions.READ | Permissions.EXECUTE);
      PageWriter page = new PageWriter(context, caller, reply, includesLocations);
      remainingCount =
          context.getView().list(inode.getDirectory(), startAfter, context.scratchInode, page);
      if (page.error != null) {
        throw page.error;
      }
      context.waitForLocations(page.isReady);
    } else {
      context.waitForLocations(
          StatusWriter.writeStatus(
              context, caller, reply, STATUS_FIELD, inode, false, includesLocations));
    }
    writeVarintField(reply, DirectoryListingProto.REMAININGENTRIES_FIELD_NUMBER, remainingCount);
    endMessage(reply, start);
  }

  private static final class PageWriter implements NamespaceView.InodeVisitor {
    private final CallContext context;
    private final Caller caller;
    private final ByteBuf reply;
    private final boolean includesLocations;
    private int entryCount;
    private long replicaCount;
    boolean isReady = true;
    @Nullable RemoteError error;

    PageWriter(CallContext context, Caller caller, ByteBuf reply, boolean includesLocations) {
      this.context = context;
      this.caller = caller;
      this.reply = reply;
      this.includesLocations = includesLocations;
    }

    @Override
    public boolean visitInode(Inode inode) {
      try {
        isReady &=
            StatusWriter.writeStatus(
                context, caller, reply, STATUS_FIELD, inode, true, includesLocations);
      } catch (RemoteError e) {
        error = e;
        return false;
      }
      if (includesLocations) {
        replicaCount += (long) inode.getBlockCount() * inode.getAttributes().getReplication();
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
