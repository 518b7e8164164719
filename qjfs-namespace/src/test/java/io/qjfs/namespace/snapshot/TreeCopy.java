package io.qjfs.namespace.snapshot;

import static io.qjfs.store.inode.NamespaceView.ROOT_DIRECTORY;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.qjfs.namespace.NamespaceFixture;
import io.qjfs.namespace.attribute.InodeExtension;
import io.qjfs.store.inode.Inode;
import io.qjfs.store.inode.InodeAttributes;
import io.qjfs.store.inode.NamespaceView;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.apache.hadoop.hdfs.protocol.proto.ClientNamenodeProtocolProtos.GetListingResponseProto;
import org.apache.hadoop.hdfs.protocol.proto.HdfsProtos.DirectoryListingProto;
import org.apache.hadoop.hdfs.protocol.proto.HdfsProtos.ExtendedBlockProto;
import org.apache.hadoop.hdfs.protocol.proto.HdfsProtos.HdfsFileStatusProto;
import org.apache.hadoop.hdfs.protocol.proto.HdfsProtos.LocatedBlockProto;
import org.apache.hadoop.hdfs.protocol.proto.XAttrProtos.GetXAttrsResponseProto;
import org.apache.hadoop.hdfs.protocol.proto.XAttrProtos.XAttrProto;

/** A full copy of a subtree, by relative path. The naive model of a snapshot. */
record TreeCopy(NavigableMap<String, Node> nodes) {
  record Block(long id, long length) {}

  /** {@code metadata} has the fields that a diff compares. */
  record Node(
      long id,
      boolean isDirectory,
      String metadata,
      int replication,
      long modificationTime,
      long accessTime,
      int childCount,
      List<Block> blocks) {
    long getLength() {
      return blocks.stream().mapToLong(Block::length).sum();
    }

    Node withModificationTime(long time) {
      return new Node(id, isDirectory, metadata, replication, time, accessTime, childCount, blocks);
    }
  }

  static Inode readInode(NamespaceView view, String path) {
    var inode = new Inode();
    view.readDirectory(ROOT_DIRECTORY, inode);
    for (String name : path.split("/", -1)) {
      assertThat(name.isEmpty() || view.lookup(inode.getDirectory(), name.getBytes(UTF_8), inode))
          .isTrue();
    }
    return inode;
  }

  /** Reads the store, without any code for snapshots. Open files have their synced length. */
  static TreeCopy copyCurrent(NamespaceView view, String path) {
    var copy = new TreeCopy(new TreeMap<>());
    copy.addCurrent(view, "", readInode(view, path));
    return copy;
  }

  private void addCurrent(NamespaceView view, String path, Inode inode) {
    List<Block> blocks =
        IntStream.range(0, inode.getBlockCount())
            .mapToObj(index -> new Block(inode.getBlockId(index), inode.getBlockLength(index)))
            .filter(block -> block.length() > 0)
            .toList();
    InodeAttributes attributes = inode.getAttributes();
    String metadata =
        formatMetadata(
            attributes.getPermission(), InodeExtension.fromBytes(inode.getExtension()).xattrs());
    nodes.put(
        path,
        new Node(
            inode.getId(),
            inode.isDirectory(),
            metadata,
            attributes.getReplication(),
            inode.getModificationTime(),
            inode.getAccessTime(),
            inode.getChildCount(),
            blocks));
    if (inode.isDirectory()) {
      view.list(
          inode.getDirectory(),
          new byte[0],
          new Inode(),
          child -> {
            addCurrent(view, joinPath(path, new String(child.getName(), UTF_8)), child);
            return true;
          });
    }
  }

  /** Reads a snapshot as a client does, and requires the current stamp of each block. */
  static TreeCopy readSnapshot(NamespaceFixture fixture, String root) throws Exception {
    var copy = new TreeCopy(new TreeMap<>());
    copy.addListed(fixture, root, "", fixture.getFileInfo(root).getFs());
    return copy;
  }

  private void addListed(
      NamespaceFixture fixture, String root, String path, HdfsFileStatusProto status)
      throws Exception {
    String fullPath = root + "/" + path;
    List<Block> blocks = new ArrayList<>();
    for (LocatedBlockProto located : status.getLocations().getBlocksList()) {
      ExtendedBlockProto block = located.getB();
      blocks.add(new Block(block.getBlockId(), block.getNumBytes()));
      assertThat(fixture.indexedBlocks.states.get(block.getBlockId()).generationStamp())
          .isEqualTo(block.getGenerationStamp());
    }
    assertThat(status.getLocations().getUnderConstruction()).isFalse();
    assertThat(status.getLocations().getFileLength()).isEqualTo(status.getLength());
    var xattrs =
        GetXAttrsResponseProto.parseFrom(
            fixture.callMethod(NamespaceFixture.ROOT, "getXAttrs", "src: '%s'", fullPath));
    boolean isDirectory = status.getFileType() == HdfsFileStatusProto.FileType.IS_DIR;
    nodes.put(
        path,
        new Node(
            status.getFileId(),
            isDirectory,
            formatMetadata(status.getPermission().getPerm(), xattrs.getXAttrsList()),
            status.getBlockReplication(),
            status.getModificationTime(),
            status.getAccessTime(),
            status.getChildrenNum(),
            blocks));
    String startAfter = "";
    for (boolean hasMore = isDirectory; hasMore; ) {
      DirectoryListingProto page =
          GetListingResponseProto.parseFrom(
                  fixture.callMethod(
                      NamespaceFixture.ROOT,
                      "getListing",
                      "src: '%s' startAfter: '%s' needLocation: true",
                      fullPath,
                      startAfter))
              .getDirList();
      for (HdfsFileStatusProto child : page.getPartialListingList()) {
        assertThat(child.getPath().toStringUtf8()).isGreaterThan(startAfter);
        startAfter = child.getPath().toStringUtf8();
        addListed(fixture, root, joinPath(path, startAfter), child);
      }
      hasMore = page.getRemainingEntries() > 0;
    }
  }

  /** Returns the entries of HDFS's diff, from the inode IDs alone. */
  List<String> computeDiff(TreeCopy later) {
    Map<Long, String> laterPaths = new HashMap<>();
    later.nodes.forEach((path, node) -> laterPaths.put(node.id(), path));
    List<String> entries = new ArrayList<>();
    Map<Long, String> createdPaths = new HashMap<>();
    Set<Long> renamedIds = new HashSet<>();
    for (var pending = new ArrayDeque<>(List.of("")); !pending.isEmpty(); ) {
      String path = pending.remove();
      Node node = nodes.get(path);
      String laterPath = laterPaths.get(node.id());
      Node laterNode = later.nodes.get(laterPath);
      Map<String, Long> children = listChildren(path);
      Map<String, Long> laterChildren = later.listChildren(laterPath);
      if (!node.metadata().equals(laterNode.metadata())
          || node.replication() != laterNode.replication()
          || !node.blocks().equals(laterNode.blocks())
          || !children.equals(laterChildren)) {
        entries.add("M " + path);
      }
      laterChildren.forEach(
          (name, id) -> {
            if (!id.equals(children.get(name))) {
              createdPaths.put(id, joinPath(path, name));
            }
          });
      children.forEach(
          (name, id) -> {
            if (!laterPaths.containsKey(id)) {
              entries.add("- " + joinPath(path, name));
              return;
            }
            pending.add(joinPath(path, name));
            if (!id.equals(laterChildren.get(name))) {
              renamedIds.add(id);
              entries.add("R " + joinPath(path, name) + " " + laterPaths.get(id));
            }
          });
    }
    createdPaths.keySet().removeAll(renamedIds);
    createdPaths.values().forEach(path -> entries.add("+ " + path));
    return entries;
  }

  private Map<String, Long> listChildren(String path) {
    String prefix = path.isEmpty() ? "" : path + "/";
    Map<String, Long> children = new TreeMap<>();
    nodes
        .subMap(prefix, false, prefix + Character.MAX_VALUE, false)
        .forEach(
            (childPath, child) -> {
              if (childPath.indexOf('/', prefix.length()) < 0) {
                children.put(childPath.substring(prefix.length()), child.id());
              }
            });
    return children;
  }

  private static String formatMetadata(int permission, List<XAttrProto> xattrs) {
    return permission
        + " "
        + xattrs.stream().map(xattr -> xattr.getValue().toStringUtf8()).toList();
  }

  private static String joinPath(String parent, String name) {
    return parent.isEmpty() ? name : parent + "/" + name;
  }
}
