package io.qjfs.server.copy;

import io.qjfs.blocks.BlockManager;
import io.qjfs.blocks.copy.ReplicaMoves;
import io.qjfs.checkpoint.CheckpointInfo;
import io.qjfs.checkpoint.CheckpointReader;
import io.qjfs.checkpoint.CheckpointRepository;
import io.qjfs.checkpoint.PacedDeletion;
import io.qjfs.checkpoint.ProgressListener;
import io.qjfs.common.Failures;
import io.qjfs.server.checkpoint.CheckpointLoader;
import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A server's copy of its own tables on its disk, which loads several times as fast as a checkpoint
 * and has the block locations. Losing it costs only time, so every failure deletes it. Thread-safe.
 * See journal/stored-image.md.
 */
public final class StoredImage {
  private static final Logger LOG = LoggerFactory.getLogger(StoredImage.class);

  /** An image that crashes the JVM or makes it hang must not be loaded for ever. */
  private static final int MAX_UNVERIFIED_LOADS = 3;

  private final Path directory;
  private final CheckpointRepository repository;
  private final MoveLog moveLog;

  /** Has one byte for each load since the digest was last recomputed. */
  private final Path loadCountFile;

  private volatile boolean isLoggingMoves;

  public StoredImage(Path dataDirectory, String clusterId) throws IOException {
    directory = dataDirectory.resolve("image");
    repository = CheckpointRepository.open(directory, clusterId);
    moveLog = new MoveLog(directory);
    loadCountFile = directory.resolve("unverified-loads");
    isLoggingMoves = findImage().isPresent();
  }

  /** Returns the header of the image, unless there is none that this process can load. */
  public Optional<CheckpointInfo> findImage() {
    try {
      Optional<CheckpointInfo> image = repository.findLatest();
      if (image.isPresent()) {
        checkLoadable(image.get());
      }
      return image;
    } catch (IOException e) {
      deleteImage(Failures.describeFailure(e));
      return Optional.empty();
    }
  }

  private void checkLoadable(CheckpointInfo image) throws IOException {
    try (var file = new ImageFile(repository.openReader(image.txid()))) {
      if (!file.isOfThisRelease()) {
        throw new IOException("Another release has written it");
      }
    }
    if (loadCountFile.toFile().length() >= MAX_UNVERIFIED_LOADS) {
      throw new IOException("No process has lived to verify it: loadCount=" + MAX_UNVERIFIED_LOADS);
    }
  }

  /** Replaces the image. The previous one is deleted first, because the disk may not hold both. */
  public synchronized CheckpointInfo writeImage(StateCopySource source, int threadCount)
      throws IOException {
    long startNanos = System.nanoTime();
    deleteFiles();
    isLoggingMoves = true;
    try {
      CheckpointInfo image = ImageFile.writeImage(source, repository, threadCount);
      if (!isLoggingMoves) {
        throw new IOException("The image was deleted while it was written");
      }
      LOG.info(
          "Stored the image: txid={}, sizeBytes={}, durationMillis={}",
          image.txid(),
          image.sizeBytes(),
          TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - startNanos));
      return image;
    } catch (IOException | RuntimeException e) {
      deleteImage(Failures.describeFailure(e));
      throw e;
    }
  }

  /** Loads the namespace and the block index. After a failure, {@code blocks} must be closed. */
  public CheckpointLoader.Loaded loadState(
      CheckpointInfo image,
      BlockManager blocks,
      LoadEnvironment environment,
      ProgressListener progress)
      throws IOException {
    long startNanos = System.nanoTime();
    try (var file = new ImageFile(beginLoad(image))) {
      CheckpointLoader.Loaded loaded = file.loadState(blocks, environment, progress);
      LOG.info(
          "Loaded the image: txid={}, sizeBytes={}, durationMillis={}",
          image.txid(),
          image.sizeBytes(),
          TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - startNanos));
      return loaded;
    } catch (RuntimeException e) {
      throw new IOException("The image is invalid: " + e, e);
    }
  }

  CheckpointReader beginLoad(CheckpointInfo image) throws IOException {
    Files.write(loadCountFile, new byte[1], StandardOpenOption.CREATE, StandardOpenOption.APPEND);
    return repository.openReader(image.txid());
  }

  long getNamespaceBytes(CheckpointInfo image) throws IOException {
    try (CheckpointReader reader = repository.openReader(image.txid())) {
      return reader.sumChunkBytes(ImageFile::isNamespaceChunk);
    }
  }

  /** States that the digest of the running state has been recomputed. */
  public void recordVerification() throws IOException {
    Files.deleteIfExists(loadCountFile);
  }

  /** Corrects the locations that {@link #loadState} has loaded. */
  public void readMoves(ReplicaMoves moves) throws IOException {
    moveLog.readMoves(moves);
  }

  /** Follows the moves of {@code blocks}. Call it before any storage node can report. */
  public void logMoves(BlockManager blocks) {
    blocks.updater.setRemovalListener(
        block -> {
          if (isLoggingMoves) {
            moveLog.addMove(ReplicaMoves.encodeMove(block));
          }
        });
  }

  /** Call it every second. */
  public void flushMoves() {
    try {
      moveLog.flushMoves();
    } catch (IOException e) {
      deleteImage(Failures.describeFailure(e));
    }
  }

  public long getUsableBytes() {
    return directory.toFile().getUsableSpace();
  }

  public void deleteImage(String reason) {
    if (isLoggingMoves) {
      LOG.warn("Deleting the image: {}", reason);
    }
    try {
      deleteFiles();
    } catch (IOException e) {
      LOG.warn("Cannot delete the image: {}", Failures.describeFailure(e));
    }
  }

  /** The image goes first, so that it never lacks its moves. */
  private void deleteFiles() throws IOException {
    isLoggingMoves = false;
    try (DirectoryStream<Path> files =
        Files.newDirectoryStream(directory, "{checkpoint-*[0-9],damaged-checkpoint}")) {
      for (Path file : files) {
        PacedDeletion.deleteFile(file);
      }
    }
    moveLog.deleteMoves();
    recordVerification();
  }
}
