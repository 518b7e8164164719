package io.qjfs.bench.workload;

import static io.qjfs.storagesim.site.SiteModel.BLOCK_SIZE;

import io.qjfs.storagesim.site.SiteInode;
import io.qjfs.storagesim.site.SiteModel;
import java.util.SplittableRandom;

/**
 * Draws the lengths of written files from those of the site. It shortens very long files and gives
 * their excess to others, which keeps the mean. Not thread-safe.
 */
final class FileLengths {
  /** A file's addBlock calls are sequential, so thousands would delay each stop of the load. */
  private static final int MAXIMUM_BLOCK_COUNT = 64;

  private static final long MAXIMUM_LENGTH = MAXIMUM_BLOCK_COUNT * BLOCK_SIZE;

  private final SiteModel model;
  private final SiteInode sample;
  private final SplittableRandom random;
  private final double meanExcessBlockCount;
  private long unassignedBytes;

  FileLengths(SiteModel model, SplittableRandom random) {
    this.model = model;
    this.random = random;
    sample = model.newInode();
    meanExcessBlockCount = model.computeMeanExcessBlockCount(MAXIMUM_BLOCK_COUNT);
  }

  /**
   * On the aged site, every file has the same probability of one more block. The fresh site gives
   * the excess to the next files, as earlier releases did, which causes bursts of addBlock calls.
   */
  long drawLength() {
    long inodeIndex = random.nextLong(model.getDirectoryCount(), model.getInodeCount());
    long drawnLength = sample.selectInode(inodeIndex).getLength();
    if (model.getParameters().isAged()) {
      return Math.min(drawnLength, MAXIMUM_LENGTH)
          + (random.nextDouble() < meanExcessBlockCount ? BLOCK_SIZE : 0);
    }
    unassignedBytes += drawnLength;
    long length = Math.min(unassignedBytes, MAXIMUM_LENGTH);
    unassignedBytes -= length;
    return length;
  }
}
