package io.qjfs.server.restart;

import io.qjfs.blocks.BlockManager;
import io.qjfs.common.ClusterIdentity;
import io.qjfs.common.Failures;
import io.qjfs.common.config.LiveConfig;
import io.qjfs.common.memory.RegionSource;
import io.qjfs.common.memory.RetainedMemory;
import io.qjfs.server.runtime.FatalErrors;
import io.qjfs.server.runtime.ServerSettings;
import io.qjfs.server.state.ReplicatedState;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Supplies the memory of a namespace server's tables, takes over those of its previous process, and
 * leaves its own to the next one. Only the thread that loads the namespace calls it.
 */
public final class MemoryRetention implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(MemoryRetention.class);

  /** A namespace, and its loaded block index. */
  public record Adopted(RestartHeader header, ReplicatedState state, BlockManager blocks) {}

  /** Throws unless the data directory may continue from a state of this origin. */
  @FunctionalInterface
  public interface OriginCheck {
    void checkOrigin(ClusterIdentity identity, long epoch) throws IOException;
  }

  private record Retained(RetainedMemory memory, RestartPoints points, MemoryKeeper keeper) {}

  /** Null if the tables are in private memory. */
  private final @Nullable Retained retained;

  private final long startNanos = System.nanoTime();
  private final CompletableFuture<CompletableFuture<Boolean>> alternative =
      new CompletableFuture<>();
  private final CompletableFuture<Optional<Adopted>> adoption;
  private int unverifiedRestartCount;

  /** Null unless the current tables are those of the previous process. */
  private volatile @Nullable DeferredPasses passes;

  private MemoryRetention(@Nullable Retained retained, LiveConfig config) {
    this.retained = retained;
    adoption =
        retained == null || retained.memory().getRoot() == 0
            ? CompletableFuture.completedFuture(Optional.empty())
            : CompletableFuture.supplyAsync(
                () -> adoptState(retained.memory(), config),
                Thread.ofPlatform().name("adoption").daemon()::start);
  }

  /**
   * Starts to take over the previous tables, beside the rest of the server's start. Falls back to
   * private memory on any failure. The caller has locked the data directory.
   */
  public static MemoryRetention open(Path dataDirectory, LiveConfig config) {
    try {
      if (config.get().resources().retainMemory()) {
        return new MemoryRetention(retainMemory(dataDirectory), config);
      }
      MemoryKeeper.discardMemory(dataDirectory);
    } catch (IOException e) {
      LOG.warn("The tables will not outlive this process: {}", Failures.describeFailure(e));
    }
    return new MemoryRetention(null, config);
  }

  private static Retained retainMemory(Path dataDirectory) throws IOException {
    Optional<RetainedMemory> inherited = MemoryKeeper.takeMemory(dataDirectory);
    RetainedMemory memory = inherited.isPresent() ? inherited.get() : RetainedMemory.create();
    try {
      // With small pages, a path lookup would take almost twice as long as in private memory.
      if (inherited.isEmpty() && !memory.supportsHugePages()) {
        throw new IOException("Shared memory has no huge pages, which need Linux 6.1");
      }
      var keeper = MemoryKeeper.start(memory, dataDirectory);
      FatalErrors.setTerminationAction(memory::discardContent);
      return new Retained(memory, new RestartPoints(memory), keeper);
    } catch (IOException e) {
      memory.close();
      throw e;
    }
  }

  /** Returns empty regions for one set of tables. Any thread. */
  public RegionSource createRegions() {
    return retained == null ? RegionSource.PRIVATE : retained.memory().createGroup();
  }

  /**
   * Returns the previous process's state, or else frees it. Precedes every other load.
   *
   * @param hasAlternative whether a running server could be copied
   */
  public Optional<Adopted> finishAdoption(
      OriginCheck originCheck, CompletableFuture<Boolean> hasAlternative) {
    alternative.complete(hasAlternative);
    Optional<Adopted> adopted = adoption.join();
    if (adopted.isPresent()) {
      try {
        RestartHeader header = adopted.get().header();
        originCheck.checkOrigin(header.identity(), header.epoch());
        unverifiedRestartCount = header.unverifiedRestartCount() + 1;
        LOG.info(
            "Took over the retained memory: txid={}, durationMillis={}",
            header.version().txid(),
            TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - startNanos));
        return adopted;
      } catch (IOException e) {
        logDiscard(e);
        passes = null;
        adopted.get().blocks().close();
        adopted.get().state().close();
      }
    }
    if (retained != null) {
      retained.memory().freeUnusedRegions(Set.of());
    }
    return Optional.empty();
  }

  private Optional<Adopted> adoptState(RetainedMemory memory, LiveConfig config) {
    BlockManager blocks = null;
    try (var load = new RetainedLoad(memory, config.get())) {
      RestartHeader header = load.readHeader();
      blocks =
          BlockManager.start(
              ServerSettings.getBlockOptions(config), memory.openGroup(header.indexGroupId()));
      RetainedLoad.Loaded loaded = load.loadState(header, blocks, () -> alternative.join().join());
      passes = loaded.passes();
      return Optional.of(new Adopted(header, loaded.state(), blocks));
    } catch (IOException | RuntimeException e) {
      logDiscard(e);
      Optional.ofNullable(blocks).ifPresent(BlockManager::close);
      return Optional.empty();
    }
  }

  private static void logDiscard(Exception cause) {
    LOG.warn("Discarding the retained memory: {}", Failures.describeFailure(cause));
  }

  /** Call it often while the server runs. */
  public void renewRestartPoint(RestartPoint.Source source, boolean isServerReady)
      throws IOException, InterruptedException {
    if (isServerReady && findPasses().map(DeferredPasses::isFinished).orElse(true)) {
      unverifiedRestartCount = 0;
    }
    if (retained != null) {
      retained.points().renewIfDue(source, unverifiedRestartCount);
    }
  }

  /**
   * Call it often while the server runs.
   *
   * @param damageListener runs on another thread, if the tables must be replaced
   */
  public void startPassesIfDue(boolean isServerReady, Runnable damageListener) {
    findPasses().ifPresent(each -> each.startIfDue(isServerReady, damageListener));
  }

  /** Returns for about how long the passes over adopted tables use their threads. */
  public Duration getPassDuration() {
    return findPasses().map(DeferredPasses::getExpectedDuration).orElse(Duration.ZERO);
  }

  private Optional<DeferredPasses> findPasses() {
    return Optional.ofNullable(passes);
  }

  /** Precedes the closing of tables that the next process must not use. */
  public void withdrawRestartPoint() {
    findPasses().ifPresent(DeferredPasses::cancelPasses);
    passes = null;
    unverifiedRestartCount = 0;
    if (retained != null) {
      retained.points().withdrawPoint();
    }
  }

  /** Precedes the closing of the tables when the server stops. */
  public void keepTables() {
    findPasses().ifPresent(DeferredPasses::cancelPasses);
    if (retained != null) {
      retained.memory().detachRegions();
    }
  }

  /** Follows the closing of the tables. */
  @Override
  public void close() throws IOException {
    if (retained != null) {
      retained.points().releasePoint();
      retained.memory().close();
      retained.keeper().detach();
    }
  }
}
