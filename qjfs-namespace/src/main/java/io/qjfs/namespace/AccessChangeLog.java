package io.qjfs.namespace;

import io.qjfs.store.Inode;
import io.qjfs.store.NamespaceView;
import java.util.Collection;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReferenceArray;
import org.jspecify.annotations.Nullable;

/**
 * Ring buffer of the directories in which a planned edit may have revoked the access that a {@link
 * SubtreeAccessCheck} found. Removals revoke none, and surplus entries are harmless. The sequencer
 * writes; any thread reads.
 */
final class AccessChangeLog {
  static final int CAPACITY = 1 << 16;

  /** What needs another check, besides the access to an entry's directory. */
  enum Scope {
    DIRECTORY_ONLY,
    /** The owner of one child, which matters in a sticky directory. */
    ONE_CHILD,
    /** The owners of all children. */
    ALL_CHILDREN,
    /** All descendants, which may be new to the directory's ancestors. */
    SUBTREE
  }

  /**
   * The effect of one edit on one directory.
   *
   * @param version the last version without the edit
   * @param childName null unless the scope is {@link Scope#ONE_CHILD}
   */
  record Entry(long version, int directory, Scope scope, byte @Nullable [] childName) {}

  private final AtomicReferenceArray<Entry> entries = new AtomicReferenceArray<>(CAPACITY);
  private final AtomicLong tailPosition = new AtomicLong();

  /** Replayed edits are not logged, so the log is complete only after this version. */
  private volatile long firstVersion;

  void startLogging(NamespaceView latestView) {
    firstVersion = latestView.getVersion();
  }

  void stopLogging() {
    firstVersion = Long.MAX_VALUE;
  }

  /** Records a change to the mode, ownership or ACL of {@code inode}. */
  void recordPermissionChange(NamespaceView view, Inode inode) {
    if (inode.isDirectory()) {
      // Only insertions into a directory that was already sticky have been logged.
      boolean isSticky = (inode.getAttributes().getPermission() & Permissions.STICKY_BIT) != 0;
      appendEntry(
          view, inode.getDirectory(), isSticky ? Scope.DIRECTORY_ONLY : Scope.ALL_CHILDREN, null);
    }
  }

  /** Records that {@code inode}, which {@code lookup} has resolved, gets another owner. */
  void recordOwnerChange(NamespaceView view, PathLookup lookup, Inode inode) {
    if (inode.isDirectory()) {
      // The sticky bit did not restrict the previous owner.
      recordDirectory(view, inode.getDirectory());
    }
    if (lookup.hasParent()) {
      recordInsertion(view, lookup);
    }
  }

  /** Records that {@code inode} moves to the ancestor of {@code target}. */
  void recordMove(NamespaceView view, Inode inode, PathLookup target) {
    recordInsertion(view, target);
    recordSubtree(view, inode);
  }

  /** Records that the ancestor of {@code lookup} gets a child with the next name of the path. */
  void recordInsertion(NamespaceView view, PathLookup lookup) {
    if (lookup.isAncestorSticky()) {
      byte[] childName = lookup.getPath().getName(lookup.getAncestorDepth() + 1);
      appendEntry(view, lookup.getAncestor(), Scope.ONE_CHILD, childName);
    } else if (view.getChildCount(lookup.getAncestor()) == 0) {
      // Removing an empty directory needs no access to it.
      appendEntry(view, lookup.getAncestor(), Scope.DIRECTORY_ONLY, null);
    }
  }

  void recordSubtree(NamespaceView view, Inode root) {
    if (root.isDirectory()) {
      appendEntry(view, root.getDirectory(), Scope.SUBTREE, null);
    }
  }

  void recordDirectory(NamespaceView view, int directory) {
    appendEntry(view, directory, Scope.ALL_CHILDREN, null);
  }

  private void appendEntry(
      NamespaceView view, int directory, Scope scope, byte @Nullable [] childName) {
    long position = tailPosition.getPlain();
    entries.setRelease(
        getSlot(position), new Entry(view.getVersion(), directory, scope, childName));
    tailPosition.setRelease(position + 1);
  }

  /**
   * Adds the entries of the edits that {@code newVersion} has and {@code oldVersion} lacks to
   * {@code result}. Returns false if some are no longer in the log.
   */
  boolean collectEntries(long oldVersion, long newVersion, Collection<Entry> result) {
    if (oldVersion < firstVersion) {
      return false;
    }
    for (long position = tailPosition.get() - 1; position >= 0; position--) {
      Entry entry = entries.get(getSlot(position));
      if (tailPosition.get() - position >= CAPACITY) {
        return false;
      }
      if (entry.version() < oldVersion) {
        break;
      }
      if (entry.version() < newVersion) {
        result.add(entry);
      }
    }
    return true;
  }

  private static int getSlot(long position) {
    return (int) position & (CAPACITY - 1);
  }
}
