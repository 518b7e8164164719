package io.qjfs.store;

import static io.qjfs.store.BlockEventQueue.ADDED;
import static io.qjfs.store.BlockEventQueue.CHANGED;
import static io.qjfs.store.BlockEventQueue.REMOVED;

import org.jspecify.annotations.Nullable;

/** Changes files in the latest version, with their summaries, digest and block events. */
final class FileEditor {
  private final EntryEditor entries;
  private final DeferredEntries deferredEntries;
  private final OpenFileTable openFiles;
  private final Counters counters;
  private final SummaryBuffer summaries;
  private final BlockEventQueue blockEvents;
  private final Inode scratch = new Inode();

  FileEditor(LatestVersion latest, EntryEditor entries, DeferredEntries deferredEntries) {
    this.entries = entries;
    this.deferredEntries = deferredEntries;
    openFiles = latest.tables.openFiles;
    counters = latest.counters;
    summaries = latest.summaries;
    blockEvents = latest.blockEvents;
  }

  /** Loads the entry with the parent and name of {@code entry}, and all fields of an open file. */
  void loadEntry(Inode entry) {
    if (!entries.findEntry(entry)) {
      deferredEntries.flushDirectory(entry.parent);
      entries.requireEntry(entry);
    }
    if (entry.isOpen()) {
      requireOpenFile(entry.id).copyTo(entry);
    }
  }

  /** Loads a file whose fields the caller changes before it calls {@link #finishUpdate}. */
  void beginUpdate(Inode file) {
    loadEntry(file);
    if (file.isDirectory()) {
      throw new StoreFormatException("Entry is not a file: name=" + file.name);
    }
    addToSummary(file, -1);
  }

  void finishUpdate(Inode file) {
    addToSummary(file, 1);
    if (file.isOpen()) {
      replaceHeader(file);
    } else {
      entries.replaceEntry(file);
    }
  }

  /** Reports the blocks of {@code file} if their replication is about to change. */
  void reportReplication(Inode file, int newReplication) {
    if (file.attributes.getReplication() != newReplication) {
      blockEvents.addFileEvents(CHANGED, file, newReplication);
    }
  }

  void addFile(Inode file) {
    file.type = EntryType.OPEN_FILE;
    addOpenFile(file);
    deferredEntries.deferEntry(file.id, file.parent);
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

  void appendBlock(
      long inodeId,
      long blockId,
      long generationStamp,
      long length,
      @Nullable BlockConstruction construction) {
    OpenFile file = requireCompleteOpenFile(inodeId);
    BlockChain blocks = file.blocks().appendBlock(blockId, generationStamp, length);
    replaceLastBlock(ADDED, file, blocks, construction);
  }

  void updateLastBlock(
      long inodeId, long generationStamp, long length, @Nullable BlockConstruction construction) {
    OpenFile file = requireOpenFile(inodeId);
    BlockChain last = file.blocks();
    if (last.blockCount == 0) {
      throw new StoreFormatException("File has no block: inodeId=" + inodeId);
    }
    BlockChain blocks = last.getPrevious().appendBlock(last.blockId, generationStamp, length);
    replaceLastBlock(CHANGED, file, blocks, construction);
  }

  void truncateBlocks(long inodeId, int blockCount) {
    OpenFile file = requireOpenFile(inodeId);
    BlockChain blocks = file.blocks();
    if (blocks.blockCount <= blockCount) {
      return;
    }
    for (; blocks.blockCount > blockCount; blocks = blocks.getPrevious()) {
      blockEvents.addLastBlockEvent(REMOVED, blocks, 0, null);
    }
    replaceBlocks(file, blocks, null);
  }

  void closeFile(long inodeId, long modificationTime) {
    OpenFile file = requireCompleteOpenFile(inodeId);
    file.copyTo(scratch);
    boolean hasEntry = !deferredEntries.cancelEntry(inodeId);
    if (hasEntry) {
      entries.requireEntry(scratch);
      scratch.blocks.setChain(file.blocks());
    }
    scratch.type = EntryType.FILE;
    scratch.modificationTime = modificationTime;
    if (hasEntry) {
      entries.replaceEntry(scratch);
    } else {
      entries.addEntry(scratch);
    }
    removeOpenFile(file);
  }

  void concatFiles(Inode target, Inode source, long modificationTime) {
    beginUpdate(source);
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
    blockEvents.addFileEvents(REMOVED, file, 0);
    counters.blockCount -= file.getBlockCount();
  }

  private void addToSummary(Inode file, int sign) {
    summaries.addDelta(
        file.parent,
        sign * DirectoryRow.ONE_FILE,
        sign * file.getLength(),
        sign * file.getSpaceConsumed(),
        0);
  }

  private void replaceLastBlock(
      int eventType, OpenFile file, BlockChain blocks, @Nullable BlockConstruction construction) {
    long recoveryId = construction == null ? 0 : construction.recoveryId();
    counters.raiseLastValues(0, blocks.blockId, Math.max(blocks.generationStamp, recoveryId));
    blockEvents.addLastBlockEvent(
        eventType, blocks, file.header().attributes().getReplication(), construction);
    replaceBlocks(file, blocks, construction);
  }

  private void replaceBlocks(
      OpenFile oldFile, BlockChain blocks, @Nullable BlockConstruction construction) {
    OpenFile newFile = new OpenFile(oldFile.header(), blocks, construction);
    counters.blockCount += blocks.blockCount - oldFile.blocks().blockCount;
    summaries.addDelta(
        oldFile.header().parent(),
        0,
        blocks.totalLength - oldFile.blocks().totalLength,
        newFile.spaceConsumed() - oldFile.spaceConsumed(),
        0);
    replaceOpenFile(oldFile, newFile);
  }

  private void replaceHeader(Inode file) {
    OpenFile oldFile = requireOpenFile(file.id);
    replaceOpenFile(
        oldFile,
        new OpenFile(OpenFile.Header.copyFrom(file), oldFile.blocks(), oldFile.construction()));
  }

  private void addOpenFile(Inode file) {
    if (openFiles.findFile(file.id, Long.MAX_VALUE) != null) {
      throw new StoreFormatException("Another open file has the same ID: inodeId=" + file.id);
    }
    file.construction = null;
    OpenFile openFile = new OpenFile(OpenFile.Header.copyFrom(file), file.blocks.toChain(), null);
    counters.recordDigest += openFile.hash();
    counters.openFileCount++;
    openFiles.putFile(file.id, openFile);
  }

  private void replaceOpenFile(OpenFile oldFile, OpenFile newFile) {
    counters.recordDigest += newFile.hash() - oldFile.hash();
    openFiles.putFile(newFile.header().inodeId(), newFile);
  }

  private void removeOpenFile(OpenFile file) {
    counters.recordDigest -= file.hash();
    counters.openFileCount--;
    openFiles.putFile(file.header().inodeId(), null);
  }

  private OpenFile requireOpenFile(long inodeId) {
    OpenFile file = openFiles.findFile(inodeId, Long.MAX_VALUE);
    if (file == null) {
      throw new StoreFormatException("File is not open: inodeId=" + inodeId);
    }
    return file;
  }

  private OpenFile requireCompleteOpenFile(long inodeId) {
    OpenFile file = requireOpenFile(inodeId);
    if (file.construction() != null) {
      throw new StoreFormatException("Last block is not complete: inodeId=" + inodeId);
    }
    return file;
  }
}
