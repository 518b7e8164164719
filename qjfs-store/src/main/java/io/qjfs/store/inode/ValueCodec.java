package io.qjfs.store.inode;

import static io.qjfs.store.encoding.IdRangeBases.BLOCK_ID_FIELD;
import static io.qjfs.store.encoding.IdRangeBases.TIME_FIELD;

import io.qjfs.store.encoding.BitReader;
import io.qjfs.store.encoding.BitWriter;
import io.qjfs.store.encoding.ByteReader;
import io.qjfs.store.encoding.ByteWriter;
import io.qjfs.store.encoding.Bytes;
import io.qjfs.store.encoding.Dictionary;
import io.qjfs.store.encoding.IdRangeBases;
import io.qjfs.store.encoding.NumberReader;
import io.qjfs.store.encoding.NumberWriter;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/**
 * Encodes the value of a directory entry, in leaves and in checkpoints. A file's fields are deltas
 * from a base: in a leaf the base is in the header or in {@link IdRangeBases}, and in a checkpoint
 * it is the previous file. In a leaf, the extension precedes the numbers, which are not aligned to
 * bytes. Not thread-safe.
 */
public final class ValueCodec {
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

  /** The values that the indexes of a leaf or a chunk refer to. */
  public record Dictionaries(
      IntFunction<InodeAttributes> attributes, IntFunction<byte[]> extensions) {}

  public long baseInodeId;
  public long baseTime;
  public long baseBlockId;
  public int baseAttributesIndex;

  private final @Nullable IdRangeBases rangeBases;
  private final boolean hasStampCodes;
  private final BitWriter bitWriter = new BitWriter();
  private final BitReader bitReader = new BitReader();

  /** Creates a codec for a sequence of values outside a leaf. */
  public ValueCodec() {
    this(true);
  }

  /** The same for a checkpoint. Its versions 1 and 2 have no stamp codes. */
  public ValueCodec(boolean hasStampCodes) {
    this.hasStampCodes = hasStampCodes;
    rangeBases = null;
  }

  /** Creates a codec for leaves. */
  public ValueCodec(IdRangeBases rangeBases) {
    this.rangeBases = rangeBases;
    hasStampCodes = true;
  }

  public void clearBase() {
    baseInodeId = 0;
    baseTime = 0;
    baseBlockId = 0;
    baseAttributesIndex = 0;
  }

  /** Makes {@code file} the base of the next one. */
  public void advanceBase(Inode file, int attributesIndex) {
    baseInodeId = file.id;
    baseTime = file.modificationTime;
    baseAttributesIndex = attributesIndex;
    if (file.getBlockCount() > 0) {
      baseBlockId = file.getBlockId(0);
    }
  }

  /** Writes a value with an inline extension. */
  public void writeValue(Inode entry, int attributesIndex, ByteWriter output) {
    writeValue(entry, attributesIndex, Dictionary.ABSENT, output);
  }

  /** Writes a value. A file's attributes or extension is written inline if its index is 0. */
  public void writeValue(Inode entry, int attributesIndex, int extensionIndex, ByteWriter output) {
    if (entry.type == EntryType.FILE) {
      writeFile(entry, attributesIndex, extensionIndex, output);
      return;
    }
    output.writeByte(entry.type);
    switch (entry.type) {
      case EntryType.DIRECTORY -> output.writeVarint(entry.directory);
      case EntryType.OPEN_FILE -> output.writeVarint(entry.id);
      default -> output.writeByteString(entry.extension);
    }
  }

  public void writeFile(Inode file, int attributesIndex, int extensionIndex, ByteWriter output) {
    boolean hasAttributes = attributesIndex == 0 || attributesIndex != baseAttributesIndex;
    boolean hasAccessTime = file.accessTime != file.modificationTime;
    BlockListCodec.Form form =
        BlockListCodec.chooseForm(file.blocks, file.attributes.getBlockCapacity());
    if (form == BlockListCodec.Form.STAMPED && !hasStampCodes) {
      form = BlockListCodec.Form.EXPLICIT;
    }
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
            | (form == BlockListCodec.Form.REGULAR ? 0 : HAS_IRREGULAR_BLOCKS));
    if (hasAttributes) {
      output.writeVarint(attributesIndex);
      if (attributesIndex == 0) {
        output.writeByteString(file.attributes.encoding);
      }
    }
    if (rangeBases == null) {
      writeIdAndTimes(file, time, output);
      writeExtension(file, extensionIndex, output);
      BlockListCodec.writeBlocks(file.blocks, form, blockId, null, output);
    } else {
      writeExtension(file, extensionIndex, output);
      writeIdAndTimes(file, time, bitWriter.beginNumbers(output));
      BlockListCodec.writeBlocks(file.blocks, form, blockId, rangeBases, bitWriter);
      bitWriter.finishNumbers();
    }
  }

  private void writeIdAndTimes(Inode file, long time, NumberWriter output) {
    output.writeSignedVarint(file.id - baseInodeId);
    output.writeSignedVarint(file.modificationTime - time);
    if (file.accessTime != file.modificationTime) {
      output.writeSignedVarint(file.accessTime - file.modificationTime);
    }
  }

  /** A zero precedes the rarer form: the bytes in a leaf, and the index elsewhere. */
  private void writeExtension(Inode file, int extensionIndex, ByteWriter output) {
    if (!file.hasExtension()) {
      return;
    }
    boolean isShared = extensionIndex != Dictionary.ABSENT;
    if (isShared == (rangeBases == null)) {
      output.writeByte(0);
    }
    if (isShared) {
      output.writeVarint(extensionIndex);
    } else {
      output.writeByteString(file.extension);
    }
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

  /** Writes the fields that an open file has after its file value. */
  public static void writeLease(Inode file, ByteWriter output) {
    output.writeByteString(file.holder);
    output.writeByteString(file.clientMachine);
    BlockConstruction.writeOptional(file.construction, output);
  }

  public static void readLease(ByteReader input, Inode file) {
    file.type = EntryType.OPEN_FILE;
    file.holder = input.readByteString();
    file.clientMachine = input.readByteString();
    file.construction = BlockConstruction.readOptional(input);
  }

  /** Returns the directory number of a value that starts with {@code word}, if it has one. */
  public static int decodeSubdirectory(long word) {
    return (word & EntryType.MASK) == EntryType.DIRECTORY
        ? (int) Bytes.decodeVarint(word >>> Byte.SIZE)
        : NamespaceView.NO_DIRECTORY;
  }

  /** Reads the rest of a value whose first byte is {@code flags}. */
  public void readValue(int flags, ByteReader input, Dictionaries dictionaries, Inode entry) {
    entry.type = flags & EntryType.MASK;
    if (entry.type == EntryType.FILE) {
      readFile(flags, input, dictionaries, entry);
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

  private void readFile(int flags, ByteReader input, Dictionaries dictionaries, Inode file) {
    file.attributesIndex =
        (flags & HAS_ATTRIBUTES) == 0
            ? baseAttributesIndex
            : input.readBoundedInt("attributesIndex", Integer.MAX_VALUE);
    if (file.attributesIndex == 0) {
      int length = input.readLength();
      file.attributes =
          InodeAttributes.decodeAttributes(input.getArray(), input.skipBytes(length), length);
    } else {
      file.attributes = dictionaries.attributes().apply(file.attributesIndex);
    }
    NumberReader numbers = input;
    if (rangeBases == null) {
      readIdAndTimes(flags, input, file);
      file.extension = readExtension(flags, input, dictionaries);
    } else {
      file.extension = readExtension(flags, input, dictionaries);
      numbers = bitReader.wrapRemainder(input);
      readIdAndTimes(flags, bitReader, file);
    }
    boolean isRegular = (flags & HAS_IRREGULAR_BLOCKS) == 0;
    long blockId = getBase(file.id, BLOCK_ID_FIELD, flags & HAS_RANGE_BLOCK_ID, baseBlockId);
    long blockSize = file.attributes.getBlockCapacity();
    if (rangeBases == null
        || !isRegular
        || !file.blockCodec.tryReadShortList(bitReader, blockId, blockSize)) {
      file.blockCodec.readBlocks(numbers, isRegular, hasStampCodes, blockId, blockSize, rangeBases);
    }
  }

  private void readIdAndTimes(int flags, NumberReader input, Inode file) {
    file.id = baseInodeId + input.readSignedVarint();
    file.modificationTime =
        getBase(file.id, TIME_FIELD, flags & HAS_RANGE_TIME, baseTime) + input.readSignedVarint();
    file.accessTime =
        file.modificationTime + ((flags & HAS_ACCESS_TIME) == 0 ? 0 : input.readSignedVarint());
  }

  private byte[] readExtension(int flags, ByteReader input, Dictionaries dictionaries) {
    if ((flags & HAS_EXTENSION) == 0) {
      return Bytes.EMPTY;
    }
    return input.skipZero() == (rangeBases == null)
        ? dictionaries.extensions().apply(input.readBoundedInt("extensionIndex", Integer.MAX_VALUE))
        : input.readByteString();
  }
}
