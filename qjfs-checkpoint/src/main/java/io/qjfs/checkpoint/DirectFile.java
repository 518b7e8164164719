package io.qjfs.checkpoint;

import static io.qjfs.checkpoint.CheckpointFormat.ALIGNMENT_BYTES;

import java.io.IOException;
import java.io.InterruptedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.OpenOption;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A local checkpoint file, accessed with O_DIRECT where the file system supports it. The page cache
 * is several times slower, and its write-back and read-ahead delay journal syncs on the same disk
 * (journal/checkpoint-io.md). Thread-safe.
 */
final class DirectFile implements RangeSource {
  private static final int TRANSFER_BYTES = 2 << 20;
  private static final int MAX_CONCURRENT_TRANSFERS = 2;
  private static final byte[] PADDING = new byte[ALIGNMENT_BYTES];

  /** Shared by the process, so it also bounds the bytes that a journal sync can queue behind. */
  private static final BlockingQueue<ByteBuffer> TRANSFER_BUFFERS =
      new ArrayBlockingQueue<>(
          MAX_CONCURRENT_TRANSFERS,
          true,
          Stream.generate(() -> ByteBuffer.allocateDirect(TRANSFER_BYTES + ALIGNMENT_BYTES))
              .limit(MAX_CONCURRENT_TRANSFERS)
              .map(buffer -> buffer.alignedSlice(ALIGNMENT_BYTES))
              .toList());

  private final Path path;
  private final FileChannel channel;
  private final boolean direct;

  DirectFile(Path path, StandardOpenOption mode) throws IOException {
    this.path = path;
    FileChannel directChannel = tryOpenDirect(path, mode);
    direct = directChannel != null;
    channel = directChannel != null ? directChannel : FileChannel.open(path, mode);
  }

  private static @Nullable FileChannel tryOpenDirect(Path path, StandardOpenOption mode) {
    try {
      // javac reports a reference to this supported option as internal API, which -Werror rejects.
      Object option =
          Class.forName("com.sun.nio.file.ExtendedOpenOption").getField("DIRECT").get(null);
      boolean aligned = ALIGNMENT_BYTES % Files.getFileStore(path).getBlockSize() == 0;
      return aligned ? FileChannel.open(path, mode, (OpenOption) option) : null;
    } catch (IOException | ReflectiveOperationException | UnsupportedOperationException e) {
      return null;
    }
  }

  private static ByteBuffer takeBuffer() throws InterruptedIOException {
    try {
      return TRANSFER_BUFFERS.take().clear();
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException("Interrupted during checkpoint I/O");
    }
  }

  /** Writes the remaining bytes at an aligned offset, padded with zeros. */
  void writePadded(ByteBuffer content, long offset) throws IOException {
    long position = offset;
    while (content.hasRemaining()) {
      int length = Math.min(content.remaining(), TRANSFER_BYTES);
      ByteBuffer transfer = takeBuffer();
      try {
        transfer.put(content.slice(content.position(), length));
        transfer.put(PADDING, 0, CheckpointFormat.alignLength(length) - length).flip();
        while (transfer.hasRemaining()) {
          position += channel.write(transfer, position);
        }
        if (!direct) {
          sync();
        }
      } finally {
        TRANSFER_BUFFERS.add(transfer);
      }
      content.position(content.position() + length);
    }
  }

  void sync() throws IOException {
    channel.force(false);
  }

  @Override
  public long getSizeBytes() throws IOException {
    return channel.size();
  }

  @Override
  public Range openRange(long offset, long lengthBytes) {
    return new Range() {
      private long position = offset;

      @Override
      public void readFully(ByteBuffer buffer) throws IOException {
        while (buffer.hasRemaining()) {
          position += readOnce(buffer, position);
        }
      }
    };
  }

  private int readOnce(ByteBuffer buffer, long offset) throws IOException {
    int skippedBytes = (int) (offset % ALIGNMENT_BYTES);
    int length = Math.min(buffer.remaining(), TRANSFER_BYTES - skippedBytes);
    ByteBuffer transfer = takeBuffer();
    try {
      transfer.limit(CheckpointFormat.alignLength(skippedBytes + length));
      length = Math.min(length, channel.read(transfer, offset - skippedBytes) - skippedBytes);
      if (length <= 0) {
        throw new DamagedCheckpointException(path, "end of file at offset=" + offset);
      }
      buffer.put(transfer.slice(skippedBytes, length));
      return length;
    } finally {
      TRANSFER_BUFFERS.add(transfer);
    }
  }

  @Override
  public void close() throws IOException {
    channel.close();
  }

  @Override
  public String toString() {
    return path.toString();
  }
}
