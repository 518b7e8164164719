package io.qjfs.store.history;

import static io.qjfs.store.inode.NamespaceView.NO_DIRECTORY;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.qjfs.store.inode.EntryType;
import io.qjfs.store.inode.Inode;
import io.qjfs.store.inode.InodeAttributes;
import io.qjfs.store.inode.NamespaceView;
import io.qjfs.store.inode.Summary;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * A view in which each snapshottable directory has a child {@code .snapshot}, whose children are
 * its snapshots. These and the directories below them get numbers that are valid only in this
 * object. Their files are closed. Valid while the underlying view is. Not thread-safe.
 */
public final class SnapshotView extends ForwardingView {
  private static final byte[] SNAPSHOTS_NAME = ".snapshot".getBytes(UTF_8);

  /** The status of {@code .snapshot} in HDFS. */
  private static final InodeAttributes SNAPSHOTS_ATTRIBUTES =
      new InodeAttributes("", "", 0777, 0, 0);

  /** A directory that does not exist in the underlying view. */
  private sealed interface Node {
    int parent();
  }

  /** The {@code .snapshot} of the directory {@code parent}. */
  private record SnapshotList(int parent, NameTable snapshots) implements Node {}

  private record PastDirectory(int parent, DirectoryId directory, Snapshot snapshot, boolean isRoot)
      implements Node {}

  private final HistoryReader history;
  private final boolean listsSnapshots;

  /** The node at index {@code n} has the number {@code Integer.MAX_VALUE - n}. */
  private final List<Node> nodes = new ArrayList<>();

  private final Map<Node, HistoryReader.Entries> entriesByNode = new HashMap<>();

  /** Only with {@code listsSnapshots} do listings include {@code .snapshot}. */
  public SnapshotView(NamespaceView base, boolean listsSnapshots) {
    super(base);
    this.listsSnapshots = listsSnapshots;
    history = new HistoryReader(base);
  }

  /**
   * Returns whether {@code inode}, which {@code view} has loaded, is at or below a {@code
   * .snapshot}.
   */
  public static boolean isBelowSnapshots(NamespaceView view, Inode inode) {
    return view instanceof SnapshotView snapshots
        && snapshots.findNode(inode.isDirectory() ? inode.directory : inode.parent) != null;
  }

  /** Returns whether {@code inode}, which {@code view} has loaded, is a {@code .snapshot}. */
  public static boolean isSnapshotList(NamespaceView view, Inode inode) {
    return view instanceof SnapshotView snapshots
        && snapshots.findNode(inode.getDirectory()) instanceof SnapshotList;
  }

  /** Returns the current state of a block of a snapshot's file if it is incomplete, or null. */
  public static @Nullable SharedBlock findIncompleteBlock(NamespaceView view, long blockId) {
    return view instanceof SnapshotView snapshots
        ? snapshots.history.findIncompleteBlock(blockId)
        : null;
  }

  /** Returns an estimate of the later entries that a listing of {@code directory} may skip. */
  public static int countSkippedEntries(NamespaceView view, int directory) {
    return view instanceof SnapshotView snapshots
            && snapshots.findNode(directory) instanceof PastDirectory past
        ? snapshots.getEntries(past).getLaterEntryCount()
        : 0;
  }

  @Override
  public boolean lookup(int directory, byte[] name, int offset, int length, Inode result) {
    byte[] key = Arrays.copyOfRange(name, offset, offset + length);
    return switch (findNode(directory)) {
      case null ->
          base.lookup(directory, key, result)
              || (Arrays.equals(key, SNAPSHOTS_NAME) && readSnapshotList(directory, result));
      case SnapshotList list -> {
        byte[] value = length == 0 ? null : list.snapshots().findValue(base, key);
        if (value != null) {
          readSnapshotRoot(directory, list, key, value, result);
        }
        yield value != null;
      }
      case PastDirectory past -> {
        boolean exists = length > 0 && getEntries(past).lookup(key, result);
        if (exists) {
          renumberChild(directory, past, result);
        }
        yield exists;
      }
    };
  }

  @Override
  public int traverseChild(int directory, byte[] name, int offset, int length, Inode result) {
    return lookup(directory, name, offset, length, result) ? CHILD_LOADED : CHILD_ABSENT;
  }

  @Override
  public void readDirectory(int directory, Inode result) {
    Node node = findNode(directory);
    if (node == null) {
      base.readDirectory(directory, result);
      return;
    }
    if (node instanceof PastDirectory past) {
      if (!history.readDirectory(past.directory(), past.snapshot().label(), result)) {
        throw new IllegalStateException("A snapshot lacks a directory: directory=" + past);
      }
      if (past.isRoot()) {
        result.modificationTime = past.snapshot().modificationTime();
      }
    } else {
      result.copyFrom(new Inode());
      result.type = EntryType.DIRECTORY;
      result.id = -1;
      result.attributes = SNAPSHOTS_ATTRIBUTES;
    }
    result.name.setLength(0);
    result.directory = directory;
    result.parent = node.parent();
  }

  /** Below {@code .snapshot}, the result is only 1 if children remain, and otherwise 0. */
  @Override
  public int list(int directory, byte[] startAfter, Inode flyweight, InodeVisitor visitor) {
    Node node = findNode(directory);
    if (node == null) {
      return listsSnapshots && HistoryReader.findSnapshots(base, directory) != null
          ? listWithSnapshots(directory, startAfter, flyweight, visitor)
          : base.list(directory, startAfter, flyweight, visitor);
    }
    if (listNode(directory, node, startAfter, flyweight, visitor)) {
      return 0;
    }
    return listNode(directory, node, flyweight.getName(), new Inode(), _ -> false) ? 0 : 1;
  }

  private boolean listNode(
      int number, Node node, byte[] startAfter, Inode flyweight, InodeVisitor visitor) {
    return switch (node) {
      case SnapshotList list ->
          list.snapshots()
              .scanAfter(
                  base,
                  startAfter,
                  (name, value) -> {
                    readSnapshotRoot(number, list, name, value, flyweight);
                    // As in HDFS.
                    flyweight.childCount = base.getChildCount(list.parent());
                    return visitor.visitInode(flyweight);
                  });
      case PastDirectory past ->
          getEntries(past)
              .list(
                  startAfter,
                  flyweight,
                  _ -> {
                    renumberChild(number, past, flyweight);
                    return visitor.visitInode(flyweight);
                  });
    };
  }

  private int listWithSnapshots(
      int directory, byte[] startAfter, Inode flyweight, InodeVisitor visitor) {
    if (Arrays.compare(startAfter, SNAPSHOTS_NAME) >= 0) {
      return base.list(directory, startAfter, flyweight, visitor);
    }
    boolean[] continues = {true};
    int remainingCount =
        base.list(
            directory,
            startAfter,
            flyweight,
            _ -> {
              if (Arrays.compare(flyweight.getName(), SNAPSHOTS_NAME) > 0) {
                return false;
              }
              continues[0] = visitor.visitInode(flyweight);
              return continues[0];
            });
    if (!continues[0]) {
      return remainingCount + 1;
    }
    readSnapshotList(directory, flyweight);
    return visitor.visitInode(flyweight)
        ? base.list(directory, SNAPSHOTS_NAME, flyweight, visitor)
        : remainingCount + 1;
  }

  @Override
  public int getChildCount(int directory) {
    var inode = new Inode();
    readDirectory(directory, inode);
    return inode.childCount;
  }

  @Override
  public int getParent(int directory) {
    Node node = findNode(directory);
    if (node != null) {
      return node.parent();
    }
    // The number may be from an earlier object of this class.
    return base.isDirectoryInUse(directory) ? base.getParent(directory) : NO_DIRECTORY;
  }

  @Override
  public Summary getSummary(int directory) {
    return switch (findNode(directory)) {
      case null -> base.getSummary(directory);
      case SnapshotList list -> base.getSummary(list.parent());
      case PastDirectory past -> history.getSummary(past.directory(), past.snapshot().label());
    };
  }

  @Override
  public boolean isSubtreeOwnedBy(int directory, String owner) {
    return findNode(directory) == null && base.isSubtreeOwnedBy(directory, owner);
  }

  @Override
  public int findAncestorWithExtension(int directory) {
    var inode = new Inode();
    int ancestor = directory;
    for (Node node = findNode(ancestor); node != null; node = findNode(ancestor)) {
      readDirectory(ancestor, inode);
      if (inode.hasExtension()) {
        return ancestor;
      }
      // The root of a snapshot replaces the snapshottable directory.
      ancestor = node instanceof SnapshotList ? base.getParent(node.parent()) : node.parent();
    }
    return base.findAncestorWithExtension(ancestor);
  }

  private boolean readSnapshotList(int directory, Inode result) {
    NameTable snapshots = HistoryReader.findSnapshots(base, directory);
    if (snapshots != null) {
      readDirectory(addNode(new SnapshotList(directory, snapshots)), result);
      result.name.setBytes(SNAPSHOTS_NAME);
    }
    return snapshots != null;
  }

  private void readSnapshotRoot(
      int number, SnapshotList list, byte[] name, byte[] value, Inode result) {
    base.readDirectory(list.parent(), result);
    readDirectory(
        addNode(
            new PastDirectory(
                number, DirectoryId.fromInode(result), Snapshot.fromBytes(value), true)),
        result);
    result.name.setBytes(name);
  }

  private void renumberChild(int number, PastDirectory parent, Inode child) {
    child.parent = number;
    if (child.isDirectory()) {
      child.directory =
          addNode(
              new PastDirectory(number, DirectoryId.fromInode(child), parent.snapshot(), false));
    } else if (!parent.snapshot().keepsAccessTimes()) {
      child.accessTime = child.modificationTime;
    }
  }

  private HistoryReader.Entries getEntries(PastDirectory node) {
    return entriesByNode.computeIfAbsent(
        node, _ -> history.openEntries(node.directory(), node.snapshot().label()));
  }

  private int addNode(Node node) {
    nodes.add(node);
    return Integer.MAX_VALUE - (nodes.size() - 1);
  }

  private @Nullable Node findNode(int directory) {
    return directory > Integer.MAX_VALUE - nodes.size()
        ? nodes.get(Integer.MAX_VALUE - directory)
        : null;
  }
}
