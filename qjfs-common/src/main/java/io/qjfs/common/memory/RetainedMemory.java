package io.qjfs.common.memory;

import io.qjfs.common.Libc;
import java.io.IOException;
import java.lang.invoke.VarHandle;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.BitSet;
import java.util.Set;
import java.util.concurrent.locks.LockSupport;

/**
 * Named regions in an anonymous shared memory file, which outlives this process if another one
 * holds it open. Regions form <em>groups</em>, and the <em>root</em> names the group from which the
 * next process starts. Thread-safe.
 *
 * <pre>
 * extent 0:     | magic | last group ID | root | for each other extent: group ID, hash of the name |
 * extent 1 ...: one region each
 * </pre>
 *
 * <p>The file has an exclusive {@code flock}, which the kernel keeps until the holder's last
 * mapping is gone. So no process maps the tables while another can still write to them.
 */
public final class RetainedMemory implements AutoCloseable {
  /** The start of the file's name. {@code bin/qjfs} empties such files after a JVM crash. */
  public static final String FILE_NAME = "qjfs-tables";

  /** Changes with the layout of this file and of a {@link RecordLog}. */
  private static final long MAGIC = 0x716a66732d6d0001L;

  private static final int EXTENT_COUNT = 1024;
  private static final long FILE_BYTES = EXTENT_COUNT * FileExtent.SIZE_BYTES;
  private static final int LAST_GROUP_OFFSET = 8;
  private static final int ROOT_OFFSET = 16;
  private static final int ENTRIES_OFFSET = 16;
  private static final int ENTRY_BYTES = 16;
  private static final int NO_EXTENT = 0;

  private static final int MFD_CLOEXEC = 1;
  private static final int O_RDWR_CLOEXEC = 0x80002;
  private static final int LOCK_EX_NONBLOCKING = 6;
  private static final Duration LOCK_POLL_INTERVAL = Duration.ofMillis(10);

  private final int descriptor;
  private final NativeRegion header;
  private final BitSet openExtents = new BitSet();
  private boolean isDetached;
  private volatile boolean isClosed;

  private RetainedMemory(int descriptor) {
    this.descriptor = descriptor;
    header =
        NativeRegion.mapExtent(
            new FileExtent(descriptor, 0, () -> {}), NativeRegion.HUGE_PAGE_BYTES);
  }

  /** Creates an empty file. */
  public static RetainedMemory create() throws IOException {
    int descriptor = Libc.memfdCreate(FILE_NAME, MFD_CLOEXEC);
    if (descriptor < 0) {
      throw new IOException("memfd_create failed");
    }
    if (Libc.ftruncate(descriptor, FILE_BYTES) != 0
        || Libc.flock(descriptor, LOCK_EX_NONBLOCKING) != 0) {
      Libc.close(descriptor);
      throw new IOException(
          "Cannot create a sparse memory file; check ulimit -f: sizeBytes=" + FILE_BYTES);
    }
    var memory = new RetainedMemory(descriptor);
    memory.setWord(0, MAGIC);
    return memory;
  }

  /**
   * Opens the file that another process holds.
   *
   * @param descriptorPath its link in {@code /proc}
   * @param timeout how long the previous user may still have it mapped
   */
  public static RetainedMemory open(Path descriptorPath, Duration timeout) throws IOException {
    if (!Files.readSymbolicLink(descriptorPath).toString().startsWith("/memfd:" + FILE_NAME)) {
      throw new IOException("Not retained memory: descriptorPath=" + descriptorPath);
    }
    int descriptor = Libc.open(descriptorPath, O_RDWR_CLOEXEC);
    if (descriptor < 0) {
      throw new IOException("Cannot open descriptorPath=" + descriptorPath);
    }
    try {
      lockFile(descriptor, timeout);
      if (Files.size(getDescriptorPath(descriptor)) != FILE_BYTES) {
        throw new IOException("The memory was discarded after a crash of the JVM");
      }
    } catch (IOException e) {
      Libc.close(descriptor);
      throw e;
    }
    var memory = new RetainedMemory(descriptor);
    if (memory.getWord(0) != MAGIC) {
      memory.close();
      throw new IOException("The memory has another layout, or its process has failed");
    }
    return memory;
  }

  private static void lockFile(int descriptor, Duration timeout) throws IOException {
    long deadlineNanos = System.nanoTime() + timeout.toNanos();
    while (Libc.flock(descriptor, LOCK_EX_NONBLOCKING) != 0) {
      if (System.nanoTime() - deadlineNanos > 0) {
        throw new IOException("Another process still uses the memory: timeout=" + timeout);
      }
      LockSupport.parkNanos(LOCK_POLL_INTERVAL.toNanos());
    }
  }

  /** Returns the path through which another process of this user can open the file. */
  public Path getDescriptorPath() {
    return getDescriptorPath(descriptor);
  }

  private static Path getDescriptorPath(int descriptor) {
    return Path.of("/proc/%s/fd/%s".formatted(ProcessHandle.current().pid(), descriptor));
  }

  /** Returns whether the file can have huge pages, which needs Linux 6.1. */
  public boolean supportsHugePages() {
    try (NativeRegion probe = createGroup().openRegion("probe", NativeRegion.HUGE_PAGE_BYTES)) {
      return PageCollapser.tryCollapse(probe.getAddress(), probe.getSizeBytes());
    }
  }

  public synchronized RegionSource createGroup() {
    setWord(LAST_GROUP_OFFSET, getWord(LAST_GROUP_OFFSET) + 1);
    return openGroup(getWord(LAST_GROUP_OFFSET));
  }

  public RegionSource openGroup(long groupId) {
    return new RegionSource() {
      @Override
      public NativeRegion openRegion(String name, long sizeBytes) {
        return NativeRegion.mapExtent(openExtent(groupId, name), sizeBytes);
      }

      @Override
      public boolean hasRegion(String name) {
        return findExtent(groupId, name) != NO_EXTENT;
      }

      @Override
      public long getGroupId() {
        return groupId;
      }
    };
  }

  /** Returns 0 if the memory holds nothing usable. */
  public synchronized long getRoot() {
    return getWord(ROOT_OFFSET);
  }

  /** Takes effect in one store instruction, after all earlier ones. */
  public synchronized void setRoot(long groupId) {
    if (!isClosed) {
      setWord(ROOT_OFFSET, groupId);
    }
  }

  /** Makes {@link #open} fail from now on. Takes no lock, so that a failing process can call it. */
  public void discardContent() {
    if (!isClosed) {
      setWord(0, 0);
    }
  }

  /** Frees the regions that are neither open nor in one of {@code keptGroupIds}. */
  public synchronized void freeUnusedRegions(Set<Long> keptGroupIds) {
    for (int extent = 1; extent < EXTENT_COUNT; extent++) {
      long groupId = getWord(getEntryOffset(extent));
      if (groupId != 0 && !openExtents.get(extent) && !keptGroupIds.contains(groupId)) {
        freeExtent(extent);
      }
    }
  }

  /** From now on, closing a region leaves its content to the next process. */
  public synchronized void detachRegions() {
    isDetached = true;
  }

  /** The file is closed once every region is. */
  @Override
  public synchronized void close() {
    if (!isClosed) {
      isClosed = true;
      closeFileIfUnused();
    }
  }

  private synchronized int findExtent(long groupId, String name) {
    for (int extent = 1; extent < EXTENT_COUNT; extent++) {
      if (getWord(getEntryOffset(extent)) == groupId
          && (groupId == 0 || getWord(getEntryOffset(extent) + Long.BYTES) == name.hashCode())) {
        return extent;
      }
    }
    return NO_EXTENT;
  }

  private synchronized FileExtent openExtent(long groupId, String name) {
    int extent = hasExtent(groupId, name) ? findExtent(groupId, name) : findExtent(0, name);
    if (extent == NO_EXTENT || openExtents.get(extent)) {
      throw new IllegalStateException(
          "Cannot open a retained region: groupId=%d, name=%s, openCount=%d"
              .formatted(groupId, name, openExtents.cardinality()));
    }
    setWord(getEntryOffset(extent) + Long.BYTES, name.hashCode());
    setWord(getEntryOffset(extent), groupId);
    openExtents.set(extent);
    return getExtent(extent);
  }

  private boolean hasExtent(long groupId, String name) {
    return findExtent(groupId, name) != NO_EXTENT;
  }

  private FileExtent getExtent(int extent) {
    return new FileExtent(descriptor, extent * FileExtent.SIZE_BYTES, () -> closeExtent(extent));
  }

  private synchronized void closeExtent(int extent) {
    openExtents.clear(extent);
    if (!isDetached) {
      freeExtent(extent);
    }
    closeFileIfUnused();
  }

  private void freeExtent(int extent) {
    getExtent(extent).clearRange(0, FileExtent.SIZE_BYTES);
    setWord(getEntryOffset(extent), 0);
  }

  private void closeFileIfUnused() {
    if (isClosed && openExtents.isEmpty()) {
      header.close();
      Libc.close(descriptor);
    }
  }

  private static long getEntryOffset(int extent) {
    return ENTRIES_OFFSET + (long) extent * ENTRY_BYTES;
  }

  private long getWord(long offset) {
    return NativeMemory.getLong(header.getAddress() + offset);
  }

  private void setWord(long offset, long value) {
    VarHandle.releaseFence();
    NativeMemory.putLong(header.getAddress() + offset, value);
    VarHandle.releaseFence();
  }
}
