package io.qjfs.server.restart;

import io.qjfs.blocks.BlockManager;
import io.qjfs.blocks.copy.IndexAdoption;
import io.qjfs.blocks.copy.IndexRecount;
import io.qjfs.common.admin.Json;
import io.qjfs.common.config.ClusterConfig;
import io.qjfs.common.memory.RetainedMemory;
import io.qjfs.server.copy.CopyThreads;
import io.qjfs.server.retry.RetryLimits;
import io.qjfs.server.runtime.ServerSettings;
import io.qjfs.server.state.ReplicatedState;
import io.qjfs.server.state.StateLoader;
import io.qjfs.store.NamespaceStore;
import io.qjfs.store.inode.NamespaceView;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Returns the tables of the previous process to its {@link RestartPoint}. */
final class RetainedLoad implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(RetainedLoad.class);

  /** Memory that makes a process hang until it is killed must not be used for ever. */
  private static final int MAX_UNVERIFIED_RESTARTS = 3;

  /** The share of the load's threads for the one pass over the directory rows. */
  private static final int THREAD_DIVISOR = 8;

  /**
   * A restart leaves some free space behind, because it allocates above the retained nodes at
   * first. With more than this share and size of free space, it finds that space before it starts.
   */
  private static final int FREE_SPACE_DIVISOR = 4;

  private static final long MIN_FREE_SPACE_BYTES = 256L << 20;

  record Loaded(ReplicatedState state, DeferredPasses passes) {}

  private final RetainedMemory memory;
  private final RestartLogs logs;
  private final ClusterConfig config;
  private final Map<Integer, byte[]> headerChunks = new HashMap<>();

  /**
   * Takes the memory's root, which must not be 0. The load changes the tables, so if this process
   * ends before it has made a restart point of its own, the next one finds none.
   */
  RetainedLoad(RetainedMemory memory, ClusterConfig config) {
    this.config = config;
    this.memory = memory;
    logs = RestartLogs.open(memory.openGroup(memory.getRoot()));
    memory.setRoot(0);
  }

  /** Also frees every region that the point does not need. */
  RestartHeader readHeader() throws IOException {
    logs.state()
        .readRecords(
            (chunkType, chunk) -> {
              if (chunkType >= RestartHeader.CHUNK_TYPE) {
                byte[] bytes = new byte[chunk.remaining()];
                chunk.get(bytes);
                headerChunks.put(chunkType, bytes);
              }
            });
    RestartHeader header =
        Json.MAPPER.readValue(getHeaderChunk(RestartHeader.CHUNK_TYPE), RestartHeader.class);
    if (header.unverifiedRestartCount() >= MAX_UNVERIFIED_RESTARTS) {
      throw new IOException(
          "No process has lived to verify it: restartCount=" + header.unverifiedRestartCount());
    }
    memory.freeUnusedRegions(Set.of(header.stateGroupId(), header.indexGroupId()));
    return header;
  }

  private byte[] getHeaderChunk(int chunkType) throws IOException {
    byte[] chunk = headerChunks.get(chunkType);
    if (chunk == null) {
      throw new IOException("The restart point has another layout: missingChunkType=" + chunkType);
    }
    return chunk;
  }

  /**
   * Also ends the load of {@code blocks}, which must be closed after a failure.
   *
   * @param hasAlternative asked if the locations are incomplete: whether to give up for a copy
   */
  Loaded loadState(RestartHeader header, BlockManager blocks, BooleanSupplier hasAlternative)
      throws IOException {
    ByteBuffer indexHeader = ByteBuffer.wrap(getHeaderChunk(RestartHeader.INDEX_CHUNK_TYPE));
    try (IndexAdoption index =
        blocks.getCopies().beginAdoption(indexHeader, logs.blocks(), logs.nodeEvents())) {
      boolean hasMostLocations = index.readNodeEvents();
      if (!hasMostLocations && hasAlternative.getAsBoolean()) {
        throw new IOException("It lacks many block locations, which another server has");
      }
      var recount = new AtomicReference<@Nullable IndexRecount>();
      ReplicatedState state = adoptTables(header, blocks, () -> recount.set(index.restoreBlocks()));
      try {
        if (!state.getCommittedVersion().equals(header.version())) {
          throw new IOException(
              "The namespace has %s, expected %s"
                  .formatted(state.getCommittedVersion(), header.version()));
        }
        NamespaceStore store = state.getStore();
        NamespaceView view = store.getLatestView();
        blocks.finishLoad(view.getLastBlockId());
        runStep("reports", index::replayReports);
        state.setCheckpointEpoch(header.epoch());
        var passes = new DeferredPasses(store, Objects.requireNonNull(recount.get()));
        // Full reports would adopt every row one at a time, which takes longer than the pass.
        if (!hasMostLocations || hasMuchFreeSpace(store)) {
          passes.runNow();
        }
        return new Loaded(state, passes);
      } catch (IOException | RuntimeException e) {
        state.close();
        throw e;
      }
    }
  }

  private static boolean hasMuchFreeSpace(NamespaceStore store) {
    return store.getResidentBytes() - store.getUsedBytes()
        > Math.max(MIN_FREE_SPACE_BYTES, store.getResidentBytes() / FREE_SPACE_DIVISOR);
  }

  /** The store, the retry table and the index are independent, and each has serial steps. */
  private ReplicatedState adoptTables(
      RestartHeader header, BlockManager blocks, CopyThreads.Task indexStep) throws IOException {
    var state = new AtomicReference<@Nullable ReplicatedState>();
    int threadCount = Math.ceilDiv(ServerSettings.LOAD_THREAD_COUNT, THREAD_DIVISOR);
    RetryLimits retryLimits = ServerSettings.getRetryLimits(config);
    try (var loader =
        new StateLoader(
            NamespaceStore.newRetainedLoader(
                ServerSettings.getMemoryLimitBytes(config),
                memory.openGroup(header.stateGroupId()),
                logs.rows(),
                blocks.getBlockListener()))) {
      logs.state()
          .readRecords(
              (chunkType, chunk) -> {
                if (chunkType < RestartHeader.CHUNK_TYPE) {
                  loader.acceptChunk(chunkType, chunk);
                }
              });
      CopyThreads.runTasks(
          "retained-load",
          () -> runStep("block index", indexStep),
          () -> runStep("retry table", () -> loader.buildRetryTable(retryLimits)),
          () ->
              runStep(
                  "namespace",
                  () ->
                      state.set(
                          loader.finishLoad(header.version().txid(), retryLimits, threadCount))));
    } catch (IOException e) {
      Optional.ofNullable(state.get()).ifPresent(ReplicatedState::close);
      throw e;
    }
    return Objects.requireNonNull(state.get());
  }

  private static void runStep(String name, CopyThreads.Task step) throws IOException {
    long startNanos = System.nanoTime();
    step.run();
    LOG.info(
        "Took over the {}: durationMillis={}",
        name,
        TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - startNanos));
  }

  @Override
  public void close() {
    logs.close();
  }
}
