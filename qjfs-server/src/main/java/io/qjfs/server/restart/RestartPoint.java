package io.qjfs.server.restart;

import io.qjfs.blocks.BlockManager;
import io.qjfs.blocks.copy.IndexRestartPoint;
import io.qjfs.common.ClusterIdentity;
import io.qjfs.common.admin.Json;
import io.qjfs.common.memory.RecordLog;
import io.qjfs.common.memory.RegionSource;
import io.qjfs.server.state.StateRestartPoint;
import io.qjfs.store.NamespaceStore;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * One committed version of the namespace, the retry table and the block index, for the next
 * process.
 */
public final class RestartPoint implements AutoCloseable {
  /** The state of a running server, all in retained memory. */
  public record Source(
      Pinner pinner,
      Supplier<ClusterIdentity> identity,
      NamespaceStore store,
      BlockManager blocks) {}

  /** Pins the committed version, and runs {@code pinAction} on the sequencer at that version. */
  @FunctionalInterface
  public interface Pinner {
    CompletableFuture<StateRestartPoint> pinRestartPoint(RecordLog rowLog, Runnable pinAction);
  }

  private final RestartLogs logs;
  private final IndexRestartPoint index;
  private @Nullable CompletableFuture<StateRestartPoint> state;

  private RestartPoint(RestartLogs logs, IndexRestartPoint index) {
    this.logs = logs;
    this.index = index;
  }

  /** Returns a complete point, which {@code regions} identifies. */
  static RestartPoint create(Source source, RegionSource regions, int unverifiedRestartCount)
      throws IOException, InterruptedException {
    RestartLogs logs = RestartLogs.open(regions);
    var point =
        new RestartPoint(
            logs, source.blocks().getCopies().newRestartPoint(logs.blocks(), logs.nodeEvents()));
    try {
      point.writeState(source, unverifiedRestartCount);
      return point;
    } catch (IOException | InterruptedException e) {
      point.close();
      throw e;
    }
  }

  private void writeState(Source source, int unverifiedRestartCount)
      throws IOException, InterruptedException {
    index.beginLogging();
    state = source.pinner().pinRestartPoint(logs.rows(), index::pinVersion);
    StateRestartPoint pinned;
    try {
      pinned = state.get();
    } catch (ExecutionException e) {
      throw new IllegalStateException(e);
    }
    var header =
        new RestartHeader(
            source.identity().get(),
            pinned.epoch(),
            pinned.journaledVersion(),
            source.store().getRegions().getGroupId(),
            source.blocks().getCopies().regions().getGroupId(),
            unverifiedRestartCount);
    logs.state()
        .acceptChunk(
            RestartHeader.CHUNK_TYPE, ByteBuffer.wrap(Json.MAPPER.writeValueAsBytes(header)));
    logs.state().acceptChunk(RestartHeader.INDEX_CHUNK_TYPE, index.encodeHeader());
    pinned.writeChunks(logs.state());
  }

  long getGroupId() {
    return logs.groupId();
  }

  boolean lacksManyNodes() {
    return index.lacksManyNodes();
  }

  long getChangeBytes() {
    return logs.getChangeBytes();
  }

  /** The memory's root must no longer name this point. */
  @Override
  public void close() {
    if (state != null) {
      var _ = state.thenAccept(StateRestartPoint::close);
    }
    index.close();
    logs.close();
  }
}
