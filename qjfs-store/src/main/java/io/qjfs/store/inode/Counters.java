package io.qjfs.store.inode;

import io.qjfs.store.encoding.ByteReader;
import io.qjfs.store.encoding.ByteWriter;

/** The scalar state of one version. Only the latest version's instance is ever modified. */
public final class Counters {
  /** Sum of the hashes of all records. */
  public long recordDigest;

  public long lastInodeId;
  public long lastBlockId;
  public long lastGenerationStamp = NamespaceView.INITIAL_GENERATION_STAMP;
  public long blockCount;

  /** Sum of the charges of all files that have ceased to be open. Local to this store. */
  public long releasedOpenFileBytes;

  public int openFileCount;
  public int extendedDirectoryCount;
  public int detachedDirectoryCount;

  /** Whether any directory has ever been snapshottable. Derived from the records. */
  public boolean hasUsedSnapshots;

  /** Whether a snapshot exists, or anything that a deleted one has kept. Derived likewise. */
  public boolean hasSnapshotHistory;

  public Counters copyFrom(Counters other) {
    recordDigest = other.recordDigest;
    lastInodeId = other.lastInodeId;
    lastBlockId = other.lastBlockId;
    lastGenerationStamp = other.lastGenerationStamp;
    blockCount = other.blockCount;
    releasedOpenFileBytes = other.releasedOpenFileBytes;
    openFileCount = other.openFileCount;
    extendedDirectoryCount = other.extendedDirectoryCount;
    detachedDirectoryCount = other.detachedDirectoryCount;
    hasUsedSnapshots = other.hasUsedSnapshots;
    hasSnapshotHistory = other.hasSnapshotHistory;
    return this;
  }

  public void raiseLastValues(long inodeId, long blockId, long generationStamp) {
    lastInodeId = Math.max(lastInodeId, inodeId);
    lastBlockId = Math.max(lastBlockId, blockId);
    lastGenerationStamp = Math.max(lastGenerationStamp, generationStamp);
  }

  /** Raises the counters to those of the file's last block. */
  public void raiseLastValues(OpenFile file) {
    long recoveryId = file.construction == null ? 0 : file.construction.recoveryId();
    raiseLastValues(0, file.blockId, Math.max(file.generationStamp, recoveryId));
  }

  public long computeDigest() {
    return recordDigest + Digests.hashCounters(lastInodeId, lastBlockId, lastGenerationStamp);
  }

  public void writeTo(ByteWriter output) {
    for (long value :
        new long[] {
          recordDigest,
          lastInodeId,
          lastBlockId,
          lastGenerationStamp,
          blockCount,
          openFileCount,
          extendedDirectoryCount,
          detachedDirectoryCount
        }) {
      output.writeVarint(value);
    }
  }

  public void readFrom(ByteReader input) {
    recordDigest = input.readVarint();
    raiseLastValues(input.readVarint(), input.readVarint(), input.readVarint());
    blockCount = input.readVarint();
    openFileCount = input.readBoundedInt("openFileCount", Integer.MAX_VALUE);
    extendedDirectoryCount = input.readBoundedInt("extendedDirectoryCount", Integer.MAX_VALUE);
    detachedDirectoryCount = input.readBoundedInt("detachedDirectoryCount", Integer.MAX_VALUE);
  }
}
