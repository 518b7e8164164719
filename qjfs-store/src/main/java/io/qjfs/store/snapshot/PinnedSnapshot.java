package io.qjfs.store.snapshot;

import io.qjfs.common.ChunkSink;
import io.qjfs.common.FeatureLevel;
import io.qjfs.common.HeapBudget;
import io.qjfs.store.chunk.NamespaceChunkWriter;
import io.qjfs.store.encoding.ByteWriter;
import io.qjfs.store.encoding.ParallelRanges;
import io.qjfs.store.inode.Counters;
import io.qjfs.store.inode.Inode;
import io.qjfs.store.inode.MemoryAccounts;
import io.qjfs.store.inode.OpenFile;
import io.qjfs.store.table.DirectoryRow;
import io.qjfs.store.table.PinnedRows;
import io.qjfs.store.table.Tables;
import io.qjfs.store.tree.DirectoryReader;
import io.qjfs.store.tree.TreeCursor;
import io.qjfs.store.version.ReaderRegistry;
import io.qjfs.store.version.Version;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;

/** Writes a pinned version as checkpoint chunks or as a memory image. Thread-safe. */
public final class PinnedSnapshot implements NamespaceSnapshot {
  final Version version;
  final PinnedRows rows;

  private final Tables tables;
  private final ReaderRegistry registry;
  private final MemoryAccounts accounts;
  private final FeatureLevel featureLevel;
  private final OpenFileChunks openFileChunks;
  private volatile boolean isClosed;
  private volatile boolean isReleased;
  private int activeScanCount;

  /** Pins the published version. Sequencer only. */
  public PinnedSnapshot(
      Tables tables,
      ReaderRegistry registry,
      int directoryLimit,
      MemoryAccounts accounts,
      FeatureLevel featureLevel) {
    this.featureLevel = featureLevel;
    this.accounts = accounts;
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
  public FeatureLevel getFeatureLevel() {
    return featureLevel;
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

  public long writeChunks(ChunkSink sink, int threadCount, int chunkBytes) throws IOException {
    List<DirectoryScanner> scanners = new ArrayList<>();
    for (int i = 0; i < threadCount; i++) {
      scanners.add(
          new DirectoryScanner(new NamespaceChunkWriter(sink, chunkBytes, featureLevel, tables)));
    }
    beginScan();
    try {
      scanDirectories(scanners);
      openFileChunks.writeRecords(tables, scanners.getFirst().writer);
    } finally {
      endScan();
    }
    Counters recomputed = new Counters().copyFrom(version.counters());
    recomputed.recordDigest = 0;
    for (DirectoryScanner scanner : scanners) {
      recomputed.recordDigest += scanner.writer.finishChunks().recordDigest();
    }
    return NamespaceChunkWriter.writeHeader(sink, featureLevel, recomputed);
  }

  @Override
  public void writeImage(ChunkSink sink, int threadCount) throws IOException {
    writeImage(sink, threadCount, ImageFormat.DEFAULT_CHUNK_BYTES);
  }

  public void writeImage(ChunkSink sink, int threadCount, int chunkBytes) throws IOException {
    List<ImageWriter> writers = new ArrayList<>();
    for (int i = 0; i < threadCount; i++) {
      writers.add(new ImageWriter(tables, rows, sink, chunkBytes));
    }
    beginScan();
    try {
      scanDirectories(writers);
      long chunkCount = openFileChunks.writeImageChunks(sink);
      for (ImageWriter writer : writers) {
        chunkCount += writer.finishChunks();
      }
      ByteWriter state = new ImageState(tables).encodeState(version.counters(), accounts);
      writers.getFirst().writeState(state, chunkCount);
    } finally {
      endScan();
    }
  }

  private void scanDirectories(List<? extends ParallelRanges.Worker> workers) throws IOException {
    List<ParallelRanges.Worker> checkedWorkers = new ArrayList<>();
    for (ParallelRanges.Worker worker : workers) {
      checkedWorkers.add(
          directory -> {
            checkOpen();
            worker.processDirectory(directory);
          });
    }
    ParallelRanges.runWorkers(checkedWorkers, rows.getDirectoryLimit());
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
      long links = rows.getField(directory, DirectoryRow.LINKS);
      long identity = rows.getField(directory, DirectoryRow.IDENTITY);
      if (identity != 0) {
        long idAndTime = rows.getField(directory, DirectoryRow.ID_AND_TIME);
        directoryReader.readDirectory(directory, links, identity, idAndTime, inode);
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
