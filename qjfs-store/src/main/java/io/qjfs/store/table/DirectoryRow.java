package io.qjfs.store.table;

import io.qjfs.store.encoding.Dictionary;
import io.qjfs.store.encoding.StoreFormatException;
import io.qjfs.store.inode.Inode;
import io.qjfs.store.inode.NamespaceView;

/**
 * Layout of a directory's row: eight words in one cache line.
 *
 * <p>A directory with an extension, an access time, attributes outside the dictionary or an ID or
 * time that does not fit keeps its fields in a <em>metadata entry</em> instead: a file entry with
 * an empty name in its own tree.
 */
public final class DirectoryRow {
  /**
   * Position of the row's previous image in the undo log (high 48 bits), and how far before it lies
   * the last change outside the summary (16 bits, saturating). Most ancestors change only their
   * summary, so path lookups read them in place.
   */
  public static final int HISTORY = 0;

  /** Parent directory (high half) and root node of the tree of children (low half). */
  public static final int LINKS = 1;

  /** The low 42 bits of the inode ID, three flags and attributes index. Zero in an unused row. */
  public static final int IDENTITY = 2;

  /**
   * The rest of the inode ID (12 bits), which a rollback raises up to 2^53, and the modification
   * time (52 bits). With a metadata entry, the time has all bits.
   */
  public static final int ID_AND_TIME = 3;

  // The summary of the subtree. COUNTS holds directories (high half) and files (low half).
  public static final int COUNTS = 4;
  public static final int LENGTH = 5;
  public static final int SPACE_CONSUMED = 6;
  public static final int OWNER_CHECKSUM = 7;

  public static final int FIELD_COUNT = 8;
  static final int SUMMARY_FIELD_COUNT = FIELD_COUNT - COUNTS;
  public static final int SIZE_BYTES = FIELD_COUNT * Long.BYTES;
  public static final long ONE_FILE = 1;
  public static final long ONE_DIRECTORY = 1L << Integer.SIZE;

  /** The otherwise unused row whose tree holds the generic records. */
  public static final int RECORDS_DIRECTORY = NamespaceView.NO_DIRECTORY;

  private static final long EXTENSION_FLAG = 1L << Tables.ATTRIBUTES_INDEX_BITS;
  private static final long UNRESTRICTED_FLAG = EXTENSION_FLAG << 1;

  /**
   * Set above each directory that may restrict reading more than its parent does. It can stay set
   * after the last such directory is gone, until a checkpoint is loaded.
   */
  public static final long RESTRICTED_DESCENDANT_FLAG = UNRESTRICTED_FLAG << 1;

  private static final int ID_SHIFT = Tables.ATTRIBUTES_INDEX_BITS + 3;

  /** Only with an extension, where the row has no ID: some descendant has another group. */
  public static final long MIXED_GROUP_FLAG = 2L << ID_SHIFT;

  private static final int LOW_ID_BITS = Long.SIZE - ID_SHIFT;
  private static final int TIME_BITS = 52;
  private static final int ID_BITS = LOW_ID_BITS + Long.SIZE - TIME_BITS;

  private static final int EXECUTE_PERMISSIONS = 0111;
  private static final int DISTANCE_BITS = 16;
  private static final long MAX_DISTANCE = (1 << DISTANCE_BITS) - 1;

  private DirectoryRow() {}

  static long packHistory(long undoPosition, long lastChangeBound) {
    if (undoPosition >>> (Long.SIZE - DISTANCE_BITS) != 0) {
      throw new IllegalStateException("Undo position overflows the row: " + undoPosition);
    }
    return (undoPosition << DISTANCE_BITS) | Math.min(undoPosition - lastChangeBound, MAX_DISTANCE);
  }

  static long getUndoPosition(long history) {
    return history >>> DISTANCE_BITS;
  }

  /** Returns an undo position that is not before that of the last change to {@code field}. */
  static long getLastChangeBound(long history, int field) {
    return getUndoPosition(history) - (field < COUNTS ? history & MAX_DISTANCE : 0);
  }

  public static int getParent(long links) {
    return (int) (links >>> Integer.SIZE);
  }

  public static int getRoot(long links) {
    return (int) links;
  }

  public static long packIdentity(Inode directory) {
    if (directory.attributesIndex == Dictionary.ABSENT
        || directory.hasExtension()
        || directory.accessTime != 0
        || directory.id >>> ID_BITS != 0
        || directory.modificationTime >>> TIME_BITS != 0) {
      return (1L << ID_SHIFT) | (directory.hasExtension() ? EXTENSION_FLAG : 0);
    }
    boolean isUnrestricted =
        (directory.attributes.getPermission() & EXECUTE_PERMISSIONS) == EXECUTE_PERMISSIONS;
    return (directory.id << ID_SHIFT)
        | (isUnrestricted ? UNRESTRICTED_FLAG : 0)
        | directory.attributesIndex;
  }

  public static boolean hasMetadataEntry(long identity) {
    return getAttributesIndex(identity) == Dictionary.ABSENT;
  }

  /** True only if every user may traverse the directory and it has no extension. */
  public static boolean isUnrestricted(long identity) {
    return (identity & UNRESTRICTED_FLAG) != 0;
  }

  public static boolean hasRestrictedDescendant(long identity) {
    return (identity & RESTRICTED_DESCENDANT_FLAG) != 0;
  }

  /** Returns the flags that describe the descendants. */
  public static long getDescendantFlags(long identity) {
    return identity
        & (RESTRICTED_DESCENDANT_FLAG | (hasExtension(identity) ? MIXED_GROUP_FLAG : 0));
  }

  public static boolean hasExtension(long identity) {
    return (identity & EXTENSION_FLAG) != 0;
  }

  public static int getAttributesIndex(long identity) {
    return (int) identity & Tables.MAX_ATTRIBUTES_INDEX;
  }

  /** Only for a row without a metadata entry. */
  public static long getInodeId(long identity, long idAndTime) {
    return (idAndTime >>> TIME_BITS << LOW_ID_BITS) | (identity >>> ID_SHIFT);
  }

  public static long packIdAndTime(long identity, long inodeId, long modificationTime) {
    if (hasMetadataEntry(identity)) {
      return modificationTime;
    }
    if (modificationTime >>> TIME_BITS != 0) {
      throw new StoreFormatException("Invalid time of an edit: timeMillis=" + modificationTime);
    }
    return (inodeId >>> LOW_ID_BITS << TIME_BITS) | modificationTime;
  }

  public static long getModificationTime(long identity, long idAndTime) {
    return hasMetadataEntry(identity) ? idAndTime : idAndTime & ((1L << TIME_BITS) - 1);
  }
}
