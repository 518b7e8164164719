package io.qjfs.store.chunk;

import io.qjfs.common.FeatureLevel;
import io.qjfs.store.encoding.ByteReader;
import io.qjfs.store.encoding.ByteWriter;
import io.qjfs.store.encoding.StoreFormatException;
import io.qjfs.store.inode.ValueCodec;

/** Constants of the checkpoint chunk format, which docs/internals/storage-format.md describes. */
public final class ChunkFormat {
  /** The highest value of the first byte of a chunk. */
  static final int VERSION = 3;

  /** The first version with name templates. */
  static final int TEMPLATES_VERSION = 2;

  /**
   * The first version with stamp codes, upper-case markers and shared extensions. It defines
   * exactly the templates and extensions that its writer shares.
   */
  static final int DICTIONARIES_VERSION = 3;

  public static final int HEADER_CHUNK = 1;
  public static final int RECORDS_CHUNK = 2;

  // Record tags. A first byte below these starts the value of a directory entry.
  static final int BEGIN_DIRECTORY = 0x80;
  static final int CONTINUE_DIRECTORY = 0x81;
  static final int DEFINE_ATTRIBUTES = 0x82;
  static final int OPEN_FILE = 0x83;
  static final int DEFINE_TEMPLATE = 0x84;
  static final int DEFINE_EXTENSION = 0x85;

  private ChunkFormat() {}

  /** Returns the highest version that every server of a cluster at {@code level} can read. */
  static int selectVersion(FeatureLevel level) {
    return level.includes(FeatureLevel.NODE_ADMINISTRATION) ? VERSION : TEMPLATES_VERSION;
  }

  static ValueCodec newCodec(int version) {
    return new ValueCodec(version >= DICTIONARIES_VERSION);
  }

  /** Reads the first byte of a chunk, and throws if that version is not supported. */
  static int readVersion(ByteReader input) {
    int version = input.readByte();
    if (version < 1 || version > VERSION) {
      throw new StoreFormatException(
          "Unsupported chunk format, possibly from a newer release: version=%d, supportedVersion=%d"
              .formatted(version, VERSION));
    }
    return version;
  }

  /** Contents of the header chunk. */
  public record Header(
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
