package io.qjfs.server.admin;

import io.qjfs.blocks.BlockService;
import io.qjfs.common.ThreadScheduling;
import io.qjfs.namespace.ClientMethods;
import io.qjfs.namespace.fsck.FileSystemCheck;
import io.qjfs.store.NamespaceStore;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadFactory;
import java.util.stream.Stream;

/** Runs the slices of {@code fsck} on a quarter of the cores, with a low priority. */
public final class FsckRunner implements AutoCloseable {
  private static final int THREAD_COUNT =
      Math.clamp(Runtime.getRuntime().availableProcessors() / 4, 1, 8);

  /** The spare parts keep a thread busy after it has finished one. */
  public static final int MAX_PART_COUNT = 4 * THREAD_COUNT;

  /** A slice takes about a millisecond. */
  private static final int SLICES_PER_ROUND = 32;

  private final BlockService blocks;
  private final List<AdminReader> readers;

  FsckRunner(NamespaceStore store, ClientMethods methods, BlockService blocks) {
    this.blocks = blocks;
    ThreadFactory threads = ThreadScheduling.newBackgroundFactory("fsck");
    readers =
        Stream.generate(() -> new AdminReader(store.newReader(), methods.newContext(), threads))
            .limit(THREAD_COUNT)
            .toList();
  }

  /** Runs some slices on each thread, each with the latest view, and returns their output. */
  CompletableFuture<String> runRound(FileSystemCheck check) {
    return CompletableFuture.allOf(
            readers.stream()
                .map(reader -> runSlices(reader, check, SLICES_PER_ROUND))
                .toArray(CompletableFuture[]::new))
        .thenApply(_ -> check.takeOutput());
  }

  private CompletableFuture<Boolean> runSlices(
      AdminReader reader, FileSystemCheck check, int sliceCount) {
    return reader
        .submitRead(context -> check.tryRunSlice(context, blocks))
        .thenCompose(
            hasRun ->
                hasRun && sliceCount > 1
                    ? runSlices(reader, check, sliceCount - 1)
                    : CompletableFuture.completedFuture(hasRun));
  }

  @Override
  public void close() {
    readers.forEach(AdminReader::close);
  }
}
