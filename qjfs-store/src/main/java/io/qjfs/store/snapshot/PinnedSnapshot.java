package io.qjfs.store.snapshot;

import io.qjfs.common.ChunkSink;
import io.qjfs.common.FeatureLevel;
import io.qjfs.common.HeapBudget;
import io.qjfs.store.chunk.NamespaceChunkWriter;
import io.qjfs.store.encoding.ParallelRanges;
import io.qjfs.store.inode.Counters;
import io.qjfs.store.inode.Inode;
import io.qjfs.store.inode.MemoryAccounts;
import io.qjfs.store.table.DirectoryRow;
import io.qjfs.store.table.PinnedRows;
import io.qjfs.store.table.Tables;
import io.qjfs.store.tree.DirectoryReader;
import io.qjfs.store.tree.TreeCursor;
import io.qjfs.store.version.ReaderRegistry;
import io.qjfs.store.version.Version;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;

/** Writes a pinned version as checkpoint chunks or as a memory image. Thread-safe. */
public final class PinnedSnapshot implements NamespaceSnapshot {
  private final Tables tables;
  private final FeatureLevel featureLevel;
  private final PinnedRows rows;
  private final VersionPin pin;
  private final Version version;
  private final ScanPause pause;

  /** Pins the published version. Sequencer only. */
  public PinnedSnapshot(
      Tables tables,
      ReaderRegistry registry,
      SnapshotRetention retention,
      int directoryLimit,
      MemoryAccounts accounts,
      FeatureLevel featureLevel,
      ScanPause pause) {
    this.pause = pause;
    this.tables = tables;
    this.featureLevel = featureLevel;
    version = registry.getPublished();
    rows = new PinnedRows(tables.directories.newReader(), version.undoLimit(), directoryLimit);
    pin = new VersionPin(tables, registry, rows, accounts);
    // At once, because a disk or a peer may delay the scan.
    OpenFileChunks _ = pin.getOpenFileChunks();
    retention.addPin(pin, /* isRestartPoint= */ false);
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
    pin.beginScan();
    try {
      scanDirectories(scanners);
      pin.getOpenFileChunks().writeRecords(tables, scanners.getFirst().writer);
    } finally {
      pin.endScan();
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
    pin.beginScan();
    try {
      scanDirectories(writers);
      long chunkCount = 0;
      for (ImageWriter writer : writers) {
        chunkCount += writer.finishChunks();
      }
      pin.writeHeapState(sink, chunkBytes, chunkCount);
    } finally {
      pin.endScan();
    }
  }

  /** Lets each of {@code walkers} visit a share of the trees, on a thread of its own. */
  void walkTrees(List<TreeWalker> walkers) throws IOException {
    pin.beginScan();
    try {
      scanDirectories(
          walkers.stream()
              .<ParallelRanges.Worker>map(
                  walker -> directory -> walker.walkTree(getRoot(directory)))
              .toList());
    } finally {
      pin.endScan();
    }
  }

  private int getRoot(int directory) {
    return DirectoryRow.getRoot(rows.getField(directory, DirectoryRow.LINKS));
  }

  private void scanDirectories(List<? extends ParallelRanges.Worker> workers) throws IOException {
    List<ParallelRanges.Worker> checkedWorkers = new ArrayList<>();
    for (ParallelRanges.Worker worker : workers) {
      checkedWorkers.add(
          directory -> {
            pause.waitForEnd(pin);
            worker.processDirectory(directory);
          });
    }
    ParallelRanges.runWorkers(checkedWorkers, rows.getDirectoryLimit());
  }

  /** A concurrent {@link #writeChunks} fails soon afterwards. */
  @Override
  public void close() {
    pin.close();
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
