package io.qjfs.storagesim.site;

import io.qjfs.common.StripeLayout;
import java.util.List;
import java.util.Locale;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The site's namespace and block locations, computed on demand from at most 32 MB of tables at any
 * scale. Immutable and thread-safe.
 *
 * <p>An <em>inode index</em> is a number below {@link #getInodeCount}: the root is 0, directories
 * are below {@link #getDirectoryCount}, and files follow. Read an inode through a {@link
 * SiteInode}. A member of all {@link #STUDY_GROUPS} may read every file and list every directory.
 */
public final class SiteModel {
  public static final long ROOT_INDEX = 0;
  public static final long ROOT_INODE_ID = 16385;
  public static final long BLOCK_SIZE = 128L << 20;
  public static final int REPLICATION = 3;
  public static final int MAXIMUM_REPLICATION = 10;

  /** The layout of the striped site's erasure-coded files. */
  public static final StripeLayout STRIPE_LAYOUT = StripeLayout.RS_6_3;

  /** The stamp of a block that was never appended to or recovered. */
  public static final long GENERATION_STAMP = 1001;

  /** The first of the fresh site's consecutive block IDs. */
  public static final long FIRST_BLOCK_ID = 1L << 34;

  public static final int OWNER_COUNT = 5500;

  /** The groups that may read the aged site's restricted projects. Every owner is in each. */
  public static final List<String> STUDY_GROUPS = List.of("study0", "study1", "study2", "study3");

  /** The groups that precede the study groups. */
  static final int LAB_COUNT = 200;

  public static final int GROUP_COUNT = LAB_COUNT + STUDY_GROUPS.size();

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
          Stream.concat(
                  IntStream.range(0, LAB_COUNT)
                      .mapToObj(index -> String.format(Locale.ROOT, "lab%03d", index)),
                  STUDY_GROUPS.stream())
              .toList());

  private final SiteParameters parameters;
  private final long inodeSeed;
  private final FileTable files;
  private final DirectoryTree tree;
  private final @Nullable SiteHistory history;
  private final SiteBlocks blocks;

  public SiteModel(double scale, long seed, SiteAge age) {
    this(new SiteParameters(scale, seed, age));
  }

  public SiteModel(SiteParameters parameters) {
    this.parameters = parameters;
    double scale = parameters.scale();
    var random = new SplittableRandom(parameters.seed());
    inodeSeed = random.nextLong();
    files = new FileTable(Math.round(SITE_FILE_COUNT * scale), parameters, random.split());
    tree =
        new DirectoryTree(
            Math.round(SITE_DIRECTORY_COUNT * scale), files.getFileCount(), scale, random.split());
    history =
        parameters.isAged() ? new SiteHistory(random.nextLong(), files.getPeriodFileCount()) : null;
    blocks =
        history == null
            ? new FreshBlocks(files, getTopology(), random.split())
            : new AgedBlocks(files, history, getTopology(), parameters.age(), random.split());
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
    return new NodeTopology(parameters.nodeCount(), parameters.age().getZoneCount());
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
    return new SiteInode(tree, files, blocks, inodeSeed, history);
  }

  /** Returns the inode index of the directory with the most entries: 1 million at scale 1. */
  public long getLargestDirectory() {
    return tree.getLargestDirectory();
  }

  /** Returns the inode index of the top-level directory closest to 2.5% of the namespace. */
  public long getLargeSubtree() {
    return tree.getTypicalDepartment();
  }

  public SiteBlocks getBlocks() {
    return blocks;
  }

  /** Returns the mean number of blocks by which a file exceeds {@code blockLimit}. */
  public double computeMeanExcessBlockCount(int blockLimit) {
    SiteInode inode = newInode();
    return IntStream.range(0, files.getPeriodFileCount())
        .map(file -> inode.selectInode(getDirectoryCount() + file).getBlockCount())
        .map(blockCount -> Math.max(0, blockCount - blockLimit))
        .average()
        .orElseThrow();
  }
}
