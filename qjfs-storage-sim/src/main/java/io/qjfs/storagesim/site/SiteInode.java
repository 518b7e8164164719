package io.qjfs.storagesim.site;

import static io.qjfs.storagesim.site.PseudoRandom.computeHash;
import static io.qjfs.storagesim.site.PseudoRandom.reduceHash;
import static io.qjfs.storagesim.site.SiteModel.BLOCK_SIZE;
import static io.qjfs.storagesim.site.SiteModel.ROOT_INDEX;
import static java.nio.charset.StandardCharsets.US_ASCII;

import java.time.Duration;
import java.time.Instant;
import java.util.Objects;

/** Reusable view of one inode of a {@link SiteModel}. Not thread-safe. */
public final class SiteInode {
  public static final int MAXIMUM_NAME_LENGTH = 48;
  public static final int MAXIMUM_PATH_LENGTH = 1024;

  private static final long FIRST_TIME_MILLIS =
      Instant.parse("2019-01-01T00:00:00Z").toEpochMilli();
  private static final long CREATION_RANGE_MILLIS = Duration.ofDays(6 * 365).toMillis();
  private static final int JOB_DURATION_MILLIS = (int) Duration.ofHours(6).toMillis();
  private static final long ACCESS_RANGE_MILLIS = Duration.ofDays(180).toMillis();
  private static final int[] DIRECTORY_PERMISSIONS = {0755, 0755, 0775, 0755};
  private static final int[] FILE_PERMISSIONS = {0644, 0644, 0664, 0444};

  /** One file in this many has a different owner from its directory. */
  private static final int FOREIGN_OWNER_INTERVAL = 16;

  /** Selects an independent hash of an inode index. */
  private enum Attribute {
    NAME,
    CHILD_NAMES,
    OWNER,
    MODIFICATION_TIME,
    ACCESS_TIME
  }

  /** Totals of a subtree, its root included. */
  public record Summary(long fileCount, long directoryCount, long length, long spaceConsumed) {}

  private final DirectoryTree tree;
  private final FileTable files;
  private final FileTable.Row file;
  private final long seed;
  private final long directoryCount;
  private long index = ROOT_INDEX;
  private long parentIndex = -1;

  SiteInode(DirectoryTree tree, FileTable files, long seed) {
    this.tree = tree;
    this.files = files;
    this.seed = seed;
    file = files.new Row();
    directoryCount = tree.getDirectoryCount();
  }

  /** Moves this view to {@code inodeIndex} and returns it. */
  public SiteInode selectInode(long inodeIndex) {
    index = Objects.checkIndex(inodeIndex, directoryCount + files.getFileCount());
    if (isDirectory()) {
      parentIndex = tree.getParent(index);
    } else {
      file.selectFile(getFileIndex());
      parentIndex = tree.findDirectoryOfFile(getFileIndex());
    }
    return this;
  }

  /** Moves this view to entry {@code position}, in name order, of a directory and returns it. */
  public SiteInode selectChild(long directoryIndex, int position) {
    int filePosition = position - tree.getSubdirectoryCount(directoryIndex);
    parentIndex = directoryIndex;
    index =
        filePosition < 0
            ? tree.getSubdirectory(directoryIndex, position)
            : directoryCount + tree.getFirstFile(directoryIndex) + filePosition;
    if (filePosition >= 0) {
      file.selectFile(getFileIndex());
    }
    return this;
  }

  public long getIndex() {
    return index;
  }

  /** Returns -1 for the root. A directory follows its parent in index order. */
  public long getParentIndex() {
    return parentIndex;
  }

  public boolean isDirectory() {
    return index < directoryCount;
  }

  /** Returns whether this inode is the directory {@code directoryIndex} or a descendant of it. */
  public boolean isInSubtree(long directoryIndex) {
    long ancestor = isDirectory() ? index : parentIndex;
    while (ancestor > directoryIndex) {
      ancestor = tree.getParent(ancestor);
    }
    return ancestor == directoryIndex;
  }

  public long getInodeId() {
    return SiteModel.ROOT_INODE_ID
        + (isDirectory() ? index : directoryCount + file.getCreationRank());
  }

  /**
   * Writes the ASCII name, which is empty for the root, and returns the end offset. It may
   * overwrite {@link #MAXIMUM_NAME_LENGTH} bytes.
   */
  public int writeName(byte[] output, int offset) {
    if (isDirectory()) {
      return index == ROOT_INDEX ? offset : writeDirectoryName(index, parentIndex, output, offset);
    }
    return NameEncoder.FILES.writeName(
        getHash(parentIndex, Attribute.CHILD_NAMES),
        getHash(index, Attribute.NAME),
        (int) (getFileIndex() - tree.getFirstFile(parentIndex)),
        tree.getFileCount(parentIndex),
        output,
        offset);
  }

  /** Writes the absolute ASCII path and returns the end offset. */
  public int writePath(byte[] output, int offset) {
    return writeName(output, writePathPrefix(parentIndex, output, offset));
  }

  public String getName() {
    byte[] name = new byte[MAXIMUM_NAME_LENGTH];
    return new String(name, 0, writeName(name, 0), US_ASCII);
  }

  public String getPath() {
    byte[] path = new byte[MAXIMUM_PATH_LENGTH];
    return new String(path, 0, writePath(path, 0), US_ASCII);
  }

  public int getOwnerIndex() {
    return reduceHash(getOwnerHash(), SiteModel.OWNER_COUNT);
  }

  public int getGroupIndex() {
    return getOwnerIndex() % SiteModel.GROUP_COUNT;
  }

  public String getOwner() {
    return SiteModel.getOwnerName(getOwnerIndex());
  }

  public String getGroup() {
    return SiteModel.getGroupName(getGroupIndex());
  }

  public int getPermission() {
    int[] permissions = isDirectory() ? DIRECTORY_PERMISSIONS : FILE_PERMISSIONS;
    return permissions[reduceHash(getOwnerHash() >>> 32, permissions.length)];
  }

  /** Returns a time within six years; the files of a directory precede it by up to six hours. */
  public long getModificationTime() {
    long directoryHash = getHash(isDirectory() ? index : parentIndex, Attribute.MODIFICATION_TIME);
    long directoryTime = FIRST_TIME_MILLIS + (directoryHash >>> 1) % CREATION_RANGE_MILLIS;
    return isDirectory()
        ? directoryTime
        : directoryTime
            - reduceHash(getHash(index, Attribute.MODIFICATION_TIME), JOB_DURATION_MILLIS);
  }

  /**
   * Returns 0 for a directory. Half of the files were read later; the others keep their creation
   * time, which precedes the modification time by up to a minute.
   */
  public long getAccessTime() {
    if (isDirectory()) {
      return 0;
    }
    long hash = getHash(index, Attribute.ACCESS_TIME);
    return getModificationTime() + (hash < 0 ? hash % 60_000 : hash % ACCESS_RANGE_MILLIS);
  }

  public long getLength() {
    return isDirectory() ? 0 : file.getLength();
  }

  public int getBlockCount() {
    return (int) Math.ceilDiv(getLength(), BLOCK_SIZE);
  }

  public long getBlockId(int blockIndex) {
    return SiteModel.FIRST_BLOCK_ID + file.getBlockSlot(blockIndex);
  }

  public long getBlockLength(int blockIndex) {
    return Math.min(BLOCK_SIZE, getLength() - blockIndex * BLOCK_SIZE);
  }

  public int getChildCount() {
    return isDirectory() ? tree.getSubdirectoryCount(index) + tree.getFileCount(index) : 0;
  }

  public Summary getSummary() {
    long firstFile = isDirectory() ? tree.getSubtreeFirstFile(index) : getFileIndex();
    long endFile = isDirectory() ? tree.getSubtreeEndFile(index) : firstFile + 1;
    long length = files.getCumulativeLength(endFile) - files.getCumulativeLength(firstFile);
    return new Summary(
        endFile - firstFile,
        isDirectory() ? tree.getSubtreeSize(index) : 0,
        length,
        length * SiteModel.REPLICATION);
  }

  private long getFileIndex() {
    return index - directoryCount;
  }

  private long getHash(long inodeIndex, Attribute attribute) {
    return computeHash(seed, inodeIndex * 8 + attribute.ordinal());
  }

  private long getOwnerHash() {
    long hash = getHash(index, Attribute.OWNER);
    return isDirectory() || hash % FOREIGN_OWNER_INTERVAL == 0
        ? hash
        : getHash(parentIndex, Attribute.OWNER);
  }

  /** Writes the path of {@code directory} with a trailing slash. */
  private int writePathPrefix(long directory, byte[] output, int offset) {
    int end = offset;
    if (directory > ROOT_INDEX) {
      long parent = tree.getParent(directory);
      end = writeDirectoryName(directory, parent, output, writePathPrefix(parent, output, offset));
    }
    output[end] = '/';
    return end + 1;
  }

  private int writeDirectoryName(long directory, long parent, byte[] output, int offset) {
    return NameEncoder.DIRECTORIES.writeName(
        getHash(parent, Attribute.CHILD_NAMES),
        getHash(directory, Attribute.NAME),
        tree.getPosition(directory),
        tree.getSubdirectoryCount(parent),
        output,
        offset);
  }
}
