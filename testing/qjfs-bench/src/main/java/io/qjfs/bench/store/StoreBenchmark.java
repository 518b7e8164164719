package io.qjfs.bench.store;

import io.qjfs.bench.generator.NamespaceGenerator;
import io.qjfs.storagesim.site.SiteAge;
import io.qjfs.storagesim.site.SiteInode;
import io.qjfs.storagesim.site.SiteModel;
import io.qjfs.storagesim.site.SiteParameters;
import io.qjfs.store.NamespaceLoader;
import io.qjfs.store.NamespaceStore;
import io.qjfs.store.inode.BlockListener;
import io.qjfs.store.inode.Inode;
import io.qjfs.store.inode.NamespaceView;
import io.qjfs.store.inode.Summary;
import io.qjfs.store.snapshot.NamespaceSnapshot;
import io.qjfs.store.version.NamespaceReader;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.management.ManagementFactory;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;

/**
 * Measures memory per inode, checkpoint speed, and CPU time per lookup and per edit on a generated
 * namespace. The arguments are the scale, the share of edits in hot directories, and optionally a
 * number of snapshots. Every lookup result and digest is checked.
 */
public final class StoreBenchmark {
  private static final int THREAD_COUNT = Runtime.getRuntime().availableProcessors();
  private static final long MEMORY_LIMIT_BYTES = 30L << 30;
  private static final int EDIT_COUNT = 4_000_000;
  private static final int LOOKUP_COUNT = 500_000;
  private static final int EDITS_PER_VERSION = 32;

  private static final int ROUND_COUNT = 3;

  private record Chunk(int type, ByteBuffer bytes) {}

  private record Lookup(byte[] path, long expectedInodeId) {}

  private final List<Chunk> chunks = Collections.synchronizedList(new ArrayList<>());
  private final List<Lookup> lookups = new ArrayList<>();
  private final long inodeCount;
  private final ByteBuffer edits;
  private final long expectedDigest;

  private StoreBenchmark(double scale, double hotShare, int snapshotCount) throws IOException {
    SiteModel model = new SiteModel(new SiteParameters(scale, 1, SiteAge.FRESH));
    NamespaceGenerator.writeChunks(
        model,
        (type, bytes) ->
            chunks.add(
                new Chunk(type, ByteBuffer.allocateDirect(bytes.remaining()).put(bytes).flip())));
    try (NamespaceStore store = loadStore()) {
      inodeCount = countInodes(store);
      double checkpointBytes = chunks.stream().mapToDouble(chunk -> chunk.bytes.limit()).sum();
      System.out.printf("checkpointBytesPerInode=%.2f%n", checkpointBytes / inodeCount);
      printMemory("loaded", store);
      edits = new EditRecorder(store, hotShare).recordEdits(EDIT_COUNT, snapshotCount);
      expectedDigest = store.sealVersion(EDIT_COUNT);
      printMemory("edited", store);
    }
    SiteInode inode = model.newInode();
    for (long index : new SplittableRandom(1).longs(LOOKUP_COUNT, 1, inodeCount).toArray()) {
      byte[] path = inode.selectInode(index).getPath().getBytes(StandardCharsets.US_ASCII);
      lookups.add(new Lookup(path, inode.getInodeId()));
    }
  }

  public static void main(String[] arguments) throws IOException {
    StoreBenchmark benchmark =
        new StoreBenchmark(
            Double.parseDouble(arguments[0]),
            Double.parseDouble(arguments[1]),
            arguments.length > 2 ? Integer.parseInt(arguments[2]) : 0);
    for (int round = 0; round < ROUND_COUNT; round++) {
      benchmark.runRound();
    }
  }

  private void runRound() throws IOException {
    long startNanos = System.nanoTime();
    try (NamespaceStore store = loadStore()) {
      System.out.printf("loadMillionInodesPerSecond=%.1f", getMillionInodesPerSecond(startNanos));
      System.out.printf(" saveMillionInodesPerSecond=%.1f", measureSave(store));
      System.out.printf(" pathLookupNanos=%d", measureLookups(store));
      System.out.printf(" applyNanos=%d%n", measureEdits(store));
    }
  }

  private NamespaceStore loadStore() throws IOException {
    try (var loader = NamespaceStore.newLoader(MEMORY_LIMIT_BYTES, BlockListener.NONE)) {
      chunks.parallelStream().forEach(chunk -> loadChunk(loader, chunk));
      return loader.finishLoad(0, THREAD_COUNT);
    }
  }

  private static void loadChunk(NamespaceLoader loader, Chunk chunk) {
    try {
      loader.acceptChunk(chunk.type, chunk.bytes);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private double measureSave(NamespaceStore store) throws IOException {
    long startNanos = System.nanoTime();
    try (NamespaceSnapshot snapshot = store.pinSnapshot()) {
      checkEqual("digest", snapshot.getDigest(), snapshot.writeChunks((_, _) -> {}, THREAD_COUNT));
    }
    return getMillionInodesPerSecond(startNanos);
  }

  private long measureLookups(NamespaceStore store) {
    Inode inode = new Inode();
    long startNanos = getThreadCpuNanos();
    try (NamespaceReader reader = store.newReader()) {
      for (Lookup lookup : lookups) {
        resolvePath(reader.beginRead(), lookup.path, inode);
        reader.end();
        checkEqual("inodeId", lookup.expectedInodeId, inode.getId());
      }
    }
    return (getThreadCpuNanos() - startNanos) / LOOKUP_COUNT;
  }

  private static void resolvePath(NamespaceView view, byte[] path, Inode inode) {
    int directory = NamespaceView.ROOT_DIRECTORY;
    int start = 1;
    for (int end = 1; end < path.length; end++) {
      if (path[end] == '/') {
        int child = view.traverseChild(directory, path, start, end - start, inode);
        directory = child == NamespaceView.CHILD_LOADED ? inode.getDirectory() : child;
        start = end + 1;
      }
    }
    view.lookup(directory, path, start, path.length - start, inode);
  }

  private long measureEdits(NamespaceStore store) {
    ByteBuffer primitives = edits.duplicate();
    long startNanos = getThreadCpuNanos();
    int end = 0;
    for (int txid = 1; txid <= EDIT_COUNT; txid++) {
      int start = end + Integer.BYTES;
      end = start + edits.getInt(end);
      store.apply(primitives.limit(end).position(start));
      if (txid % EDITS_PER_VERSION == 0) {
        store.sealVersion(txid);
        store.publishVersion(txid);
      }
    }
    checkEqual("digest", expectedDigest, store.getPublishedDigest());
    return (getThreadCpuNanos() - startNanos) / EDIT_COUNT;
  }

  private double getMillionInodesPerSecond(long startNanos) {
    return inodeCount * 1e3 / (System.nanoTime() - startNanos);
  }

  static void printMemory(String phase, NamespaceStore store) {
    long count = countInodes(store);
    System.out.printf(
        "%s: inodes=%d blocks=%d residentGiB=%.2f usedBytesPerInode=%.2f"
            + " residentBytesPerInode=%.2f%n",
        phase,
        count,
        store.getLatestView().getBlockCount(),
        store.getResidentBytes() / (double) (1 << 30),
        store.getUsedBytes() / (double) count,
        store.getResidentBytes() / (double) count);
  }

  private static long countInodes(NamespaceStore store) {
    Summary summary = store.getLatestView().getSummary(NamespaceView.ROOT_DIRECTORY);
    return summary.fileCount() + summary.directoryCount();
  }

  private static long getThreadCpuNanos() {
    return ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
  }

  private static void checkEqual(String name, long expected, long actual) {
    if (actual != expected) {
      throw new IllegalStateException(
          "Wrong %s: expected=%d, actual=%d".formatted(name, expected, actual));
    }
  }
}
