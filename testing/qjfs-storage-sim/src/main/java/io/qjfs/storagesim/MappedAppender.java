package io.qjfs.storagesim;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.TRUNCATE_EXISTING;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.io.OutputStream;
import java.lang.foreign.Arena;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;

/**
 * Writes a new file through a memory mapping, so that an append survives a process crash without a
 * system call. Until {@link #close}, zeros follow the content. Not thread-safe.
 */
@SuppressWarnings("MustBeClosedChecker") // Each arena is closed by the next window or by close().
final class MappedAppender extends OutputStream {
  private static final int WINDOW_BYTES = 4 << 20;

  private final FileChannel channel;
  private Arena arena = Arena.ofShared();
  private ByteBuffer window = ByteBuffer.allocate(0);
  private long sizeBytes;

  MappedAppender(Path path) throws IOException {
    channel = FileChannel.open(path, CREATE, TRUNCATE_EXISTING, READ, WRITE);
  }

  @Override
  public void write(int value) throws IOException {
    write(new byte[] {(byte) value});
  }

  @Override
  public void write(byte[] bytes, int offset, int length) throws IOException {
    for (int writtenBytes = 0; writtenBytes < length; ) {
      if (!window.hasRemaining()) {
        arena.close();
        arena = Arena.ofShared();
        window =
            channel
                .map(FileChannel.MapMode.READ_WRITE, sizeBytes, WINDOW_BYTES, arena)
                .asByteBuffer();
      }
      int copiedBytes = Math.min(length - writtenBytes, window.remaining());
      window.put(bytes, offset + writtenBytes, copiedBytes);
      writtenBytes += copiedBytes;
      sizeBytes += copiedBytes;
    }
  }

  @Override
  public void close() throws IOException {
    if (channel.isOpen()) {
      try (channel) {
        arena.close();
        channel.truncate(sizeBytes);
      }
    }
  }
}
