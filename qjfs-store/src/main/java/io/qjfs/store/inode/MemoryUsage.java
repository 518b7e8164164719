package io.qjfs.store.inode;

/** The memory of a store, uncommitted edits included. Sequencer only. */
public interface MemoryUsage {
  /** Returns the off-heap bytes of the inode tables, with what readers and snapshots retain. */
  long getTableBytes();

  /** Returns the freed bytes that stay resident. Only inodes that fit can reuse them. */
  long getFreedTableBytes();

  /** Returns by how much the inode tables can grow within their address space. */
  long getFreeAddressBytes();

  /** Returns the size of the block index once every block is complete and fully reported. */
  long getBlockIndexBytes();

  /** Returns the heap bytes of all open files. */
  long getOpenFileBytes();

  /** Returns the heap bytes of the open files that have the owner of {@code attributes}. */
  long getOwnerOpenFileBytes(InodeAttributes attributes);

  /** Returns the bytes of all inodes and blocks that have the owner of {@code attributes}. */
  long getOwnerBytes(InodeAttributes attributes);

  /** Returns the heap bytes that the publication of every version would release. */
  long getUnpublishedBytes();

  /** Returns the part of {@link #getUnpublishedBytes} that a replay of the same edits retains. */
  long getUndoBytes();
}
