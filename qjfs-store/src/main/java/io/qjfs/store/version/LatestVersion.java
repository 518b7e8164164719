package io.qjfs.store.version;

import io.qjfs.store.encoding.Bytes;
import io.qjfs.store.heap.VersionedAllocator;
import io.qjfs.store.history.HistoryReader;
import io.qjfs.store.history.RetainedFiles;
import io.qjfs.store.history.SnapshotCoverage;
import io.qjfs.store.inode.BlockEventQueue;
import io.qjfs.store.inode.BlockListener;
import io.qjfs.store.inode.Counters;
import io.qjfs.store.inode.Inode;
import io.qjfs.store.inode.MemoryAccounts;
import io.qjfs.store.inode.RecordType;
import io.qjfs.store.inode.Summary;
import io.qjfs.store.table.DirectoryChangeTracker;
import io.qjfs.store.table.DirectoryNumbers;
import io.qjfs.store.table.DirectoryRow;
import io.qjfs.store.table.SummaryBuffer;
import io.qjfs.store.table.Tables;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** The mutable, unsealed version: the state that edits change, and its view. Sequencer only. */
public final class LatestVersion extends AbstractView {
  /** A higher bound is compared with the directory count, which flushes the summaries. */
  private static final int MAX_UNVERIFIED_HEIGHT = 1024;

  public final Counters counters;
  public final DirectoryNumbers directoryNumbers;
  public final VersionedAllocator allocator;
  public final SummaryBuffer summaries;
  public final BlockEventQueue blockEvents;
  public final MemoryAccounts accounts;
  public final DirectoryChangeTracker directoryChanges = new DirectoryChangeTracker();

  public final SnapshotCoverage snapshots = new SnapshotCoverage(this);
  private long versionNumber = 1;
  private long memoryChecksum;

  // The last record that was not found. Every change looks up the same one, for safe mode.
  private @Nullable RecordType absentRecordType;
  private byte @Nullable [] absentRecordKey;

  public LatestVersion(
      Tables tables,
      Counters counters,
      MemoryAccounts accounts,
      DirectoryNumbers directoryNumbers,
      BlockListener listener) {
    super(tables);
    this.counters = counters;
    this.accounts = accounts;
    this.directoryNumbers = directoryNumbers;
    allocator = new VersionedAllocator(tables.heap);
    summaries = new SummaryBuffer(tables.directories);
    blockEvents = new BlockEventQueue(listener);
    snapshots.reloadSnapshots();
    refreshSnapshotFlags();
  }

  /** Derives the flags in {@link #counters} from the records. */
  public void refreshSnapshotFlags() {
    counters.hasUsedSnapshots = getRecord(RecordType.SNAPSHOT_COUNTERS, Bytes.EMPTY) != null;
    counters.hasSnapshotHistory =
        snapshots.hasSnapshots()
            || HistoryReader.hasDeletedSnapshots(this)
            || HistoryReader.findKey(this, RecordType.FILE_HISTORY, Bytes.EMPTY) != null;
  }

  /** Numbers the first version, in which every retained node must have been born. */
  public void continueAt(long firstVersionNumber) {
    versionNumber = firstVersionNumber;
  }

  /** Sets the {@link Version#memoryChecksum} of the first version. */
  public void setMemoryChecksum(long memoryChecksum) {
    this.memoryChecksum = memoryChecksum;
  }

  /** Returns the current state as a sealed version and begins the next one. */
  public Version sealVersion(long txid) {
    summaries.flushDeltas();
    memoryChecksum += tables.directories.hashLatestChanges() + allocator.hashLatestChanges();
    return beginNextVersion(txid);
  }

  private Version beginNextVersion(long txid) {
    Version sealed =
        new Version(
            versionNumber++,
            txid,
            new Counters().copyFrom(counters),
            tables.directories.sealVersion(),
            allocator.getAllocationPosition(),
            allocator.getRetirementPosition(),
            blockEvents.getTailPosition(),
            accounts.sealChanges(),
            accounts.getOpenFileBytes(),
            accounts.getBlockIndexBytes(),
            getResidentBytes(),
            memoryChecksum);
    allocator.beginVersion(versionNumber);
    tables.openFiles.beginVersion(versionNumber);
    return sealed;
  }

  /** Restores the state of {@code published} and returns a new sealed version that equals it. */
  public Version rollBackTo(Version published) {
    summaries.flushDeltas();
    tables.directories.rollBackTo(published.undoLimit(), directoryNumbers::refreshDirectory);
    tables.openFiles.rollBackTo(published.number());
    allocator.rollBackTo(published.retirementPosition());
    blockEvents.discardEvents();
    accounts.rollBack();
    invalidateAbsentRecord();
    counters.copyFrom(published.counters());
    snapshots.reloadSnapshots();
    memoryChecksum = published.memoryChecksum();
    return beginNextVersion(published.txid());
  }

  /** Omits what restart points keep: no user could free it, and it goes within seconds. */
  public long getUsedBytes() {
    return tables.heap.getUsedBytes()
        - tables.restartPointBytes
        + (long) directoryNumbers.getUsedCount() * DirectoryRow.SIZE_BYTES;
  }

  long getResidentBytes() {
    return tables.heap.getResidentBytes()
        + (long) directoryNumbers.getDirectoryLimit() * DirectoryRow.SIZE_BYTES;
  }

  public void recordDirectoryChange(int directory) {
    directoryChanges.recordChange(directory, versionNumber);
  }

  /** Must be called whenever a record may appear. */
  public void invalidateAbsentRecord() {
    absentRecordKey = null;
  }

  @Override
  public byte @Nullable [] getRecord(RecordType recordType, byte[] recordKey) {
    if (recordType == absentRecordType && Arrays.equals(recordKey, absentRecordKey)) {
      return null;
    }
    byte[] value = super.getRecord(recordType, recordKey);
    if (value == null && recordType == RecordType.SETTING) {
      absentRecordType = recordType;
      absentRecordKey = recordKey.clone();
    }
    return value;
  }

  @Override
  long getField(int directory, int field) {
    return tables.directories.getField(directory, field);
  }

  @Override
  Counters getCounters() {
    return counters;
  }

  @Override
  long getVersionNumber() {
    return versionNumber;
  }

  @Override
  public Summary getSummary(int directory) {
    summaries.flushDeltas();
    return super.getSummary(directory);
  }

  @Override
  public boolean readFileOfIncompleteBlock(long blockId, Inode result) {
    return readOpenFile(tables.openFiles.findInodeId(blockId), result)
        || RetainedFiles.readIncompleteBlock(this, blockId, result);
  }

  @Override
  public int getHeightBound(int directory) {
    int height = tables.heights.getHeight(directory);
    return height <= MAX_UNVERIFIED_HEIGHT
        ? height
        : (int) Math.min(height, getSummary(directory).directoryCount() - 1);
  }

  @Override
  public int findFreeDirectoryAfter(int directory) {
    return directoryNumbers.findFreeAfter(directory);
  }

  /** Later edits join the same version, so the token is that of the last sealed one. */
  @Override
  public long getVersion() {
    return directoryChanges.toToken(versionNumber - 1);
  }

  @Override
  public boolean isDirectoryUnchanged(int directory, long version) {
    return directoryChanges.isUnchangedSince(directory, version);
  }
}
