package io.qjfs.store;

import io.qjfs.common.ChunkSink;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.function.LongUnaryOperator;

/** Forwards the chunks of a checkpoint, with a higher block ID counter in its header. */
public final class BlockIdSkipper implements ChunkSink {
  private final ChunkSink sink;
  private final LongUnaryOperator counterUpdate;
  private volatile long digestDelta;

  public BlockIdSkipper(ChunkSink sink, LongUnaryOperator counterUpdate) {
    this.sink = sink;
    this.counterUpdate = counterUpdate;
  }

  @Override
  public void acceptChunk(int chunkType, ByteBuffer chunk) throws IOException {
    if (chunkType != ChunkFormat.HEADER_CHUNK) {
      sink.acceptChunk(chunkType, chunk);
      return;
    }
    ChunkFormat.Header header = decodeHeader(chunk);
    Counters counters = new Counters();
    counters.raiseLastValues(
        header.lastInodeId(), header.lastBlockId(), header.lastGenerationStamp());
    counters.detachedDirectoryCount = Math.toIntExact(header.detachedDirectoryCount());
    // While recordDigest is 0, computeDigest returns the hash of the counters alone.
    counters.recordDigest = header.digest() - counters.computeDigest();
    counters.lastBlockId = counterUpdate.applyAsLong(counters.lastBlockId);
    digestDelta = NamespaceChunkWriter.writeHeader(sink, counters) - header.digest();
  }

  /** Returns the value to add to the checkpoint's digest, once all chunks have been forwarded. */
  public long getDigestDelta() {
    return digestDelta;
  }

  private static ChunkFormat.Header decodeHeader(ByteBuffer chunk) throws IOException {
    byte[] bytes = new byte[chunk.remaining()];
    chunk.get(bytes);
    ByteReader input = new ByteReader();
    input.wrapArray(bytes, 0, bytes.length);
    try {
      ChunkFormat.readVersion(input);
      return ChunkFormat.Header.readFrom(input);
    } catch (StoreFormatException e) {
      throw new IOException("Invalid header chunk: " + e.getMessage(), e);
    }
  }
}
