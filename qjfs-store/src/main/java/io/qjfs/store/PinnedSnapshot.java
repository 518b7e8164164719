package io.qjfs.store;

import io.qjfs.common.ChunkSink;
import io.qjfs.common.HeapBudget;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;

/** Writes a pinned version as checkpoint chunks. Thread-safe. */
final class PinnedSnapshot implements NamespaceSnapshot {
  final Version version;
  final PinnedRows rows;

  private final Tables tables;
  private final ReaderRegistry registry;
  private final OpenFileChunks openFileChunks;
  private volatile boolean isClosed;
  private volatile boolean isReleased;
  private int activeScanCount;

  /** Pins the published version. Sequencer only. */
  PinnedSnapshot(Tables tables, ReaderRegistry registry, int directoryLimit) {
    registry.addSnapshot();
    this.tables = tables;
    this.registry = registry;
    version = registry.getPublished();
    rows = tables.directories.pinRows(version.undoLimit(), directoryLimit);
    Queue<OpenFile> openFiles = new ArrayDeque<>();
    tables.openFiles.forEachCandidateId(
        inodeId -> {
          OpenFile file = tables.openFiles.findFile(inodeId, version.number());
          if (file != null) {
            openFiles.add(file);
          }
          return true;
        });
    openFileChunks = new OpenFileChunks(openFiles);
  }

  @Override
  public long getTxid() {
    return version.txid();
  }

  @Override
  public long getDigest() {
    return version.counters().computeDigest();
  }

  @Override
  public long writeChunks(ChunkSink sink, int threadCount) throws IOException {
    int writerCount = HeapBudget.limitThreadCount(threadCount, NamespaceChunkWriter.HEAP_BYTES);
    return writeChunks(sink, writerCount, NamespaceChunkWriter.DEFAULT_CHUNK_BYTES);
  }

  long writeChunks(ChunkSink sink, int threadCount, int chunkBytes) throws IOException {
    List<DirectoryScanner> scanners = new ArrayList<>();
    for (int i = 0; i < threadCount; i++) {
      scanners.add(new DirectoryScanner(new NamespaceChunkWriter(sink, chunkBytes)));
    }
    Counters recomputed = new Counters().copyFrom(version.counters());
    beginScan();
    try {
      ParallelRanges.runWorkers(scanners, rows.getDirectoryLimit());
      recomputed.recordDigest = openFileChunks.writeChunks(sink);
    } finally {
      endScan();
    }
    for (DirectoryScanner scanner : scanners) {
      recomputed.recordDigest += scanner.writer.finishChunks().recordDigest();
    }
    return NamespaceChunkWriter.writeHeader(sink, recomputed);
  }

  /** Returns whether the snapshot is closed and no thread reads its memory any more. */
  boolean isReleased() {
    return isReleased;
  }

  /** A concurrent {@link #writeChunks} fails soon afterwards. */
  @Override
  public synchronized void close() {
    isClosed = true;
    releaseIfUnused();
  }

  private synchronized void beginScan() throws IOException {
    checkOpen();
    activeScanCount++;
  }

  private synchronized void endScan() {
    activeScanCount--;
    releaseIfUnused();
  }

  private void releaseIfUnused() {
    if (isClosed && activeScanCount == 0 && !isReleased) {
      isReleased = true;
      registry.removeSnapshot();
      openFileChunks.close();
    }
  }

  private void checkOpen() throws IOException {
    if (isClosed) {
      throw new IOException("Snapshot is closed: txid=" + version.txid());
    }
  }

  /** The state of one scanning thread. */
  private final class DirectoryScanner implements ParallelRanges.Worker {
    private final NamespaceChunkWriter writer;
    private final DirectoryReader directoryReader = new DirectoryReader(tables);
    private final TreeCursor cursor = new TreeCursor(tables);
    private final Inode inode = new Inode();

    DirectoryScanner(NamespaceChunkWriter writer) {
      this.writer = writer;
    }

    @Override
    public void processDirectory(int directory) throws IOException {
      checkOpen();
      long links = rows.getField(directory, DirectoryRow.LINKS);
      long identity = rows.getField(directory, DirectoryRow.IDENTITY);
      if (identity != 0) {
        long modificationTime = rows.getField(directory, DirectoryRow.MODIFICATION_TIME);
        directoryReader.readDirectory(directory, links, identity, modificationTime, inode);
        writer.writeDirectory(inode);
      } else if (directory == DirectoryRow.RECORDS_DIRECTORY) {
        writer.continueDirectory(directory);
      }
      int root = DirectoryRow.getRoot(links);
      for (boolean hasEntry = cursor.seekHigher(root, DirectoryReader.EMPTY_NAME);
          hasEntry;
          hasEntry = cursor.moveToNext()) {
        cursor.readName(inode.name);
        cursor.readValue(inode);
        writer.writeEntry(inode);
      }
    }
  }
}
