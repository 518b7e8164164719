package io.qjfs.namespace;

import static io.qjfs.protocol.ProtoMessages.parseMessage;
import static io.qjfs.protocol.ProtoMessages.writeMessage;

import io.netty.buffer.ByteBuf;
import io.qjfs.protocol.Caller;
import io.qjfs.protocol.RemoteError;
import io.qjfs.store.Inode;
import org.apache.hadoop.hdfs.protocol.proto.ClientNamenodeProtocolProtos.ListCorruptFileBlocksRequestProto;
import org.apache.hadoop.hdfs.protocol.proto.ClientNamenodeProtocolProtos.ListCorruptFileBlocksResponseProto;
import org.apache.hadoop.hdfs.protocol.proto.HdfsProtos.CorruptFileBlocksProto;

/**
 * {@code listCorruptFileBlocks}. No table maps a block to its file, so this scans the subtree
 * depth-first, in slices, and replies after the first slice that finds a file.
 */
final class CorruptFileListing {
  /** Bounds the key of a suspended scan. */
  private static final int MAX_REQUEST_BYTES = 1 << 20;

  private CorruptFileListing() {}

  static void listCorruptFileBlocks(CallContext context, Caller caller, byte[] bytes, ByteBuf reply)
      throws RemoteError, NotReadyException {
    var request = parseMessage(ListCorruptFileBlocksRequestProto.parser(), bytes);
    Permissions.checkSuperuser(context, caller);
    Limits.checkRange("requestBytes", bytes.length, 0, MAX_REQUEST_BYTES);
    context.waitForLocations(context.blocks.isWarm());
    PathLookup lookup = new PathLookup(caller, request.getPathBytes());
    Inode root = lookup.resolvePath(context, context.inode);
    String cookie = request.getCookie();
    var listing = new FileScan(cookie, CorruptFileListing::hasMissingBlock);
    if (root != null
        && root.isDirectory()
        && context.blocks.getStatistics().missingBlockCount() != 0) {
      var directory = new VisitedDirectory(null, lookup.getPath().toString(), root.getDirectory());
      listing =
          context.suspendedListings.finishWalk(
              context,
              caller.user(),
              Quotas.countNames(context.getView().getSummary(root.getDirectory())),
              request,
              listing,
              // Clients take an empty page as the end.
              (state, workLimit) ->
                  state.scanEntries(context, directory, workLimit) || !state.paths.isEmpty());
      cookie = listing.getCookie();
    } else if (root != null && cookie.isEmpty() && hasMissingBlock(context, root)) {
      listing.paths.add(lookup.getPath().toString());
      cookie = ".";
    }
    // Operators delete the listed files, so none is listed while its replicas may be unreported.
    context.waitForLocations(listing.paths.isEmpty() || !context.blocks.isAwaitingReports());
    var page = CorruptFileBlocksProto.newBuilder().addAllFiles(listing.paths).setCookie(cookie);
    writeMessage(reply, ListCorruptFileBlocksResponseProto.newBuilder().setCorrupt(page).build());
  }

  private static boolean hasMissingBlock(CallContext context, Inode file) {
    for (int index = 0; index < file.getBlockCount(); index++) {
      if (context.blocks.isMissing(file.getBlockId(index))) {
        return true;
      }
    }
    return false;
  }
}
