package io.qjfs.hdfsimport;

import io.qjfs.common.Failures;
import io.qjfs.protocol.wire.ProtoReader;
import io.qjfs.store.inode.NamespaceView;
import java.io.IOException;
import java.io.InputStream;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.stream.Collectors;
import org.apache.commons.io.function.IOConsumer;
import org.apache.commons.io.function.Uncheck;
import org.apache.hadoop.hdfs.server.namenode.FSImageFormatProtobuf.SectionName;
import org.apache.hadoop.hdfs.server.namenode.FsImageProto.INodeDirectorySection.DirEntry;
import org.apache.hadoop.hdfs.server.namenode.FsImageProto.INodeSection.INode;
import org.apache.hadoop.thirdparty.protobuf.CodedInputStream;

/** The passes over an image's directories and inodes. */
record InodeScanner(FsImageFile image, long inodeCount, InodeLinks links, ImportProgress progress) {
  private static final int PROGRESS_INTERVAL = 1 << 16;
  private static final int GROUP_BYTES = 8 << 20;

  private record RawInode(long inodeId, boolean isDirectory, byte[] message) {}

  /** Fills {@code links}, and adds each inode to the partitions of its parent and of itself. */
  void partitionInodes(PartitionFile partitions, Refusals refusals) throws IOException {
    readDirectories(partitions);
    visitInodes(
        "Sorting inodes",
        inodes -> {
          // Empty directories get their numbers here, which must follow the order of the image.
          for (RawInode inode : inodes) {
            if (inode.isDirectory()) {
              partitions.addDirectory(links.getOrAssignNumber(inode.inodeId()), 0);
            }
          }
          inodes.parallelStream().forEach(inode -> addEntries(inode, partitions, refusals));
        });
  }

  private void addEntries(RawInode inode, PartitionFile partitions, Refusals refusals) {
    int ownNumber = NamespaceView.NO_DIRECTORY;
    if (inode.isDirectory()) {
      ownNumber = links.getNumber(inode.inodeId());
      partitions.addEntry(ownNumber, ownNumber, inode.message());
    }
    int parent = links.getParent(inode.inodeId());
    if (parent != NamespaceView.NO_DIRECTORY) {
      partitions.addEntry(parent, ownNumber, inode.message());
    } else if (inode.inodeId() != NamespaceView.ROOT_INODE_ID) {
      refusals.addInode("Inodes that were deleted or renamed after a snapshot", inode.inodeId());
    }
  }

  private void readDirectories(PartitionFile partitions) throws IOException {
    partitions.addDirectory(links.getOrAssignNumber(NamespaceView.ROOT_INODE_ID), 0);
    try (InputStream section = image.openSection(SectionName.INODE_DIR)) {
      CodedInputStream input = CodedInputStream.newInstance(section);
      for (long childCount = 0; !input.isAtEnd(); ) {
        DirEntry entry = DirEntry.parseFrom(readMessage(input));
        int directory = links.getOrAssignNumber(entry.getParent());
        partitions.addDirectory(directory, entry.getChildrenCount());
        for (int index = 0; index < entry.getChildrenCount(); index++) {
          links.prefetchRow(entry.getChildren(index));
        }
        for (int index = 0; index < entry.getChildrenCount(); index++) {
          links.setParent(entry.getChildren(index), directory);
          reportProgress("Reading directories", childCount++);
        }
      }
    }
  }

  /** Returns the paths of a few inodes, which takes another pass. */
  Map<Long, String> resolvePaths(List<Long> inodeIds) throws IOException {
    Map<Long, String> namesById = new HashMap<>();
    for (long inodeId : inodeIds) {
      listAncestors(inodeId).forEach(ancestorId -> namesById.put(ancestorId, ""));
    }
    if (!inodeIds.isEmpty()) {
      visitInodes(
          "Finding paths",
          inodes -> {
            for (RawInode inode : inodes) {
              if (namesById.containsKey(inode.inodeId())) {
                namesById.put(
                    inode.inodeId(), INode.parseFrom(inode.message()).getName().toStringUtf8());
              }
            }
          });
    }
    Map<Long, String> pathsById = new HashMap<>(Map.of(NamespaceView.ROOT_INODE_ID, "/"));
    for (long inodeId : inodeIds) {
      pathsById.putIfAbsent(
          inodeId,
          listAncestors(inodeId).stream().map(namesById::get).collect(Collectors.joining("/")));
    }
    return pathsById;
  }

  /** Returns the IDs from the root, or the highest linked inode, down to {@code inodeId}. */
  private SequencedSet<Long> listAncestors(long inodeId) throws IOException {
    SequencedSet<Long> ancestorIds = new LinkedHashSet<>();
    long ancestorId = inodeId;
    while (ancestorId != 0 && ancestorIds.add(ancestorId)) {
      ancestorId = links.getParentId(ancestorId);
    }
    return ancestorIds.reversed();
  }

  /** Visits one group at a time, while the next is read. */
  private void visitInodes(String activity, IOConsumer<List<RawInode>> visitor) throws IOException {
    try (InputStream section = image.openSection(SectionName.INODE);
        ExecutorService thread = Executors.newSingleThreadExecutor()) {
      CodedInputStream input = CodedInputStream.newInstance(section);
      input.skipRawBytes(input.readRawVarint32());
      CompletableFuture<Void> visit = CompletableFuture.completedFuture(null);
      for (long count = 0; count < inodeCount; ) {
        List<byte[]> messages = new ArrayList<>();
        for (long sizeBytes = 0; sizeBytes < GROUP_BYTES && count < inodeCount; count++) {
          messages.add(readMessage(input));
          sizeBytes += 1L + messages.getLast().length;
        }
        visit.join();
        visit =
            CompletableFuture.runAsync(
                () ->
                    Uncheck.accept(
                        visitor, messages.parallelStream().map(InodeScanner::parseInode).toList()),
                thread);
        progress.reportProgress(activity, count, inodeCount);
      }
      visit.join();
    } catch (CompletionException e) {
      throw new IOException(activity + " failed: " + Failures.describeFailure(e), e);
    }
  }

  private static RawInode parseInode(byte[] message) {
    long inodeId = 0;
    int type = 0;
    for (ProtoReader fields = new ProtoReader(message); fields.hasRemaining(); ) {
      int tag = fields.readTag();
      switch (tag >>> 3) {
        case INode.ID_FIELD_NUMBER -> inodeId = fields.readVarint();
        case INode.TYPE_FIELD_NUMBER -> type = fields.readInt();
        default -> fields.skipField(tag);
      }
    }
    return new RawInode(inodeId, type == INode.Type.DIRECTORY_VALUE, message);
  }

  private void reportProgress(String activity, long count) {
    if (count % PROGRESS_INTERVAL == 0) {
      progress.reportProgress(activity, count, inodeCount);
    }
  }

  private static byte[] readMessage(CodedInputStream input) throws IOException {
    // The stream would otherwise end at 2 GiB.
    input.resetSizeCounter();
    return input.readByteArray();
  }
}
