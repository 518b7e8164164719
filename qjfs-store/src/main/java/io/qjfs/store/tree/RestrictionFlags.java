package io.qjfs.store.tree;

import static io.qjfs.store.table.DirectoryRow.IDENTITY;
import static io.qjfs.store.table.DirectoryRow.RESTRICTED_DESCENDANT_FLAG;

import io.qjfs.store.encoding.Bytes;
import io.qjfs.store.encoding.Dictionary;
import io.qjfs.store.inode.Inode;
import io.qjfs.store.inode.InodeAttributes;
import io.qjfs.store.inode.NamespaceView;
import io.qjfs.store.table.DirectoryRow;
import io.qjfs.store.table.DirectoryTable;
import io.qjfs.store.table.Tables;
import java.util.Arrays;
import org.agrona.collections.IntArrayList;

/**
 * Decides which rows need descendant flags, so that {@link NamespaceView#isReadAccessInherited}
 * holds for the others. Not thread-safe.
 */
public final class RestrictionFlags {
  private static final int ALL_READ_EXECUTE = 0555;
  private static final int OWNER_READ_EXECUTE = 0500;
  private static final int STICKY_BIT = 01000;

  /** Bounds the time of one edit. */
  private static final int MAX_SCANNED_ENTRIES = 2048;

  private final DirectoryTable directories;
  private final Dictionary.Reader<InodeAttributes> attributes;
  private final DirectoryReader reader;
  private final TreeCursor cursor;
  private final IntArrayList subdirectories = new IntArrayList();
  private final Inode first = new Inode();
  private final Inode second = new Inode();

  public RestrictionFlags(Tables tables) {
    directories = tables.directories;
    attributes = tables.attributes.newReader();
    reader = new DirectoryReader(tables);
    cursor = new TreeCursor(tables);
  }

  /** Returns the flags that the parent of {@code directory} needs for it and lacks. */
  public long findMissingParentFlags(int directory) {
    int parent = directories.getParent(directory);
    if (parent == NamespaceView.NO_DIRECTORY
        || (getFlags(parent) & RESTRICTED_DESCENDANT_FLAG) != 0) {
      return 0;
    }
    return computeParentFlags(directory, parent) & ~getFlags(parent);
  }

  /**
   * Clears the flags of {@code directory} and of its ancestors that no subdirectory needs any more,
   * as at the end of a recursive change. Very large directories keep theirs.
   */
  public void clearUnneededFlags(int directory) {
    int remainingCount = MAX_SCANNED_ENTRIES;
    for (int ancestor = directory;
        ancestor != NamespaceView.NO_DIRECTORY;
        ancestor = directories.getParent(ancestor)) {
      long links = directories.getField(ancestor, DirectoryRow.LINKS);
      long identity = directories.getField(ancestor, IDENTITY);
      long unneededFlags = 0;
      if (getFlags(ancestor) != 0) {
        remainingCount -= reader.countChildren(links, identity);
        long neededFlags = remainingCount < 0 ? getFlags(ancestor) : computeNeededFlags(ancestor);
        unneededFlags =
            (neededFlags & RESTRICTED_DESCENDANT_FLAG) != 0 ? 0 : getFlags(ancestor) & ~neededFlags;
        identity = (identity & ~unneededFlags) | neededFlags;
      }
      if (unneededFlags != 0) {
        directories.beginUpdate(ancestor);
        directories.setField(ancestor, IDENTITY, identity);
      } else if (ancestor != directory || DirectoryRow.hasRestrictedDescendant(identity)) {
        return;
      }
    }
  }

  private long computeNeededFlags(int directory) {
    subdirectories.clear();
    for (boolean hasEntry =
            cursor.seekHigher(directories.getRoot(directory), DirectoryReader.EMPTY_NAME);
        hasEntry;
        hasEntry = cursor.moveToNext()) {
      int subdirectory = cursor.readSubdirectory();
      if (subdirectory != NamespaceView.NO_DIRECTORY) {
        subdirectories.addInt(subdirectory);
      }
    }
    long flags = 0;
    // A recursive change reaches the last name last, so this order usually reads one row.
    while (!subdirectories.isEmpty() && (flags & RESTRICTED_DESCENDANT_FLAG) == 0) {
      flags |= computeParentFlags(subdirectories.popInt(), directory);
    }
    return flags;
  }

  private long computeParentFlags(int directory, int parent) {
    if ((getFlags(directory) & RESTRICTED_DESCENDANT_FLAG) != 0) {
      return RESTRICTED_DESCENDANT_FLAG;
    }
    if (isWorldReadable(readAccess(directory, first))) {
      return 0;
    }
    return hasPlainMode(first, OWNER_READ_EXECUTE)
        ? compareAccess(first, readAccess(parent, second), getFlags(directory))
        : RESTRICTED_DESCENDANT_FLAG;
  }

  /** Records the fields of a directory before an update. */
  public void beginUpdate(Inode directory) {
    second.attributes = directory.attributes;
    second.extension = directory.extension;
    second.childCount = directory.childCount;
  }

  /** Compares with the fields that {@link #beginUpdate} saw. */
  public boolean hasAccessChanged(Inode directory) {
    return compareAccess(second, directory, 0) != 0;
  }

  /** Subdirectories may still have the access that {@link #beginUpdate} saw. */
  public long getFlagsAfterUpdate(Inode directory) {
    long flags = getFlags(directory.directory);
    return (flags & RESTRICTED_DESCENDANT_FLAG)
        | (second.childCount == 0 || isWorldReadable(second)
            ? 0
            : compareAccess(second, directory, flags));
  }

  /** Returns the flags of {@code upper} if {@code lower}, which has {@code flags}, is below it. */
  private static long compareAccess(Inode lower, Inode upper, long flags) {
    if (lower.attributes.getPermission() != upper.attributes.getPermission()
        || !Arrays.equals(lower.extension, upper.extension)) {
      return RESTRICTED_DESCENDANT_FLAG;
    }
    if (Arrays.equals(lower.attributes.getGroupBytes(), upper.attributes.getGroupBytes())) {
      return flags;
    }
    return lower.hasExtension() ? DirectoryRow.MIXED_GROUP_FLAG : RESTRICTED_DESCENDANT_FLAG;
  }

  private long getFlags(int directory) {
    return DirectoryRow.getDescendantFlags(directories.getField(directory, IDENTITY));
  }

  /** Reads the directory's tree only if it has a metadata entry. */
  private Inode readAccess(int directory, Inode result) {
    long identity = directories.getField(directory, IDENTITY);
    if (DirectoryRow.hasMetadataEntry(identity)) {
      long links = directories.getField(directory, DirectoryRow.LINKS);
      reader.readDirectory(directory, links, identity, 0, result);
    } else {
      result.attributes = attributes.apply(DirectoryRow.getAttributesIndex(identity));
      result.extension = Bytes.EMPTY;
    }
    return result;
  }

  private static boolean isWorldReadable(Inode directory) {
    return !directory.hasExtension() && hasPlainMode(directory, ALL_READ_EXECUTE);
  }

  /** Returns whether the mode has all of {@code bits} and no sticky bit. */
  private static boolean hasPlainMode(Inode directory, int bits) {
    return (directory.attributes.getPermission() & (bits | STICKY_BIT)) == bits;
  }
}
