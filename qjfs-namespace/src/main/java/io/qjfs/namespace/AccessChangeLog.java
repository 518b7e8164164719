package io.qjfs.namespace;

import io.qjfs.store.Inode;
import io.qjfs.store.NamespaceView;
import java.util.Collection;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.concurrent.atomic.AtomicReferenceArray;
import org.jspecify.annotations.Nullable;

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

  /** For each entry, the user whose access the edit has not revoked, if one is known. */
  private final AtomicReferenceArray<@Nullable String> unaffectedUsers =
      new AtomicReferenceArray<>(CAPACITY);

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
      recordDirectory(view, inode.getDirectory());
    }
  }

  /** Records that the inode of {@code lookup} gets another owner, which a sticky parent checks. */
  void recordOwnerChange(NamespaceView view, PathLookup lookup, String owner) {
    if (lookup.hasParent() && lookup.isAncestorSticky()) {
      appendEntry(view, lookup.getAncestor(), owner);
    }
  }

  /** Records that the caller creates an inode in the ancestor. */
  void recordCreation(NamespaceView view, PathLookup lookup) {
    recordInsertion(view, lookup, null);
  }

  /** Records that {@code inode} moves to the ancestor of {@code target}. */
  void recordMove(NamespaceView view, Inode inode, PathLookup target) {
    recordInsertion(view, target, inode);
    recordSubtree(view, inode);
  }

  private void recordInsertion(NamespaceView view, PathLookup lookup, @Nullable Inode moved) {
    if (view.getChildCount(lookup.getAncestor()) == 0) {
      // Removing an empty directory needs no access to it.
      recordDirectory(view, lookup.getAncestor());
    } else if (lookup.isAncestorSticky()) {
      String owner = moved == null ? lookup.getCaller().user() : moved.getAttributes().getOwner();
      appendEntry(view, lookup.getAncestor(), owner);
    }
  }

  void recordSubtree(NamespaceView view, Inode root) {
    if (root.isDirectory()) {
      appendEntry(view, -root.getDirectory(), null);
    }
  }

  void recordDirectory(NamespaceView view, int directory) {
    appendEntry(view, directory, null);
  }

  private void appendEntry(NamespaceView view, int value, @Nullable String unaffectedUser) {
    long position = tailPosition.getPlain();
    entries.setRelease(getIndex(position), view.getVersion());
    entries.setRelease(getIndex(position) + 1, value);
    unaffectedUsers.setRelease(getSlot(position), unaffectedUser);
    tailPosition.setRelease(position + 1);
  }

  /**
   * Adds the entries of the edits that {@code newVersion} has and {@code oldVersion} lacks, and
   * that may affect {@code user}, to {@code result}. Returns false if some are no longer in the
   * log.
   */
  boolean collectEntries(long oldVersion, long newVersion, String user, Collection<Entry> result) {
    if (oldVersion < firstVersion) {
      return false;
    }
    for (long position = tailPosition.get() - 1; position >= 0; position--) {
      long version = entries.get(getIndex(position));
      int value = (int) entries.get(getIndex(position) + 1);
      String unaffectedUser = unaffectedUsers.get(getSlot(position));
      if (tailPosition.get() - position >= CAPACITY) {
        return false;
      }
      if (version < oldVersion) {
        break;
      }
      if (version < newVersion && !user.equals(unaffectedUser)) {
        result.add(new Entry(Math.abs(value), value < 0));
      }
    }
    return true;
  }

  private static int getIndex(long position) {
    return 2 * getSlot(position);
  }

  private static int getSlot(long position) {
    return (int) position & (CAPACITY - 1);
  }
}
