package io.qjfs.store;

import static io.qjfs.store.IdRangeBases.BLOCK_ID_FIELD;
import static io.qjfs.store.IdRangeBases.TIME_FIELD;

import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/**
 * Encodes the value of a directory entry, in leaves and in checkpoints. A file's fields are deltas
 * from a base: in a leaf the base is in the header or in {@link IdRangeBases}, and in a checkpoint
 * it is the previous file. Not thread-safe.
 */
final class ValueCodec {
  // Flags in the first byte, above the entry type.
  private static final int HAS_ATTRIBUTES = 0x04;
  private static final int HAS_ACCESS_TIME = 0x08;
  private static final int HAS_EXTENSION = 0x10;
  private static final int HAS_IRREGULAR_BLOCKS = 0x20;

  // In leaves only: the delta is from the base of the inode ID's range.
  private static final int HAS_RANGE_TIME = 0x40;
  private static final int HAS_RANGE_BLOCK_ID = 0x80;

  /** The largest delta that takes three bytes. A smaller one is not worth a reader's cache miss. */
  private static final long MAX_SHORT_DELTA = (1 << 20) - 1;

  private static final int VARINT_BITS_PER_BYTE = 7;

  long baseInodeId;
  long baseTime;
  long baseBlockId;
  int baseAttributesIndex;

  private final @Nullable IdRangeBases rangeBases;

  /** Creates a codec for checkpoints. */
  ValueCodec() {
    rangeBases = null;
  }

  /** Creates a codec for leaves. */
  ValueCodec(IdRangeBases rangeBases) {
    this.rangeBases = rangeBases;
  }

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
    long time = chooseBase(file.id, TIME_FIELD, file.modificationTime, baseTime);
    long blockId =
        file.getBlockCount() == 0
            ? baseBlockId
            : chooseBase(file.id, BLOCK_ID_FIELD, file.getBlockId(0), baseBlockId);
    output.writeByte(
        EntryType.FILE
            | (time == baseTime ? 0 : HAS_RANGE_TIME)
            | (blockId == baseBlockId ? 0 : HAS_RANGE_BLOCK_ID)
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
    output.writeSignedVarint(file.modificationTime - time);
    if (hasAccessTime) {
      output.writeSignedVarint(file.accessTime - file.modificationTime);
    }
    if (file.hasExtension()) {
      output.writeByteString(file.extension);
    }
    file.blocks.writeTo(output, isRegular, blockId);
  }

  /** Returns the range's base if it shortens the delta of {@code value}, else {@code base}. */
  private long chooseBase(long inodeId, int field, long value, long base) {
    long distance = Math.abs(value - base);
    if (rangeBases == null || distance <= MAX_SHORT_DELTA) {
      return base;
    }
    long rangeBase = rangeBases.getOrInitializeField(inodeId, field, value);
    return Math.abs(value - rangeBase) < distance >>> VARINT_BITS_PER_BYTE ? rangeBase : base;
  }

  private long getBase(long inodeId, int field, int rangeFlag, long base) {
    return rangeFlag == 0 || rangeBases == null ? base : rangeBases.getField(inodeId, field);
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
    file.modificationTime =
        getBase(file.id, TIME_FIELD, flags & HAS_RANGE_TIME, baseTime) + input.readSignedVarint();
    file.accessTime =
        file.modificationTime + ((flags & HAS_ACCESS_TIME) == 0 ? 0 : input.readSignedVarint());
    file.extension = (flags & HAS_EXTENSION) == 0 ? Bytes.EMPTY : input.readByteString();
    file.blocks.readFrom(
        input,
        (flags & HAS_IRREGULAR_BLOCKS) == 0,
        getBase(file.id, BLOCK_ID_FIELD, flags & HAS_RANGE_BLOCK_ID, baseBlockId),
        file.attributes.getBlockSize());
  }
}
