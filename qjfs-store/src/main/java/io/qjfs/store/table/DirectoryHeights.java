package io.qjfs.store.table;

import io.qjfs.common.memory.NativeRegion;
import io.qjfs.store.inode.NamespaceView;
import java.lang.foreign.ValueLayout;
import java.lang.invoke.VarHandle;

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

  /** Precedes the computation of the heights below {@code directoryLimit} on many threads. */
  public void preparePages(int directoryLimit) {
    region.populatePrefix(getOffset(directoryLimit));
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
    while (parent != NamespaceView.NO_DIRECTORY) {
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
