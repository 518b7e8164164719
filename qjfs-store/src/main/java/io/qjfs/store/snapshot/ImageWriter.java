package io.qjfs.store.snapshot;

import io.qjfs.common.ChunkSink;
import io.qjfs.store.encoding.ByteWriter;
import io.qjfs.store.encoding.Bytes;
import io.qjfs.store.encoding.ParallelRanges;
import io.qjfs.store.heap.NodeHeader;
import io.qjfs.store.heap.NodeHeap;
import io.qjfs.store.heap.NodeReferences;
import io.qjfs.store.table.DirectoryRow;
import io.qjfs.store.table.PinnedRows;
import io.qjfs.store.table.Tables;
import java.io.IOException;

/** Writes one thread's share of a snapshot's {@link ImageFormat memory image}. Not thread-safe. */
final class ImageWriter implements ParallelRanges.Worker {
  private static final int NO_RUN = -1;

  private final NodeHeap.Addresses heap;
  private final TreeWalker walker;
  private final PinnedRows pinnedRows;
  private final ChunkSink sink;
  private final int chunkBytes;
  private final ByteWriter nodes = new ByteWriter();
  private final ByteWriter rows = new ByteWriter();
  private long chunkCount;

  // The last run of adjacent nodes in the current chunk.
  private int runOffset = NO_RUN;
  private long runEndGranule;

  ImageWriter(Tables tables, PinnedRows pinnedRows, ChunkSink sink, int chunkBytes) {
    heap = tables.heap.newAddresses();
    walker = new TreeWalker(tables.heap, tables.heap.getGranuleLimit(), this::writeNode);
    this.pinnedRows = pinnedRows;
    this.sink = sink;
    this.chunkBytes = chunkBytes;
    nodes.writeByte(ImageFormat.VERSION);
    rows.writeByte(ImageFormat.VERSION);
  }

  @Override
  public void processDirectory(int directory) throws IOException {
    rows.writeVarint(directory);
    for (int field = DirectoryRow.LINKS; field < DirectoryRow.FIELD_COUNT; field++) {
      rows.writeLong(pinnedRows.getField(directory, field));
    }
    if (rows.getSize() >= chunkBytes) {
      flushChunk(ImageFormat.ROWS_CHUNK, rows);
    }
    walker.walkTree(DirectoryRow.getRoot(pinnedRows.getField(directory, DirectoryRow.LINKS)));
  }

  /** Writes the buffered nodes and rows, and returns the number of this writer's chunks. */
  long finishChunks() throws IOException {
    flushChunk(ImageFormat.ROWS_CHUNK, rows);
    flushChunk(ImageFormat.NODES_CHUNK, nodes);
    return chunkCount;
  }

  private void writeNode(int node) throws IOException {
    long address = heap.getAddress(node);
    // An overflow node can exceed a chunk.
    long start = NodeReferences.toGranule(node);
    int granuleCount = NodeReferences.getAllocatedGranules(start, NodeHeader.getSizeBytes(address));
    int maxGranuleCount = NodeReferences.getAllocatedGranules(start, chunkBytes);
    for (int offset = 0; offset < granuleCount; offset += maxGranuleCount) {
      writeGranules(start + offset, Math.min(maxGranuleCount, granuleCount - offset), offset == 0);
    }
  }

  private void writeGranules(long firstGranule, int granuleCount, boolean hasHeader)
      throws IOException {
    int firstNode = NodeReferences.toNode(firstGranule);
    if (runOffset == NO_RUN || firstGranule != runEndGranule) {
      runOffset = nodes.getSize();
      nodes.writeLong(Integer.toUnsignedLong(firstNode));
    }
    runEndGranule = firstGranule + granuleCount;
    long address = heap.getAddress(firstNode);
    int sizeBytes = NodeReferences.toBytes(granuleCount);
    int offset = nodes.getSize();
    nodes.writeNativeBytes(address, sizeBytes);
    byte[] chunk = nodes.getArray();
    Bytes.putLong(
        chunk, runOffset, Bytes.getLong(chunk, runOffset) + ((long) sizeBytes << Integer.SIZE));
    if (hasHeader) {
      Bytes.putLong(chunk, offset, NodeHeader.getWithoutBirthVersion(address));
    }
    if (nodes.getSize() >= chunkBytes) {
      flushChunk(ImageFormat.NODES_CHUNK, nodes);
      runOffset = NO_RUN;
    }
  }

  private void flushChunk(int chunkType, ByteWriter chunk) throws IOException {
    sink.acceptChunk(chunkType, chunk.asByteBuffer());
    chunkCount++;
    chunk.clear();
    chunk.writeByte(ImageFormat.VERSION);
  }
}
