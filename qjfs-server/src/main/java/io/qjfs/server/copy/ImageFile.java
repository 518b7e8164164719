package io.qjfs.server.copy;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.qjfs.blocks.BlockManager;
import io.qjfs.blocks.copy.IndexImport;
import io.qjfs.checkpoint.CheckpointInfo;
import io.qjfs.checkpoint.CheckpointReader;
import io.qjfs.checkpoint.CheckpointRepository;
import io.qjfs.checkpoint.CheckpointWriter;
import io.qjfs.checkpoint.DiskPriority;
import io.qjfs.checkpoint.ProgressListener;
import io.qjfs.common.ChunkSink;
import io.qjfs.server.checkpoint.CheckpointLoader;
import io.qjfs.server.state.ReplicatedState;
import io.qjfs.server.state.StateLoader;
import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Objects;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/**
 * A transfer of a {@link StateCopySource} in a file that has the container format of a checkpoint.
 */
final class ImageFile implements AutoCloseable {
  /** Holds {@link CopyHeader#PATH}, which names the release. */
  private static final int RELEASE_CHUNK = -1;

  private final CheckpointReader reader;

  /** Takes ownership of {@code reader}. */
  ImageFile(CheckpointReader reader) {
    this.reader = reader;
  }

  static CheckpointInfo writeImage(
      StateCopySource source, CheckpointRepository repository, int threadCount) throws IOException {
    try (var transfer = new FileTransfer(repository)) {
      source.writeChunks(transfer, threadCount);
      return transfer.commitFile();
    }
  }

  static boolean isNamespaceChunk(int chunkType) {
    return chunkType > ChunkFrame.HEADER && !IndexImport.isIndexChunk(chunkType);
  }

  /** Returns false if the chunks may have another layout. */
  boolean isOfThisRelease() throws IOException {
    return readChunk(RELEASE_CHUNK).equals(UTF_8.encode(CopyHeader.PATH));
  }

  /** Loads the namespace and the block index. After a failure, {@code blocks} must be closed. */
  CheckpointLoader.Loaded loadState(
      BlockManager blocks, LoadEnvironment environment, ProgressListener progress)
      throws IOException {
    ByteBuffer headerBytes = readChunk(ChunkFrame.HEADER);
    CopyHeader header = CopyHeader.readFrom(headerBytes);
    try (IndexImport index = blocks.getCopies().beginStoredImport(headerBytes);
        StateLoader loader = environment.newImageLoader(blocks.getBlockListener())) {
      var namespace = new ImageSink(loader, environment.retryLimits());
      reader.readChunks(
          chunkType -> chunkType > ChunkFrame.HEADER,
          (chunkType, chunk) ->
              (isNamespaceChunk(chunkType) ? namespace : index).acceptChunk(chunkType, chunk),
          environment.threadCount(),
          progress);
      ReplicatedState state =
          loader.finishLoad(
              header.version().txid(), environment.retryLimits(), environment.threadCount());
      header.finishCopy(state, index);
      return new CheckpointLoader.Loaded(header.identity(), state);
    }
  }

  private ByteBuffer readChunk(int expectedType) throws IOException {
    IntPredicate typeFilter = chunkType -> chunkType == expectedType;
    ByteBuffer bytes = ByteBuffer.allocate(Math.toIntExact(reader.sumChunkBytes(typeFilter)));
    reader.readChunks(typeFilter, (_, chunk) -> bytes.put(chunk), 1, ProgressListener.NONE);
    return bytes.flip();
  }

  @Override
  public void close() throws IOException {
    reader.close();
  }

  private static final class FileTransfer implements ChunkSource.Transfer, Closeable {
    private final CheckpointRepository repository;
    private @Nullable CheckpointWriter writer;
    private long digest;

    FileTransfer(CheckpointRepository repository) {
      this.repository = repository;
    }

    @Override
    public ChunkSink sendHeader(byte[] headerBytes) throws IOException {
      CopyHeader header = CopyHeader.readFrom(ByteBuffer.wrap(headerBytes));
      digest = header.version().digest();
      writer =
          repository.createWriter(
              header.version().txid(), header.identity(), DiskPriority.BACKGROUND);
      writer.setEpoch(header.epoch());
      writer.acceptChunk(RELEASE_CHUNK, UTF_8.encode(CopyHeader.PATH));
      writer.acceptChunk(ChunkFrame.HEADER, ByteBuffer.wrap(headerBytes));
      return writer;
    }

    @Override
    public boolean isLinkSlow() {
      return true;
    }

    @Override
    public boolean offerNextPart() {
      return true;
    }

    CheckpointInfo commitFile() throws IOException {
      return Objects.requireNonNull(writer).commit(digest);
    }

    @Override
    public void close() throws IOException {
      if (writer != null) {
        writer.close();
      }
    }
  }
}
