package io.qjfs.namespace.status;

import static io.qjfs.protocol.wire.ProtoMessages.parseMessage;
import static io.qjfs.protocol.wire.ProtoMessages.writeMessage;

import io.netty.buffer.ByteBuf;
import io.qjfs.blocks.BlockService;
import io.qjfs.namespace.access.PathLookup;
import io.qjfs.namespace.access.Quotas;
import io.qjfs.namespace.call.CallContext;
import io.qjfs.namespace.call.MethodTable;
import io.qjfs.namespace.request.Limits;
import io.qjfs.namespace.request.NotReadyException;
import io.qjfs.namespace.storage.ReplicaWaits;
import io.qjfs.namespace.subtree.SubtreeScan;
import io.qjfs.namespace.subtree.SuspendedWalks;
import io.qjfs.namespace.subtree.VisitedDirectory;
import io.qjfs.protocol.auth.Caller;
import io.qjfs.protocol.wire.RemoteError;
import io.qjfs.store.inode.Inode;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongSupplier;
import org.apache.hadoop.hdfs.protocol.proto.ClientNamenodeProtocolProtos.ListCorruptFileBlocksRequestProto;
import org.apache.hadoop.hdfs.protocol.proto.ClientNamenodeProtocolProtos.ListCorruptFileBlocksResponseProto;
import org.apache.hadoop.hdfs.protocol.proto.HdfsProtos.CorruptFileBlocksProto;

/**
 * {@code listCorruptFileBlocks}. No table maps a block to its file, so this scans the subtree
 * depth-first, in slices, and replies after the first slice that finds a file.
 */
public final class CorruptFileListing {
  /** Bounds the key of a suspended scan. */
  private static final int MAX_REQUEST_BYTES = 1 << 20;

  private final BlockService blocks;
  private final ReplicaWaits replicaWaits;
  private final SuspendedWalks<ListCorruptFileBlocksRequestProto, Page> suspendedListings;

  public CorruptFileListing(
      BlockService blocks, ReplicaWaits replicaWaits, LongSupplier clockMillis) {
    this.blocks = blocks;
    this.replicaWaits = replicaWaits;
    suspendedListings = new SuspendedWalks<>(clockMillis);
  }

  public void registerMethods(MethodTable methods) {
    methods.registerRead("listCorruptFileBlocks", this::listCorruptFileBlocks);
    methods.addBackgroundTask(suspendedListings);
  }

  private void listCorruptFileBlocks(
      CallContext context, Caller caller, byte[] bytes, ByteBuf reply)
      throws RemoteError, NotReadyException {
    var request = parseMessage(ListCorruptFileBlocksRequestProto.parser(), bytes);
    context.checkSuperuser(caller);
    Limits.checkRange("requestBytes", bytes.length, 0, MAX_REQUEST_BYTES);
    replicaWaits.waitForLocations(context, blocks.hasInitialReports());
    PathLookup lookup = new PathLookup(caller, request.getPathBytes());
    Inode root = lookup.resolvePath(context, context.inode);
    var listing = new Page(request.getCookie());
    if (root != null
        && root.isDirectory()
        && blocks.getTotals().blockCounts().missingCount() != 0) {
      var directory = new VisitedDirectory(null, lookup.getPath().toString(), root.getDirectory());
      listing =
          suspendedListings.finishWalk(
              context,
              caller.user(),
              Quotas.countNames(context.getView().getSummary(root.getDirectory())),
              request,
              listing,
              (state, workLimit) -> state.scanEntries(context, directory, workLimit));

    } else if (root != null && request.getCookie().isEmpty() && hasMissingBlock(root)) {
      listing = new Page(".");
      listing.paths.add(lookup.getPath().toString());
    }
    // Operators delete the listed files, so none is listed while its replicas may be unreported.
    replicaWaits.waitForLocations(context, listing.paths.isEmpty() || !blocks.isAwaitingReports());
    var page =
        CorruptFileBlocksProto.newBuilder()
            .addAllFiles(listing.paths)
            .setCookie(listing.scan.getCookie());
    writeMessage(reply, ListCorruptFileBlocksResponseProto.newBuilder().setCorrupt(page).build());
  }

  private boolean hasMissingBlock(Inode file) {
    for (int index = 0; index < file.getBlockCount(); index++) {
      if (blocks.isMissing(file.getBlockId(index))) {
        return true;
      }
    }
    return false;
  }

  /** The scan for one response. */
  private final class Page {
    private final List<String> paths = new ArrayList<>();

    private final SubtreeScan scan;

    Page(String cookie) {
      scan = new SubtreeScan(cookie);
    }

    /**
     * Returns whether the scan has ended or found a file. Clients take an empty page as the end.
     */
    private boolean scanEntries(CallContext context, VisitedDirectory root, int workLimit) {
      SubtreeScan.Visitor visitor =
          (parent, name, entry) -> {
            if (hasMissingBlock(entry)) {
              paths.add(parent.formatPath(name));
            }
          };
      return scan.scanEntries(context, root, workLimit, (_, _, _) -> {}, visitor)
          || !paths.isEmpty();
    }
  }
}
