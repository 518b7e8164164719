package io.qjfs.blocks.copy;

import static io.qjfs.store.inode.NamespaceView.INITIAL_GENERATION_STAMP;

import io.qjfs.blocks.format.BlockRecord;
import io.qjfs.blocks.format.RecordFormat;
import io.qjfs.blocks.format.Row;
import io.qjfs.blocks.index.BlockIndex;
import io.qjfs.blocks.index.BlockPrefetcher;
import io.qjfs.blocks.table.BlockTable;
import io.qjfs.blocks.table.SparseSegments;
import io.qjfs.blocks.table.SparseTable;
import io.qjfs.blocks.wire.ReplicaBatch;
import io.qjfs.common.ChunkSink;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import java.util.function.LongConsumer;
import org.agrona.collections.LongArrayList;

/**
 * Writes the block index for an {@link IndexImport}, while edits and reports go on. The pages are
 * read at different times, and a {@link BlockUndoLog} takes every block back to the pinned version.
 * Each location is as of some time after that.
 *
 * <p>Call {@link #pinVersion}, {@link #encodeHeader}, the writers and {@link #writeUndoLog}, in
 * this order.
 */
public final class IndexExport implements AutoCloseable {
  private static final int PAGES_PER_UNIT = 128;
  private static final int SEGMENTS_PER_UNIT = 64;
  private static final int UNITS_PER_SPARSE_TABLE =
      SparseSegments.SEGMENT_COUNT / SEGMENTS_PER_UNIT;

  private final IndexPin.Source source;
  private final BlockIndex index;
  private final BlockTable table;
  private final BlockUndoLog undoLog;
  private final IndexPin pin;
  private final AtomicLong nextUnit = new AtomicLong();

  /** Set by {@link #encodeHeader}. */
  private List<SparseTable> sparseTables = List.of();

  public IndexExport(IndexPin.Source source, long maxUndoBytes) {
    this.source = source;
    index = source.index();
    table = index.getTable();
    undoLog = new BlockUndoLog(maxUndoBytes);
    pin = new IndexPin(source, undoLog);
  }

  /** Selects the changes that the listener has received. Call it on the listener's thread. */
  public void pinVersion() {
    pin.pinVersion();
  }

  public byte[] encodeHeader() throws IOException {
    byte[] header = pin.encodeHeader();
    sparseTables = index.getSparseTables().stream().filter(SparseTable::mayHaveRows).toList();
    return header;
  }

  /** Returns the state of one writing thread. Packing halves a page, and doubles its CPU time. */
  public Writer newWriter(ChunkSink sink, BooleanSupplier shouldPack) {
    return new Writer(sink, shouldPack);
  }

  /** Ends the export, after all writers have finished. */
  public void writeUndoLog(ChunkSink sink) throws IOException {
    if (!undoLog.sealLog()) {
      throw new IOException(
          "Too many blocks have changed during the copy: undoBytes=" + undoLog.getSizeBytes());
    }
    if (!pin.getNodes().isPrefixOf(source.registry().getNodes())) {
      throw new IOException("A storage node index was reused during the copy");
    }
    pin.close();
    undoLog.writeChunks(sink);
  }

  @Override
  public void close() {
    pin.close();
    undoLog.close();
  }

  /** Writes some of the pages and sparse segments. Not thread-safe. */
  public final class Writer {
    private final ChunkSink sink;
    private final BooleanSupplier shouldPack;
    private final long lastBlockId = pin.getLastBlockId();
    private final long pageCount = pin.getPageCount();
    private final CopiedNodes nodes = pin.getNodes();
    private final PageImage image = new PageImage(table, pin.getWrapValues());
    private final BlockRecord block = new BlockRecord();
    private final BlockPrefetcher prefetcher = new BlockPrefetcher();
    private final long[] batchIds = new long[ReplicaBatch.CAPACITY];
    private final LongArrayList entryIds = new LongArrayList();
    private ByteBuffer chunk = CopyFormat.allocateBuffer(0);

    private Writer(ChunkSink sink, BooleanSupplier shouldPack) {
      this.shouldPack = shouldPack;
      this.sink = sink;
    }

    /** Writes about one chunk. Returns false if no work was left. */
    public boolean writeNextChunk() throws IOException {
      long unit = nextUnit.getAndIncrement();
      long sparseUnit = unit - Math.ceilDiv(pageCount, PAGES_PER_UNIT);
      if (sparseUnit < 0) {
        long firstPage = unit * PAGES_PER_UNIT;
        writeUnit(
            CopyFormat.PAGE_CHUNK,
            firstPage,
            Math.min(firstPage + PAGES_PER_UNIT, pageCount),
            this::writePage);
        return true;
      }
      if (sparseUnit / UNITS_PER_SPARSE_TABLE >= sparseTables.size()) {
        return false;
      }
      SparseTable sparseTable = sparseTables.get((int) (sparseUnit / UNITS_PER_SPARSE_TABLE));
      long firstSegment = sparseUnit % UNITS_PER_SPARSE_TABLE * SEGMENTS_PER_UNIT;
      writeUnit(
          CopyFormat.SPARSE_CHUNK,
          firstSegment,
          firstSegment + SEGMENTS_PER_UNIT,
          segment -> writeSegment(sparseTable, (int) segment));
      return true;
    }

    private void writeUnit(int chunkType, long start, long end, LongConsumer encoder)
        throws IOException {
      for (long position = start; position < end; position++) {
        long encodedPosition = position;
        source.accessIndex(() -> encoder.accept(encodedPosition));
        if (chunk.position() >= (position + 1 < end ? CopyFormat.CHUNK_BYTES : 1)) {
          sink.acceptChunk(chunkType, chunk.flip());
          chunk.clear();
        }
      }
    }

    private void writePage(long page) {
      long firstSlot = page * BlockTable.PAGE_SLOTS;
      chunk = CopyFormat.ensureRemaining(chunk, Long.BYTES + image.getMaxSizeBytes());
      image.readPage(firstSlot, lastBlockId, nodes, this::addEntryOfSlot);
      image.encodePage(chunk.putLong(firstSlot), shouldPack.getAsBoolean());
      writeEntries();
    }

    /** A block that has left its slot since the version was pinned is in the undo log. */
    private void addEntryOfSlot(long slot) {
      long word = table.getWordOrZero(slot);
      if (word != 0) {
        addEntry(table.getBlockId(slot, word));
      }
    }

    private void writeSegment(SparseTable sparseTable, int segment) {
      sparseTable.visitSegment(segment, (blockId, _) -> addEntry(blockId));
      if (!entryIds.isEmpty()) {
        writeEntries();
      }
    }

    private void addEntry(long blockId) {
      if (blockId <= lastBlockId) {
        entryIds.addLong(blockId);
      }
    }

    private void writeEntry(long blockId) {
      Row row = block.row;
      if (!index.snapshotRow(blockId, row)) {
        return;
      }
      if (RecordFormat.hasRecord(row.word)
          && (row.isPlain() || row.isCompactGroup())
          && row.generationStamp == INITIAL_GENERATION_STAMP) {
        nodes.filterRecord(row);
        chunk = CopyFormat.writeEntry(row, chunk);
        return;
      }
      index.decodeBlock(row, block);
      nodes.filterReplicas(block);
      chunk = CopyFormat.writeEntry(block, chunk);
    }

    private void writeEntries() {
      for (int startIndex = 0; startIndex < entryIds.size(); startIndex += batchIds.length) {
        int count = Math.min(batchIds.length, entryIds.size() - startIndex);
        for (int i = 0; i < count; i++) {
          batchIds[i] = entryIds.getLong(startIndex + i);
        }
        prefetcher.prefetchBlocks(index, batchIds, count);
        for (int i = 0; i < count; i++) {
          writeEntry(batchIds[i]);
        }
      }
      entryIds.clear();
      chunk = CopyFormat.ensureRemaining(chunk, Long.BYTES).putLong(0);
    }
  }
}
