package io.qjfs.blocks.copy;

import io.qjfs.blocks.TestServer;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;

/** An export of a {@link TestServer}'s index, whose chunks are kept in a list. */
final class TestCopy implements AutoCloseable {
  record Chunk(int type, ByteBuffer bytes) {}

  final List<Chunk> chunks = Collections.synchronizedList(new ArrayList<>());
  private final IndexExport export;
  byte[] header = new byte[0];

  TestCopy(IndexExport export) {
    this.export = export;
    export.pinVersion();
  }

  TestCopy writeChunks() throws IOException {
    header = export.encodeHeader();
    IndexExport.Writer writer =
        export.newWriter(
            this::addChunk, new SplittableRandom(Arrays.hashCode(header))::nextBoolean);
    while (writer.writeNextChunk()) {
      Thread.onSpinWait();
    }
    export.writeUndoLog(this::addChunk);
    return this;
  }

  private void addChunk(int type, ByteBuffer chunk) {
    byte[] bytes = new byte[chunk.remaining()];
    chunk.get(bytes);
    chunks.add(new Chunk(type, ByteBuffer.wrap(bytes)));
  }

  void importInto(TestServer receiver, long blockCount, long lastBlockId) throws IOException {
    fillIndex(
        receiver.manager.getCopies().beginImport(ByteBuffer.wrap(header)),
        receiver,
        blockCount,
        lastBlockId);
  }

  void importStoredInto(TestServer receiver, long blockCount, long lastBlockId) throws IOException {
    fillIndex(
        receiver.manager.getCopies().beginStoredImport(ByteBuffer.wrap(header)),
        receiver,
        blockCount,
        lastBlockId);
  }

  private void fillIndex(IndexImport index, TestServer receiver, long blockCount, long lastBlockId)
      throws IOException {
    try (index) {
      for (Chunk chunk : chunks.reversed()) {
        index.acceptChunk(chunk.type(), chunk.bytes());
      }
      index.finishImport(blockCount);
    }
    receiver.manager.finishLoad(lastBlockId);
  }

  @Override
  public void close() {
    export.close();
  }
}
