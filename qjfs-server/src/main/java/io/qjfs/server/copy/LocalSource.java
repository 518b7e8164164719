package io.qjfs.server.copy;

import io.qjfs.checkpoint.CheckpointInfo;
import io.qjfs.checkpoint.CheckpointReader;
import io.qjfs.checkpoint.ProgressListener;
import io.qjfs.common.ChunkSink;
import io.qjfs.server.state.ReplicatedState;
import io.qjfs.server.state.StateLoader;
import io.qjfs.store.inode.BlockListener;
import java.io.IOException;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * A file on the server's own disk from which a {@link LocalLoad} can start.
 *
 * @param image null for a checkpoint
 * @param sizeBytes the bytes of the namespace in it
 */
record LocalSource(CheckpointInfo info, @Nullable StoredImage image, long sizeBytes) {
  // What a load is assumed to reach until it has been measured.
  private static final double CHECKPOINT_BYTES_PER_CORE_SECOND = 30e6;
  private static final double CHECKPOINT_BYTES_PER_SECOND = 240e6;
  private static final double IMAGE_BYTES_PER_SECOND = 1e9;

  /** Returns the current image, or else the checkpoint, unless it is above {@code maxTxid}. */
  static Optional<LocalSource> findSource(LoadEnvironment environment, long maxTxid)
      throws IOException {
    Optional<CheckpointInfo> image =
        environment.findCurrentImage().filter(each -> each.txid() <= maxTxid);
    if (image.isPresent()) {
      return Optional.of(
          new LocalSource(
              image.get(),
              environment.image(),
              environment.image().getNamespaceBytes(image.get())));
    }
    return environment
        .repository()
        .findLatest()
        .filter(each -> each.txid() <= maxTxid)
        .map(each -> new LocalSource(each, null, each.sizeBytes()));
  }

  double getAssumedBytesPerSecond(int coreCount) {
    return image == null
        ? Math.min(CHECKPOINT_BYTES_PER_SECOND, coreCount * CHECKPOINT_BYTES_PER_CORE_SECOND)
        : IMAGE_BYTES_PER_SECOND;
  }

  /** {@code chunkObserver} receives each chunk first, and does not consume it. */
  ReplicatedState loadNamespace(
      LoadEnvironment environment, BlockListener listener, ChunkSink chunkObserver)
      throws IOException {
    try (StateLoader loader =
            image == null
                ? environment.newCheckpointLoader(listener)
                : environment.newImageLoader(listener);
        CheckpointReader reader =
            image == null
                ? environment.repository().openReader(info.txid())
                : image.beginLoad(info)) {
      ChunkSink sink = image == null ? loader : new ImageSink(loader, environment.retryLimits());
      reader.readChunks(
          chunkType -> image == null || ImageFile.isNamespaceChunk(chunkType),
          (chunkType, chunk) -> {
            chunkObserver.acceptChunk(chunkType, chunk);
            sink.acceptChunk(chunkType, chunk);
          },
          environment.threadCount(),
          ProgressListener.NONE);
      return loader.finishLoad(info.txid(), environment.retryLimits(), environment.threadCount());
    }
  }
}
