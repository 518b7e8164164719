package io.qjfs.blocks.copy;

import static io.qjfs.store.inode.NamespaceView.INITIAL_GENERATION_STAMP;

import io.qjfs.blocks.format.BlockRecord;
import io.qjfs.blocks.format.RecordFormat;
import io.qjfs.blocks.format.Row;
import io.qjfs.blocks.format.RowFormat;
import io.qjfs.blocks.memory.RecordAllocator;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Objects;

/**
 * The little-endian chunks of an {@link IndexExport}.
 *
 * <pre>
 * page chunk:   for each page: | first slot (8) | is packed (1) | rows | entries | 0 (8) |
 * sparse chunk: for each segment: | entries | 0 (8) |
 * undo chunk:   | offset (8) | bytes of the {@link BlockUndoLog} |
 * entry:        | block ID (8) | word (8) | extension (4) | size (4) | {@link RecordFormat} |
 * </pre>
 *
 * <p>The rows of a page are those of complete blocks without a record. Its other blocks are
 * entries. The rows are either {@code PackedRows}, or the table's groups and wrap numbers.
 */
final class CopyFormat {
  /**
   * Must change with this format, {@link RowFormat}, {@link RecordFormat}, {@code NodeEventLog} and
   * the layout of each region in {@code BlockIndex}, which a restarted server takes over.
   */
  static final int VERSION = 2;

  static final int PAGE_CHUNK = 200;
  static final int SPARSE_CHUNK = 201;
  static final int UNDO_CHUNK = 202;

  /** A chunk ends with the page or segment that reaches this size. */
  static final int CHUNK_BYTES = 3 << 20;

  static final int ENTRY_HEADER_BYTES = 24;

  private CopyFormat() {}

  static ByteBuffer allocateBuffer(int sizeBytes) {
    return ByteBuffer.allocate(sizeBytes).order(ByteOrder.LITTLE_ENDIAN);
  }

  /** Returns {@code buffer}, or a larger one with the same content. */
  static ByteBuffer ensureRemaining(ByteBuffer buffer, int sizeBytes) {
    return buffer.remaining() >= sizeBytes
        ? buffer
        : allocateBuffer(buffer.capacity() * 3 / 2 + sizeBytes).put(buffer.flip());
  }

  /** Appends an entry, and returns the buffer that holds it. */
  static ByteBuffer writeEntry(BlockRecord block, ByteBuffer output) {
    Row row = block.getScratchRecord().row;
    row.blockId = block.blockId;
    // Any handle but 0.
    row.word = RecordFormat.encodeRecord(block, INITIAL_GENERATION_STAMP, row) | 1;
    row.extension = RowFormat.encodeLength(block.length) & RowFormat.EXTENSION_MASK;
    return writeEntry(row, output);
  }

  /** The same for a row that has a record and the initial stamp. */
  static ByteBuffer writeEntry(Row row, ByteBuffer output) {
    return ensureRemaining(output, ENTRY_HEADER_BYTES + row.recordSize)
        .putLong(row.blockId)
        .putLong(row.word)
        .putInt((int) row.extension)
        .putInt(row.recordSize)
        .put(row.recordBytes, 0, row.recordSize);
  }

  /** Returns false at the end of the entries. */
  static boolean readEntry(ByteBuffer input, Row row) {
    row.blockId = input.getLong();
    if (row.blockId == 0) {
      return false;
    }
    row.word = input.getLong();
    row.extension = input.getInt();
    row.generationStamp = INITIAL_GENERATION_STAMP;
    row.recordSize = Objects.checkIndex(input.getInt(), RecordAllocator.PAGE_BYTES);
    input.get(row.ensureRecordCapacity(row.recordSize), 0, row.recordSize);

    return true;
  }
}
