package io.qjfs.server.copy;

import io.qjfs.checkpoint.CheckpointInfo;
import io.qjfs.checkpoint.CheckpointRepository;
import io.qjfs.common.memory.RegionSource;
import io.qjfs.common.net.EventLoopPool;
import io.qjfs.journal.JournalBinding;
import io.qjfs.journal.JournalListener;
import io.qjfs.journal.runtime.JournalClientRuntime;
import io.qjfs.server.retry.RetryLimits;
import io.qjfs.server.state.StateLoader;
import io.qjfs.store.NamespaceStore;
import io.qjfs.store.inode.BlockListener;
import java.io.IOException;
import java.util.Optional;
import java.util.function.Supplier;

/**
 * The local files, the journal and the limits of the server that receives a copy. The {@code
 * regionFactory} returns empty regions for each load.
 */
public record LoadEnvironment(
    CheckpointRepository repository,
    StoredImage image,
    JournalConnector journal,
    Supplier<RegionSource> regionFactory,
    long memoryLimitBytes,
    RetryLimits retryLimits,
    int threadCount) {
  /** Returns the image, unless the local checkpoint is newer. */
  public Optional<CheckpointInfo> findCurrentImage() throws IOException {
    Optional<CheckpointInfo> checkpoint = repository.findLatest();
    return image
        .findImage()
        .filter(each -> checkpoint.isPresent() && ImageSchedule.isCurrent(each, checkpoint.get()));
  }

  public StateLoader newCheckpointLoader(BlockListener listener) {
    return new StateLoader(
        NamespaceStore.newLoader(memoryLimitBytes, regionFactory.get(), listener));
  }

  StateLoader newImageLoader(BlockListener listener) {
    return new StateLoader(
        NamespaceStore.newImageLoader(memoryLimitBytes, regionFactory.get(), listener));
  }

  /** Connects a client with this server's ID. */
  @FunctionalInterface
  public interface JournalConnector {
    JournalClientRuntime connectClient(
        EventLoopPool pool, JournalBinding binding, JournalListener listener) throws IOException;
  }
}
