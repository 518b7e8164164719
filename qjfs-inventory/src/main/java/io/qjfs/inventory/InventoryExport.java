package io.qjfs.inventory;

import io.qjfs.checkpoint.CheckpointReader;
import io.qjfs.cli.support.ProgressReporter;
import io.qjfs.store.chunk.CheckpointScanner;
import io.qjfs.store.encoding.StoreFormatException;
import io.qjfs.store.inode.Inode;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.concurrent.atomic.LongAdder;
import org.jspecify.annotations.Nullable;

/** Passes every inode of a checkpoint to a table. */
final class InventoryExport {
  /** Ends a batch within a chunk, so that long paths do not increase the memory. */
  private static final int MAX_BATCH_BYTES = 24 << 20;

  private static final int ROW_BYTES_WITHOUT_TEXT = 64;

  private final TableWriter table;
  private final LongAdder rowCount = new LongAdder();

  private InventoryExport(TableWriter table) {
    this.table = table;
  }

  /** Returns the number of rows. */
  static long exportInodes(CheckpointReader checkpoint, TableWriter table, int threadCount)
      throws IOException {
    var export = new InventoryExport(table);
    try (var scanner = new CheckpointScanner();
        var progress = new ProgressReporter("Reading the checkpoint")) {
      checkpoint.readChunks(
          scanner::indexDirectories, threadCount, progress.createListener("Reading directories"));
      checkpoint.readChunks(
          (chunkType, chunk) -> {
            ChunkRows rows = export.new ChunkRows();
            scanner.visitInodes(chunkType, chunk, rows);
            rows.finishBatch();
          },
          threadCount,
          progress.createListener("Writing rows"));
    } catch (UncheckedIOException e) {
      throw e.getCause();
    } catch (StoreFormatException e) {
      throw new IOException("Invalid checkpoint %s: %s".formatted(checkpoint, e.getMessage()), e);
    }
    table.finishFile();
    return export.rowCount.sum();
  }

  private final class ChunkRows implements CheckpointScanner.InodeSink {
    private TableWriter.@Nullable Batch batch;
    private long batchBytes;

    @Override
    public void acceptInode(byte[] path, int pathLength, Inode inode) {
      if (batch == null) {
        batch = table.createBatch();
      }
      batch.addRow(path, pathLength, inode);
      rowCount.increment();
      batchBytes += ROW_BYTES_WITHOUT_TEXT + pathLength + inode.getAttributes().encoding.length;
      if (batchBytes >= MAX_BATCH_BYTES) {
        finishBatch();
      }
    }

    void finishBatch() {
      if (batch != null) {
        try {
          batch.appendRows();
        } catch (IOException e) {
          throw new UncheckedIOException(e);
        }
        batch = null;
        batchBytes = 0;
      }
    }
  }
}
