package io.qjfs.namespace.memory;

/**
 * The limits that {@link MemoryAdmission} enforces.
 *
 * @param totalBytes for the inode tables, the block index, open files and client records together
 * @param openFileBytes for the open files, which are on the Java heap
 */
public record MemoryLimits(long totalBytes, long openFileBytes) {
  public static final MemoryLimits UNLIMITED = new MemoryLimits(1L << 50, 1L << 50);
}
