package io.qjfs.store.edit;

import io.qjfs.store.inode.Inode;

/** The closed files of a compacted replay that are not in their directories yet. */
public interface StagedFileSource {
  boolean isStaged(int fileIndex);

  /** Returns whether a file got these times before the first primitive. */
  boolean hasEarlyTimes(int updateIndex);

  /** Loads all fields of a staged file but its location. */
  void readFile(int fileIndex, Inode result);

  /**
   * Inserts the files that have reached their last location, in {@code directory}, before {@code
   * position}. Adds no pending summary delta, because the caller may be about to free the
   * directory.
   */
  void insertFilesBefore(int directory, int position);
}
