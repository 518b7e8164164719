package io.qjfs.store.snapshot;

import io.qjfs.common.ChunkSink;
import io.qjfs.common.memory.RecordLog;
import io.qjfs.store.encoding.ByteWriter;
import io.qjfs.store.inode.MemoryAccounts;
import io.qjfs.store.table.LoggedRows;
import io.qjfs.store.table.Tables;
import io.qjfs.store.version.ReaderRegistry;
import java.io.IOException;

/**
 * A version to which the next process can return the retained tables, whenever this one is killed.
 * Its nodes stay allocated, and each row is logged before it changes. Thread-safe.
 */
public final class StoreRestartPoint implements AutoCloseable {
  private final VersionPin pin;
  private final long topGranule;
  private final long usedBytes;

  /** Pins the published version. Sequencer only. */
  public StoreRestartPoint(
      Tables tables,
      ReaderRegistry registry,
      SnapshotRetention retention,
      int directoryLimit,
      MemoryAccounts accounts,
      RecordLog rowLog) {
    var rows = new LoggedRows(rowLog, registry.getPublished().undoLimit(), directoryLimit);
    pin = new VersionPin(tables, registry, rows, accounts);
    retention.addPin(pin, /* isRestartPoint= */ true);
    topGranule = tables.heap.getTopGranule();
    usedBytes = tables.heap.getUsedBytes() - tables.restartPointBytes;
  }

  /** Writes the chunks of a {@link RetainedBuilder}, once. */
  public void writeChunks(ChunkSink sink) throws IOException {
    ByteWriter limits = new ByteWriter();
    limits.writeByte(ImageFormat.VERSION);
    limits.writeVarint(pin.rows.getDirectoryLimit());
    limits.writeVarint(topGranule);
    limits.writeVarint(usedBytes);
    limits.writeVarint(pin.version.number());
    limits.writeVarint(pin.version.undoLimit());
    limits.writeLong(pin.version.memoryChecksum());
    pin.beginScan();
    try {
      sink.acceptChunk(ImageFormat.LIMITS_CHUNK, limits.asByteBuffer());
      pin.writeHeapState(sink, ImageFormat.DEFAULT_CHUNK_BYTES, 0);
      pin.getOpenFileChunks().close();
    } finally {
      pin.endScan();
    }
  }

  @Override
  public void close() {
    pin.close();
  }
}
