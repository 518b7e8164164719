package io.qjfs.store;

import static io.qjfs.store.StoreFixtures.toBytes;
import static io.qjfs.store.StoreFixtures.toText;
import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.qjfs.store.inode.BlockConstruction;
import io.qjfs.store.inode.Inode;
import io.qjfs.store.inode.InodeAttributes;
import io.qjfs.store.inode.NamespaceView;
import io.qjfs.store.inode.RecordType;
import io.qjfs.store.inode.Summary;
import io.qjfs.store.version.LatestVersion;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.TreeSet;

/** A namespace as plain objects, which shares no logic with the store. */
public final class NamespaceModel {
  record Block(long id, long generationStamp, long length) {}

  static final class Node implements Cloneable {
    long id;
    InodeAttributes attributes;
    long modificationTime;
    long accessTime;
    byte[] extension = new byte[0];

    /** Null for a file. */
    TreeMap<byte[], Node> children;

    List<Block> blocks = new ArrayList<>();

    /** Null unless open. */
    byte[] holder;

    BlockConstruction construction;

    Node copyTree() {
      try {
        Node copy = (Node) clone();
        copy.blocks = new ArrayList<>(blocks);
        if (children != null) {
          copy.children = new TreeMap<>(children);
          copy.children.replaceAll((_, child) -> child.copyTree());
        }
        return copy;
      } catch (CloneNotSupportedException e) {
        throw new AssertionError(e);
      }
    }

    /** Returns the levels of directories below this directory. */
    int computeHeight() {
      return children.values().stream()
          .filter(child -> child.children != null)
          .mapToInt(child -> child.computeHeight() + 1)
          .max()
          .orElse(0);
    }

    List<Node> listSubtree() {
      List<Node> nodes = new ArrayList<>(List.of(this));
      for (int i = 0; i < nodes.size(); i++) {
        if (nodes.get(i).children != null) {
          nodes.addAll(nodes.get(i).children.values());
        }
      }
      return nodes;
    }
  }

  /** The index of each type is its code. */
  static final List<RecordType> RECORD_TYPES =
      List.of(RecordType.SETTING, RecordType.DELEGATION_TOKEN, RecordType.NODE_ADDRESS);

  Node root = new Node();

  /** A key is the record type followed by the record key. */
  final TreeMap<byte[], byte[]> records = new TreeMap<>(Arrays::compare);

  long lastInodeId = NamespaceView.ROOT_INODE_ID;
  long lastBlockId;
  long lastGenerationStamp = NamespaceView.INITIAL_GENERATION_STAMP;

  public NamespaceModel() {
    root.id = NamespaceView.ROOT_INODE_ID;
    root.attributes = StoreFixtures.DIRECTORY_ATTRIBUTES;
    root.children = new TreeMap<>(Arrays::compare);
  }

  NamespaceModel copyModel() {
    NamespaceModel copy = new NamespaceModel();
    copy.root = root.copyTree();
    copy.records.putAll(records);
    copy.lastInodeId = lastInodeId;
    copy.lastBlockId = lastBlockId;
    copy.lastGenerationStamp = lastGenerationStamp;
    return copy;
  }

  static String describeConstruction(BlockConstruction construction) {
    return construction == null
        ? "complete"
        : construction.state()
            + Arrays.toString(construction.targetKeys())
            + construction.recoveryId()
            + " "
            + construction.excessBytes();
  }

  Map<Long, RecordingBlockListener.State> collectBlocks() {
    Map<Long, RecordingBlockListener.State> blocks = new HashMap<>();
    for (Node node : root.listSubtree()) {
      for (Block block : node.blocks) {
        blocks.put(
            block.id,
            new RecordingBlockListener.State(
                block.generationStamp,
                block.length,
                node.attributes.getReplication(),
                describeConstruction(block == node.blocks.getLast() ? node.construction : null)));
      }
    }
    return blocks;
  }

  public void assertMatches(NamespaceView view) {
    Inode inode = new Inode();
    view.readDirectory(NamespaceView.ROOT_DIRECTORY, inode);
    assertFields(root, inode);
    assertDirectory(view, root, NamespaceView.ROOT_DIRECTORY, NamespaceView.NO_DIRECTORY);
    assertEquals(lastInodeId, view.getLastInodeId());
    assertEquals(lastBlockId, view.getLastBlockId());
    assertEquals(lastGenerationStamp, view.getLastGenerationStamp());

    var expectedOpenIds = new TreeSet<Long>();
    root.listSubtree().stream()
        .filter(node -> node.holder != null)
        .forEach(node -> expectedOpenIds.add(node.id));
    var openIds = new TreeSet<Long>();
    view.forEachOpenFile(inode, file -> openIds.add(file.getId()));
    assertEquals(expectedOpenIds, openIds);
    if (!view.hasDetachedDirectories()) {
      assertEquals(expectedOpenIds.size(), view.getOpenFileCount());
      assertEquals(collectBlocks().size(), view.getBlockCount());
    }
    assertRecords(view);
  }

  private void assertRecords(NamespaceView view) {
    List<String> expected = new ArrayList<>();
    records.forEach(
        (key, value) -> {
          expected.add(toText(key) + "=" + toText(value));
          assertArrayEquals(
              value,
              view.getRecord(RECORD_TYPES.get(key[0]), Arrays.copyOfRange(key, 1, key.length)));
        });
    List<String> actual = new ArrayList<>();
    for (RecordType type : RECORD_TYPES) {
      char prefix = (char) type.getCode();
      view.forEachRecord(
          type, (key, value) -> actual.add(prefix + toText(key) + "=" + toText(value)));
    }
    assertEquals(expected, actual);
  }

  private static void assertDirectory(
      NamespaceView view, Node node, int directory, int extendedAncestor) {
    assertSummary(view, node, directory);
    assertListing(view, node, directory);
    int extended = node.extension.length > 0 ? directory : extendedAncestor;
    assertEquals(extended, view.findAncestorWithExtension(directory));
    Inode inode = new Inode();
    node.children.forEach(
        (name, child) -> {
          byte[] longerName = Arrays.copyOf(name, name.length + 1);
          assertEquals(
              node.children.containsKey(longerName), view.lookup(directory, longerName, inode));
          int traversed = view.traverseChild(directory, name, 0, name.length, inode);
          if (traversed != NamespaceView.CHILD_LOADED) {
            assertTrue(view.lookup(directory, name, inode));
            assertEquals(inode.getDirectory(), traversed);
            assertEquals(0111, child.attributes.getPermission() & 0111);
            assertEquals(0, child.extension.length);
          }
          assertFields(child, inode);
          assertBlockIndex(view, child);
          assertEquals(child.holder != null, view.readOpenFile(child.id, inode));
          assertEquals(directory, inode.getParent());
          assertArrayEquals(name, inode.getName());
          if (child.children != null) {
            assertDirectory(view, child, inode.getDirectory(), extended);
          }
        });
  }

  private static void assertListing(NamespaceView view, Node node, int directory) {
    var expected = new ArrayList<>(node.children.entrySet());
    List<byte[]> names = new ArrayList<>();
    int remainingCount;
    do {
      remainingCount =
          view.list(
              directory,
              names.isEmpty() ? new byte[0] : names.getLast(),
              new Inode(),
              inode -> {
                assertArrayEquals(expected.get(names.size()).getKey(), inode.getName());
                assertFields(expected.get(names.size()).getValue(), inode);
                names.add(inode.getName());
                return names.size() % 7 != 0;
              });
      assertEquals(expected.size() - names.size(), remainingCount);
    } while (remainingCount > 0);
  }

  private static void assertSummary(NamespaceView view, Node root, int directory) {
    long fileCount = 0;
    long length = 0;
    long spaceConsumed = 0;
    boolean isOwned = true;
    List<Node> nodes = root.listSubtree();
    for (Node node : nodes) {
      if (node.children != null) {
        if (node != root
            && view.isReadAccessInherited(directory)
            && ((node.attributes.getPermission() & 01555) != 0555 || node.extension.length > 0)) {
          assertEquals(0500, node.attributes.getPermission() & 01500);
          assertEquals(root.attributes.getPermission(), node.attributes.getPermission());
          if (view.isGroupInherited(directory)) {
            assertEquals(root.attributes.getGroup(), node.attributes.getGroup());
          }
          assertArrayEquals(root.extension, node.extension);
        }
        isOwned &=
            node.attributes.getOwner().equals(root.attributes.getOwner())
                && (node.attributes.getPermission() & 0700) == 0700;
        continue;
      }
      fileCount++;
      for (Block block : node.blocks) {
        boolean isIncomplete = node.construction != null && block == node.blocks.getLast();
        length += block.length;
        spaceConsumed +=
            Math.max(isIncomplete ? node.attributes.getBlockSize() : 0, block.length)
                * node.attributes.getReplication();
      }
    }
    assertEquals(
        new Summary(fileCount, nodes.size() - fileCount, length, spaceConsumed),
        view.getSummary(directory));
    assertEquals(isOwned, view.isSubtreeOwnedBy(directory, root.attributes.getOwner()));
  }

  private static void assertFields(Node node, Inode inode) {
    assertEquals(node.id, inode.getId());
    assertEquals(node.children != null, inode.isDirectory());
    assertEquals(node.children == null ? 0 : node.children.size(), inode.getChildCount());
    assertEquals(node.attributes, inode.getAttributes());
    assertEquals(node.modificationTime, inode.getModificationTime());
    assertEquals(node.accessTime, inode.getAccessTime());
    assertTrue(Arrays.equals(node.extension, inode.getExtension()));
    assertEquals(node.holder != null, inode.isOpen());
    assertArrayEquals(node.holder == null ? new byte[0] : node.holder, inode.getHolder());
    assertArrayEquals(toBytes(node.holder == null ? "" : "host"), inode.getClientMachine());
    assertEquals(
        describeConstruction(node.construction), describeConstruction(inode.getConstruction()));
    assertEquals(node.blocks.size(), inode.getBlockCount());
    assertEquals(node.blocks.stream().mapToLong(Block::length).sum(), inode.getLength());
    for (int i = node.blocks.size() - 1; i >= 0; i--) {
      assertEquals(
          node.blocks.get(i),
          new Block(
              inode.getBlockId(i), inode.getBlockGenerationStamp(i), inode.getBlockLength(i)));
    }
  }

  private static void assertBlockIndex(NamespaceView view, Node node) {
    if (!(view instanceof LatestVersion)) {
      return;
    }
    Inode file = new Inode();
    for (Block block : node.blocks) {
      boolean isIncomplete = node.construction != null && block == node.blocks.getLast();
      assertEquals(
          isIncomplete ? node.id : 0,
          view.readFileOfIncompleteBlock(block.id, file) ? file.getId() : 0);
    }
  }
}
