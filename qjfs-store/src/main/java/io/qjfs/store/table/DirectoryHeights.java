package io.qjfs.store.table;

import static io.qjfs.store.inode.NamespaceView.NO_DIRECTORY;

import io.qjfs.common.memory.NativeRegion;
import io.qjfs.store.encoding.ParallelRanges;
import io.qjfs.store.encoding.StoreFormatException;
import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.lang.invoke.VarHandle;
import java.util.Collections;

/**
 * For each directory, an upper bound of the levels of directories below it. The bounds are exact
 * after a load. They are not part of the digest, and removals do not lower them.
 */
public final class DirectoryHeights implements AutoCloseable {
  private static final VarHandle INT = ValueLayout.JAVA_INT.varHandle();

  private final DirectoryTable table;
  private final NativeRegion region;

  DirectoryHeights(DirectoryTable table) {
    this.table = table;
    region = NativeRegion.reserveSparse((table.getMaxDirectory() + 1L) * Integer.BYTES);
  }

  /** Computes the exact heights of the rows below {@code directoryLimit}, which were all 0. */
  public void computeHeights(int directoryLimit, int threadCount) throws IOException {
    try (NativeRegion childCounts = NativeRegion.reserve(getOffset(directoryLimit + 1))) {
      childCounts.populatePrefix(childCounts.getSizeBytes());
      region.populatePrefix(getOffset(directoryLimit));
      MemorySegment counts = childCounts.getSegment();
      ParallelRanges.Worker counter = directory -> countChild(counts, directory, directoryLimit);
      ParallelRanges.runWorkers(Collections.nCopies(threadCount, counter), directoryLimit);
      ParallelRanges.Worker propagator = directory -> propagateHeight(counts, directory);
      ParallelRanges.runWorkers(Collections.nCopies(threadCount, propagator), directoryLimit);
    }
  }

  private void countChild(MemorySegment counts, int directory, int directoryLimit) {
    int parent = table.isInUse(directory) ? table.getParent(directory) : NO_DIRECTORY;
    if (parent < 0 || parent >= directoryLimit) {
      throw new StoreFormatException("Invalid parent of a directory: parent=" + parent);
    }
    if (parent != NO_DIRECTORY) {
      int _ = (int) INT.getAndAdd(counts, getOffset(parent), 1);
    }
  }

  /** The last of a directory's children and its own visit continues with the parent. */
  private void propagateHeight(MemorySegment counts, int start) {
    int directory = start;
    while (table.isInUse(directory) && (int) INT.getAndAdd(counts, getOffset(directory), -1) == 0) {
      raiseParentHeight(directory);
      directory = table.getParent(directory);
    }
  }

  public int getHeight(int directory) {
    return (int) INT.getAcquire(region.getSegment(), getOffset(directory));
  }

  /** Sets the bound of a new or moved directory, and raises its ancestors'. Sequencer only. */
  public void setHeight(int directory, int height) {
    INT.setRelease(region.getSegment(), getOffset(directory), height);
    int child = directory;
    while (raiseParentHeight(child)) {
      child = table.getParent(child);
    }
  }

  /** Returns whether the parent's bound was too low for {@code child}. Thread-safe. */
  public boolean raiseParentHeight(int child) {
    int parent = table.getParent(child);
    int height = getHeight(child) + 1;
    while (parent != NO_DIRECTORY) {
      int oldHeight = getHeight(parent);
      if (oldHeight >= height) {
        break;
      }
      if (INT.compareAndSet(region.getSegment(), getOffset(parent), oldHeight, height)) {
        return true;
      }
    }
    return false;
  }

  private static long getOffset(int directory) {
    return (long) directory * Integer.BYTES;
  }

  @Override
  public void close() {
    region.close();
  }
}
