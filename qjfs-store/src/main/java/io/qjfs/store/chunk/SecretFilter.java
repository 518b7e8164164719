package io.qjfs.store.chunk;

import io.qjfs.common.ChunkSink;
import io.qjfs.store.encoding.ByteReader;
import io.qjfs.store.encoding.ByteWriter;
import io.qjfs.store.encoding.Name;
import io.qjfs.store.encoding.NameTemplates;
import io.qjfs.store.inode.Digests;
import io.qjfs.store.inode.EntryType;
import io.qjfs.store.inode.Inode;
import io.qjfs.store.inode.RecordType;
import io.qjfs.store.table.DirectoryRow;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * Copies the namespace chunks of a snapshot without the {@linkplain RecordType#isSecret secret
 * records}. Thread-safe.
 *
 * <p>A snapshot writes the generic records first, so only definitions precede them in a chunk.
 */
public final class SecretFilter implements ChunkSink {
  private final ChunkSink sink;
  private final AtomicLong removedDigest = new AtomicLong();
  private volatile @Nullable ByteBuffer headerChunk;

  public SecretFilter(ChunkSink sink) {
    this.sink = sink;
  }

  @Override
  public void acceptChunk(int chunkType, ByteBuffer chunk) throws IOException {
    if (chunkType == ChunkFormat.HEADER_CHUNK) {
      headerChunk = ByteBuffer.allocate(chunk.remaining()).put(chunk).flip();
    } else {
      sink.acceptChunk(
          chunkType, chunkType == ChunkFormat.RECORDS_CHUNK ? removeSecrets(chunk) : chunk);
    }
  }

  /** Writes the header chunk, after all others. Returns the digest of the copy. */
  public long finishChunks() throws IOException {
    if (headerChunk == null) {
      throw new IOException("The checkpoint has no header chunk");
    }
    ByteReader input = createReader(headerChunk);
    var output = new ByteWriter();
    output.writeByte(ChunkFormat.readVersion(input));
    ChunkFormat.Header header = ChunkFormat.Header.readFrom(input);
    long digest = header.digest() - removedDigest.get();
    new ChunkFormat.Header(
            header.lastInodeId(),
            header.lastBlockId(),
            header.lastGenerationStamp(),
            header.detachedDirectoryCount(),
            digest)
        .writeTo(output);
    sink.acceptChunk(ChunkFormat.HEADER_CHUNK, output.asByteBuffer());
    return digest;
  }

  private ByteBuffer removeSecrets(ByteBuffer chunk) {
    ByteReader input = createReader(chunk);
    int start = input.getPosition();
    ChunkNameReader names = readDefinitions(input);
    if (!input.skipByteIfEqual(ChunkFormat.CONTINUE_DIRECTORY)
        || input.readVarint() != DirectoryRow.RECORDS_DIRECTORY) {
      return chunk;
    }
    var output = new ByteWriter();
    output.writeBytes(input.getArray(), start, input.getPosition() - start);
    var previousName = new Name();
    var entry = new Inode();
    entry.type = EntryType.RECORD;
    entry.parent = DirectoryRow.RECORDS_DIRECTORY;
    while (input.skipByteIfEqual(EntryType.RECORD)) {
      entry.extension = input.readByteString();
      names.readName(input, previousName, entry.name);
      previousName.copyFrom(entry.name);
      if (RecordType.isSecret(entry.name.bytes[0])) {
        removedDigest.addAndGet(Digests.hashEntry(entry));
      } else {
        output.writeByte(EntryType.RECORD);
        output.writeByteString(entry.extension);
        ChunkNameWriter.writeWholeName(entry.name, output);
      }
    }
    output.writeBytes(input.getArray(), input.getPosition(), input.getRemainingBytes());
    return output.asByteBuffer();
  }

  /** Reads the version and the definitions that precede the first record. */
  private static ChunkNameReader readDefinitions(ByteReader input) {
    var names = new ChunkNameReader(new NameTemplates(0));
    names.setFormatVersion(ChunkFormat.readVersion(input));
    while (true) {
      if (input.skipByteIfEqual(ChunkFormat.DEFINE_TEMPLATE)) {
        names.readDefinition(input);
      } else if (input.skipByteIfEqual(ChunkFormat.DEFINE_ATTRIBUTES)
          || input.skipByteIfEqual(ChunkFormat.DEFINE_EXTENSION)) {
        input.skipBytes(input.readLength());
      } else {
        return names;
      }
    }
  }

  private static ByteReader createReader(ByteBuffer chunk) {
    var input = new ByteReader();
    int offset = chunk.arrayOffset();
    input.wrapArray(chunk.array(), offset + chunk.position(), offset + chunk.limit());
    return input;
  }
}
