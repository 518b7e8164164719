package io.qjfs.namespace.status;

import static io.qjfs.protocol.wire.ProtoMessages.parseMessage;
import static io.qjfs.protocol.wire.ProtoMessages.writeMessage;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.buffer.ByteBuf;
import io.qjfs.blocks.BlockService;
import io.qjfs.blocks.health.BlockHealth;
import io.qjfs.namespace.access.PathLookup;
import io.qjfs.namespace.call.CallContext;
import io.qjfs.namespace.call.ReadMethod;
import io.qjfs.protocol.auth.Caller;
import io.qjfs.protocol.wire.RemoteError;
import io.qjfs.store.inode.Inode;
import io.qjfs.store.inode.NamespaceView;
import io.qjfs.store.inode.SubtreeMembership;
import java.util.HashMap;
import java.util.Map;
import java.util.NavigableSet;
import java.util.TreeSet;
import org.apache.hadoop.hdfs.protocol.proto.ClientNamenodeProtocolProtos.ListOpenFilesRequestProto;
import org.apache.hadoop.hdfs.protocol.proto.ClientNamenodeProtocolProtos.ListOpenFilesResponseProto;
import org.apache.hadoop.hdfs.protocol.proto.ClientNamenodeProtocolProtos.OpenFilesTypeProto;
import org.apache.hadoop.hdfs.protocol.proto.HdfsProtos.DatanodeInfoProto.AdminState;
import org.apache.hadoop.thirdparty.protobuf.ByteString;

/** {@code listOpenFiles}, in pages by inode ID. Each page scans all open files. */
public final class OpenFileListing implements ReadMethod {
  private static final int PAGE_LIMIT = 1000;
  private static final int MAX_PAGE_CHARACTERS = 1 << 20;

  private final BlockService blocks;

  public OpenFileListing(BlockService blocks) {
    this.blocks = blocks;
  }

  @Override
  public void execute(CallContext context, Caller caller, byte[] bytes, ByteBuf reply)
      throws RemoteError {
    var request = parseMessage(ListOpenFilesRequestProto.parser(), bytes);
    context.checkSuperuser(caller);
    NavigableSet<Long> inodeIds = selectInodeIds(context, caller, request);
    var response =
        ListOpenFilesResponseProto.newBuilder()
            .addAllTypes(request.getTypesList().stream().distinct().toList());
    Map<Integer, String> directoryPaths = new HashMap<>(Map.of(NamespaceView.ROOT_DIRECTORY, ""));
    Inode file = context.scratchInode;
    int characterCount = 0;
    while (!inodeIds.isEmpty()
        && response.getEntriesCount() < PAGE_LIMIT
        && characterCount < MAX_PAGE_CHARACTERS) {
      if (context.getView().readOpenFile(inodeIds.removeFirst(), file)) {
        String path =
            directoryPaths.computeIfAbsent(file.getParent(), context.getView()::getPath)
                + "/"
                + new String(file.getName(), UTF_8);
        characterCount += path.length();
        response
            .addEntriesBuilder()
            .setId(file.getId())
            .setPath(path)
            .setClientName(new String(file.getHolder(), UTF_8))
            .setClientMachine(new String(file.getClientMachine(), UTF_8).replaceFirst(".*@", ""));
      }
    }
    writeMessage(reply, response.setHasMore(!inodeIds.isEmpty()).build());
  }

  /** Returns the lowest matching IDs, one more than a page holds. */
  private NavigableSet<Long> selectInodeIds(
      CallContext context, Caller caller, ListOpenFilesRequestProto request) throws RemoteError {
    ByteString path =
        request.getPath().isEmpty() ? ByteString.copyFromUtf8("/") : request.getPathBytes();
    Inode root = new PathLookup(caller, path).resolvePath(context, context.inode);
    boolean listsAll =
        request.getTypesCount() == 0
            || request.getTypesList().contains(OpenFilesTypeProto.ALL_OPEN_FILES);
    NavigableSet<Long> inodeIds = new TreeSet<>();
    if (root != null) {
      var subtree = new SubtreeMembership(context.getView(), root.getDirectory());
      context
          .getView()
          .forEachOpenFile(
              context.scratchInode,
              file -> {
                if (file.getId() > request.getId()
                    && (file.getId() == root.getId() || subtree.containsDirectory(file.getParent()))
                    && (listsAll || blocksDecommissioning(blocks, file))) {
                  inodeIds.add(file.getId());
                  if (inodeIds.size() > PAGE_LIMIT + 1) {
                    inodeIds.removeLast();
                  }
                }
                return true;
              });
    }
    return inodeIds;
  }

  private static boolean blocksDecommissioning(BlockService blocks, Inode file) {
    BlockHealth health =
        file.getConstruction() == null
            ? null
            : blocks.findBlockHealth(file.getBlockId(file.getBlockCount() - 1));
    return health != null
        && health.countHolders(AdminState.DECOMMISSION_INPROGRESS, AdminState.ENTERING_MAINTENANCE)
            > 0;
  }
}
