package io.qjfs.storagesim.site;

import static io.qjfs.storagesim.site.PseudoRandom.computeHash;
import static io.qjfs.storagesim.site.PseudoRandom.reduceHash;
import static io.qjfs.storagesim.site.SiteHistory.JOB_DURATION_MILLIS;
import static io.qjfs.storagesim.site.SiteModel.BLOCK_SIZE;
import static io.qjfs.storagesim.site.SiteModel.ROOT_INDEX;
import static java.nio.charset.StandardCharsets.US_ASCII;

import java.time.Duration;
import java.time.Instant;
import java.util.Objects;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Reusable view of one inode of a {@link SiteModel}. Not thread-safe. */
public final class SiteInode {
  public static final int MAXIMUM_NAME_LENGTH = 80;
  public static final int MAXIMUM_PATH_LENGTH = 1024;

  private static final long FIRST_TIME_MILLIS =
      Instant.parse("2019-01-01T00:00:00Z").toEpochMilli();

  private static final long ACCESS_RANGE_MILLIS = Duration.ofDays(180).toMillis();
  private static final int[] DIRECTORY_PERMISSIONS = {0755, 0755, 0775, 0755};
  private static final int[] FILE_PERMISSIONS = {0644, 0644, 0664, 0444};

  /** One file in this many has a different owner from its directory. */
  private static final int FOREIGN_OWNER_INTERVAL = 16;

  /** The files with Spark's names, and those with sample IDs: each a fifth of all inodes. */
  private static final int NAME_STYLE_PERCENTAGE = 22;

  /** The end of a job, in which it writes no file and changes its directories for the last time. */
  private static final int JOB_COMMIT_MILLIS = 400_000;

  private static final int ACL_LAB_COUNT = 3;

  /** Selects an independent hash of an inode index. */
  private enum Attribute {
    NAME,
    CHILD_NAMES,
    OWNER,
    MODIFICATION_TIME,
    ACCESS_TIME,
    NAME_STYLE
  }

  /** Who may read a project. */
  private enum ProjectAccess {
    EVERYONE,
    /** A study group, which is the group of each inode. */
    OWNING_GROUP,
    /** Also the three labs and the study group of an ACL that each inode has inherited. */
    ACL
  }

  /** Totals of a subtree, its root included. */
  public record Summary(long fileCount, long directoryCount, long length, long spaceConsumed) {}

  private final DirectoryTree tree;
  private final FileTable files;
  private final FileTable.Row file;
  private final SiteBlocks blocks;
  private final long seed;

  /** Null on the fresh site. */
  private final @Nullable SiteHistory history;

  private final long directoryCount;
  private long index = ROOT_INDEX;
  private long parentIndex = -1;

  SiteInode(
      DirectoryTree tree,
      FileTable files,
      SiteBlocks blocks,
      long seed,
      @Nullable SiteHistory history) {
    this.blocks = blocks;
    this.history = history;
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
    if (history == null || index == ROOT_INDEX) {
      return SiteModel.ROOT_INODE_ID
          + (isDirectory() ? index : directoryCount + file.getCreationRank());
    }
    long millis =
        isDirectory()
            ? history.getJobMillis(tree.getFirstFile(index)) - JOB_DURATION_MILLIS
            : history.getFileMillis(getFileIndex());
    return SiteModel.ROOT_INODE_ID
        + SiteHistory.getInodeIdOffset(millis, index, directoryCount + files.getFileCount());
  }

  /**
   * Writes the ASCII name, which is empty for the root, and returns the end offset. It may
   * overwrite {@link #MAXIMUM_NAME_LENGTH} bytes.
   */
  public int writeName(byte[] output, int offset) {
    if (isDirectory()) {
      return index == ROOT_INDEX ? offset : writeDirectoryName(index, parentIndex, output, offset);
    }
    long parentHash = getHash(parentIndex, Attribute.CHILD_NAMES);
    int position = (int) (getFileIndex() - tree.getFirstFile(parentIndex));
    int count = tree.getFileCount(parentIndex);
    NameEncoder encoder = NameEncoder.FILES;
    if (history != null) {
      int percentile = reduceHash(getHash(parentIndex, Attribute.NAME_STYLE), 100);
      if (percentile < NAME_STYLE_PERCENTAGE) {
        return SparkNames.writeName(parentHash, position, count, output, offset);
      }
      if (percentile < 2 * NAME_STYLE_PERCENTAGE) {
        encoder = NameEncoder.SAMPLE_FILES;
      }
    }
    return encoder.writeName(
        parentHash, getHash(index, Attribute.NAME), position, count, output, offset);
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
    // The owner of the root can delete the large subtree without being the superuser.
    boolean hasOwnerOfRoot =
        history != null
            && isDirectory()
            && tree.getDepartment(index) == tree.getTypicalDepartment();
    long hash = hasOwnerOfRoot ? getHash(ROOT_INDEX, Attribute.OWNER) : getOwnerHash();
    return reduceHash(hash, SiteModel.OWNER_COUNT);
  }

  public int getGroupIndex() {
    return getProjectAccess() == ProjectAccess.OWNING_GROUP
        ? getStudyGroupIndex()
        : getOwnerIndex() % SiteModel.LAB_COUNT;
  }

  /** Returns whether the inode has an access ACL and, if it is a directory, a default ACL. */
  public boolean hasAcl() {
    return getProjectAccess() == ProjectAccess.ACL;
  }

  /**
   * Returns the indexes, in name order, of the groups to which the inode's ACL grants read and
   * execute access, as it does to the owning group.
   */
  public IntStream getAclGroupIndexes() {
    int firstLab = getProject() % (SiteModel.LAB_COUNT - ACL_LAB_COUNT);
    return IntStream.concat(
        IntStream.range(firstLab, firstLab + ACL_LAB_COUNT), IntStream.of(getStudyGroupIndex()));
  }

  /** Returns the directory's limit of files and directories, or -1. */
  public long getNameQuota() {
    return hasQuota() ? 2 * (getSummary().fileCount() + getSummary().directoryCount()) : -1;
  }

  /** Returns the directory's limit of bytes in all replicas, or -1. */
  public long getSpaceQuota() {
    return hasQuota()
        ? 2 * getSummary().spaceConsumed() + getNameQuota() * SiteModel.REPLICATION * BLOCK_SIZE
        : -1;
  }

  /** Returns the number of the inode's project, or -1 for the root and the departments. */
  public int getProject() {
    return tree.findProject(isDirectory() ? index : parentIndex);
  }

  public String getOwner() {
    return SiteModel.getOwnerName(getOwnerIndex());
  }

  public String getGroup() {
    return SiteModel.getGroupName(getGroupIndex());
  }

  public int getPermission() {
    if (getProjectAccess() != ProjectAccess.EVERYONE) {
      return isDirectory() ? 0750 : 0640;
    }
    int[] permissions = isDirectory() ? DIRECTORY_PERMISSIONS : FILE_PERMISSIONS;
    return permissions[reduceHash(getOwnerHash() >>> 32, permissions.length)];
  }

  /** Returns a time within six years; most files of a directory precede it by up to six hours. */
  public long getModificationTime() {
    if (history != null) {
      return FIRST_TIME_MILLIS
          + (isDirectory()
              ? history.getJobMillis(tree.getFirstFile(index))
                  - reduceHash(getHash(index, Attribute.MODIFICATION_TIME), JOB_COMMIT_MILLIS)
              : history.getFileMillis(getFileIndex()));
    }
    long directoryHash = getHash(isDirectory() ? index : parentIndex, Attribute.MODIFICATION_TIME);
    long directoryTime = FIRST_TIME_MILLIS + (directoryHash >>> 1) % SiteHistory.DURATION_MILLIS;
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
    return isDirectory() ? 0 : file.getBlockCount();
  }

  /**
   * Returns 0 for a directory, and the code of {@link SiteModel#STRIPE_LAYOUT} for a striped file.
   */
  public int getReplication() {
    return isDirectory() ? 0 : file.getReplication();
  }

  public boolean isStriped() {
    return !isDirectory() && file.isStriped();
  }

  /** Returns the file bytes in a full block or block group. */
  public long getBlockCapacity() {
    return isDirectory() ? BLOCK_SIZE : file.getBlockCapacity();
  }

  /** Returns the argument for the methods of {@link SiteBlocks}. */
  public long getBlockRank(int blockIndex) {
    return file.getBlockRank(blockIndex);
  }

  public long getBlockId(int blockIndex) {
    return blocks.getBlockId(getBlockRank(blockIndex));
  }

  public long getGenerationStamp(int blockIndex) {
    return blocks.getGenerationStamp(getBlockRank(blockIndex));
  }

  public long getBlockLength(int blockIndex) {
    return Math.min(getBlockCapacity(), getLength() - blockIndex * getBlockCapacity());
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
        files.getCumulativeSpace(endFile) - files.getCumulativeSpace(firstFile));
  }

  private ProjectAccess getProjectAccess() {
    return switch (history == null ? 0 : getProject() % 4) {
      case 1 -> ProjectAccess.OWNING_GROUP;
      case 3 -> ProjectAccess.ACL;
      default -> ProjectAccess.EVERYONE;
    };
  }

  private int getStudyGroupIndex() {
    return SiteModel.LAB_COUNT + getProject() / 4 % SiteModel.STUDY_GROUPS.size();
  }

  private boolean hasQuota() {
    return isDirectory() && hasAcl() && tree.isProjectRoot(index);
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
