package io.qjfs.store.inode;

import io.qjfs.store.encoding.StoreFormatException;

/**
 * The first byte of each edit primitive. Values are never reused; see
 * docs/internals/storage-format.md.
 */
public final class Opcode {
  // The operands of these start with a directory number and a name.
  public static final int ADD_DIRECTORY = 1;
  public static final int ADD_FILE = 2;
  public static final int SET_ATTRIBUTES = 3;
  public static final int SET_TIMES = 4;
  public static final int SET_EXTENSION = 5;
  public static final int OPEN_FILE = 6;
  public static final int CONCAT = 7;
  public static final int MOVE = 8;
  public static final int REMOVE = 9;

  // The operands of these start with the inode ID of an open file.
  public static final int APPEND_BLOCK = 16;
  public static final int UPDATE_LAST_BLOCK = 17;
  public static final int TRUNCATE_BLOCKS = 18;
  public static final int CLOSE_FILE = 19;

  public static final int FREE_DETACHED = 32;
  public static final int PUT_RECORD = 33;
  public static final int REMOVE_RECORD = 34;
  public static final int RAISE_COUNTERS = 35;
  public static final int SET_FEATURE_LEVEL = 36;

  // Snapshots.
  public static final int SET_SNAPSHOTTABLE = 40;
  public static final int CREATE_SNAPSHOT = 41;
  public static final int RENAME_SNAPSHOT = 42;
  public static final int DELETE_SNAPSHOT = 43;
  public static final int FREE_SNAPSHOTS = 44;
  public static final int COPY_LAST_BLOCK = 45;
  public static final int RECORD_ACCESS = 46;
  public static final int FREE_DETACHED_SUBTREE = 47;
  public static final int UPDATE_RETAINED_BLOCK = 48;
  public static final int REMOVE_RETAINED_BLOCK = 49;

  // Local: only EditCompactor writes these, and they are never journaled.
  public static final int SET_EARLY_TIMES = 250;
  public static final int MOVE_STAGED = 251;
  public static final int REMOVE_STAGED = 252;
  public static final int INSERT_STAGED_FILES = 253;
  public static final int RAISE_DIRECTORY_TIME = 254;
  public static final int ADD_BLOCK_EVENTS = 255;

  private Opcode() {}

  public static StoreFormatException createUnknownError(int opcode) {
    return new StoreFormatException(
        "Unknown primitive, possibly from a newer release: opcode=" + opcode);
  }
}
