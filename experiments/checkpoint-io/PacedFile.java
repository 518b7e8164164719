package io.qjfs.checkpoint;

import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;

/** Writes a large file without queueing so much at the disk that a journal sync waits behind it. */
final class PacedFile implements Closeable {
  private static final long SYNC_INTERVAL_BYTES = 8 << 20;

  private final FileChannel channel;
  private long unsyncedBytes;

  PacedFile(Path path) throws IOException {
    channel = FileChannel.open(path, StandardOpenOption.WRITE);
  }

  /** Writes the remaining bytes at an aligned offset, padded with zeros. Thread-safe. */
  synchronized void writePadded(ByteBuffer content, long offset) throws IOException {
    int paddedBytes = CheckpointFormat.alignLength(content.remaining());
    ByteBuffer[] buffers = {content, ByteBuffer.allocate(paddedBytes - content.remaining())};
    channel.position(offset);
    while (buffers[0].hasRemaining() || buffers[1].hasRemaining()) {
      unsyncedBytes += channel.write(buffers);
    }
    if (unsyncedBytes >= SYNC_INTERVAL_BYTES) {
      sync();
    }
  }

  synchronized void sync() throws IOException {
    channel.force(false);
    unsyncedBytes = 0;
  }

  @Override
  public void close() throws IOException {
    channel.close();
  }
}
