package io.qjfs.bench.store;

import com.sun.management.OperatingSystemMXBean;
import io.qjfs.bench.generator.NamespaceGenerator;
import io.qjfs.common.memory.RegionSource;
import io.qjfs.storagesim.site.SiteAge;
import io.qjfs.storagesim.site.SiteModel;
import io.qjfs.storagesim.site.SiteParameters;
import io.qjfs.store.NamespaceStore;
import io.qjfs.store.inode.BlockListener;
import io.qjfs.store.snapshot.NamespaceSnapshot;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.management.ManagementFactory;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.Callable;

/**
 * Measures the CPU time with which a store of the aged site is saved, loaded and copied, without
 * disk, network or block index. The argument is the scale.
 */
public final class LoadBenchmark {
  private static final int THREAD_COUNT = Runtime.getRuntime().availableProcessors();
  private static final long MEMORY_LIMIT_BYTES = 64L << 30;
  private static final int ROUND_COUNT = 3;

  private record Chunk(int type, ByteBuffer bytes) {}

  private final List<Chunk> chunks = Collections.synchronizedList(new ArrayList<>());
  private final long inodeCount;

  private LoadBenchmark(SiteModel model) throws IOException {
    inodeCount = model.getInodeCount();
    NamespaceGenerator.writeChunks(
        model,
        (type, bytes) ->
            chunks.add(new Chunk(type, ByteBuffer.allocate(bytes.remaining()).put(bytes).flip())));
    double checkpointBytes = chunks.stream().mapToDouble(chunk -> chunk.bytes.limit()).sum();
    System.out.printf("checkpointBytesPerInode=%.1f%n", checkpointBytes / inodeCount);
  }

  public static void main(String[] arguments) throws Exception {
    var site = new SiteParameters(Double.parseDouble(arguments[0]), 1, SiteAge.AGED);
    var benchmark = new LoadBenchmark(new SiteModel(site));
    for (int round = 0; round < ROUND_COUNT; round++) {
      benchmark.runRound();
    }
  }

  private void runRound() throws Exception {
    try (NamespaceStore loaded = measurePhase("load", this::loadCheckpoint);
        NamespaceStore copied = measurePhase("copy", () -> copyImage(loaded));
        NamespaceSnapshot snapshot = copied.pinSnapshot()) {
      long digest = measurePhase("save", () -> snapshot.writeChunks((_, _) -> {}, THREAD_COUNT));
      if (digest != loaded.getPublishedDigest()) {
        throw new IllegalStateException("The copy has another digest=%016x".formatted(digest));
      }
    }
  }

  private NamespaceStore loadCheckpoint() throws IOException {
    try (var loader = NamespaceStore.newLoader(MEMORY_LIMIT_BYTES, BlockListener.NONE)) {
      chunks.parallelStream()
          .forEach(
              chunk -> {
                try {
                  loader.acceptChunk(chunk.type, chunk.bytes);
                } catch (IOException e) {
                  throw new UncheckedIOException(e);
                }
              });
      return loader.finishLoad(0, THREAD_COUNT);
    }
  }

  private static NamespaceStore copyImage(NamespaceStore source) throws IOException {
    try (NamespaceSnapshot snapshot = source.pinSnapshot();
        var loader =
            NamespaceStore.newImageLoader(
                MEMORY_LIMIT_BYTES, RegionSource.PRIVATE, BlockListener.NONE)) {
      snapshot.writeImage(loader, THREAD_COUNT);
      return loader.finishLoad(0, THREAD_COUNT);
    }
  }

  private <T> T measurePhase(String name, Callable<T> phase) throws Exception {
    var system = ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class);
    long startCpuNanos = system.getProcessCpuTime();
    long startNanos = System.nanoTime();
    T result = phase.call();
    System.out.printf(
        "%s: seconds=%.2f cpuNanosPerInode=%d%n",
        name,
        (System.nanoTime() - startNanos) / 1e9,
        (system.getProcessCpuTime() - startCpuNanos) / inodeCount);
    return result;
  }
}
