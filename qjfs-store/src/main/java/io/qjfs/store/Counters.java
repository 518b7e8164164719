package io.qjfs.store;

/** The scalar state of one version. Only the latest version's instance is ever modified. */
final class Counters {
  /** Sum of the hashes of all records. */
  long recordDigest;

  long lastInodeId;
  long lastBlockId;
  long lastGenerationStamp = NamespaceView.INITIAL_GENERATION_STAMP;
  long blockCount;

  /** Sum of the charges of all files that have ceased to be open. Local to this store. */
  long releasedOpenFileBytes;

  int openFileCount;
  int extendedDirectoryCount;
  int detachedDirectoryCount;

  Counters copyFrom(Counters other) {
    recordDigest = other.recordDigest;
    lastInodeId = other.lastInodeId;
    lastBlockId = other.lastBlockId;
    lastGenerationStamp = other.lastGenerationStamp;
    blockCount = other.blockCount;
    releasedOpenFileBytes = other.releasedOpenFileBytes;
    openFileCount = other.openFileCount;
    extendedDirectoryCount = other.extendedDirectoryCount;
    detachedDirectoryCount = other.detachedDirectoryCount;
    return this;
  }

  void raiseLastValues(long inodeId, long blockId, long generationStamp) {
    lastInodeId = Math.max(lastInodeId, inodeId);
    lastBlockId = Math.max(lastBlockId, blockId);
    lastGenerationStamp = Math.max(lastGenerationStamp, generationStamp);
  }

  /** Raises the counters to those of the file's last block. */
  void raiseLastValues(OpenFile file) {
    long recoveryId = file.construction == null ? 0 : file.construction.recoveryId();
    raiseLastValues(0, file.blockId, Math.max(file.generationStamp, recoveryId));
  }

  long computeDigest() {
    return recordDigest + Digests.hashCounters(lastInodeId, lastBlockId, lastGenerationStamp);
  }
}
