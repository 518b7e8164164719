package io.qjfs.namespace.fsck;

import io.qjfs.store.inode.Inode;
import java.util.ArrayList;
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
  record Block(long id, long generationStamp, long length) {}

  static FsckEntry copyInode(Supplier<String> path, Inode inode) {
    if (inode.isDirectory()) {
      return new FsckEntry(path, true, false, 0, 0, List.of());
    }
    List<Block> blocks = new ArrayList<>(inode.getBlockCount());
    for (int index = 0; index < inode.getBlockCount(); index++) {
      blocks.add(
          new Block(
              inode.getBlockId(index),
              inode.getBlockGenerationStamp(index),
              inode.getBlockLength(index)));
    }
    return new FsckEntry(
        path,
        false,
        inode.isOpen(),
        inode.getLength(),
        inode.getAttributes().getReplication(),
        blocks);
  }
}
