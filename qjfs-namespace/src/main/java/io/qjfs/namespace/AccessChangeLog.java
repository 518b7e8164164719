package io.qjfs.namespace;

import io.qjfs.store.Inode;
import io.qjfs.store.NamespaceView;
import java.util.Collection;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicLongArray;

/**
 * Ring buffer of the directories in which a planned edit may have revoked the access that a {@link
 * SubtreeAccessCheck} found. Removals revoke none, and surplus entries are harmless. The sequencer
 * writes; any thread reads.
 */
final class AccessChangeLog {
  static final int CAPACITY = 1 << 16;

  /** A directory to check again, and whether its descendants are new to its ancestors. */
  record Entry(int directory, boolean includesSubtree) {}

  /**
   * Two elements per entry: the last version without the edit, and the directory, negated for a
   * subtree.
   */
  private final AtomicLongArray entries = new AtomicLongArray(2 * CAPACITY);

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
  void recordPermissionChange(NamespaceView view, PathLookup lookup, Inode inode) {
    if (inode.isDirectory()) {
      recordDirectory(view, inode.getDirectory());
    }
    if (lookup.hasParent() && lookup.isAncestorSticky()) {
      recordDirectory(view, lookup.getAncestor());
    }
  }

  /** Records a new name in the ancestor. Removing an empty directory needs no access to it. */
  void recordInsertion(NamespaceView view, PathLookup lookup) {
    if (lookup.isAncestorSticky() || view.getChildCount(lookup.getAncestor()) == 0) {
      recordDirectory(view, lookup.getAncestor());
    }
  }

  void recordMove(NamespaceView view, Inode inode) {
    if (inode.isDirectory()) {
      appendEntry(view, -inode.getDirectory());
    }
  }

  void recordDirectory(NamespaceView view, int directory) {
    appendEntry(view, directory);
  }

  private void appendEntry(NamespaceView view, int value) {
    long position = tailPosition.getPlain();
    entries.setRelease(getIndex(position), view.getVersion());
    entries.setRelease(getIndex(position) + 1, value);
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
      long version = entries.get(getIndex(position));
      int value = (int) entries.get(getIndex(position) + 1);
      if (tailPosition.get() - position >= CAPACITY) {
        return false;
      }
      if (version < oldVersion) {
        break;
      }
      if (version < newVersion) {
        result.add(new Entry(Math.abs(value), value < 0));
      }
    }
    return true;
  }

  private static int getIndex(long position) {
    return 2 * ((int) position & (CAPACITY - 1));
  }
}
