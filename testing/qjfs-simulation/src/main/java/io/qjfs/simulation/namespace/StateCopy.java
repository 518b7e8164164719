package io.qjfs.simulation.namespace;

import static io.qjfs.simulation.environment.SimulationEnvironment.MILLISECOND;

import io.qjfs.blocks.BlockManager;
import io.qjfs.blocks.copy.IndexExport;
import io.qjfs.blocks.copy.IndexImport;
import io.qjfs.common.ChunkSink;
import io.qjfs.common.memory.RegionSource;
import io.qjfs.journal.protocol.Batch;
import io.qjfs.journal.protocol.LogPosition;
import io.qjfs.server.copy.GatedBlockListener;
import io.qjfs.server.state.ReplicatedState;
import io.qjfs.server.state.StateLoader;
import io.qjfs.server.state.StateSnapshot;
import io.qjfs.simulation.cluster.NamespaceNode;
import io.qjfs.simulation.environment.SimulatedThread;
import io.qjfs.simulation.environment.SimulationEnvironment;
import io.qjfs.store.NamespaceStore;
import io.qjfs.store.inode.BlockListener;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;

/** The state of a running server, whose parts were read at different times while it went on. */
record StateCopy(
    LogPosition position,
    Checkpoint namespace,
    ByteBuffer indexHeader,
    List<Checkpoint.Chunk> indexChunks) {
  private static final long MAX_STEP_NANOS = 200 * MILLISECOND;

  /** Reads one pinned version in three steps, on a thread of its server. */
  record Writer(
      SimulationEnvironment environment,
      SimulatedThread thread,
      StateSnapshot snapshot,
      IndexExport export,
      Consumer<StateCopy> receiver) {
    private interface Step {
      void run() throws IOException;
    }

    void start() {
      scheduleStep(
          () -> {
            ByteBuffer header = ByteBuffer.wrap(export.encodeHeader());
            scheduleStep(() -> writePages(header));
          });
    }

    private void writePages(ByteBuffer header) throws IOException {
      List<Checkpoint.Chunk> chunks = new ArrayList<>();
      ChunkSink sink = Checkpoint.createSink(chunks);
      IndexExport.Writer writer =
          export.newWriter(sink, () -> snapshot.journaledVersion().txid() % 3 == 0);
      while (writer.writeNextChunk()) {
        environment.countPath("copy.index_chunk");
      }
      scheduleStep(
          () -> {
            export.writeUndoLog(
                (type, chunk) -> {
                  environment.countPath("copy.undo_chunk");
                  sink.acceptChunk(type, chunk);
                });
            var position = new LogPosition(snapshot.epoch(), snapshot.journaledVersion().txid());
            receiver.accept(
                new StateCopy(position, Checkpoint.writeImage(snapshot), header, chunks));
          });
    }

    private void scheduleStep(Step step) {
      thread.schedule(
          environment.drawLogUniform(MILLISECOND, MAX_STEP_NANOS),
          () -> {
            try {
              step.run();
            } catch (IOException e) {
              throw new UncheckedIOException(e);
            }
          });
    }
  }

  ReplicatedState loadState(BlockManager blocks, NamespaceWorkload workload, NamespaceNode node) {
    try (IndexImport index = blocks.getCopies().beginImport(indexHeader)) {
      for (Checkpoint.Chunk chunk : indexChunks) {
        index.acceptChunk(chunk.type(), chunk.content());
      }
      ReplicatedState state = loadNamespace(blocks.getBlockListener(), workload, node);
      index.finishImport(state.getStore().getLatestView().getBlockCount());
      state.setCheckpointEpoch(position.epoch());
      return state;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Uses either the source's image, or the local checkpoint and the journal. */
  private ReplicatedState loadNamespace(
      BlockListener listener, NamespaceWorkload workload, NamespaceNode node) {
    SimulationEnvironment environment = workload.environment;
    Map.Entry<LogPosition, Checkpoint> local = workload.checkpoints.getLocalCheckpoint(node);
    Optional<List<Batch>> batches = workload.tailedBatches.findBatches(local.getKey(), position);
    if (batches.isEmpty() || position.txid() % 2 == 0) {
      var loader =
          new StateLoader(
              NamespaceStore.newImageLoader(
                  PipelineServer.MEMORY_LIMIT_BYTES, RegionSource.PRIVATE, listener));
      return namespace.loadState(
          loader, position.txid(), workload.retryLimits, environment.getRandom());
    }
    environment.countPath("copy.local_checkpoint");
    var gatedListener = new GatedBlockListener(listener);
    var loader =
        new StateLoader(NamespaceStore.newLoader(PipelineServer.MEMORY_LIMIT_BYTES, gatedListener));
    ReplicatedState state =
        local
            .getValue()
            .loadState(
                loader, local.getKey().txid(), workload.retryLimits, environment.getRandom());
    state.setCompactionPolicy(editCount -> editCount % 3 == 0);
    if (!batches.get().isEmpty()) {
      state.replayBatches(state.prepareReplay(batches.get()));
    }
    if (!state.publishReplayedBatches()) {
      throw new AssertionError("P6: the replayed digest differs at " + position);
    }
    gatedListener.openGate();
    return state;
  }
}
