package io.qjfs.store.snapshot;

/**
 * Constants of a store's memory image, which one server sends to another. Unlike a checkpoint, it
 * depends on the memory layout: tree nodes keep their bytes and their references.
 */
final class ImageFormat {
  /**
   * The first byte of every chunk. Increment it with each change of these chunks, or of the layout
   * of a node or a row; ImageLayoutTest fails until then.
   */
  static final int VERSION = 8;

  /** Repeated: first reference (4 bytes), size in bytes (4), the bytes of adjacent nodes. */
  static final int NODES_CHUNK = 3;

  /** Repeated: directory number, the fields of its row from {@code DirectoryRow.LINKS} on. */
  static final int ROWS_CHUNK = 4;

  /** A sequence number, and that part of the bytes of {@link ImageState}. */
  static final int STATE_CHUNK = 5;

  /** The number of other chunks. */
  static final int END_CHUNK = 6;

  /** Repeated: an open file, as {@link OpenFileChunks} encodes it. */
  static final int OPEN_FILES_CHUNK = 7;

  /** In a restart point, instead of the nodes and rows: their limits, version and checksum. */
  static final int LIMITS_CHUNK = 8;

  /** Each chunk costs one request. */
  static final int DEFAULT_CHUNK_BYTES = 2 << 20;

  private ImageFormat() {}
}
