package io.qjfs.server.checkpoint;

import io.qjfs.common.ClusterIdentity;
import io.qjfs.common.memory.RecordLog;
import io.qjfs.server.pipeline.RequestPipeline;
import io.qjfs.server.state.StateRestartPoint;
import io.qjfs.server.state.StateSnapshot;
import io.qjfs.server.state.StateVersion;
import java.io.IOException;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** The snapshots of one loaded namespace. None of them outlives it. Thread-safe. */
public final class SnapshotSource implements AutoCloseable {
  private static final String CLOSED_MESSAGE = "The server is stopping or rebuilding its namespace";

  /** Uses a snapshot, which is closed afterwards. */
  @FunctionalInterface
  public interface SnapshotReader<T> {
    T readSnapshot(StateSnapshot snapshot) throws IOException;
  }

  private final RequestPipeline pipeline;
  private final Supplier<ClusterIdentity> identity;
  private final Map<Thread, CompletableFuture<StateSnapshot>> requestsByThread = new HashMap<>();
  private boolean isClosed;

  public SnapshotSource(RequestPipeline pipeline, Supplier<ClusterIdentity> identity) {
    this.pipeline = pipeline;
    this.identity = identity;
  }

  /** Returns the identity of the snapshots that are already pinned. */
  public ClusterIdentity getIdentity() {
    return identity.get();
  }

  /** Pins the committed version while reader runs on the calling thread. */
  <T> T readSnapshot(SnapshotReader<T> reader) throws IOException {
    return readSnapshot(() -> {}, reader);
  }

  /** Also runs {@code pinAction} on the sequencer, at the pinned version. */
  public <T> T readSnapshot(Runnable pinAction, SnapshotReader<T> reader) throws IOException {
    CompletableFuture<StateSnapshot> request = addRequest(pinAction);
    try (StateSnapshot snapshot = request.join()) {
      return reader.readSnapshot(snapshot);
    } catch (CancellationException e) {
      throw new IOException(CLOSED_MESSAGE, e);
    } finally {
      removeRequest();
    }
  }

  /** Like {@link #readSnapshot(Runnable, SnapshotReader)}, but the caller closes the result. */
  public CompletableFuture<StateRestartPoint> pinRestartPoint(
      RecordLog rowLog, Runnable pinAction) {
    return pipeline.pinRestartPoint(rowLog, pinAction);
  }

  /** Reports that the digest recomputed from a snapshot differs from the journaled one. */
  void reportDigestMismatch(StateVersion recomputedVersion) {
    pipeline.reportDigestMismatch(recomputedVersion);
  }

  /**
   * Fails every read, because an open snapshot would retain the store's memory while a rebuild
   * loads the next store. Call it after the sequencer has stopped.
   */
  @Override
  public synchronized void close() {
    isClosed = true;
    for (CompletableFuture<StateSnapshot> request : requestsByThread.values()) {
      if (!request.cancel(false)) {
        request.resultNow().close();
      }
    }
  }

  /** Returns whether a read fails only because the server stops or rebuilds its namespace. */
  public synchronized boolean isClosed() {
    return isClosed;
  }

  private synchronized CompletableFuture<StateSnapshot> addRequest(Runnable pinAction)
      throws IOException {
    if (isClosed) {
      throw new IOException(CLOSED_MESSAGE);
    }
    CompletableFuture<StateSnapshot> request = pipeline.pinSnapshot(pinAction);
    requestsByThread.put(Thread.currentThread(), request);
    return request;
  }

  private synchronized void removeRequest() {
    requestsByThread.remove(Thread.currentThread());
  }
}
