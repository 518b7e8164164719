package io.qjfs.namespace.call;

import io.qjfs.namespace.attribute.Permissions;
import io.qjfs.store.inode.Inode;
import io.qjfs.store.inode.NamespaceView;
import java.util.Collection;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReferenceArray;
import org.jspecify.annotations.Nullable;

/**
 * Ring buffer of the directories in which a planned edit may have revoked the access that a {@code
 * SubtreeAccessCheck} found. Removals revoke none, and excess entries are harmless. The sequencer
 * writes; any thread reads.
 */
public final class AccessChangeLog {
  public static final int CAPACITY = 1 << 16;

  /** What needs another check, besides the access to an entry's directory. */
  public enum Scope {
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
  public record Entry(long version, int directory, Scope scope, byte @Nullable [] childName) {}

  private final AtomicReferenceArray<Entry> entries = new AtomicReferenceArray<>(CAPACITY);
  private final AtomicLong tailPosition = new AtomicLong();

  /** Replayed edits are not logged, so the log is complete only after this version. */
  private volatile long firstVersion;

  public void startLogging(NamespaceView latestView) {
    firstVersion = latestView.getVersion();
  }

  public void stopLogging() {
    firstVersion = Long.MAX_VALUE;
  }

  /** Records a change to the mode, ownership or ACL of {@code inode}. */
  public void recordPermissionChange(NamespaceView view, Inode inode) {
    if (inode.isDirectory()) {
      // Only insertions into a directory that was already sticky have been logged.
      boolean isSticky = (inode.getAttributes().getPermission() & Permissions.STICKY_BIT) != 0;
      appendEntry(
          view, inode.getDirectory(), isSticky ? Scope.DIRECTORY_ONLY : Scope.ALL_CHILDREN, null);
    }
  }

  /** Records that {@code directory} gets a child, or that a child gets another owner. */
  public void recordInsertion(NamespaceView view, int directory) {
    if (view.getChildCount(directory) == 0) {
      // Removing an empty directory needs no access to it.
      appendEntry(view, directory, Scope.DIRECTORY_ONLY, null);
    }
  }

  /** Like {@link #recordInsertion}, for a directory with the sticky bit. */
  public void recordStickyInsertion(NamespaceView view, int directory, byte[] childName) {
    appendEntry(view, directory, Scope.ONE_CHILD, childName);
  }

  public void recordSubtree(NamespaceView view, Inode root) {
    if (root.isDirectory()) {
      appendEntry(view, root.getDirectory(), Scope.SUBTREE, null);
    }
  }

  public void recordDirectory(NamespaceView view, int directory) {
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
  public boolean collectEntries(long oldVersion, long newVersion, Collection<Entry> result) {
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
