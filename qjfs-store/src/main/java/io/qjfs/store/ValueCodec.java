package io.qjfs.store;

import java.util.function.IntFunction;

/**
 * Encodes the value of a directory entry, in leaves and in checkpoints. A file's fields are deltas
 * from a base: in a leaf the base is in the header, and in a checkpoint it is the previous file.
 * Not thread-safe.
 */
final class ValueCodec {
  // Flags in the first byte, above the entry type. The high bit is always clear.
  private static final int HAS_ATTRIBUTES = 0x04;
  private static final int HAS_ACCESS_TIME = 0x08;
  private static final int HAS_EXTENSION = 0x10;
  private static final int HAS_IRREGULAR_BLOCKS = 0x20;

  long baseInodeId;
  long baseTime;
  long baseBlockId;
  int baseAttributesIndex;

  void clearBase() {
    baseInodeId = 0;
    baseTime = 0;
    baseBlockId = 0;
    baseAttributesIndex = 0;
  }

  /** Makes {@code file} the base of the next one. */
  void advanceBase(Inode file, int attributesIndex) {
    baseInodeId = file.id;
    baseTime = file.modificationTime;
    baseAttributesIndex = attributesIndex;
    if (file.getBlockCount() > 0) {
      baseBlockId = file.getBlockId(0);
    }
  }

  /** Writes a value. With {@code attributesIndex} 0, a file's attributes are written inline. */
  void writeValue(Inode entry, int attributesIndex, ByteWriter output) {
    if (entry.type == EntryType.FILE) {
      writeFile(entry, attributesIndex, output);
      return;
    }
    output.writeByte(entry.type);
    switch (entry.type) {
      case EntryType.DIRECTORY -> output.writeVarint(entry.directory);
      case EntryType.OPEN_FILE -> output.writeVarint(entry.id);
      default -> output.writeByteString(entry.extension);
    }
  }

  void writeFile(Inode file, int attributesIndex, ByteWriter output) {
    boolean hasAttributes = attributesIndex == 0 || attributesIndex != baseAttributesIndex;
    boolean hasAccessTime = file.accessTime != file.modificationTime;
    boolean isRegular = file.blocks.isRegular(file.attributes.getBlockSize());
    output.writeByte(
        EntryType.FILE
            | (hasAttributes ? HAS_ATTRIBUTES : 0)
            | (hasAccessTime ? HAS_ACCESS_TIME : 0)
            | (file.hasExtension() ? HAS_EXTENSION : 0)
            | (isRegular ? 0 : HAS_IRREGULAR_BLOCKS));
    if (hasAttributes) {
      output.writeVarint(attributesIndex);
      if (attributesIndex == 0) {
        output.writeByteString(file.attributes.encoding);
      }
    }
    output.writeSignedVarint(file.id - baseInodeId);
    output.writeSignedVarint(file.modificationTime - baseTime);
    if (hasAccessTime) {
      output.writeSignedVarint(file.accessTime - file.modificationTime);
    }
    if (file.hasExtension()) {
      output.writeByteString(file.extension);
    }
    file.blocks.writeTo(output, isRegular, baseBlockId);
  }

  /** Returns the directory number of a value that starts with {@code word}, if it has one. */
  static int decodeSubdirectory(long word) {
    return (word & EntryType.MASK) == EntryType.DIRECTORY
        ? (int) Bytes.decodeVarint(word >>> Byte.SIZE)
        : NamespaceView.NO_DIRECTORY;
  }

  /** Reads the rest of a value whose first byte is {@code flags}. */
  void readValue(
      int flags, ByteReader input, IntFunction<InodeAttributes> dictionary, Inode entry) {
    entry.type = flags & EntryType.MASK;
    if (entry.type == EntryType.FILE) {
      readFile(flags, input, dictionary, entry);
      return;
    }
    entry.blocks.clear();
    switch (entry.type) {
      case EntryType.DIRECTORY ->
          entry.directory = input.readBoundedInt("directory", Integer.MAX_VALUE);
      case EntryType.OPEN_FILE -> entry.id = input.readVarint();
      default -> entry.extension = input.readByteString();
    }
  }

  private void readFile(
      int flags, ByteReader input, IntFunction<InodeAttributes> dictionary, Inode file) {
    file.attributesIndex =
        (flags & HAS_ATTRIBUTES) == 0
            ? baseAttributesIndex
            : input.readBoundedInt("attributesIndex", Integer.MAX_VALUE);
    if (file.attributesIndex == 0) {
      int length = input.readLength();
      file.attributes =
          InodeAttributes.decodeAttributes(input.getArray(), input.skipBytes(length), length);
    } else {
      file.attributes = dictionary.apply(file.attributesIndex);
    }
    file.id = baseInodeId + input.readSignedVarint();
    file.modificationTime = baseTime + input.readSignedVarint();
    file.accessTime =
        file.modificationTime + ((flags & HAS_ACCESS_TIME) == 0 ? 0 : input.readSignedVarint());
    file.extension = (flags & HAS_EXTENSION) == 0 ? Bytes.EMPTY : input.readByteString();
    file.blocks.readFrom(
        input, (flags & HAS_IRREGULAR_BLOCKS) == 0, baseBlockId, file.attributes.getBlockSize());
  }
}
