package io.qjfs.store.inode;

/** What a name in a directory's tree maps to. The values are part of the checkpoint format. */
public final class EntryType {
  /** A closed file, with all of its fields. */
  public static final int FILE = 0;

  /** A subdirectory's number. Its fields are in the directory table. */
  public static final int DIRECTORY = 1;

  /** An open file's inode ID. Its fields are in the open file table. */
  public static final int OPEN_FILE = 2;

  /** The value of a generic record. */
  public static final int RECORD = 3;

  public static final int MASK = 3;

  private EntryType() {}
}
