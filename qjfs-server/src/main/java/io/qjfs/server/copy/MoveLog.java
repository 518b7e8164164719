package io.qjfs.server.copy;

import io.qjfs.blocks.copy.ReplicaMoves;
import io.qjfs.common.PrivateFiles;
import java.io.BufferedInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The files that hold the {@link ReplicaMoves} since an image was stored. Each process appends to a
 * file of its own, so a torn write is always at the end of one. Thread-safe.
 */
final class MoveLog {
  private static final String PREFIX = "moves-";

  /** About 25 million moves, which take a load 10 s. */
  private static final long MAX_SIZE_BYTES = 1L << 30;

  private static final int MAX_BUFFERED_BYTES = 16 << 20;

  private final Path directory;
  private final Object bufferLock = new Object();
  private ByteArrayOutputStream buffer = new ByteArrayOutputStream();
  private @Nullable Path file;

  MoveLog(Path directory) {
    this.directory = directory;
  }

  /** Does not wait for the disk. */
  void addMove(byte[] move) {
    synchronized (bufferLock) {
      if (buffer.size() < MAX_BUFFERED_BYTES) {
        buffer.writeBytes(move);
      }
    }
  }

  /** Syncs the added moves. Throws if the log is no longer complete. */
  synchronized void flushMoves() throws IOException {
    byte[] moves = takeMoves();
    if (moves.length == 0) {
      return;
    }
    if (file == null) {
      file = Files.createFile(directory.resolve(PREFIX + listFiles().size()));
      PrivateFiles.syncDirectory(directory);
    }
    if (moves.length >= MAX_BUFFERED_BYTES || Files.size(file) >= MAX_SIZE_BYTES) {
      throw new IOException("Too many replicas have moved: sizeBytes=" + Files.size(file));
    }
    try (FileChannel channel = FileChannel.open(file, StandardOpenOption.APPEND)) {
      new ChunkFrame(1, ByteBuffer.wrap(moves)).writeTo(_ -> Channels.newOutputStream(channel));
      channel.force(false);
    }
  }

  private byte[] takeMoves() {
    synchronized (bufferLock) {
      byte[] moves = buffer.toByteArray();
      buffer = new ByteArrayOutputStream();
      return moves;
    }
  }

  synchronized void readMoves(ReplicaMoves moves) throws IOException {
    for (Path path : listFiles()) {
      try (InputStream input = new BufferedInputStream(Files.newInputStream(path))) {
        for (Optional<ChunkFrame> frame = tryReadFrame(input);
            frame.isPresent();
            frame = tryReadFrame(input)) {
          moves.addMoves(frame.get().payload());
        }
      }
    }
  }

  private static Optional<ChunkFrame> tryReadFrame(InputStream input) {
    try {
      return Optional.of(ChunkFrame.readFrom(input, new byte[0]));
    } catch (IOException _) {
      // The end of the file, or a write that a power loss has interrupted.
      return Optional.empty();
    }
  }

  synchronized void deleteMoves() throws IOException {
    byte[] _ = takeMoves();
    file = null;
    for (Path path : listFiles().reversed()) {
      Files.delete(path);
    }
  }

  private List<Path> listFiles() {
    return IntStream.iterate(0, number -> number + 1)
        .mapToObj(number -> directory.resolve(PREFIX + number))
        .takeWhile(Files::exists)
        .toList();
  }
}
