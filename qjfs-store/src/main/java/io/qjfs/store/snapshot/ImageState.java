package io.qjfs.store.snapshot;

import io.qjfs.common.ChunkSink;
import io.qjfs.store.encoding.ByteReader;
import io.qjfs.store.encoding.ByteWriter;
import io.qjfs.store.encoding.Dictionary;
import io.qjfs.store.inode.Counters;
import io.qjfs.store.inode.MemoryAccounts;
import io.qjfs.store.table.Tables;
import java.io.IOException;
import java.util.List;

/** Encodes the part of a {@link ImageFormat memory image} that is not nodes, rows or open files. */
final class ImageState {
  private final Tables tables;

  ImageState(Tables tables) {
    this.tables = tables;
  }

  /** Ends an image that has {@code previousChunkCount} other chunks. */
  void writeChunks(
      Counters counters,
      MemoryAccounts accounts,
      ChunkSink sink,
      int chunkBytes,
      long previousChunkCount)
      throws IOException {
    ByteWriter state = encodeState(counters, accounts);
    int partCount = Math.ceilDiv(state.getSize(), chunkBytes);
    for (int index = 0; index < partCount; index++) {
      int offset = index * chunkBytes;
      ByteWriter chunk = beginChunk(index);
      chunk.writeByteString(
          state.getArray(), offset, Math.min(chunkBytes, state.getSize() - offset));
      sink.acceptChunk(ImageFormat.STATE_CHUNK, chunk.asByteBuffer());
    }
    sink.acceptChunk(
        ImageFormat.END_CHUNK, beginChunk(previousChunkCount + partCount).asByteBuffer());
  }

  private static ByteWriter beginChunk(long number) {
    ByteWriter chunk = new ByteWriter();
    chunk.writeByte(ImageFormat.VERSION);
    chunk.writeVarint(number);
    return chunk;
  }

  /** The dictionaries and range bases only grow, so their latest content serves any version. */
  private ByteWriter encodeState(Counters counters, MemoryAccounts accounts) {
    ByteWriter output = new ByteWriter();
    counters.writeTo(output);
    accounts.writeTo(output);
    tables.rangeBases.writeTo(output, counters.lastInodeId);
    listDictionaries().forEach(dictionary -> dictionary.writeKeys(output));
    return output;
  }

  /** Fills empty tables, counters and accounts. */
  void decodeState(ByteReader input, Counters counters, MemoryAccounts accounts) {
    counters.readFrom(input);
    accounts.readFrom(input);
    tables.rangeBases.readFrom(input);
    listDictionaries().forEach(dictionary -> dictionary.readKeys(input));
  }

  private List<Dictionary<?>> listDictionaries() {
    return List.of(
        tables.attributes, tables.nameTemplates.getDictionary(), tables.extensions.getDictionary());
  }
}
