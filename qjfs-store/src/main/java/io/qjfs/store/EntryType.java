package io.qjfs.store;

/** What a name in a directory's tree maps to. The values are part of the checkpoint format. */
final class EntryType {
  /** A closed file, with all of its fields. */
  static final int FILE = 0;

  /** A subdirectory's number. Its fields are in the directory table. */
  static final int DIRECTORY = 1;

  /** An open file's inode ID. Its fields are in the open file table. */
  static final int OPEN_FILE = 2;

  /** The value of a generic record. */
  static final int RECORD = 3;

  static final int MASK = 3;

  private EntryType() {}
}
