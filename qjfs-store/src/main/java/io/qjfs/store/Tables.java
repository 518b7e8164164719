package io.qjfs.store;

/** The data structures that the sequencer, readers, snapshots and the loader share. */
final class Tables implements AutoCloseable {
  static final int ATTRIBUTES_INDEX_BITS = 19;
  static final int MAX_ATTRIBUTES_INDEX = (1 << ATTRIBUTES_INDEX_BITS) - 1;

  /** An entry and its share of the name templates take about 512 bytes: an eighth of the heap. */
  static final int MAX_DICTIONARY_SIZE =
      (int) Math.min(MAX_ATTRIBUTES_INDEX, Runtime.getRuntime().maxMemory() / 4096);

  private static final long MIN_HEADROOM_BYTES = 1L << 30;
  private static final int READ_EXECUTE_PERMISSIONS = 0555;
  private static final int STICKY_BIT = 01000;

  final NodeHeap heap;
  final DirectoryTable directories;
  final DirectoryHeights heights;
  final NameTemplates nameTemplates;
  final Dictionary<InodeAttributes> attributes;
  final IdRangeBases rangeBases = new IdRangeBases();
  final OpenFileTable openFiles = new OpenFileTable();
  final long memoryLimitBytes;

  Tables(long memoryLimitBytes, int maxAttributesCount) {
    this.memoryLimitBytes = memoryLimitBytes;
    // Replay and deletion continue past the limit, so the address space is larger than it.
    long capacityBytes = 2 * memoryLimitBytes + MIN_HEADROOM_BYTES;
    heap = new NodeHeap(capacityBytes);
    directories = new DirectoryTable(capacityBytes);
    heights = new DirectoryHeights(directories);
    nameTemplates = new NameTemplates(Math.ceilDiv(maxAttributesCount, 4));
    attributes =
        new Dictionary<>(
            maxAttributesCount, key -> InodeAttributes.decodeAttributes(key, 0, key.length));
  }

  /** Reads encoded attributes into {@code target}, adding them to the dictionary if possible. */
  void readAttributes(ByteReader input, Inode target) {
    int length = input.readLength();
    int offset = input.skipBytes(length);
    byte[] bytes = input.getArray();
    long hash = Hashing.mixBytes(0, bytes, offset, length);
    target.attributesIndex = attributes.internKey(hash, bytes, offset, length);
    target.attributes =
        target.attributesIndex == Dictionary.ABSENT
            ? InodeAttributes.decodeAttributes(bytes, offset, length)
            : attributes.getValue(target.attributesIndex);
  }

  /** True only if a directory has the mode bits 0555, no sticky bit and no extension. */
  boolean isWorldReadable(long identity) {
    return !DirectoryRow.hasMetadataEntry(identity)
        && (attributes.getValue(DirectoryRow.getAttributesIndex(identity)).getPermission()
                & (READ_EXECUTE_PERMISSIONS | STICKY_BIT))
            == READ_EXECUTE_PERMISSIONS;
  }

  /**
   * Returns whether the parent of {@code directory} lacks a restricted descendant flag that it
   * needs.
   */
  boolean needsParentFlag(int directory) {
    long identity = directories.getField(directory, DirectoryRow.IDENTITY);
    int parent = directories.getParent(directory);
    return (DirectoryRow.hasRestrictedDescendant(identity) || !isWorldReadable(identity))
        && parent != NamespaceView.NO_DIRECTORY
        && !DirectoryRow.hasRestrictedDescendant(
            directories.getField(parent, DirectoryRow.IDENTITY));
  }

  @Override
  public void close() {
    heap.close();
    rangeBases.close();
    heights.close();
    directories.close();
  }
}
