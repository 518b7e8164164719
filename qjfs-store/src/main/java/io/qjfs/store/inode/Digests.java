package io.qjfs.store.inode;

import static io.qjfs.store.encoding.Hashing.mixBytes;
import static io.qjfs.store.encoding.Hashing.mixLong;

import org.jspecify.annotations.Nullable;

/**
 * Hashes of the logical records. The namespace digest is their sum modulo 2^64, so it depends on
 * neither the order of edits nor the memory layout. These functions are part of the edit and
 * checkpoint formats.
 */
public final class Digests {
  private static final long DIRECTORY_SEED = mixLong(0, 1);
  private static final long DIRECTORY_TIME_SEED = mixLong(0, 2);
  private static final long ENTRY_SEED = mixLong(0, 3);
  private static final long COUNTERS_SEED = mixLong(0, 4);
  private static final long FILE_SEED = mixLong(0, 5);
  private static final long RECORD_SEED = mixLong(0, 6);

  private Digests() {}

  /** Hashes a directory's own fields. Its name and parent belong to the parent's entry. */
  public static long hashDirectory(Inode directory) {
    return mixCommonFields(mixLong(DIRECTORY_SEED, directory.directory), directory)
        + hashDirectoryTime(directory.directory, directory.modificationTime);
  }

  /** A separate term, because every create and delete changes the time and nothing else. */
  public static long hashDirectoryTime(int directory, long modificationTime) {
    return finishHash(mixLong(mixLong(DIRECTORY_TIME_SEED, directory), modificationTime));
  }

  public static long hashEntry(Inode entry) {
    long valueHash =
        switch (entry.type) {
          case EntryType.FILE -> mixLong(hashFileFields(entry), entry.blocks.computeHash());
          case EntryType.DIRECTORY -> entry.directory;
          case EntryType.OPEN_FILE -> entry.id;
          default -> mixBytes(RECORD_SEED, entry.extension);
        };
    long hash = mixLong(ENTRY_SEED, ((long) entry.parent << 8) | entry.type);
    return finishHash(mixLong(mixBytes(hash, entry.name.bytes, 0, entry.name.length), valueHash));
  }

  /** Hashes the fields of an open file that adding a block leaves unchanged. */
  public static long hashOpenFileHeader(Inode file) {
    long hash = mixLong(hashFileFields(file), file.parent);
    hash = mixBytes(hash, file.name.bytes, 0, file.name.length);
    return mixBytes(mixBytes(hash, file.holder), file.clientMachine);
  }

  public static long hashOpenFile(
      long headerHash, long blocksHash, @Nullable BlockConstruction construction) {
    long hash = mixLong(headerHash, blocksHash);
    if (construction != null) {
      hash = mixLong(mixLong(hash, construction.state().ordinal()), construction.recoveryId());
      if (construction.excessBytes() != 0) {
        hash = mixLong(hash, construction.excessBytes());
      }
      for (long targetKey : construction.targetKeys()) {
        hash = mixLong(hash, targetKey);
      }
    }
    return finishHash(hash);
  }

  static long hashCounters(long lastInodeId, long lastBlockId, long lastGenerationStamp) {
    return finishHash(
        mixLong(mixLong(mixLong(COUNTERS_SEED, lastInodeId), lastBlockId), lastGenerationStamp));
  }

  static long mixBlock(long hash, long blockId, long generationStamp, long length) {
    return mixLong(hash, mixLong(mixLong(mixLong(0, blockId), generationStamp), length));
  }

  private static long hashFileFields(Inode file) {
    return mixCommonFields(mixLong(FILE_SEED, file.modificationTime), file);
  }

  private static long mixCommonFields(long seed, Inode inode) {
    long hash = mixLong(mixLong(seed, inode.id), inode.attributes.hash);
    return mixBytes(mixLong(hash, inode.accessTime), inode.extension);
  }

  /** One more round, so that differences in the last field of two records cannot cancel out. */
  private static long finishHash(long hash) {
    return mixLong(hash, 0);
  }
}
