package io.qjfs.store.snapshot;

import io.qjfs.common.ChunkSink;
import io.qjfs.store.inode.MemoryAccounts;
import io.qjfs.store.inode.OpenFile;
import io.qjfs.store.table.RowPin;
import io.qjfs.store.table.Tables;
import io.qjfs.store.version.ReaderRegistry;
import io.qjfs.store.version.Version;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/** Keeps the nodes, the rows and the heap state of a published version. Thread-safe. */
final class VersionPin {
  final Version version;
  final RowPin rows;

  private final Tables tables;
  private final ReaderRegistry registry;
  private final MemoryAccounts accounts;
  private volatile boolean isClosed;
  private volatile boolean isReleased;
  private int activeScanCount;

  /** Keeps the open files of the version until they are listed. */
  private final ReaderRegistry.Slot slot;

  private @Nullable OpenFileChunks openFileChunks;

  /** Sequencer only. {@code rows} belongs to the published version. */
  VersionPin(Tables tables, ReaderRegistry registry, RowPin rows, MemoryAccounts accounts) {
    registry.addSnapshot();
    this.tables = tables;
    this.registry = registry;
    this.rows = rows;
    this.accounts = accounts;
    version = registry.getPublished();
    tables.directories.pinRows(rows);
    slot = registry.registerSlot();
    Version _ = slot.acquireVersion();
  }

  /** The first call takes time for each open file. Until then, the store reclaims no memory. */
  OpenFileChunks getOpenFileChunks() {
    if (openFileChunks == null) {
      openFileChunks = new OpenFileChunks(listOpenFiles());
      slot.unregisterSlot();
    }
    return openFileChunks;
  }

  private Queue<OpenFile> listOpenFiles() {
    Queue<OpenFile> openFiles = new ArrayDeque<>();
    tables.openFiles.forEachCandidateId(
        inodeId -> {
          OpenFile file = tables.openFiles.findFile(inodeId, version.number());
          if (file != null) {
            openFiles.add(file);
          }
          return true;
        });
    return openFiles;
  }

  /**
   * Ends a memory image with everything but the nodes and the rows. Requires a running scan.
   *
   * @param tableChunkCount the number of the image's other chunks
   */
  void writeHeapState(ChunkSink sink, int chunkBytes, long tableChunkCount) throws IOException {
    long chunkCount = tableChunkCount + getOpenFileChunks().writeImageChunks(sink);
    new ImageState(tables).writeChunks(version.counters(), accounts, sink, chunkBytes, chunkCount);
  }

  /** Returns whether the pin is closed and no thread reads its memory any more. */
  boolean isReleased() {
    return isReleased;
  }

  /** A concurrent scan fails at its next {@link #checkOpen}. */
  synchronized void close() {
    isClosed = true;
    releaseIfUnused();
  }

  synchronized void beginScan() throws IOException {
    checkOpen();
    activeScanCount++;
  }

  synchronized void endScan() {
    activeScanCount--;
    releaseIfUnused();
  }

  private void releaseIfUnused() {
    if (isClosed && activeScanCount == 0 && !isReleased) {
      isReleased = true;
      if (openFileChunks == null) {
        slot.unregisterSlot();
      } else {
        openFileChunks.close();
      }
      registry.removeSnapshot();
    }
  }

  void checkOpen() throws IOException {
    if (isClosed) {
      throw new IOException("Snapshot is closed: txid=" + version.txid());
    }
  }
}
