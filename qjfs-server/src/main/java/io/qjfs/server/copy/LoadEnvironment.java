package io.qjfs.server.copy;

import io.qjfs.checkpoint.CheckpointRepository;
import io.qjfs.common.memory.RegionSource;
import io.qjfs.common.net.EventLoopPool;
import io.qjfs.journal.JournalBinding;
import io.qjfs.journal.JournalListener;
import io.qjfs.journal.runtime.JournalClientRuntime;
import io.qjfs.server.retry.RetryLimits;
import java.io.IOException;
import java.util.function.Supplier;

/**
 * The local checkpoints, the journal and the limits of the server that receives a copy. The {@code
 * regionFactory} returns empty regions for each load.
 */
public record LoadEnvironment(
    CheckpointRepository repository,
    JournalConnector journal,
    Supplier<RegionSource> regionFactory,
    long memoryLimitBytes,
    RetryLimits retryLimits,
    int threadCount) {
  /** Connects a client with this server's ID. */
  @FunctionalInterface
  public interface JournalConnector {
    JournalClientRuntime connectClient(
        EventLoopPool pool, JournalBinding binding, JournalListener listener) throws IOException;
  }
}
