package io.qjfs.store.snapshot;

import io.qjfs.common.ParallelTask;
import io.qjfs.store.encoding.ByteReader;
import io.qjfs.store.encoding.ByteWriter;
import io.qjfs.store.encoding.StoreFormatException;
import io.qjfs.store.heap.UsedGranules;
import io.qjfs.store.inode.BlockListener;
import io.qjfs.store.inode.Counters;
import io.qjfs.store.inode.MemoryAccounts;
import io.qjfs.store.table.DirectoryNumbers;
import io.qjfs.store.table.DirectoryRow;
import io.qjfs.store.table.DirectoryTable;
import io.qjfs.store.table.Tables;
import io.qjfs.store.version.LatestVersion;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;

/** Copies the chunks of a {@link ImageFormat memory image} into the tables. It decodes no inode. */
public final class ImageBuilder implements VersionBuilder {
  private final Tables tables;
  private final DirectoryTable directories;
  private final BlockListener listener;
  private final Map<Long, byte[]> stateParts = new ConcurrentSkipListMap<>();
  private final Queue<byte[]> openFileChunks = new ConcurrentLinkedQueue<>();
  private final AtomicInteger directoryLimit = new AtomicInteger();
  private final AtomicLong topGranule = new AtomicLong();
  private final AtomicLong chunkCount = new AtomicLong();
  private final UsedGranules usedGranules;
  private volatile long expectedChunkCount = -1;

  public ImageBuilder(Tables tables, BlockListener listener) {
    this.tables = tables;
    this.listener = listener;
    directories = tables.directories;
    usedGranules = new UsedGranules(tables.heap.getGranuleLimit());
  }

  /** Checks the version, and returns a reader for the bytes that follow it. */
  static ByteReader openChunk(ByteBuffer chunk) {
    ByteReader input = new ByteReader();
    input.wrapArray(
        chunk.array(), chunk.arrayOffset() + chunk.position(), chunk.arrayOffset() + chunk.limit());
    int version = input.readByte();
    if (version != ImageFormat.VERSION) {
      throw new StoreFormatException(
          "Unsupported memory image: version=%d, supportedVersion=%d"
              .formatted(version, ImageFormat.VERSION));
    }
    return input;
  }

  @Override
  public void addChunk(int chunkType, ByteBuffer chunk) {
    ByteReader input = openChunk(chunk);
    switch (chunkType) {
      case ImageFormat.NODES_CHUNK -> addNodes(input);
      case ImageFormat.ROWS_CHUNK -> addRows(input);
      case ImageFormat.STATE_CHUNK -> stateParts.put(input.readVarint(), input.readByteString());
      case ImageFormat.OPEN_FILES_CHUNK -> openFileChunks.add(copyBytes(chunk));
      case ImageFormat.END_CHUNK -> expectedChunkCount = input.readVarint() + 1;
      default -> throw new StoreFormatException("Unknown chunk type: chunkType=" + chunkType);
    }
    chunkCount.incrementAndGet();
  }

  private static byte[] copyBytes(ByteBuffer chunk) {
    byte[] bytes = new byte[chunk.remaining()];
    chunk.get(chunk.position(), bytes);
    return bytes;
  }

  private void addNodes(ByteReader input) {
    long endGranule = 0;
    while (input.getRemainingBytes() > 0) {
      long run = input.readLong();
      int sizeBytes = (int) (run >>> Integer.SIZE) & Integer.MAX_VALUE;
      int offset = input.skipBytes(sizeBytes);
      endGranule =
          Math.max(
              endGranule,
              tables.heap.importNodes(
                  usedGranules, (int) run, input.getArray(), offset, sizeBytes));
    }
    raiseLimits(0, endGranule);
  }

  private void addRows(ByteReader input) {
    int limit = 0;
    while (input.getRemainingBytes() > 0) {
      int directory = input.readBoundedInt("directory", directories.getMaxDirectory());
      directories.prepareRow(directory);
      for (int field = DirectoryRow.LINKS; field < DirectoryRow.FIELD_COUNT; field++) {
        directories.setField(directory, field, input.readLong());
      }
      limit = Math.max(limit, directory + 1);
    }
    raiseLimits(limit, 0);
  }

  void raiseLimits(int endDirectory, long endGranule) {
    directoryLimit.accumulateAndGet(endDirectory, Math::max);
    topGranule.accumulateAndGet(endGranule, Math::max);
  }

  @Override
  public LatestVersion buildLatestVersion(int threadCount) throws IOException {
    return ChecksumScan.initializeChecksum(
        buildVersion(threadCount, () -> tables.heap.finishImport(usedGranules, topGranule.get())),
        threadCount);
  }

  /** {@code heapTask} makes the heap ready for allocations. */
  LatestVersion buildVersion(int threadCount, Runnable heapTask) throws IOException {
    if (chunkCount.get() != expectedChunkCount) {
      throw new StoreFormatException(
          "The memory image is incomplete: chunkCount=%s, expectedChunkCount=%d"
              .formatted(chunkCount, expectedChunkCount));
    }
    // Two passes of one thread each, which need none of the other steps.
    DirectoryNumbers numbers = new DirectoryNumbers(directories);
    Counters counters = new Counters();
    MemoryAccounts accounts = new MemoryAccounts(listener);
    var serialPasses =
        new ParallelTask<>(
            () -> {
              ParallelTask.runBoth(
                  heapTask,
                  () ->
                      IntStream.range(0, directoryLimit.get()).forEach(numbers::refreshDirectory));
              return true;
            });
    serialPasses.submitToPool();
    try {
      decodeState(counters, accounts);
      // The source has the heights of its latest version only.
      tables.heights.computeHeights(directoryLimit.get(), threadCount);
    } finally {
      boolean _ = serialPasses.getResult();
    }
    return new LatestVersion(tables, counters, accounts, numbers, listener);
  }

  private void decodeState(Counters counters, MemoryAccounts accounts) throws IOException {
    ByteWriter state = new ByteWriter();
    stateParts.values().forEach(part -> state.writeBytes(part, 0, part.length));
    stateParts.clear();
    ByteReader input = new ByteReader();
    input.wrapArray(state.getArray(), 0, state.getSize());
    new ImageState(tables).decodeState(input, counters, accounts);
    addOpenFiles(counters.openFileCount);
  }

  private void addOpenFiles(int fileCount) throws IOException {
    tables.openFiles.reserveCapacity(fileCount);
    while (!openFileChunks.isEmpty()) {
      OpenFileChunks.decodeFiles(openFileChunks.remove(), tables, tables.openFiles::addFile);
    }
    tables.openFiles.reclaimRevisions(0);
  }

  @Override
  public void close() {
    usedGranules.close();
  }
}
