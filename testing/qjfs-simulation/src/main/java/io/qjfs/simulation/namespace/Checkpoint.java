package io.qjfs.simulation.namespace;

import io.qjfs.common.ChunkSink;
import io.qjfs.common.FeatureLevel;
import io.qjfs.server.retry.RetryLimits;
import io.qjfs.server.retry.RetryTable;
import io.qjfs.server.state.ReplicatedState;
import io.qjfs.server.state.StateLoader;
import io.qjfs.server.state.StateSnapshot;
import io.qjfs.store.NamespaceStore;
import io.qjfs.store.edit.EditBuilder;
import io.qjfs.store.inode.BlockListener;
import io.qjfs.store.inode.InodeAttributes;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.random.RandomGenerator;

/** The chunks of the store and the retry table. */
record Checkpoint(List<Chunk> chunks) {
  record Chunk(int type, ByteBuffer content) {}

  /** Returns the checkpoint of a formatted namespace. */
  static Checkpoint createEmpty(FeatureLevel level) {
    var root = new InodeAttributes(SimulatedCall.CALLER.user(), "supergroup", 0, 0, 0);
    NamespaceStore store =
        NamespaceStore.createEmpty(PipelineServer.MEMORY_LIMIT_BYTES, BlockListener.NONE, root);
    if (level != FeatureLevel.BASE) {
      var edit = new EditBuilder().reset(store.getLatestView());
      edit.setFeatureLevel(level);
      store.apply(edit.getPrimitives());
      store.sealVersion(0);
      store.publishVersion(0);
    }
    try (var state = new ReplicatedState(store, new RetryTable(new RetryLimits(2, 2, 1)))) {
      return writeSnapshot(state.pinSnapshot());
    }
  }

  static ChunkSink createSink(List<Chunk> chunks) {
    return (type, content) ->
        chunks.add(new Chunk(type, ByteBuffer.allocate(content.remaining()).put(content).flip()));
  }

  static Checkpoint writeSnapshot(StateSnapshot snapshot) {
    List<Chunk> chunks = new ArrayList<>();
    try (snapshot) {
      long digest = snapshot.writeChunks(createSink(chunks), 1);
      if (digest != snapshot.journaledVersion().digest()) {
        throw new AssertionError(
            "P6: the recomputed digest differs from " + snapshot.journaledVersion());
      }
      return new Checkpoint(chunks);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Returns the store's memory image and the retry table. */
  static Checkpoint writeImage(StateSnapshot snapshot) throws IOException {
    List<Chunk> chunks = new ArrayList<>();
    try (snapshot) {
      long _ = snapshot.retryTable().writeChunks(createSink(chunks));
      snapshot.namespace().writeImage(createSink(chunks), 1);
    }
    return new Checkpoint(chunks);
  }

  /** Loads the chunks in a random order. */
  ReplicatedState loadState(
      StateLoader loader, long txid, RetryLimits limits, RandomGenerator random) {
    List<Chunk> shuffled = new ArrayList<>(chunks);
    Collections.shuffle(shuffled, random);
    try (loader) {
      for (Chunk chunk : shuffled) {
        loader.acceptChunk(chunk.type(), chunk.content().duplicate());
      }
      return loader.finishLoad(txid, limits, 1);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
