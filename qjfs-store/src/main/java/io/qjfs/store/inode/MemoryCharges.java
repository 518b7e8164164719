package io.qjfs.store.inode;

import org.jspecify.annotations.Nullable;

/**
 * The bytes that a record is charged with. They depend on its logical fields only, so a removal
 * refunds exactly what the insertion charged, whatever the memory layout.
 */
public final class MemoryCharges {
  /** The slot of an entry in its leaf, its ID and its times. */
  public static final int ENTRY_BYTES = 16;

  static final int BLOCK_ID_BYTES = 3;

  /** The block array of an {@link OpenFile} grows by doubling; see {@link #addRetention}. */
  public static final int OPEN_BLOCK_BYTES = addRetention(2 * BlockList.FIELD_COUNT * Long.BYTES);

  /** The 64-byte row, the entry in the parent and the header of the first leaf. */
  private static final int DIRECTORY_BYTES = 128;

  /** Attributes up to this size are assumed to be in the dictionary. */
  private static final int SHARED_ATTRIBUTES_BYTES = 64;

  /** The objects of an {@link OpenFile} and of its lease timer, and their hash table slots. */
  private static final int OPEN_FILE_BYTES = 640;

  // The active's state of a block recovery. It is reserved, because lease expiry is never refused.
  private static final int RECOVERY_BYTES = 352;
  private static final int RECOVERY_TARGET_BYTES = 184;

  // Minimums, so that the usual change of the holder or the pipeline adds nothing.
  private static final int MIN_LEASE_BYTES = 256;
  private static final int MIN_TARGET_COUNT = 4;

  // The two records of a file's image, and a block in both.
  private static final int IMAGE_BYTES = 112;
  private static final int IMAGE_BLOCK_BYTES = 12;

  private MemoryCharges() {}

  public static long computeDirectoryBytes(InodeAttributes attributes, byte[] extension) {
    return DIRECTORY_BYTES + computeInlineBytes(attributes, extension);
  }

  /** Returns the off-heap bytes of a closed file, without the block index. */
  public static long computeClosedFileBytes(Inode file) {
    return ENTRY_BYTES
        + file.name.length
        + computeInlineBytes(file.attributes, file.extension)
        + (long) BLOCK_ID_BYTES * file.getBlockCount();
  }

  /** Returns the off-heap bytes with which a snapshot keeps an earlier state of an inode. */
  public static long computeImageBytes(int nameLength, byte[] extension, int blockCount) {
    return (long) IMAGE_BLOCK_BYTES * blockCount + IMAGE_BYTES + nameLength + extension.length;
  }

  /** Returns the heap bytes of an open file, which exceed what it needs once it is closed. */
  public static long computeOpenFileBytes(OpenFile file) {
    return file.header.chargedBytes()
        + (long) OPEN_BLOCK_BYTES * file.blockCount
        + computeTargetBytes(file.construction);
  }

  public static long computeHeaderBytes(
      int nameLength,
      InodeAttributes attributes,
      byte[] extension,
      byte[] holder,
      byte[] clientMachine) {
    return OPEN_FILE_BYTES
        + RECOVERY_BYTES
        + MIN_TARGET_COUNT * RECOVERY_TARGET_BYTES
        + nameLength
        + computeHeapBytes(attributes)
        + addRetention(extension.length)
        + computeLeaseBytes(holder, clientMachine);
  }

  /** For a large field of an open file: the heap's share is twice the charge, for three copies. */
  public static int addRetention(int sizeBytes) {
    return sizeBytes + sizeBytes / 2;
  }

  /** The names exist as strings, as bytes and within the encoding. */
  public static long computeHeapBytes(InodeAttributes attributes) {
    return 3L * attributes.encodedLength;
  }

  /** The lease timer and the scan for expired leases each copy the holder. */
  public static long computeLeaseBytes(byte[] holder, byte[] clientMachine) {
    return Math.max(MIN_LEASE_BYTES, 3L * holder.length + clientMachine.length);
  }

  public static long computeTargetBytes(@Nullable BlockConstruction construction) {
    int targetCount = construction == null ? 0 : construction.targetKeys().length;
    return (long) (Long.BYTES + RECOVERY_TARGET_BYTES)
        * Math.max(0, targetCount - MIN_TARGET_COUNT);
  }

  private static long computeInlineBytes(InodeAttributes attributes, byte[] extension) {
    return Math.max(0L, attributes.encodedLength - SHARED_ATTRIBUTES_BYTES) + extension.length;
  }
}
