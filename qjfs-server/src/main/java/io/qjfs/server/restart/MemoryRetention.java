package io.qjfs.server.restart;

import io.qjfs.blocks.BlockManager;
import io.qjfs.common.ClusterIdentity;
import io.qjfs.common.Failures;
import io.qjfs.common.memory.RegionSource;
import io.qjfs.common.memory.RetainedMemory;
import io.qjfs.server.copy.LoadEnvironment;
import io.qjfs.server.runtime.FatalErrors;
import io.qjfs.server.state.ReplicatedState;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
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
  public record Adopted(ClusterIdentity identity, ReplicatedState state, BlockManager blocks) {}

  /** Throws unless the data directory may continue from a state of this origin. */
  @FunctionalInterface
  public interface OriginCheck {
    void checkOrigin(ClusterIdentity identity, long epoch) throws IOException;
  }

  private record Retained(RetainedMemory memory, RestartPoints points, MemoryKeeper keeper) {}

  /** Null if the tables are in private memory. */
  private final @Nullable Retained retained;

  private int unverifiedRestartCount;

  private MemoryRetention(@Nullable Retained retained) {
    this.retained = retained;
  }

  /** Falls back to private memory on any failure. The caller has locked the data directory. */
  public static MemoryRetention open(Path dataDirectory, boolean isEnabled) {
    try {
      if (isEnabled) {
        return new MemoryRetention(retainMemory(dataDirectory));
      }
      MemoryKeeper.discardMemory(dataDirectory);
    } catch (IOException e) {
      LOG.warn("The tables will not outlive this process: {}", Failures.describeFailure(e));
    }
    return new MemoryRetention(null);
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
  public Optional<Adopted> adoptState(
      Function<RegionSource, BlockManager> blocksFactory,
      LoadEnvironment environment,
      OriginCheck originCheck,
      BooleanSupplier hasAlternative) {
    if (retained == null) {
      return Optional.empty();
    }
    RetainedMemory memory = retained.memory();
    long startNanos = System.nanoTime();
    BlockManager blocks = null;
    if (memory.getRoot() != 0) {
      try (var load = new RetainedLoad(memory)) {
        RestartHeader header = load.readHeader();
        originCheck.checkOrigin(header.identity(), header.epoch());
        blocks = blocksFactory.apply(memory.openGroup(header.indexGroupId()));
        ReplicatedState state = load.loadState(header, blocks, environment, hasAlternative);
        unverifiedRestartCount = header.unverifiedRestartCount() + 1;
        LOG.info(
            "Took over the retained memory: txid={}, durationMillis={}",
            header.version().txid(),
            TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - startNanos));
        return Optional.of(new Adopted(header.identity(), state, blocks));
      } catch (IOException | RuntimeException e) {
        LOG.warn("Discarding the retained memory: {}", Failures.describeFailure(e));
        Optional.ofNullable(blocks).ifPresent(BlockManager::close);
      }
    }
    memory.freeUnusedRegions(Set.of());
    return Optional.empty();
  }

  /**
   * Call it often while the server runs. {@code isVerified} is false until a digest is recomputed.
   */
  public void renewRestartPoint(RestartPoint.Source source, boolean isVerified)
      throws IOException, InterruptedException {
    if (isVerified) {
      unverifiedRestartCount = 0;
    }
    if (retained != null) {
      retained.points().renewIfDue(source, unverifiedRestartCount);
    }
  }

  /** Precedes the closing of tables that the next process must not use. */
  public void withdrawRestartPoint() {
    unverifiedRestartCount = 0;
    if (retained != null) {
      retained.points().withdrawPoint();
    }
  }

  /** Precedes the closing of the tables when the server stops. */
  public void keepTables() {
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
