package io.qjfs.store.replay;

import io.qjfs.store.edit.EntryEditor;
import io.qjfs.store.encoding.ByteReader;
import io.qjfs.store.encoding.ByteWriter;
import io.qjfs.store.heap.WorkerAllocator;
import io.qjfs.store.inode.Counters;
import io.qjfs.store.inode.EntryType;
import io.qjfs.store.inode.Inode;
import io.qjfs.store.inode.MemoryAccounts;
import io.qjfs.store.inode.MemoryCharges;
import io.qjfs.store.inode.ValueCodec;
import io.qjfs.store.replay.StagedFiles.DirectoryTask;
import io.qjfs.store.replay.StagedFiles.Location;
import io.qjfs.store.version.LatestVersion;

/**
 * Moves {@link StagedFiles} out of and into the trees of directories whose rows are already
 * writable. Not thread-safe, but different workers may change different directories concurrently.
 */
final class StagingWorker {
  /** A larger file stays in its tree: its value would use far more heap than its edit. */
  private static final int MAX_EXTRACTED_FILE_BYTES = 384;

  final WorkerAllocator allocator;
  final MemoryAccounts accounts;

  private final Counters counters = new Counters();
  private final EntryEditor entries;
  private final ValueCodec.Dictionaries dictionaries;
  private final ValueCodec codec = new ValueCodec();
  private final ByteReader input = new ByteReader();
  private final ByteWriter output = new ByteWriter();
  private final Inode file = new Inode();

  StagingWorker(LatestVersion latest) {
    allocator = new WorkerAllocator(latest.tables.heap, latest.allocator);
    accounts = latest.accounts.newWorkerAccounts();
    entries = new EntryEditor(latest.tables, counters, accounts, allocator);
    dictionaries = latest.tables.newDictionaryReaders();
  }

  /** Skips an open file, whose close may precede the update. */
  void updateTimes(StagedFiles staged, DirectoryTask task) {
    while (!task.locations.isEmpty()) {
      var update = staged.timeUpdates.get(selectLocation(task.locations.removeFirst()));
      if (entries.findEntry(file) && file.type == EntryType.FILE) {
        file.modificationTime = update.modificationTime;
        file.accessTime = update.accessTime;
        entries.replaceEntry(file);
        update.isApplied = true;
      }
    }
  }

  /** Removes the small closed files among the task's entries, and stores their values. */
  void extractFiles(StagedFiles staged, DirectoryTask task) {
    while (!task.locations.isEmpty()) {
      int fileIndex = selectLocation(task.locations.removeFirst());
      if (entries.findEntry(file)
          && file.type == EntryType.FILE
          && MemoryCharges.computeClosedFileBytes(file) <= MAX_EXTRACTED_FILE_BYTES) {
        entries.removeEntry();
        addToSummary(task, -1);
        output.clear();
        codec.writeValue(file, file.attributesIndex, output);
        staged.values.set(fileIndex, output.toArray());
      }
    }
  }

  /** Inserts the task's files that reach their location before {@code endPosition}. */
  void insertFiles(StagedFiles staged, DirectoryTask task, int endPosition) {
    while (task.hasLocationBefore(endPosition)) {
      byte[] value = staged.values.get(selectLocation(task.locations.removeFirst()));
      if (value != null) {
        decodeValue(value, file);
        entries.addEntry(file);
        addToSummary(task, 1);
      }
    }
  }

  void decodeValue(byte[] value, Inode result) {
    input.wrapArray(value, 0, value.length);
    codec.readValue(input.readByte(), input, dictionaries, result);
  }

  /** Returns the change of the record digest since the previous call. */
  long takeDigestDelta() {
    long delta = counters.recordDigest;
    counters.recordDigest = 0;
    return delta;
  }

  private int selectLocation(Location location) {
    file.parent = location.directory;
    file.name.setBytes(location.name);
    return location.fileIndex;
  }

  private void addToSummary(DirectoryTask task, int sign) {
    task.fileCountDelta += sign;
    task.lengthDelta += sign * file.getLength();
    task.spaceConsumedDelta += sign * file.getSpaceConsumed();
  }
}
