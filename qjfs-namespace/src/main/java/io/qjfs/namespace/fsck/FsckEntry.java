package io.qjfs.namespace.fsck;

import java.util.List;
import java.util.function.Supplier;

/**
 * What {@link FileSystemCheck} keeps of an inode after its view has ended.
 *
 * @param path formats the path, which a healthy file rarely needs
 */
record FsckEntry(
    Supplier<String> path,
    boolean isDirectory,
    boolean isOpen,
    long length,
    int replication,
    List<Block> blocks) {
  /** {@code isHealthy} is false if the block needs a closer look. */
  record Block(long id, long generationStamp, long length, boolean isHealthy) {}
}
