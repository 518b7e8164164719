package io.qjfs.server.copy;

import io.qjfs.blocks.BlockManager;
import io.qjfs.blocks.copy.IndexImport;
import io.qjfs.common.ChunkSink;
import io.qjfs.common.Failures;
import io.qjfs.server.state.ReplicatedState;
import io.qjfs.server.state.StateLoader;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Receives the block index, and then the namespace, unless a {@link LocalLoad} is faster. */
final class CopyAttempt implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(CopyAttempt.class);

  private final ChunkReceiver receiver;
  private final CopyHeader header;
  private final BlockManager blocks;
  private final LoadEnvironment environment;
  private final LongConsumer progressListener;
  private final LinkMeter link;
  private final boolean mayLoadCheckpoint;
  private @Nullable LocalLoad localLoad;

  /** {@code progressListener} receives the completed bytes of the header's sizes. */
  CopyAttempt(
      ChunkReceiver receiver,
      CopyHeader header,
      BlockManager blocks,
      LoadEnvironment environment,
      boolean mayLoadCheckpoint,
      LongConsumer progressListener)
      throws IOException {
    this.receiver = receiver;
    this.header = header;
    this.blocks = blocks;
    this.environment = environment;
    this.progressListener = progressListener;
    link = receiver.getLinkMeter();
    this.mayLoadCheckpoint = mayLoadCheckpoint;
    localLoad = startLocalLoad().orElse(null);
  }

  /** Returns nothing if the local checkpoint was chosen and has then failed. */
  Optional<ReplicatedState> receiveState(ByteBuffer indexHeader)
      throws IOException, InterruptedException {
    try (IndexImport index = blocks.getCopies().beginImport(indexHeader)) {
      receivePart("block index", index);
      Optional<ReplicatedState> state = obtainNamespace();
      if (state.isPresent()) {
        header.finishCopy(state.get(), index);
      }
      return state;
    }
  }

  @Override
  public void close() {
    if (localLoad != null) {
      localLoad.close();
    }
  }

  private Optional<LocalLoad> startLocalLoad() throws IOException {
    return LocalSource.findSource(environment, header.version().txid())
        .filter(_ -> mayLoadCheckpoint)
        .map(local -> new LocalLoad(environment, local, header, link, blocks.getBlockListener()));
  }

  private Optional<ReplicatedState> obtainNamespace() throws IOException, InterruptedException {
    if (localLoad != null && localLoad.isPreferred()) {
      receiver.cancelTransfer();
      return localLoad.awaitState(this::reportProgress);
    }
    // First, so that the server never has the memory of two namespaces.
    close();
    try {
      return Optional.of(receiveNamespace());
    } catch (IOException e) {
      // The index still saves the full reports.
      localLoad = startLocalLoad().orElseThrow(() -> e);
      LOG.warn("Continuing with the local checkpoint: {}", Failures.describeFailure(e));
      return localLoad.awaitState(this::reportProgress);
    }
  }

  private ReplicatedState receiveNamespace() throws IOException {
    try (StateLoader loader = environment.newImageLoader(blocks.getBlockListener())) {
      receiver.requestNextPart();
      receivePart("namespace", new ImageSink(loader, environment.retryLimits()));
      return loader.finishLoad(
          header.version().txid(), environment.retryLimits(), environment.threadCount());
    }
  }

  private void receivePart(String name, ChunkSink sink) throws IOException {
    long startNanos = System.nanoTime();
    long startBytes = link.getReceivedBytes();
    receiver.readChunks(
        (chunkType, chunk) -> {
          sink.acceptChunk(chunkType, chunk);
          reportProgress();
        });
    LOG.info(
        "Received the {}: sizeBytes={}, durationMillis={}",
        name,
        link.getReceivedBytes() - startBytes,
        TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - startNanos));
  }

  private void reportProgress() {
    double loadedFraction = localLoad == null ? 0 : localLoad.getLoadedFraction();
    long sizeBytes = link.getReceivedBytes();
    progressListener.accept(
        Math.max(
            sizeBytes,
            Math.min(sizeBytes, header.indexBytes())
                + (long) (loadedFraction * header.namespaceBytes())));
  }
}
