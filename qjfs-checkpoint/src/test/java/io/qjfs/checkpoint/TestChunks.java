package io.qjfs.checkpoint;

import static org.assertj.core.api.Assertions.assertThat;

import io.qjfs.common.ChunkSink;
import io.qjfs.common.ClusterIdentity;
import io.qjfs.common.JournalId;
import io.qjfs.common.StorageIdentity;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.ConcurrentHashMap;

/** A set of chunks with distinct types. */
record TestChunks(Map<Integer, ByteBuffer> contents) implements ChunkSink {
  static final ClusterIdentity IDENTITY =
      new ClusterIdentity(
          new JournalId(7, 0, 8), new StorageIdentity("CID-1", "BP-2-10.0.0.1-3", 2, 3));
  static final long DIGEST = 0xFEDC_BA98_7654_3210L;

  TestChunks() {
    this(new ConcurrentHashMap<>());
  }

  static TestChunks generateChunks(int... lengths) {
    Random random = new Random(1);
    TestChunks chunks = new TestChunks();
    for (int length : lengths) {
      byte[] content = new byte[length];
      random.nextBytes(content);
      chunks.acceptChunk(chunks.contents.size() + 1_000_001, ByteBuffer.wrap(content));
    }
    return chunks;
  }

  static TestChunks readFile(Path file) throws IOException {
    TestChunks chunks = new TestChunks();
    try (CheckpointReader reader = CheckpointReader.open(file)) {
      reader.readChunks(chunks, 2, ProgressListener.NONE);
    }
    return chunks;
  }

  static void invertByte(Path file, long offset) throws IOException {
    try (FileChannel channel =
        FileChannel.open(file, StandardOpenOption.READ, StandardOpenOption.WRITE)) {
      ByteBuffer buffer = ByteBuffer.allocate(1);
      channel.read(buffer, offset);
      channel.write(buffer.put(0, (byte) ~buffer.get(0)).clear(), offset);
    }
  }

  @Override
  public void acceptChunk(int chunkType, ByteBuffer chunk) {
    assertThat(contents.put(chunkType, ByteBuffer.allocate(chunk.remaining()).put(chunk).flip()))
        .isNull();
  }

  CheckpointInfo writeCheckpoint(CheckpointRepository repository, long txid) throws IOException {
    try (CheckpointWriter writer =
        repository.createWriter(txid, IDENTITY, DiskPriority.FOREGROUND)) {
      contents.entrySet().parallelStream()
          .forEach(
              entry -> {
                try {
                  writer.acceptChunk(entry.getKey(), entry.getValue().duplicate());
                } catch (IOException e) {
                  throw new UncheckedIOException(e);
                }
              });
      return writer.commit(DIGEST);
    }
  }
}
