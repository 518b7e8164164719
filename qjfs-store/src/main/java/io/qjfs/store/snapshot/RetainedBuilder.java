package io.qjfs.store.snapshot;

import io.qjfs.common.memory.RecordLog;
import io.qjfs.store.encoding.ByteReader;
import io.qjfs.store.encoding.StoreFormatException;
import io.qjfs.store.heap.NodeHeader;
import io.qjfs.store.inode.BlockListener;
import io.qjfs.store.table.DirectoryTable;
import io.qjfs.store.table.LoggedRows;
import io.qjfs.store.table.Tables;
import io.qjfs.store.version.LatestVersion;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.concurrent.CompletionException;

/**
 * Returns the tables that an earlier process has left to its {@link StoreRestartPoint}. It treats
 * them as a memory image whose nodes and rows are already in place. Version numbers and undo
 * positions continue, so no node or row needs a change. A {@link FreeListRebuild} must follow.
 */
public final class RetainedBuilder implements VersionBuilder {
  /** Half of the range of each. */
  private static final long MAX_VERSION = 1L << (NodeHeader.VERSION_BITS - 1);

  private static final long MAX_UNDO_POSITION = 1L << 47;

  private final Tables tables;
  private final DirectoryTable directories;
  private final RecordLog rowLog;
  private final ImageBuilder image;
  private int directoryLimit;
  private long topGranule;
  private long usedBytes;
  private long versionNumber;
  private long undoLimit;
  private long memoryChecksum;

  public RetainedBuilder(Tables tables, RecordLog rowLog, BlockListener listener) {
    this.tables = tables;
    this.rowLog = rowLog;
    directories = tables.directories;
    image = new ImageBuilder(tables, listener);
  }

  @Override
  public void addChunk(int chunkType, ByteBuffer chunk) {
    if (chunkType != ImageFormat.LIMITS_CHUNK) {
      image.addChunk(chunkType, chunk);
      return;
    }
    ByteReader input = ImageBuilder.openChunk(chunk);
    directoryLimit = input.readBoundedInt("directoryLimit", directories.getMaxDirectory());
    topGranule = input.readVarint();
    usedBytes = input.readVarint();
    versionNumber = input.readVarint();
    undoLimit = input.readVarint();
    memoryChecksum = input.readLong();
    if (versionNumber > MAX_VERSION || undoLimit > MAX_UNDO_POSITION) {
      throw new StoreFormatException(
          "The versions must be numbered anew: versionNumber=%d, undoLimit=%d"
              .formatted(versionNumber, undoLimit));
    }
    if (topGranule > tables.heap.getGranuleLimit()) {
      throw new StoreFormatException(
          "The retained tables exceed this server's memory limit: topGranule=" + topGranule);
    }
  }

  @Override
  public LatestVersion buildLatestVersion(int threadCount) throws IOException {
    LoggedRows.restoreRows(rowLog, directoryLimit, directories);
    directories.continueAt(undoLimit);
    image.raiseLimits(directoryLimit, 0);
    LatestVersion latest;
    try {
      latest = image.buildVersion(threadCount, () -> adoptNodes(threadCount));
    } catch (CompletionException e) {
      throw e.getCause() instanceof StoreFormatException damage ? damage : e;
    }
    latest.continueAt(versionNumber);
    latest.setMemoryChecksum(memoryChecksum);
    return latest;
  }

  /** Verifies every row and node, before any entry is decoded. */
  private void adoptNodes(int threadCount) {
    long checksum;
    try {
      checksum = ChecksumScan.computeChecksum(tables, directoryLimit, topGranule, threadCount);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    if (checksum != memoryChecksum) {
      throw new StoreFormatException(
          "The retained tables are damaged: checksum=%x, expected %x"
              .formatted(checksum, memoryChecksum));
    }
    tables.heap.adoptNodes(topGranule, usedBytes);
  }

  @Override
  public void close() {
    image.close();
  }
}
