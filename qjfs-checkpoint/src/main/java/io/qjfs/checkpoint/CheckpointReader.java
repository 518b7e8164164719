package io.qjfs.checkpoint;

import io.qjfs.checkpoint.CheckpointFormat.Chunk;
import io.qjfs.checkpoint.CheckpointFormat.Header;
import io.qjfs.common.ChunkSink;
import io.qjfs.common.HeapBudget;
import io.qjfs.common.ThreadScheduling;
import java.io.Closeable;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/** Reads the chunks of a checkpoint in parallel, and checks each one before it delivers it. */
public final class CheckpointReader implements Closeable {
  /** Adjacent chunks that one thread reads in sequence: one request if the source is remote. */
  private static final long MAX_RANGE_BYTES = 32 << 20;

  private static final int MIN_RANGES_PER_THREAD = 4;

  /** A thread's buffer and the objects that its sink decodes, in multiples of the chunk length. */
  private static final long HEAP_BYTES_PER_CHUNK_BYTE = 3;

  private final RangeSource source;
  private final Header header;

  /** Takes ownership of {@code source}, also on failure. */
  CheckpointReader(RangeSource source) throws IOException {
    this.source = source;
    try {
      header = CheckpointFormat.readHeader(source);
    } catch (IOException e) {
      source.close();
      throw e;
    }
  }

  /** Opens a checkpoint file of any cluster and checks its header. */
  public static CheckpointReader open(Path file) throws IOException {
    return open(file, DiskPriority.FOREGROUND);
  }

  static CheckpointReader open(Path file, DiskPriority priority) throws IOException {
    return new CheckpointReader(new DirectFile(file, StandardOpenOption.READ, priority));
  }

  public CheckpointInfo getInfo() {
    return header.info();
  }

  /**
   * Passes every chunk to {@code sink}, as a big-endian heap buffer at position 0. The first
   * failure stops all threads; none uses {@code sink} after this method has ended.
   *
   * @param threadCount the maximum; fewer threads run if the heap is small
   * @throws DamagedCheckpointException possibly after other chunks have been delivered
   */
  public void readChunks(ChunkSink sink, int threadCount, ProgressListener progress)
      throws IOException {
    readChunks(_ -> true, sink, threadCount, progress);
  }

  /** Like {@link #readChunks(ChunkSink, int, ProgressListener)}, for some types of chunks. */
  public void readChunks(
      IntPredicate typeFilter, ChunkSink sink, int threadCount, ProgressListener progress)
      throws IOException {
    new ParallelRead(listChunks(typeFilter), sink, progress).run(threadCount);
  }

  /** Returns the total length of the chunks whose type matches {@code typeFilter}. */
  public long sumChunkBytes(IntPredicate typeFilter) throws IOException {
    return listChunks(typeFilter).stream().mapToLong(Chunk::lengthBytes).sum();
  }

  private List<Chunk> listChunks(IntPredicate typeFilter) throws IOException {
    return CheckpointFormat.readIndex(source, header).stream()
        .filter(chunk -> typeFilter.test(chunk.type()))
        .toList();
  }

  /** Reads the whole file and checks every checksum. */
  public void verifyChunks(int threadCount, ProgressListener progress) throws IOException {
    readChunks((_, _) -> {}, threadCount, progress);
  }

  @Override
  public void close() throws IOException {
    source.close();
  }

  @Override
  public String toString() {
    return source.toString();
  }

  private final class ParallelRead {
    private final List<Chunk> chunks;
    private final ChunkSink sink;
    private final ProgressListener progress;
    private final long totalBytes;
    private final Queue<List<Chunk>> ranges = new ConcurrentLinkedQueue<>();
    private final AtomicReference<@Nullable Throwable> firstFailure = new AtomicReference<>();
    private long completedBytes;
    private int completedChunks;

    ParallelRead(List<Chunk> chunks, ChunkSink sink, ProgressListener progress) {
      this.chunks = chunks;
      this.sink = sink;
      this.progress = progress;
      totalBytes = chunks.stream().mapToLong(Chunk::lengthBytes).sum();
    }

    void run(int maxThreadCount) throws IOException {
      int maxChunkBytes = chunks.stream().mapToInt(Chunk::lengthBytes).max().orElse(0);
      int threadCount =
          HeapBudget.limitThreadCount(maxThreadCount, HEAP_BYTES_PER_CHUNK_BYTE * maxChunkBytes);
      splitRanges(Math.min(MAX_RANGE_BYTES, totalBytes / threadCount / MIN_RANGES_PER_THREAD));
      try (ExecutorService threads =
          Executors.newThreadPerTaskExecutor(
              ThreadScheduling.newBackgroundFactory("checkpoint-read"))) {
        for (int count = Math.min(threadCount, ranges.size()); count > 0; count--) {
          threads.execute(this::readRanges);
        }
      }
      switch (firstFailure.get()) {
        case null -> checkComplete();
        case IOException e -> throw e;
        case RuntimeException e -> throw e;
        case Error e -> throw e;
        case Throwable e -> throw new IOException("Cannot read checkpoint " + source, e);
      }
    }

    private void splitRanges(long rangeBytes) {
      int firstIndex = 0;
      for (int index = 0; index < chunks.size(); index++) {
        long lengthBytes = chunks.get(index).getEndOffset() - chunks.get(firstIndex).offset();
        if (lengthBytes >= rangeBytes
            || index == chunks.size() - 1
            || chunks.get(index + 1).offset() != chunks.get(index).getEndOffset()) {
          ranges.add(chunks.subList(firstIndex, index + 1));
          firstIndex = index + 1;
        }
      }
    }

    private void readRanges() {
      try {
        ByteBuffer buffer = ByteBuffer.allocate(0);
        for (List<Chunk> range = ranges.poll(); range != null; range = ranges.poll()) {
          long offset = range.getFirst().offset();
          try (var input = source.openRange(offset, range.getLast().getEndOffset() - offset)) {
            for (Chunk chunk : range) {
              int paddedBytes = CheckpointFormat.alignLength(chunk.lengthBytes());
              if (buffer.capacity() < paddedBytes) {
                buffer = ByteBuffer.allocate(paddedBytes + paddedBytes / 4);
              }
              input.readFully(buffer.clear().limit(paddedBytes));
              deliverChunk(chunk, buffer.slice(0, chunk.lengthBytes()));
            }
          }
        }
      } catch (Throwable e) {
        firstFailure.compareAndSet(null, e);
        ranges.clear();
      }
    }

    private void deliverChunk(Chunk chunk, ByteBuffer content) throws IOException {
      if (Thread.currentThread().isInterrupted()) {
        throw new InterruptedIOException("Interrupted while reading checkpoint " + source);
      }
      if (CheckpointFormat.computeChecksum(content) != chunk.checksum()) {
        throw new DamagedCheckpointException(
            source, "wrong checksum of the chunk at offset=" + chunk.offset());
      }
      sink.acceptChunk(chunk.type(), content);
      synchronized (this) {
        completedChunks++;
        completedBytes += chunk.lengthBytes();
        progress.reportProgress(completedBytes, totalBytes);
      }
    }

    private synchronized void checkComplete() {
      if (completedChunks != chunks.size()) {
        throw new IllegalStateException(
            "completedChunks=" + completedChunks + ", expected " + chunks.size());
      }
    }
  }
}
