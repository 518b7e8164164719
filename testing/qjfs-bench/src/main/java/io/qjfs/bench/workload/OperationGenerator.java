package io.qjfs.bench.workload;

import static java.nio.charset.StandardCharsets.US_ASCII;

import io.qjfs.bench.driver.Operation;
import io.qjfs.storagesim.site.SiteInode;
import io.qjfs.storagesim.site.SiteModel;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.SplittableRandom;
import org.apache.commons.math3.distribution.ZipfDistribution;
import org.apache.commons.math3.random.MersenneTwister;
import org.jspecify.annotations.Nullable;

/** Draws one worker's operations from the site workload. Not thread-safe. */
final class OperationGenerator {
  private static final double ZIPF_EXPONENT = 0.99;

  /** The share of file reads that check a change that was just acknowledged. */
  private static final double RECENT_READ_SHARE = 0.02;

  /** A prime above any rank, which scatters the ranks over the inode indexes. */
  private static final long RANK_MULTIPLIER = 2_654_435_761L;

  private static final byte[] MISSING_SUFFIX = ".absent".getBytes(US_ASCII);

  private final SiteNamespace namespace;
  private final SiteModel model;
  private final FileWrite.Context context;
  private final ReplyChecker checker;
  private final ChangeLedger ledger;
  private final SplittableRandom random;
  private final IndexRange files;
  private final IndexRange directories;
  private final byte[] pathBuffer = new byte[SiteInode.MAXIMUM_PATH_LENGTH];

  /** Consecutive inode indexes and the distribution of their popularity ranks. */
  private record IndexRange(long firstIndex, long count, ZipfDistribution ranks) {}

  OperationGenerator(
      SiteNamespace namespace,
      FileWrite.Context context,
      ChangeLedger ledger,
      SplittableRandom random) {
    this.namespace = namespace;
    this.context = context;
    this.ledger = ledger;
    this.random = random;
    model = namespace.getModel();
    checker = context.checker();
    files = createRange(model.getDirectoryCount(), model.getFileCount(), random);
    // The root is left out because it also holds the driver's directory.
    directories = createRange(1, model.getDirectoryCount() - 1, random);
  }

  private static IndexRange createRange(long firstIndex, long count, SplittableRandom random) {
    var generator = new MersenneTwister(random.nextLong());
    int rankCount = Math.clamp(count, 1, Integer.MAX_VALUE);
    return new IndexRange(
        firstIndex, count, new ZipfDistribution(generator, rankCount, ZIPF_EXPONENT));
  }

  FileWrite.Context getContext() {
    return context;
  }

  ChangeLedger getLedger() {
    return ledger;
  }

  Operation newOperation(Mix mix) {
    return random.nextDouble() < mix.getReadShare() ? newRead() : newChange();
  }

  /** Of 9,000 changes, 4,500 are creates, 2,500 renames and 2,000 deletes. */
  private Operation newChange() {
    int draw = random.nextInt(9000);
    if (draw < 4500) {
      return ledger.newCreate();
    }
    return draw < 7000 ? ledger.newRename() : ledger.newDelete();
  }

  /** 55% getBlockLocations, 28% + 7% getFileInfo, 9.9% getListing, 0.1% getContentSummary. */
  private Operation newRead() {
    int draw = random.nextInt(1000);
    boolean recent = random.nextDouble() < RECENT_READ_SHARE;
    if (draw < 550) {
      Operation read = recent ? ledger.newRecentRead(this::newGetBlockLocations) : null;
      return read != null ? read : newGetBlockLocations(drawInode(files));
    }
    if (draw < 830) {
      Operation read = recent ? ledger.newRecentRead(this::newGetFileInfo) : null;
      boolean directory = random.nextLong(model.getInodeCount()) < directories.count();
      return read != null ? read : newGetFileInfo(drawInode(directory ? directories : files));
    }
    if (draw < 900) {
      byte[] removedPath = recent ? ledger.getLastRemovedPath() : null;
      return new Reads.GetMissingFileInfo(removedPath != null ? removedPath : drawMissingPath());
    }
    ModelInode directory = drawInode(directories);
    if (draw < 999) {
      int pageCount = Math.max(1, Math.ceilDiv(directory.getChildCount(), Reads.LISTING_PAGE_SIZE));
      int position = random.nextInt(pageCount) * Reads.LISTING_PAGE_SIZE;
      return new Reads.GetListing(checker, directory, position, position);
    }
    return new Reads.GetContentSummary(directory.getPath(), directory.getSummary());
  }

  private Operation newGetBlockLocations(ExpectedInode file) {
    return new Reads.GetBlockLocations(checker, file);
  }

  private Operation newGetFileInfo(ExpectedInode inode) {
    return new Reads.GetFileInfo(checker, inode);
  }

  private byte[] drawMissingPath() {
    int length = drawInode(files).getSiteInode().writePath(pathBuffer, 0);
    byte[] path = Arrays.copyOf(pathBuffer, length + MISSING_SUFFIX.length);
    System.arraycopy(MISSING_SUFFIX, 0, path, length, MISSING_SUFFIX.length);
    return path;
  }

  /** Half of the draws follow the Zipf distribution and half are uniform. */
  private ModelInode drawInode(IndexRange range) {
    while (true) {
      long offset =
          random.nextBoolean()
              ? range.ranks().sample() * RANK_MULTIPLIER % range.count()
              : random.nextLong(range.count());
      ModelInode inode = selectInode(range.firstIndex() + offset);
      if (!namespace.isExcluded(inode.getSiteInode())) {
        return inode;
      }
    }
  }

  private ModelInode selectInode(long inodeIndex) {
    return new ModelInode(namespace, model.newInode().selectInode(inodeIndex));
  }

  /** Returns a content summary of a random subdirectory of the root. */
  Operation newDepartmentSummary() {
    ModelInode root = selectInode(SiteModel.ROOT_INDEX);
    while (true) {
      ModelInode child = root.getChild(random.nextInt(root.getChildCount()));
      if (child.isDirectory() && !namespace.isExcluded(child.getSiteInode())) {
        return new Reads.GetContentSummary(child.getPath(), child.getSummary());
      }
    }
  }

  /** Returns a listing of every page of a directory. */
  Operation newFullListing(long directoryIndex) {
    ModelInode directory = selectInode(directoryIndex);
    return new Reads.GetListing(checker, directory, 0, directory.getChildCount());
  }

  Operation newRandomPage(long directoryIndex) {
    ModelInode directory = selectInode(directoryIndex);
    int position = random.nextInt(directory.getChildCount());
    return new Reads.GetListing(checker, directory, position, position + 1);
  }

  /** Returns the operation that creates or overwrites an inode, or null if it is excluded. */
  @Nullable Operation newInodeWrite(long inodeIndex) {
    ModelInode inode = selectInode(inodeIndex);
    if (namespace.isExcluded(inode.getSiteInode())) {
      return null;
    }
    byte[] path = Arrays.copyOf(pathBuffer, inode.getSiteInode().writePath(pathBuffer, 0));
    return inode.isDirectory()
        ? new Changes.Mkdirs(path, inode.getWrittenPermission())
        : newUntrackedWrite(
            path, inode.getLength(), inode.getWrittenPermission(), inode.getPermission());
  }

  /** Returns the write of a file that the ledger does not record. */
  Operation newUntrackedWrite(
      byte[] path, long length, int requestedPermission, int expectedPermission) {
    return new FileWrite(
        context,
        new WrittenFile(new WrittenEntry(path, false), new byte[0], length, expectedPermission),
        requestedPermission,
        FileWrite.Mode.OVERWRITE);
  }

  /** Returns reads of the status and of all locations of every file in the ledger. */
  Iterator<Operation> newLedgerReads() {
    List<Operation> reads = new ArrayList<>();
    for (WrittenEntry entry : ledger.getEntries()) {
      for (WrittenFile file : entry.getCompleteFiles()) {
        file.markFullyReported();
        reads.add(newGetFileInfo(file));
        reads.add(newGetBlockLocations(file));
      }
    }
    return reads.iterator();
  }
}
