package io.qjfs.store.snapshot;

import static java.lang.foreign.ValueLayout.JAVA_BYTE;

import io.qjfs.common.ChunkSink;
import io.qjfs.common.ParallelTask;
import io.qjfs.common.memory.NativeRegion;
import io.qjfs.store.chunk.NamespaceChunkWriter;
import io.qjfs.store.encoding.ByteReader;
import io.qjfs.store.encoding.ByteWriter;
import io.qjfs.store.encoding.Dictionary;
import io.qjfs.store.inode.Inode;
import io.qjfs.store.inode.OpenFile;
import io.qjfs.store.inode.ValueCodec;
import io.qjfs.store.table.Tables;
import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;

/**
 * The open files of a snapshot, as chunks of a memory image outside the heap. A pool thread encodes
 * them at once, so a file that is closed meanwhile does not stay on the heap until a disk or a peer
 * has received it.
 */
final class OpenFileChunks implements AutoCloseable {
  /** Receives a reused inode. */
  interface FileVisitor {
    void visitFile(Inode file) throws IOException;
  }

  private record StoredChunk(NativeRegion region, MemorySegment bytes) {}

  private final List<StoredChunk> chunks = new ArrayList<>();
  private final ParallelTask<List<StoredChunk>> encodedChunks;
  private volatile boolean isClosed;

  /** Takes ownership of {@code files}. */
  OpenFileChunks(Queue<OpenFile> files) {
    encodedChunks = new ParallelTask<>(() -> encodeFiles(files));
    encodedChunks.submitToPool();
  }

  /** Returns the number of chunks. Must not overlap with {@link #close}. */
  int writeImageChunks(ChunkSink sink) throws IOException {
    List<StoredChunk> result = encodedChunks.getResult();
    for (StoredChunk chunk : result) {
      sink.acceptChunk(
          ImageFormat.OPEN_FILES_CHUNK, ByteBuffer.wrap(chunk.bytes().toArray(JAVA_BYTE)));
    }
    return result.size();
  }

  /** Adds the files to a checkpoint. Must not overlap with {@link #close}. */
  void writeRecords(Tables tables, NamespaceChunkWriter writer) throws IOException {
    for (StoredChunk chunk : encodedChunks.getResult()) {
      decodeFiles(chunk.bytes().toArray(JAVA_BYTE), tables, writer::writeOpenFile);
    }
  }

  /** Decodes one chunk, which refers to the dictionaries of {@code tables}. */
  static void decodeFiles(byte[] chunk, Tables tables, FileVisitor visitor) throws IOException {
    ByteReader input = new ByteReader();
    input.wrapArray(chunk, 1, chunk.length);
    ValueCodec codec = new ValueCodec();
    ValueCodec.Dictionaries dictionaries = tables.newDictionaryReaders();
    Inode file = new Inode();
    while (input.getRemainingBytes() > 0) {
      file.parent = input.readBoundedInt("directory", tables.directories.getMaxDirectory());
      file.name.readFrom(input);
      codec.readValue(input.readByte(), input, dictionaries, file);
      ValueCodec.readLease(input, file);
      visitor.visitFile(file);
    }
  }

  @Override
  public synchronized void close() {
    isClosed = true;
    chunks.forEach(chunk -> chunk.region().close());
    chunks.clear();
  }

  private List<StoredChunk> encodeFiles(Queue<OpenFile> files) {
    ByteWriter output = new ByteWriter();
    ValueCodec codec = new ValueCodec();
    Inode file = new Inode();
    while (!files.isEmpty() && !isClosed) {
      output.clear();
      output.writeByte(ImageFormat.VERSION);
      while (!files.isEmpty() && output.getSize() < ImageFormat.DEFAULT_CHUNK_BYTES) {
        files.remove().copyTo(file);
        output.writeVarint(file.parent);
        file.name.writeTo(output);
        codec.writeFile(file, file.attributesIndex, Dictionary.ABSENT, output);
        ValueCodec.writeLease(file, output);
      }
      storeChunk(output.asByteBuffer());
    }
    files.clear();
    return chunks;
  }

  private synchronized void storeChunk(ByteBuffer chunk) {
    if (!isClosed) {
      NativeRegion region = NativeRegion.reserve(chunk.remaining());
      MemorySegment bytes = region.getSegment().asSlice(0, chunk.remaining());
      chunks.add(new StoredChunk(region, bytes.copyFrom(MemorySegment.ofBuffer(chunk))));
    }
  }
}
