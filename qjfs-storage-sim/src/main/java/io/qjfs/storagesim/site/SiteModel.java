package io.qjfs.storagesim.site;

import java.util.Comparator;
import java.util.Locale;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/**
 * The site's namespace and block locations, computed on demand from about 6 MB of tables at any
 * scale. Immutable and thread-safe.
 *
 * <p>An <em>inode index</em> is a number below {@link #getInodeCount}: the root is 0, directories
 * are below {@link #getDirectoryCount}, and files follow. Read an inode through a {@link
 * SiteInode}. Every user may read every file and list every directory.
 */
public final class SiteModel {
  public static final long ROOT_INDEX = 0;
  public static final long ROOT_INODE_ID = 16385;
  public static final long BLOCK_SIZE = 128L << 20;
  public static final int REPLICATION = 3;
  public static final long GENERATION_STAMP = 1001;

  /** ID of the block in slot 0. Generated block IDs are consecutive. */
  public static final long FIRST_BLOCK_ID = 1L << 34;

  public static final int OWNER_COUNT = 5500;
  public static final int GROUP_COUNT = 200;

  private static final int ANALYST_COUNT = 3000;
  private static final long SITE_DIRECTORY_COUNT = 32_000_000;
  private static final long SITE_FILE_COUNT = 368_000_000;

  public static final WordTable OWNER_NAMES =
      new WordTable(
          IntStream.range(0, OWNER_COUNT)
              .mapToObj(index -> (index < ANALYST_COUNT ? "analyst" : "pipeline") + index)
              .toList());
  public static final WordTable GROUP_NAMES =
      new WordTable(
          IntStream.range(0, GROUP_COUNT)
              .mapToObj(index -> String.format(Locale.ROOT, "lab%03d", index))
              .toList());

  private final SiteParameters parameters;
  private final long inodeSeed;
  private final FileTable files;
  private final DirectoryTree tree;
  private final ReplicaPlacement placement;

  public SiteModel(double scale, long seed) {
    this(new SiteParameters(scale, seed));
  }

  public SiteModel(SiteParameters parameters) {
    this.parameters = parameters;
    double scale = parameters.scale();
    var random = new SplittableRandom(parameters.seed());
    inodeSeed = random.nextLong();
    files =
        new FileTable(Math.round(SITE_FILE_COUNT * scale), parameters.emptyFiles(), random.split());
    tree =
        new DirectoryTree(
            Math.round(SITE_DIRECTORY_COUNT * scale), files.getFileCount(), scale, random.split());
    placement = new ReplicaPlacement(getTopology(), random.split());
  }

  public static String getOwnerName(int ownerIndex) {
    return OWNER_NAMES.getWord(ownerIndex);
  }

  public static String getGroupName(int groupIndex) {
    return GROUP_NAMES.getWord(groupIndex);
  }

  public SiteParameters getParameters() {
    return parameters;
  }

  public NodeTopology getTopology() {
    return new NodeTopology(parameters.nodeCount());
  }

  public long getInodeCount() {
    return getDirectoryCount() + getFileCount();
  }

  public long getDirectoryCount() {
    return tree.getDirectoryCount();
  }

  public long getFileCount() {
    return files.getFileCount();
  }

  public long getBlockCount() {
    return files.getTotalBlockCount();
  }

  /** Returns a new flyweight that is positioned on the root. */
  public SiteInode newInode() {
    return new SiteInode(tree, files, inodeSeed);
  }

  /** Returns the inode index of the directory with the most entries: 1 million at scale 1. */
  public long getLargestDirectory() {
    return tree.getLargestDirectory();
  }

  /** Returns the inode index of the top-level directory closest to 2.5% of the namespace. */
  public long getLargeSubtree() {
    long meanFileCount = getFileCount() / DirectoryTree.DEPARTMENT_COUNT;
    SiteInode inode = newInode();
    return LongStream.rangeClosed(1, DirectoryTree.DEPARTMENT_COUNT)
        .boxed()
        .min(
            Comparator.comparingLong(
                index ->
                    Math.abs(inode.selectInode(index).getSummary().fileCount() - meanFileCount)))
        .orElseThrow();
  }

  public boolean containsBlock(long blockId) {
    return blockId >= FIRST_BLOCK_ID && blockId - FIRST_BLOCK_ID < getBlockCount();
  }

  /** Returns the length of a generated block. */
  public int getBlockLength(long blockId) {
    return files.getBlockLength((int) ((blockId - FIRST_BLOCK_ID) % files.getPeriodBlockCount()));
  }

  /** Returns the index of the node that holds replica 0, 1 or 2 of a generated block. */
  public int getReplicaNode(long blockId, int replicaIndex) {
    return placement.getNodeIndex(blockId - FIRST_BLOCK_ID, replicaIndex);
  }

  /** Stores the results of {@link #getReplicaNode} for every replica in {@code nodeIndexes}. */
  public void getReplicaNodes(long blockId, int[] nodeIndexes) {
    placement.getNodeIndexes(blockId - FIRST_BLOCK_ID, nodeIndexes);
  }

  public ReplicaCursor newReplicaCursor(int nodeIndex) {
    return new ReplicaCursor(files, placement, nodeIndex);
  }

  /** Returns the position of a block in the node's {@link ReplicaCursor}, or -1 if it is absent. */
  public long findReplicaPosition(int nodeIndex, long blockId) {
    if (!containsBlock(blockId)) {
      return -1;
    }
    long slot = blockId - FIRST_BLOCK_ID;
    long position = countReplicasBefore(nodeIndex, slot);
    return countReplicasBefore(nodeIndex, slot + 1) > position ? position : -1;
  }

  public long getReplicaCount(int nodeIndex) {
    return countReplicasBefore(nodeIndex, getBlockCount());
  }

  private long countReplicasBefore(int nodeIndex, long slot) {
    long row = slot / parameters.nodeCount();
    long column = slot % parameters.nodeCount();
    long rowHash = placement.getRowHash(row);
    long count = row * REPLICATION;
    for (int replicaIndex = 0; replicaIndex < REPLICATION; replicaIndex++) {
      count += placement.getColumn(rowHash, nodeIndex, replicaIndex) < column ? 1 : 0;
    }
    return count;
  }
}
