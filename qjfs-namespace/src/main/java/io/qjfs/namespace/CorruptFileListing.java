package io.qjfs.namespace;

import static io.qjfs.protocol.ProtoMessages.parseMessage;
import static io.qjfs.protocol.ProtoMessages.writeMessage;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.buffer.ByteBuf;
import io.qjfs.protocol.Caller;
import io.qjfs.protocol.ErrorType;
import io.qjfs.protocol.RemoteError;
import io.qjfs.store.Inode;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.stream.IntStream;
import org.apache.hadoop.hdfs.protocol.proto.ClientNamenodeProtocolProtos.ListCorruptFileBlocksRequestProto;
import org.apache.hadoop.hdfs.protocol.proto.ClientNamenodeProtocolProtos.ListCorruptFileBlocksResponseProto;
import org.apache.hadoop.hdfs.protocol.proto.HdfsProtos.CorruptFileBlocksProto;

/**
 * {@code listCorruptFileBlocks}. No table maps a block to its file, so this scans the subtree. The
 * cookie is the number of files already returned.
 */
final class CorruptFileListing {
  private static final int MAX_SCANNED_INODES = 100_000;
  private static final int PAGE_LIMIT = 1000;

  private CorruptFileListing() {}

  static void listCorruptFileBlocks(CallContext context, Caller caller, byte[] bytes, ByteBuf reply)
      throws RemoteError, NotReadyException {
    var request = parseMessage(ListCorruptFileBlocksRequestProto.parser(), bytes);
    Permissions.checkSuperuser(context, caller);
    if (!request.getCookie().matches("[0-9]{0,9}")) {
      throw new RemoteError(ErrorType.ILLEGAL_ARGUMENT, "The cookie is not from an earlier reply");
    }
    int skipCount = request.getCookie().isEmpty() ? 0 : Integer.parseInt(request.getCookie());
    context.waitUntil(context.blocks.isWarm());
    List<String> paths =
        findCorruptFiles(
            context, new PathLookup(caller, request.getPathBytes()), skipCount + PAGE_LIMIT);
    var page =
        CorruptFileBlocksProto.newBuilder()
            .addAllFiles(paths.subList(Math.min(skipCount, paths.size()), paths.size()))
            .setCookie(Integer.toString(paths.size()));
    writeMessage(reply, ListCorruptFileBlocksResponseProto.newBuilder().setCorrupt(page).build());
  }

  private static List<String> findCorruptFiles(CallContext context, PathLookup lookup, int limit)
      throws RemoteError {
    Inode root = lookup.resolvePath(context, context.inode);
    if (root == null || !root.isDirectory()) {
      return root != null && hasMissingBlock(context, root)
          ? List.of(lookup.getPath().toString())
          : List.of();
    }
    long inodeCount = Quotas.countNames(context.getView().getSummary(root.getDirectory()));
    if (inodeCount > MAX_SCANNED_INODES) {
      if (context.blocks.getStatistics().missingBlockCount() == 0) {
        return List.of();
      }
      throw new RemoteError(
          ErrorType.IO,
          "listCorruptFileBlocks scans at most %d inodes, but %s has %d. Name a subdirectory."
              .formatted(MAX_SCANNED_INODES, lookup.getPath(), inodeCount));
    }
    return scanSubtree(
        context,
        new VisitedDirectory(null, lookup.getPath().toString(), root.getDirectory()),
        limit);
  }

  private static List<String> scanSubtree(CallContext context, VisitedDirectory root, int limit) {
    List<String> paths = new ArrayList<>();
    Deque<VisitedDirectory> directories = new ArrayDeque<>(List.of(root));
    while (!directories.isEmpty() && paths.size() < limit) {
      VisitedDirectory directory = directories.removeFirst();
      context
          .getView()
          .list(
              directory.number(),
              new byte[0],
              context.scratchInode,
              entry -> {
                if (entry.isDirectory()) {
                  directories.add(
                      new VisitedDirectory(
                          directory, new String(entry.getName(), UTF_8), entry.getDirectory()));
                } else if (hasMissingBlock(context, entry)) {
                  paths.add(directory.formatPath(new String(entry.getName(), UTF_8)));
                }
                return paths.size() < limit;
              });
    }
    return List.copyOf(paths);
  }

  private static boolean hasMissingBlock(CallContext context, Inode file) {
    return IntStream.range(0, file.getBlockCount())
        .anyMatch(index -> context.blocks.isMissing(file.getBlockId(index)));
  }
}
