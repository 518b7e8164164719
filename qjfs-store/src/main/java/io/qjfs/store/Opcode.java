package io.qjfs.store;

/** The first byte of each edit primitive. Values are never reused; see docs/storage-format.md. */
final class Opcode {
  // The operands of these start with a directory number and a name.
  static final int ADD_DIRECTORY = 1;
  static final int ADD_FILE = 2;
  static final int SET_ATTRIBUTES = 3;
  static final int SET_TIMES = 4;
  static final int SET_EXTENSION = 5;
  static final int OPEN_FILE = 6;
  static final int CONCAT = 7;
  static final int MOVE = 8;
  static final int REMOVE = 9;

  // The operands of these start with the inode ID of an open file.
  static final int APPEND_BLOCK = 16;
  static final int UPDATE_LAST_BLOCK = 17;
  static final int TRUNCATE_BLOCKS = 18;
  static final int CLOSE_FILE = 19;

  static final int FREE_DETACHED = 32;
  static final int PUT_RECORD = 33;
  static final int REMOVE_RECORD = 34;
  static final int RAISE_COUNTERS = 35;

  // Local: only EditCompactor writes these, and they are never journaled.
  static final int MOVE_STAGED = 251;
  static final int REMOVE_STAGED = 252;
  static final int INSERT_STAGED_FILES = 253;
  static final int RAISE_DIRECTORY_TIME = 254;
  static final int ADD_BLOCK_EVENTS = 255;

  private Opcode() {}

  static StoreFormatException createUnknownError(int opcode) {
    return new StoreFormatException(
        "Unknown primitive, possibly from a newer release: opcode=" + opcode);
  }
}
