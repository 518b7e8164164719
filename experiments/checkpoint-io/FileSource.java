package io.qjfs.checkpoint;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;

/** A local checkpoint file. It stays readable if it is deleted meanwhile. */
final class FileSource implements RangeSource {
  /** The JDK copies through a direct buffer of the size of the read; this one fits the L2 cache. */
  private static final int MAX_READ_BYTES = 256 << 10;

  private final Path path;
  private final FileChannel channel;

  FileSource(Path path) throws IOException {
    this.path = path;
    channel = FileChannel.open(path);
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
          int length = Math.min(buffer.remaining(), MAX_READ_BYTES);
          int readBytes = channel.read(buffer.slice(buffer.position(), length), position);
          if (readBytes < 0) {
            throw new DamagedCheckpointException(path, "end of file at offset=" + position);
          }
          buffer.position(buffer.position() + readBytes);
          position += readBytes;
        }
      }
    };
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
