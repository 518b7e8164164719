package io.qjfs.bench.store;

import io.qjfs.checkpoint.CheckpointReader;
import io.qjfs.journal.JournalOptions;
import io.qjfs.journal.protocol.Batch;
import io.qjfs.journal.runtime.SegmentInspector;
import io.qjfs.server.retry.RetryLimits;
import io.qjfs.server.state.ReplayGroup;
import io.qjfs.server.state.ReplicatedState;
import io.qjfs.server.state.StateLoader;
import io.qjfs.store.NamespaceStore;
import io.qjfs.store.inode.BlockListener;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;

/**
 * Times the replay of a stopped cluster's journal into the store and the retry table, without the
 * network and the block index. Arguments: a checkpoint file, a journal directory, a round count,
 * and optionally {@code plain} to disable compaction.
 */
public final class ReplayBenchmark {
  private static final long MEMORY_LIMIT_BYTES = 32L << 30;

  private static final JournalOptions OPTIONS = JournalOptions.DEFAULTS;

  private ReplayBenchmark() {}

  public static void main(String[] arguments) throws IOException {
    List<Batch> batches = new ArrayList<>();
    SegmentInspector.inspect(Path.of(arguments[1]), batches::add);
    for (int round = 0; round < Integer.parseInt(arguments[2]); round++) {
      try (ReplicatedState state = loadState(Path.of(arguments[0]))) {
        if (arguments.length > 3 && arguments[3].equals("plain")) {
          state.setCompactionPolicy(_ -> false);
        }
        long firstTxid = state.getCommittedVersion().txid();
        batches.removeIf(batch -> batch.getLastTxid() <= firstTxid);
        List<List<Batch>> batchGroups = splitIntoGroups(batches);
        long startNanos = System.nanoTime();
        replayBatches(state, batchGroups);
        long editCount = state.getCommittedVersion().txid() - firstTxid;
        System.out.printf(
            "%,d edits in %,d batches: %d ns per edit%n",
            editCount, batches.size(), (System.nanoTime() - startNanos) / editCount);
      }
    }
  }

  private static ReplicatedState loadState(Path checkpoint) throws IOException {
    int threadCount = Runtime.getRuntime().availableProcessors();
    try (CheckpointReader reader = CheckpointReader.open(checkpoint);
        StateLoader loader =
            new StateLoader(NamespaceStore.newLoader(MEMORY_LIMIT_BYTES, BlockListener.NONE))) {
      reader.readChunks(loader, threadCount, (_, _) -> {});
      return loader.finishLoad(reader.getInfo().txid(), RetryLimits.DEFAULT, threadCount);
    }
  }

  /** Prepares as many groups in advance as a standby's flow control permits. */
  private static void replayBatches(ReplicatedState state, List<List<Batch>> batchGroups) {
    ArrayDeque<ReplayGroup> groups = new ArrayDeque<>();
    Iterator<List<Batch>> remaining = batchGroups.iterator();
    do {
      while (remaining.hasNext()
          && groups.size() < OPTIONS.getMaxUnappliedBytes() / ReplayGroup.FULL_SIZE_BYTES) {
        groups.add(state.prepareReplay(remaining.next()));
      }
      state.replayBatches(groups.remove());
      if (!state.publishReplayedBatches()) {
        throw new IllegalStateException("Digest mismatch: " + state.getCommittedVersion());
      }
    } while (!groups.isEmpty());
  }

  private static List<List<Batch>> splitIntoGroups(List<Batch> batches) {
    List<List<Batch>> batchGroups = new ArrayList<>();
    long sizeBytes = 0;
    for (Batch batch : batches) {
      if (batchGroups.isEmpty() || sizeBytes >= ReplayGroup.FULL_SIZE_BYTES) {
        batchGroups.add(new ArrayList<>());
        sizeBytes = 0;
      }
      batchGroups.getLast().add(batch);
      sizeBytes += batch.getSizeBytes();
    }
    return batchGroups;
  }
}
