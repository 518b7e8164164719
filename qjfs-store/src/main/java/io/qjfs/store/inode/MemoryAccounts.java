package io.qjfs.store.inode;

import io.qjfs.store.encoding.ByteReader;
import io.qjfs.store.encoding.ByteWriter;
import io.qjfs.store.encoding.LongQueue;
import java.util.List;
import org.agrona.collections.Long2LongCounterMap;

/**
 * Sums of {@link MemoryCharges} by the owner of the inode. This is derived state: it is in neither
 * the digest nor a checkpoint. Not thread-safe.
 */
public final class MemoryAccounts {
  /** Bounds the maps. Owners whose hashes agree in these bits share an account. */
  static final int ACCOUNT_KEY_BITS = 20;

  private final BlockListener blockIndex;
  private final Long2LongCounterMap totalBytesByAccount = new Long2LongCounterMap(0);
  private final Long2LongCounterMap openFileBytesByAccount = new Long2LongCounterMap(0);

  /** The arguments of {@link #applyDelta} for each delta that can still be reverted. */
  private final LongQueue undoLog = new LongQueue();

  private long openFileBytes;
  private long blockIndexBytes;

  // Consecutive changes usually have one owner, and then form one delta.
  private long pendingKey;
  private long pendingTableBytes;
  private long pendingOpenFileBytes;
  private long pendingIndexBytes;

  public MemoryAccounts(BlockListener blockIndex) {
    this.blockIndex = blockIndex;
  }

  /** Returns empty accounts for another thread, which {@link #transferTo} later merges. */
  public MemoryAccounts newWorkerAccounts() {
    return new MemoryAccounts(blockIndex);
  }

  public long computeIndexBytes(long blockCount, int replication) {
    return blockCount * blockIndex.getIndexBytesPerBlock(replication);
  }

  /** Charges a closed file. Directories and open files are charged apart from their entries. */
  public void addEntry(Inode entry) {
    if (entry.isClosedFileEntry()) {
      addDelta(
          entry.attributes.accountKey,
          MemoryCharges.computeClosedFileBytes(entry),
          0,
          computeIndexBytes(entry.getBlockCount(), entry.attributes.getReplication()));
    }
  }

  public void addDirectory(Inode directory, int sign) {
    long sizeBytes = MemoryCharges.computeDirectoryBytes(directory.attributes, directory.extension);
    addDelta(directory.attributes.accountKey, sign * sizeBytes, 0, 0);
  }

  public void addOpenFile(OpenFile file, int sign) {
    addDelta(
        file.header.accountKey(),
        0,
        sign * MemoryCharges.computeOpenFileBytes(file),
        sign * computeIndexBytes(file.blockCount, file.header.replication()));
  }

  public void addDelta(long accountKey, long tableDelta, long openFileDelta, long indexDelta) {
    if (accountKey != pendingKey) {
      flushDelta();
      pendingKey = accountKey;
    }
    pendingTableBytes += tableDelta;
    pendingOpenFileBytes += openFileDelta;
    pendingIndexBytes += indexDelta;
  }

  public long getTotalBytes(int accountKey) {
    flushDelta();
    return totalBytesByAccount.get(accountKey);
  }

  public long getOpenFileBytes(int accountKey) {
    flushDelta();
    return openFileBytesByAccount.get(accountKey);
  }

  public long getOpenFileBytes() {
    return openFileBytes + pendingOpenFileBytes;
  }

  public long getBlockIndexBytes() {
    return blockIndexBytes + pendingIndexBytes;
  }

  /** Returns the position after all changes so far, for {@link #commitBefore}. */
  public long sealChanges() {
    flushDelta();
    return getUndoPosition();
  }

  public long getUndoPosition() {
    return undoLog.getTailPosition();
  }

  public void commitBefore(long position) {
    undoLog.discardBefore(position);
  }

  /** Reverts the uncommitted changes. */
  public void rollBack() {
    transferTo(newWorkerAccounts());
  }

  /** Adds all sums of {@code source}, as committed changes. */
  public void addAccounts(MemoryAccounts source) {
    source.flushDelta();
    source.totalBytesByAccount.forEach(totalBytesByAccount::addAndGet);
    source.openFileBytesByAccount.forEach(openFileBytesByAccount::addAndGet);
    openFileBytes += source.openFileBytes;
    blockIndexBytes += source.blockIndexBytes;
  }

  /** Returns accounts without the uncommitted changes. */
  public MemoryAccounts copyCommitted() {
    MemoryAccounts copy = newWorkerAccounts();
    copy.addAccounts(this);
    for (long position = undoLog.getHeadPosition();
        position < undoLog.getTailPosition();
        position++) {
      copy.undoLog.addLast(undoLog.getElement(position));
    }
    copy.rollBack();
    return copy;
  }

  public void writeTo(ByteWriter output) {
    flushDelta();
    output.writeVarint(openFileBytes);
    output.writeVarint(blockIndexBytes);
    for (Long2LongCounterMap sums : List.of(totalBytesByAccount, openFileBytesByAccount)) {
      output.writeVarint(sums.size());
      sums.forEach(
          (accountKey, sizeBytes) -> {
            output.writeVarint(accountKey);
            output.writeVarint(sizeBytes);
          });
    }
  }

  public void readFrom(ByteReader input) {
    openFileBytes = input.readVarint();
    blockIndexBytes = input.readVarint();
    for (Long2LongCounterMap sums : List.of(totalBytesByAccount, openFileBytesByAccount)) {
      for (int count = input.readLength(); count > 0; count--) {
        sums.put(input.readVarint(), input.readVarint());
      }
    }
  }

  /** Moves the uncommitted changes to {@code target}. */
  public void transferTo(MemoryAccounts target) {
    flushDelta();
    while (!undoLog.isEmpty()) {
      long accountKey = undoLog.removeFirst();
      long tableDelta = undoLog.removeFirst();
      long openFileDelta = undoLog.removeFirst();
      long indexDelta = undoLog.removeFirst();
      applyDelta(accountKey, -tableDelta, -openFileDelta, -indexDelta);
      target.addDelta(accountKey, tableDelta, openFileDelta, indexDelta);
    }
  }

  private void flushDelta() {
    if ((pendingTableBytes | pendingOpenFileBytes | pendingIndexBytes) != 0) {
      applyDelta(pendingKey, pendingTableBytes, pendingOpenFileBytes, pendingIndexBytes);
      undoLog.addLast(pendingKey);
      undoLog.addLast(pendingTableBytes);
      undoLog.addLast(pendingOpenFileBytes);
      undoLog.addLast(pendingIndexBytes);
      pendingTableBytes = 0;
      pendingOpenFileBytes = 0;
      pendingIndexBytes = 0;
    }
  }

  private void applyDelta(long accountKey, long tableDelta, long openFileDelta, long indexDelta) {
    totalBytesByAccount.addAndGet(accountKey, tableDelta + openFileDelta + indexDelta);
    if (openFileDelta != 0) {
      openFileBytesByAccount.addAndGet(accountKey, openFileDelta);
    }
    openFileBytes += openFileDelta;
    blockIndexBytes += indexDelta;
  }
}
