package io.qjfs.namespace.snapshot;

import static io.qjfs.protocol.wire.ProtoMessages.parseMessage;
import static io.qjfs.protocol.wire.ProtoMessages.writeMessage;
import static io.qjfs.store.inode.NamespaceView.NO_DIRECTORY;
import static io.qjfs.store.inode.NamespaceView.ROOT_DIRECTORY;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.qjfs.blocks.BlockService;
import io.qjfs.namespace.access.PathLookup;
import io.qjfs.namespace.attribute.InodeExtension;
import io.qjfs.namespace.attribute.Permissions;
import io.qjfs.namespace.call.CallContext;
import io.qjfs.namespace.call.MethodTable;
import io.qjfs.namespace.request.NotReadyException;
import io.qjfs.namespace.status.StatusWriter;
import io.qjfs.protocol.auth.Caller;
import io.qjfs.protocol.wire.RemoteError;
import io.qjfs.store.encoding.Bytes;
import io.qjfs.store.history.DirectoryId;
import io.qjfs.store.history.HistoryKeys;
import io.qjfs.store.history.HistoryReader;
import io.qjfs.store.history.NameTable;
import io.qjfs.store.history.Snapshot;
import io.qjfs.store.inode.Inode;
import io.qjfs.store.inode.NamespaceView;
import io.qjfs.store.inode.RecordType;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.apache.hadoop.hdfs.protocol.proto.ClientNamenodeProtocolProtos.GetFileInfoResponseProto;
import org.apache.hadoop.hdfs.protocol.proto.ClientNamenodeProtocolProtos.GetSnapshotListingRequestProto;
import org.apache.hadoop.hdfs.protocol.proto.ClientNamenodeProtocolProtos.GetSnapshotListingResponseProto;
import org.apache.hadoop.hdfs.protocol.proto.ClientNamenodeProtocolProtos.GetSnapshottableDirListingResponseProto;
import org.apache.hadoop.hdfs.protocol.proto.HdfsProtos.HdfsFileStatusProto;
import org.apache.hadoop.hdfs.protocol.proto.HdfsProtos.SnapshottableDirectoryStatusProto;
import org.apache.hadoop.thirdparty.protobuf.ByteString;

/** {@code getSnapshottableDirListing} and {@code getSnapshotListing}. */
public final class SnapshotListings {
  /** The work of one listed status; see {@link CallContext#MAX_SHORT_WORK}. */
  private static final int STATUS_WORK = 8;

  private final StatusWriter statusWriter;

  public SnapshotListings(BlockService blocks) {
    statusWriter = new StatusWriter(blocks);
  }

  public void registerMethods(MethodTable methods) {
    methods.registerRead(
        "getSnapshottableDirListing",
        (context, caller, _, reply) -> listDirectories(context, caller, reply));
    methods.registerRead("getSnapshotListing", this::listSnapshots);
  }

  private void listDirectories(CallContext context, Caller caller, ByteBuf reply)
      throws RemoteError, NotReadyException {
    NamespaceView view = context.getView();
    Inode inode = context.inode;
    view.readDirectory(ROOT_DIRECTORY, inode);
    long totalCount = HistoryReader.getUsage(view, inode).snapshottableCount();
    if (totalCount == 0) {
      return;
    }
    context.requestWork(STATUS_WORK * totalCount);
    List<Integer> directories = new ArrayList<>();
    view.forEachRecord(
        RecordType.SNAPSHOTTABLE_DIRECTORY,
        (key, _) -> {
          int directory = (int) HistoryKeys.decodeNumber(key, 0);
          view.readDirectory(directory, inode);
          if (view.isDirectoryReachable(directory)
              && (context.isSuperuser(caller)
                  || Permissions.isOwner(caller, inode.getAttributes()))) {
            directories.add(directory);
          }
        });
    Map<Integer, byte[]> names = findNames(context, directories);
    List<SnapshottableDirectoryStatusProto> statuses = new ArrayList<>();
    for (int directory : directories) {
      view.readDirectory(directory, inode);
      inode.name.setBytes(names.getOrDefault(directory, Bytes.EMPTY));
      statuses.add(
          SnapshottableDirectoryStatusProto.newBuilder()
              .setDirStatus(encodeStatus(context, caller, inode))
              .setSnapshotQuota(SnapshotMethods.MAX_SNAPSHOT_COUNT)
              .setSnapshotNumber((int) HistoryReader.getUsage(view, inode).snapshotCount())
              .setParentFullpath(formatPath(view, names, inode.getParent()))
              .build());
    }
    statuses.sort(
        Comparator.comparing(
                (SnapshottableDirectoryStatusProto status) ->
                    status.getParentFullpath().toByteArray(),
                Arrays::compare)
            .thenComparing(
                status -> status.getDirStatus().getPath().toByteArray(), Arrays::compare));
    var response = GetSnapshottableDirListingResponseProto.newBuilder();
    response.getSnapshottableDirListBuilder().addAllSnapshottableDirListing(statuses);
    writeMessage(reply, response.build());
  }

  /** Returns the names of the directories and of their ancestors. Lists each parent only once. */
  private static Map<Integer, byte[]> findNames(CallContext context, List<Integer> directories)
      throws NotReadyException {
    NamespaceView view = context.getView();
    Set<Integer> unnamed = new HashSet<>();
    Set<Integer> parents = new HashSet<>();
    for (int directory : directories) {
      for (int child = directory;
          child != ROOT_DIRECTORY && unnamed.add(child);
          child = view.getParent(child)) {
        parents.add(view.getParent(child));
      }
    }
    context.requestWork(parents.stream().mapToLong(view::getChildCount).sum());
    Map<Integer, byte[]> names = new HashMap<>();
    for (int parent : parents) {
      view.list(
          parent,
          Bytes.EMPTY,
          context.scratchInode,
          child -> {
            if (unnamed.remove(child.getDirectory())) {
              names.put(child.getDirectory(), child.getName());
            }
            return !unnamed.isEmpty();
          });
    }
    return names;
  }

  private static ByteString formatPath(
      NamespaceView view, Map<Integer, byte[]> names, int directory) {
    Deque<String> components = new ArrayDeque<>();
    for (int child = directory; child > ROOT_DIRECTORY; child = view.getParent(child)) {
      components.addFirst(new String(names.get(child), UTF_8));
    }
    return ByteString.copyFromUtf8(
        directory == NO_DIRECTORY ? "" : "/" + String.join("/", components));
  }

  private void listSnapshots(CallContext context, Caller caller, byte[] bytes, ByteBuf reply)
      throws RemoteError, NotReadyException {
    var lookup =
        new PathLookup(
            caller,
            parseMessage(GetSnapshotListingRequestProto.parser(), bytes).getSnapshotRootBytes());
    Inode inode = lookup.requireInode(lookup.findInodeBelowDirectory(context));
    lookup.checkAccess(inode, Permissions.READ);
    Inode directory = lookup.requireDirectory(inode);
    NamespaceView view = context.getView();
    NameTable snapshots = SnapshotMethods.requireSnapshots(view, lookup, directory);
    context.requestWork(STATUS_WORK * HistoryReader.getUsage(view, directory).snapshotCount());
    Map<byte[], Snapshot> snapshotsByName = new TreeMap<>(Arrays::compare);
    snapshots.scanAfter(
        view,
        Bytes.EMPTY,
        (name, value) -> snapshotsByName.put(name, Snapshot.fromBytes(value)) == null);
    var history = new HistoryReader(view);
    var response = GetSnapshotListingResponseProto.newBuilder();
    var listing = response.getSnapshotListBuilder();
    Inode root = context.scratchInode;
    for (Map.Entry<byte[], Snapshot> entry : snapshotsByName.entrySet()) {
      history.readDirectory(DirectoryId.fromInode(directory), entry.getValue().label(), root);
      root.name.setBytes(entry.getKey());
      root.modificationTime = entry.getValue().modificationTime();
      // As in HDFS.
      root.childCount = directory.childCount;
      listing
          .addSnapshotListingBuilder()
          .setDirStatus(encodeStatus(context, caller, root))
          .setSnapshotID((int) entry.getValue().number())
          .setParentFullpath(ByteString.copyFrom(lookup.getPath().getBytes()))
          .setIsDeleted(false);
    }
    writeMessage(reply, response.build());
  }

  /** HDFS omits the flags here. */
  private HdfsFileStatusProto encodeStatus(CallContext context, Caller caller, Inode directory)
      throws RemoteError {
    ByteBuf status = Unpooled.buffer();
    directory.extension = Bytes.EMPTY;
    statusWriter.writeStatus(
        context,
        caller,
        status,
        GetFileInfoResponseProto.FS_FIELD_NUMBER,
        directory,
        InodeExtension.NO_POLICY,
        true,
        false);
    return parseMessage(GetFileInfoResponseProto.parser(), ByteBufUtil.getBytes(status))
        .getFs()
        .toBuilder()
        .clearFlags()
        .build();
  }
}
