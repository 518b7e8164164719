package io.qjfs.store.inode;

import io.qjfs.common.FeatureLevel;
import io.qjfs.store.encoding.Bytes;
import java.util.function.BiConsumer;
import java.util.function.BiPredicate;
import org.jspecify.annotations.Nullable;

/**
 * One consistent version of the namespace. A view belongs to one thread.
 *
 * <p>A directory is identified by its <em>directory number</em>, a small positive integer that is
 * the same on every server, survives renames and checkpoints, and is reused after a deletion. Names
 * are 1 to 255 bytes and are ordered as signed bytes.
 */
public interface NamespaceView {
  /** Renames can make paths longer than any that a client may name. */
  int MAX_PATH_LENGTH = 16_000;

  int NO_DIRECTORY = 0;
  int ROOT_DIRECTORY = 1;
  long ROOT_INODE_ID = 16385;

  // Results of traverseChild.
  int CHILD_LOADED = 0;
  int CHILD_ABSENT = -1;

  /** The stamp of a block that was never recovered or appended to. It takes no memory. */
  long INITIAL_GENERATION_STAMP = 1001;

  /** Receives inodes. It may call the view, with another flyweight. */
  @FunctionalInterface
  interface InodeVisitor {
    /** Returns whether to continue with the next inode. */
    boolean visitInode(Inode inode);
  }

  /** Loads the named child into {@code result}. Returns false, leaving it unchanged, if absent. */
  boolean lookup(int directory, byte[] name, int offset, int length, Inode result);

  default boolean lookup(int directory, byte[] name, Inode result) {
    return lookup(directory, name, 0, name.length, result);
  }

  /**
   * Like {@link #lookup}, for an intermediate path component. A directory that every user may
   * traverse and that has no extension is usually not loaded, which saves cache misses.
   *
   * @return the number of such a directory, {@link #CHILD_LOADED} or {@link #CHILD_ABSENT}
   */
  int traverseChild(int directory, byte[] name, int offset, int length, Inode result);

  /** Loads an existing directory into {@code result}, with an empty name. */
  void readDirectory(int directory, Inode result);

  /**
   * Visits, in order, the children whose names follow {@code startAfter} (empty for all).
   *
   * @return the number of children after the last one visited
   */
  int list(int directory, byte[] startAfter, Inode flyweight, InodeVisitor visitor);

  int getChildCount(int directory);

  /** Returns the parent, or {@link #NO_DIRECTORY} for the root. */
  int getParent(int directory);

  /** Returns whether a path leads to {@code directory}, which may be any number. */
  boolean isDirectoryReachable(int directory);

  /**
   * Like {@link #isDirectoryReachable}, but also true in a removed subtree that is not yet freed.
   */
  boolean isDirectoryInUse(int directory);

  /** Returns an upper bound of the levels of directories below one. Latest view only. */
  default int getHeightBound(int directory) {
    throw new UnsupportedOperationException("getHeightBound requires the latest view");
  }

  /**
   * Returns the absolute path, or beyond {@link #MAX_PATH_LENGTH} its end after "...". Scans the
   * children of every ancestor, so keep it off hot paths.
   */
  String getPath(int directory);

  /** Returns a directory's name, or null if it has no parent. Scans the children of the parent. */
  byte @Nullable [] findDirectoryName(int directory);

  /** Returns the exact totals of a subtree without walking it, also in the latest view. */
  Summary getSummary(int directory);

  /**
   * Returns, without walking the subtree, whether {@code owner} owns each of its directories with
   * permission bits 0700. It compares a 64-bit checksum that is kept with the summary.
   */
  boolean isSubtreeOwnedBy(int directory, String owner);

  /**
   * Returns, without walking the subtree, true only if each directory below {@code directory} has
   * no sticky bit, and either the mode bits 0555 and no extension, or the bits 0500 and the same
   * mode and extension as {@code directory}. It can stay false after the last exception is gone.
   */
  boolean isReadAccessInherited(int directory);

  /**
   * If {@link #isReadAccessInherited}, returns true only if the latter also have the same group.
   */
  boolean isGroupInherited(int directory);

  /**
   * Returns the nearest directory at or above {@code directory} that has an extension, or {@link
   * #NO_DIRECTORY} (also a valid argument). Takes constant time if no directory has one.
   */
  int findAncestorWithExtension(int directory);

  /** Loads an open file. Returns false if it is closed, deleted or below a deleted directory. */
  boolean readOpenFile(long inodeId, Inode result);

  /**
   * Like {@link #readOpenFile}, by the ID of an incomplete last block. It also finds a deleted file
   * whose block a snapshot keeps, which then has no parent and no holder. Latest view only.
   */
  boolean readFileOfIncompleteBlock(long blockId, Inode result);

  /** Visits every file that {@link #readOpenFile} finds, in no particular order. */
  void forEachOpenFile(Inode flyweight, InodeVisitor visitor);

  /** Returns the number of open files, including those in subtrees that are not yet freed. */
  int getOpenFileCount();

  /** Returns the value stored by {@code EditBuilder.putRecord}, or null. */
  byte @Nullable [] getRecord(RecordType recordType, byte[] key);

  /** Visits the key and value of every record of one type, in signed-byte order of the keys. */
  default void forEachRecord(RecordType recordType, BiConsumer<byte[], byte[]> visitor) {
    scanRecords(
        recordType,
        Bytes.EMPTY,
        (key, value) -> {
          visitor.accept(key, value);
          return true;
        });
  }

  /** Like {@link #forEachRecord}, from {@code startKey} on and while the visitor returns true. */
  void scanRecords(RecordType recordType, byte[] startKey, BiPredicate<byte[], byte[]> visitor);

  /** Returns the level whose formats the cluster may write. */
  default FeatureLevel getFeatureLevel() {
    return FeatureLevelRecord.decodeValue(
        getRecord(RecordType.SETTING, FeatureLevelRecord.getKey()));
  }

  /** Returns the highest inode ID ever added. */
  long getLastInodeId();

  /** Returns the highest block ID ever added, or 0. */
  long getLastBlockId();

  /** Returns the highest stamp or recovery ID ever used, at least the initial stamp. */
  long getLastGenerationStamp();

  /** Returns the number of blocks, including those in subtrees that are not yet freed. */
  long getBlockCount();

  /** Returns whether a deleted subtree waits for {@code EditBuilder.freeDetached}. */
  boolean hasDetachedDirectories();

  /** Returns whether any directory has ever been snapshottable. */
  boolean hasUsedSnapshots();

  /** Returns the lowest unused directory number above {@code directory}. Latest view only. */
  int findFreeDirectoryAfter(int directory);

  /**
   * Returns a positive token that increases with each version. In the latest view it is that of the
   * last sealed version.
   */
  long getVersion();

  /**
   * Revalidates a path that a reader resolved, without touching the tables.
   *
   * @param version {@link #getVersion} of the reader's view
   * @return true only if the directory has not been moved or removed and has kept its attributes
   *     and extension since then; occasionally false although it has. If true for every directory
   *     of a path, including the root, the path resolves to the same directories as before.
   */
  boolean isDirectoryUnchanged(int directory, long version);
}
