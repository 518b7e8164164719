package io.qjfs.server.copy;

import io.qjfs.blocks.BlockManager;
import io.qjfs.blocks.copy.IndexExport;
import io.qjfs.common.ChunkSink;
import io.qjfs.common.admin.AdminException;
import io.qjfs.common.admin.AdminServer;
import io.qjfs.common.config.ClusterConfig;
import io.qjfs.common.config.ServerConfig;
import io.qjfs.server.checkpoint.SnapshotSource;
import io.qjfs.server.state.StateSnapshot;
import io.qjfs.store.NamespaceStore;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.LongSupplier;
import java.util.stream.Collectors;

/** Sends one committed version of the namespace and the block index, while the server goes on. */
public record StateCopySource(SnapshotSource snapshots, NamespaceStore store, BlockManager blocks) {
  /** Finds the source of the loaded namespace. */
  @FunctionalInterface
  public interface Provider {
    /** Throws unless this server is current. */
    StateCopySource getSource() throws AdminException;
  }

  public long getTableBytes() {
    return store.getUsedBytes() + blocks.getIndexBytes();
  }

  /** {@code p99Micros} returns the latency of this server's client calls in the last second. */
  public static void addHandler(
      AdminServer server, ClusterConfig config, Provider provider, LongSupplier p99Micros) {
    new ChunkSender(
            (transfer, threadCount) -> provider.getSource().writeChunks(transfer, threadCount),
            config.namespaceServers().stream().map(ServerConfig::id).collect(Collectors.toSet()),
            StateCopier.SENDING_THREAD_COUNT,
            ChunkSender.TIMEOUT,
            p99Micros)
        .addHandler(server, CopyHeader.PATH);
  }

  void writeChunks(ChunkSource.Transfer transfer, int threadCount) throws IOException {
    try (IndexExport export = blocks.getCopies().newExport()) {
      boolean _ =
          snapshots.readSnapshot(
              export::pinVersion,
              snapshot -> {
                writeSnapshot(snapshot, export, transfer, threadCount);
                return true;
              });
    }
  }

  private void writeSnapshot(
      StateSnapshot snapshot, IndexExport export, ChunkSource.Transfer transfer, int threadCount)
      throws IOException {
    var header =
        new CopyHeader(
            snapshots.getIdentity(),
            snapshot.epoch(),
            snapshot.journaledVersion(),
            blocks.getIndexBytes(),
            store.getUsedBytes() + snapshot.retryTable().getMaxSizeBytes());
    ChunkSink sink = transfer.sendHeader(header.encodeBefore(export.encodeHeader()));
    // The index first: the undo log grows until it is sent.
    CopyThreads.runLoops(
        "copy-sender",
        threadCount,
        () -> export.newWriter(sink, transfer::isLinkSlow)::writeNextChunk);
    export.writeUndoLog(sink);
    if (transfer.offerNextPart()) {
      CopyThreads.runTasks(
          "copy-sender",
          () -> writeRetryTable(snapshot, sink),
          () -> snapshot.namespace().writeImage(sink, threadCount));
    }
  }

  private static void writeRetryTable(StateSnapshot snapshot, ChunkSink sink) throws IOException {
    var chunkCount = new AtomicInteger();
    long _ =
        snapshot
            .retryTable()
            .writeChunks(
                (chunkType, chunk) -> {
                  chunkCount.incrementAndGet();
                  sink.acceptChunk(chunkType, chunk);
                });
    sink.acceptChunk(
        ImageSink.RETRY_END_CHUNK, ByteBuffer.allocate(Integer.BYTES).putInt(0, chunkCount.get()));
  }
}
