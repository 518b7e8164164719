package io.qjfs.store.snapshot;

import io.qjfs.store.encoding.ByteReader;
import io.qjfs.store.encoding.ByteWriter;
import io.qjfs.store.encoding.StoreFormatException;
import io.qjfs.store.inode.BlockListener;
import io.qjfs.store.inode.Counters;
import io.qjfs.store.inode.MemoryAccounts;
import io.qjfs.store.table.DirectoryNumbers;
import io.qjfs.store.table.DirectoryRow;
import io.qjfs.store.table.Tables;
import io.qjfs.store.version.LatestVersion;
import java.nio.ByteBuffer;
import java.util.Map;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;

/** Copies the chunks of a {@link ImageFormat memory image} into the tables. It decodes no inode. */
public final class ImageBuilder implements VersionBuilder {
  private final Tables tables;
  private final BlockListener listener;
  private final Map<Long, byte[]> stateParts = new ConcurrentSkipListMap<>();
  private final AtomicInteger directoryLimit = new AtomicInteger();
  private final AtomicLong topGranule = new AtomicLong();
  private final AtomicLong chunkCount = new AtomicLong();
  private volatile long expectedChunkCount = -1;

  public ImageBuilder(Tables tables, BlockListener listener) {
    this.tables = tables;
    this.listener = listener;
  }

  @Override
  public void addChunk(int chunkType, ByteBuffer chunk) {
    ByteReader input = new ByteReader();
    input.wrapArray(
        chunk.array(), chunk.arrayOffset() + chunk.position(), chunk.arrayOffset() + chunk.limit());
    int version = input.readByte();
    if (version != ImageFormat.VERSION) {
      throw new StoreFormatException(
          "Unsupported memory image: version=%d, supportedVersion=%d"
              .formatted(version, ImageFormat.VERSION));
    }
    switch (chunkType) {
      case ImageFormat.NODES_CHUNK -> addNodes(input);
      case ImageFormat.ROWS_CHUNK -> addRows(input);
      case ImageFormat.STATE_CHUNK -> stateParts.put(input.readVarint(), input.readByteString());
      case ImageFormat.END_CHUNK -> expectedChunkCount = input.readVarint() + 1;
      default -> throw new StoreFormatException("Unknown chunk type: chunkType=" + chunkType);
    }
    chunkCount.incrementAndGet();
  }

  private void addNodes(ByteReader input) {
    long endGranule = 0;
    while (input.getRemainingBytes() > 0) {
      long run = input.readLong();
      int sizeBytes = (int) (run >>> Integer.SIZE) & Integer.MAX_VALUE;
      int offset = input.skipBytes(sizeBytes);
      endGranule =
          Math.max(
              endGranule, tables.heap.importNodes((int) run, input.getArray(), offset, sizeBytes));
    }
    topGranule.accumulateAndGet(endGranule, Math::max);
  }

  private void addRows(ByteReader input) {
    int limit = 0;
    while (input.getRemainingBytes() > 0) {
      int directory = input.readBoundedInt("directory", tables.directories.getMaxDirectory());
      for (int field = DirectoryRow.LINKS; field < DirectoryRow.FIELD_COUNT; field++) {
        tables.directories.setField(directory, field, input.readLong());
      }
      limit = Math.max(limit, directory + 1);
    }
    directoryLimit.accumulateAndGet(limit, Math::max);
  }

  @Override
  public LatestVersion buildLatestVersion(int threadCount) {
    if (chunkCount.get() != expectedChunkCount) {
      throw new StoreFormatException(
          "The memory image is incomplete: chunkCount=%s, expectedChunkCount=%d"
              .formatted(chunkCount, expectedChunkCount));
    }
    tables.heap.finishImport(topGranule.get());
    ByteWriter state = new ByteWriter();
    stateParts.values().forEach(part -> state.writeBytes(part, 0, part.length));
    stateParts.clear();
    ByteReader input = new ByteReader();
    input.wrapArray(state.getArray(), 0, state.getSize());
    Counters counters = new Counters();
    MemoryAccounts accounts = new MemoryAccounts(listener);
    new ImageState(tables).decodeState(input, counters, accounts);
    DirectoryNumbers numbers = new DirectoryNumbers(tables.directories);
    for (int directory = 0, limit = directoryLimit.get(); directory < limit; directory++) {
      numbers.refreshDirectory(directory);
    }
    return new LatestVersion(tables, counters, accounts, numbers, listener);
  }
}
