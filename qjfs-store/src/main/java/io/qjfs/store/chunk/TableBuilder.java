package io.qjfs.store.chunk;

import io.qjfs.store.encoding.StoreFormatException;
import io.qjfs.store.heap.NodeAllocator;
import io.qjfs.store.heap.NodeHeap;
import io.qjfs.store.history.FileHistory;
import io.qjfs.store.history.SharedBlock;
import io.qjfs.store.inode.BlockListener;
import io.qjfs.store.inode.Counters;
import io.qjfs.store.inode.Digests;
import io.qjfs.store.inode.EntryType;
import io.qjfs.store.inode.Inode;
import io.qjfs.store.inode.MemoryAccounts;
import io.qjfs.store.inode.NamespaceView;
import io.qjfs.store.inode.OpenFile;
import io.qjfs.store.table.DirectoryRow;
import io.qjfs.store.table.DirectoryTable;
import io.qjfs.store.table.Tables;
import io.qjfs.store.tree.InteriorNode;
import io.qjfs.store.tree.LeafBuilder;
import io.qjfs.store.tree.Subtree;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Adds the records of one chunk to the shared tables. Not thread-safe.
 *
 * <p>A <em>run</em> is a sequence of entries of one directory in one chunk. If it holds all of the
 * directory's children its tree is built at once; otherwise {@code CheckpointBuilder} joins the
 * runs. Until then a row's summary covers only the directory itself and its files.
 */
public final class TableBuilder implements RecordVisitor {
  /** While loading, this field counts the contributions that a row's summary still awaits. */
  public static final int PENDING_COUNT = DirectoryRow.HISTORY;

  private static final int UNKNOWN_CHILD_COUNT = -1;

  /** A run that is only a part of its directory. It has at least one leaf. */
  public record PartialRun(int directory, List<Subtree> leaves) {}

  /** What the load retains of each chunk until its end. */
  public record Result(
      Counters counters,
      List<PartialRun> partialRuns,
      List<OpenFile> openFiles,
      int directoryCount,
      int directoryLimit) {}

  private final Counters counters = new Counters();
  public final MemoryAccounts accounts;
  private final List<PartialRun> partialRuns = new ArrayList<>();
  private final List<OpenFile> openFiles = new ArrayList<>();
  private int directoryCount;
  private int directoryLimit;

  private final NodeHeap heap;
  private final NodeAllocator allocator;
  private final DirectoryTable directories;
  private final LeafBuilder leafBuilder;
  private final LoadedBlocks blocks;

  // The current run.
  private int directory;
  private int expectedChildCount;
  private int fileCount;
  private int subdirectoryCount;
  private long length;
  private long spaceConsumed;

  public TableBuilder(Tables tables, NodeAllocator allocator, BlockListener listener) {
    heap = tables.heap;
    directories = tables.directories;
    this.allocator = allocator;
    leafBuilder = new LeafBuilder(tables, allocator);
    blocks = new LoadedBlocks(listener);
    accounts = new MemoryAccounts(listener);
  }

  @Override
  public void beginDirectory(Inode inode) {
    if (inode.directory == NamespaceView.NO_DIRECTORY) {
      throw new StoreFormatException("Invalid directory number: directory=" + inode.directory);
    }
    continueDirectory(inode.directory);
    expectedChildCount = inode.childCount;
    directoryCount++;
    counters.recordDigest += Digests.hashDirectory(inode);
    accounts.addDirectory(inode, 1);
    counters.extendedDirectoryCount += inode.hasExtension() ? 1 : 0;
    long identity = DirectoryRow.packIdentity(inode);
    directories.prepareRow(directory);
    directories.setField(directory, DirectoryRow.IDENTITY, identity);
    directories.setField(
        directory,
        DirectoryRow.ID_AND_TIME,
        DirectoryRow.packIdAndTime(identity, inode.id, inode.modificationTime));
    directories.setField(
        directory, DirectoryRow.OWNER_CHECKSUM, inode.attributes.computeOwnerChecksum());
    if (DirectoryRow.hasMetadataEntry(identity)) {
      inode.convertToMetadataEntry();
      leafBuilder.addEntry(inode);
    }
  }

  @Override
  public void continueDirectory(int runDirectory) {
    directory = runDirectory;
    directoryLimit = Math.max(directoryLimit, runDirectory + 1);
    expectedChildCount = UNKNOWN_CHILD_COUNT;
    fileCount = 0;
    subdirectoryCount = 0;
    length = 0;
    spaceConsumed = 0;
  }

  @Override
  public void addEntry(Inode entry) {
    counters.recordDigest += Digests.hashEntry(entry);
    accounts.addEntry(entry);
    leafBuilder.addEntry(entry);
    if (entry.type == EntryType.FILE) {
      fileCount++;
      length += entry.getLength();
      spaceConsumed += entry.getSpaceConsumed();
      reportBlocks(entry);
    } else if (entry.isOpen()) {
      fileCount++;
      counters.openFileCount++;
    } else if (entry.isDirectory()) {
      if (entry.directory <= NamespaceView.ROOT_DIRECTORY
          || entry.directory > directories.getMaxDirectory()) {
        throw new StoreFormatException("Invalid subdirectory: directory=" + entry.directory);
      }
      subdirectoryCount++;
      directories.setParent(entry.directory, directory);
    } else {
      addRetainedBlocks(FileHistory.fromEntry(entry));
    }
  }

  @Override
  public void endRun() {
    List<Subtree> leaves = leafBuilder.finishLeaves();
    if (fileCount + subdirectoryCount == expectedChildCount) {
      directories.setRoot(directory, InteriorNode.buildRoot(leaves, heap, allocator));
    } else if (!leaves.isEmpty()) {
      partialRuns.add(new PartialRun(directory, leaves));
    }
    int ownCount = expectedChildCount == UNKNOWN_CHILD_COUNT ? 0 : 1;
    directories.addToFieldAtomically(directory, PENDING_COUNT, subdirectoryCount + ownCount);
    directories.addToFieldAtomically(
        directory, DirectoryRow.COUNTS, fileCount + ownCount * DirectoryRow.ONE_DIRECTORY);
    addLengths(directory, length, spaceConsumed);
  }

  @Override
  public void addOpenFile(Inode file) {
    if (file.construction != null && file.getBlockCount() == 0) {
      throw new StoreFormatException("File has a block state but no block: inodeId=" + file.id);
    }
    var openFile = new OpenFile(file, 0);
    openFiles.add(openFile);
    counters.recordDigest += openFile.computeHash();
    accounts.addOpenFile(openFile, 1);
    addLengths(file.parent, file.getLength(), file.getSpaceConsumed());
    reportBlocks(file);
  }

  public Result getResult() {
    return new Result(counters, partialRuns, openFiles, directoryCount, directoryLimit);
  }

  @Override
  public void endChunk() {
    blocks.flushBlocks();
  }

  private void addLengths(int parent, long addedLength, long addedSpace) {
    directories.addToFieldAtomically(parent, DirectoryRow.LENGTH, addedLength);
    directories.addToFieldAtomically(parent, DirectoryRow.SPACE_CONSUMED, addedSpace);
  }

  private void reportBlocks(Inode file) {
    counters.blockCount += file.getBlockCount();
    blocks.addBlocks(file);
  }

  private void addRetainedBlocks(@Nullable FileHistory history) {
    if (history == null) {
      return;
    }
    history.addCharges(accounts, 1);
    for (SharedBlock block : history.blocks.values()) {
      if (block.isRetained()) {
        counters.blockCount++;
        blocks.addBlock(
            block.id, block.generationStamp, block.length, block.replication, block.construction);
      }
    }
  }
}
