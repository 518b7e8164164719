package io.qjfs.checkpoint;

import static java.util.Objects.requireNonNull;

import io.qjfs.checkpoint.CheckpointFormat.Chunk;
import io.qjfs.common.ChunkSink;
import io.qjfs.common.ClusterIdentity;
import io.qjfs.common.PrivateFiles;
import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.List;

/**
 * Writes a checkpoint from many threads. The file gets its name only in {@link #commit}; closing
 * without a commit deletes it.
 */
public final class CheckpointWriter implements ChunkSink, Closeable {
  static final String TEMPORARY_SUFFIX = ".tmp";

  private final Path file;
  private final Path directory;
  private final Path temporaryFile;
  private final String clusterId;
  private final ClusterIdentity identity;
  private final long txid;
  private final DirectFile output;
  private final List<Chunk> chunks = new ArrayList<>();
  private long nextOffset = CheckpointFormat.HEADER_BYTES;
  private long epoch;
  private int writtenChunks;
  private boolean sealed;

  /** Starts a checkpoint that will replace {@code file}. Only its owner can read it. */
  CheckpointWriter(
      Path file, String clusterId, ClusterIdentity identity, long txid, DiskPriority priority)
      throws IOException {
    this.file = file;
    this.clusterId = clusterId;
    this.identity = identity;
    this.txid = txid;
    directory = requireNonNull(file.toAbsolutePath().getParent());
    temporaryFile = Files.createTempFile(directory, file.getFileName() + ".", TEMPORARY_SUFFIX);
    output = new DirectFile(temporaryFile, StandardOpenOption.WRITE, priority);
  }

  @Override
  public void acceptChunk(int chunkType, ByteBuffer chunk) throws IOException {
    long offset = addChunk(chunkType, chunk.remaining(), CheckpointFormat.computeChecksum(chunk));
    output.writePadded(chunk, offset);
    synchronized (this) {
      writtenChunks++;
    }
  }

  private synchronized long addChunk(int chunkType, int lengthBytes, int checksum) {
    if (sealed
        || lengthBytes > CheckpointFormat.MAX_CHUNK_BYTES
        || chunks.size() >= CheckpointFormat.MAX_CHUNK_COUNT) {
      throw new IllegalStateException(
          "Cannot add a chunk to %s: lengthBytes=%d, chunkCount=%d, sealed=%b"
              .formatted(file, lengthBytes, chunks.size(), sealed));
    }
    Chunk chunk = new Chunk(chunkType, nextOffset, lengthBytes, checksum);
    chunks.add(chunk);
    nextOffset = chunk.getEndOffset();
    return chunk.offset();
  }

  /** Records the epoch of the last edit. A checkpoint that starts a journal has none. */
  public synchronized void setEpoch(long lastEditEpoch) {
    epoch = lastEditEpoch;
  }

  /** Makes the checkpoint durable and visible. Call it after every acceptChunk has returned. */
  public CheckpointInfo commit(long digest) throws IOException {
    return commit(digest, System.currentTimeMillis());
  }

  synchronized CheckpointInfo commit(long digest, long createdMillis) throws IOException {
    // A failed write or sync cannot be repeated: the kernel may have dropped the data.
    if (sealed || writtenChunks != chunks.size()) {
      throw new IllegalStateException(
          "Cannot commit %s: writtenChunks=%d, chunkCount=%d, sealed=%b"
              .formatted(file, writtenChunks, chunks.size(), sealed));
    }
    sealed = true;
    ByteBuffer index = CheckpointFormat.encodeIndex(chunks);
    long sizeBytes = nextOffset + CheckpointFormat.alignLength(index.remaining());
    CheckpointInfo info =
        new CheckpointInfo(
            clusterId,
            identity.resolveOrigin(txid, digest),
            epoch,
            txid,
            digest,
            createdMillis,
            sizeBytes,
            chunks.size());
    output.writePadded(
        CheckpointFormat.encodeHeader(info, CheckpointFormat.computeChecksum(index)), 0);
    output.writePadded(index, nextOffset);
    output.sync();
    Files.move(temporaryFile, file, StandardCopyOption.ATOMIC_MOVE);
    PrivateFiles.syncDirectory(directory);
    return info;
  }

  /** Writes and commits a checked copy of {@code source}, and passes each chunk to a sink. */
  CheckpointInfo copyCheckpoint(
      CheckpointReader source, ChunkSink sink, int threadCount, ProgressListener progress)
      throws IOException {
    source.readChunks(
        (chunkType, chunk) -> {
          acceptChunk(chunkType, chunk.duplicate());
          sink.acceptChunk(chunkType, chunk);
        },
        threadCount,
        progress);
    setEpoch(source.getInfo().epoch());
    return commit(source.getInfo().digest(), source.getInfo().createdMillis());
  }

  @Override
  public void close() throws IOException {
    try (output) {
      PacedDeletion.deleteFile(temporaryFile);
    }
  }
}
