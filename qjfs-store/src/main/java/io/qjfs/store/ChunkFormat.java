package io.qjfs.store;

/** Constants of the checkpoint chunk format, which docs/storage-format.md describes. */
final class ChunkFormat {
  /** The first byte of every chunk. */
  static final int VERSION = 2;

  /** The earlier version, which is still read. */
  static final int VERSION_WITHOUT_TEMPLATES = 1;

  static final int HEADER_CHUNK = 1;
  static final int RECORDS_CHUNK = 2;

  // Record tags. A first byte below these starts the value of a directory entry.
  static final int BEGIN_DIRECTORY = 0x80;
  static final int CONTINUE_DIRECTORY = 0x81;
  static final int DEFINE_ATTRIBUTES = 0x82;
  static final int OPEN_FILE = 0x83;
  static final int DEFINE_TEMPLATE = 0x84;

  private ChunkFormat() {}

  /** Reads the first byte of a chunk, and throws if that version is not supported. */
  static int readVersion(ByteReader input) {
    int version = input.readByte();
    if (version != VERSION && version != VERSION_WITHOUT_TEMPLATES) {
      throw new StoreFormatException(
          "Unsupported chunk format: version=%d, supportedVersion=%d".formatted(version, VERSION));
    }
    return version;
  }

  /** Contents of the header chunk. */
  record Header(
      long lastInodeId,
      long lastBlockId,
      long lastGenerationStamp,
      long detachedDirectoryCount,
      long digest) {
    static Header readFrom(ByteReader input) {
      return new Header(
          input.readVarint(),
          input.readVarint(),
          input.readVarint(),
          input.readVarint(),
          input.readLong());
    }

    void writeTo(ByteWriter output) {
      output.writeVarint(lastInodeId);
      output.writeVarint(lastBlockId);
      output.writeVarint(lastGenerationStamp);
      output.writeVarint(detachedDirectoryCount);
      output.writeLong(digest);
    }
  }
}
