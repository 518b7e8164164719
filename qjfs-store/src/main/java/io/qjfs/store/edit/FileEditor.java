package io.qjfs.store.edit;

import static io.qjfs.store.inode.BlockEventQueue.CHANGED;
import static io.qjfs.store.inode.BlockEventQueue.REMOVED;

import io.qjfs.store.encoding.ByteReader;
import io.qjfs.store.encoding.Name;
import io.qjfs.store.encoding.StoreFormatException;
import io.qjfs.store.inode.BlockEventQueue;
import io.qjfs.store.inode.Counters;
import io.qjfs.store.inode.EntryType;
import io.qjfs.store.inode.Inode;
import io.qjfs.store.inode.MemoryAccounts;
import io.qjfs.store.inode.MemoryCharges;
import io.qjfs.store.inode.OpenFile;
import io.qjfs.store.preservation.Preserver;
import io.qjfs.store.table.DirectoryRow;
import io.qjfs.store.table.OpenFileTable;
import io.qjfs.store.table.SummaryBuffer;
import io.qjfs.store.version.LatestVersion;

/** Changes files in the latest version, with their summaries, digest and block events. */
final class FileEditor {
  private final EntryEditor entries;
  private final OpenFileTable openFiles;
  private final Counters counters;
  private final MemoryAccounts accounts;
  private final SummaryBuffer summaries;
  private final BlockEventQueue blockEvents;
  private final Preserver preserver;
  private final Inode scratch = new Inode();

  FileEditor(LatestVersion latest, EntryEditor entries, Preserver preserver) {
    this.preserver = preserver;
    this.entries = entries;
    openFiles = latest.tables.openFiles;
    counters = latest.counters;
    accounts = latest.accounts;
    summaries = latest.summaries;
    blockEvents = latest.blockEvents;
  }

  /** Loads the entry with the parent and name of {@code entry}, and all fields of an open file. */
  void loadEntry(Inode entry) {
    entries.requireEntry(entry);
    if (entry.isOpen()) {
      requireOpenFile(entry.id).copyTo(entry);
    }
  }

  /** Loads a file whose fields the caller changes before it calls {@link #finishUpdate}. */
  void beginUpdate(Inode file) {
    loadFile(file);
    preserver.preserveFile(file);
    addToSummary(file, -1);
  }

  private void loadFile(Inode file) {
    loadEntry(file);
    if (file.isDirectory()) {
      throw new StoreFormatException("Entry is not a file: name=" + file.name);
    }
  }

  void finishUpdate(Inode file) {
    addToSummary(file, 1);
    if (file.isOpen()) {
      replaceHeader(file);
    } else {
      entries.replaceEntry(file);
    }
  }

  /** Sets the access time without saving an image. */
  void recordAccess(Inode file, long accessTime) {
    loadFile(file);
    addToSummary(file, -1);
    file.accessTime = accessTime;
    finishUpdate(file);
  }

  /** Reports the blocks of {@code file} if their replication is about to change. */
  void reportReplication(Inode file, int newReplication) {
    if (file.attributes.getReplication() != newReplication) {
      blockEvents.addFileEvents(CHANGED, file, 0, newReplication);
    }
  }

  void addFile(Inode file) {
    file.type = EntryType.OPEN_FILE;
    addOpenFile(file);
    entries.addEntry(file);
    summaries.addDelta(file.parent, DirectoryRow.ONE_FILE, 0, 0, 0);
  }

  void openFile(Inode file, byte[] holder, byte[] clientMachine) {
    beginUpdate(file);
    file.holder = holder;
    file.clientMachine = clientMachine;
    if (!file.isOpen()) {
      file.type = EntryType.OPEN_FILE;
      entries.replaceEntry(file);
      addOpenFile(file);
    }
    finishUpdate(file);
  }

  void applyBlockPrimitive(long inodeId, int opcode, ByteReader operands) {
    OpenFile oldFile = requireOpenFile(inodeId);
    preserver.preserveFile(oldFile);
    OpenFile file = beginBlockUpdate(oldFile);
    int eventType = file.applyBlockPrimitive(opcode, operands);
    finishBlockUpdate(file);
    counters.raiseLastValues(file);
    blockEvents.addLastBlockEvent(eventType, file);
    preserver.updateLastBlock(file);
  }

  void beginBlockCopy(long inodeId, long sourceBlockId) {
    preserver.beginBlockCopy(requireOpenFile(inodeId), sourceBlockId);
  }

  void truncateBlocks(long inodeId, int blockCount) {
    OpenFile oldFile = requireOpenFile(inodeId);
    if (oldFile.blockCount <= blockCount) {
      return;
    }
    oldFile.copyTo(scratch);
    preserver.preserveFile(scratch);
    if (preserver.tryTruncateBlocks(scratch, blockCount)) {
      // Offsets the update below, which counts every block as removed.
      counters.blockCount += oldFile.blockCount - blockCount;
    } else {
      blockEvents.addFileEvents(REMOVED, scratch, blockCount, 0);
    }
    OpenFile file = beginBlockUpdate(oldFile);
    file.truncateBlocks(blockCount);
    finishBlockUpdate(file);
  }

  void closeFile(long inodeId, long modificationTime) {
    OpenFile file = requireOpenFile(inodeId);
    preserver.preserveFile(file);
    scratch.parent = file.header.parent();
    scratch.name.setBytes(file.header.name());
    entries.requireEntry(scratch);
    file.copyClosedTo(scratch, modificationTime);
    entries.replaceEntry(scratch);
    removeOpenFile(file);
  }

  void concatFiles(Inode target, Inode source, long modificationTime) {
    loadFile(source);
    preserver.preserveConcatSource(source);
    addToSummary(source, -1);
    entries.removeEntry();
    beginUpdate(target);
    if (source.isOpen() || target.isOpen()) {
      throw new StoreFormatException(
          "Cannot concatenate an open file: targetId=%d, sourceId=%d"
              .formatted(target.id, source.id));
    }
    reportReplication(source, target.attributes.getReplication());
    for (int i = 0; i < source.getBlockCount(); i++) {
      target.blocks.addBlock(
          source.getBlockId(i), source.getBlockGenerationStamp(i), source.getBlockLength(i));
    }
    target.modificationTime = modificationTime;
    finishUpdate(target);
  }

  /** Moves the file that {@link #loadEntry} has just loaded. */
  void moveFile(Inode file, int newParent, Name newName) {
    preserver.preserveMovedFile(file, newParent, newName);
    addToSummary(file, -1);
    entries.moveEntry(file, newParent, newName);
    addToSummary(file, 1);
    if (file.isOpen()) {
      replaceHeader(file);
    }
  }

  /** Removes the file that {@link #loadEntry} has just loaded. */
  void removeFile(Inode file) {
    addToSummary(file, -1);
    entries.removeEntry();
    freeFile(file);
  }

  /** Releases the blocks and the open state of a file whose entry is being removed. */
  void freeFile(Inode file) {
    if (file.isOpen()) {
      OpenFile openFile = requireOpenFile(file.id);
      openFile.copyTo(file);
      removeOpenFile(openFile);
    }
    if (!preserver.tryDeleteFile(file)) {
      blockEvents.addFileEvents(REMOVED, file, 0, 0);
      counters.blockCount -= file.getBlockCount();
    }
  }

  private void addToSummary(Inode file, int sign) {
    summaries.addDelta(
        file.parent,
        sign * DirectoryRow.ONE_FILE,
        sign * file.getLength(),
        sign * file.getSpaceConsumed(),
        0);
  }

  /**
   * Removes a file from the totals, and returns it for changes before {@link #finishBlockUpdate}.
   */
  private OpenFile beginBlockUpdate(OpenFile oldFile) {
    addToTotals(oldFile, -1);
    return openFiles.beginUpdate(oldFile);
  }

  private void finishBlockUpdate(OpenFile file) {
    openFiles.finishUpdate(file);
    addToTotals(file, 1);
  }

  private void addToTotals(OpenFile file, int sign) {
    addDigestAndCharge(file, sign);
    counters.blockCount += (long) sign * file.blockCount;
    summaries.addDelta(
        file.header.parent(), 0, sign * file.getLength(), sign * file.getSpaceConsumed(), 0);
  }

  private void addDigestAndCharge(OpenFile file, int sign) {
    counters.recordDigest += sign * file.computeHash();
    accounts.addOpenFile(file, sign);
  }

  private void replaceHeader(Inode inode) {
    OpenFile file = openFiles.beginUpdate(requireOpenFile(inode.id));
    addDigestAndCharge(file, -1);
    file.header = OpenFile.Header.copyFrom(inode);
    addDigestAndCharge(file, 1);
    openFiles.finishUpdate(file);
  }

  private void addOpenFile(Inode file) {
    file.construction = null;
    addDigestAndCharge(openFiles.addFile(file), 1);
    counters.openFileCount++;
  }

  private void removeOpenFile(OpenFile file) {
    addDigestAndCharge(file, -1);
    counters.releasedOpenFileBytes += MemoryCharges.computeOpenFileBytes(file);
    counters.openFileCount--;
    openFiles.removeFile(file);
  }

  private OpenFile requireOpenFile(long inodeId) {
    OpenFile file = openFiles.findFile(inodeId, Long.MAX_VALUE);
    if (file == null) {
      throw new StoreFormatException("File is not open: inodeId=" + inodeId);
    }
    return file;
  }
}
