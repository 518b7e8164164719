package io.qjfs.store.chunk;

import io.qjfs.store.inode.Inode;

/** Receives the records of one chunk, in a flyweight that it may change. */
interface RecordVisitor {
  /** Starts a run of entries. {@code directory} has neither its name nor its parent. */
  void beginDirectory(Inode directory);

  void continueDirectory(int directory);

  void addEntry(Inode entry);

  default void endRun() {}

  void addOpenFile(Inode file);

  default void endChunk() {}
}
