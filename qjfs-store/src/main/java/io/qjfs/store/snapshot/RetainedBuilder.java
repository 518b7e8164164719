package io.qjfs.store.snapshot;

import io.qjfs.common.memory.RecordLog;
import io.qjfs.store.encoding.ByteReader;
import io.qjfs.store.encoding.ParallelRanges;
import io.qjfs.store.encoding.StoreFormatException;
import io.qjfs.store.heap.NodeHeader;
import io.qjfs.store.heap.NodeHeap;
import io.qjfs.store.heap.NodeReferences;
import io.qjfs.store.inode.BlockListener;
import io.qjfs.store.table.DirectoryRow;
import io.qjfs.store.table.DirectoryTable;
import io.qjfs.store.table.LoggedRows;
import io.qjfs.store.table.Tables;
import io.qjfs.store.version.LatestVersion;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Collections;
import java.util.List;
import java.util.stream.Stream;

/**
 * Returns the tables that an earlier process has left to its {@link StoreRestartPoint}. It treats
 * them as a memory image whose nodes and rows are already in place, so free lists and every other
 * derived structure are built anew.
 */
public final class RetainedBuilder implements VersionBuilder {
  private final Tables tables;
  private final DirectoryTable directories;
  private final RecordLog rowLog;
  private final ImageBuilder image;
  private int directoryLimit;
  private long topGranule;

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
    if (topGranule > tables.heap.getGranuleLimit()) {
      throw new StoreFormatException(
          "The retained tables exceed this server's memory limit: topGranule=" + topGranule);
    }
  }

  @Override
  public LatestVersion buildLatestVersion(int threadCount) throws IOException {
    LoggedRows.restoreRows(rowLog, directoryLimit, directories);
    // A pass of its own, because the next one uses these words to count subdirectories.
    ParallelRanges.runWorkers(Collections.nCopies(threadCount, this::clearHistory), directoryLimit);
    tables.heap.prepareMarks(topGranule);
    List<NodeMarker> markers = Stream.generate(NodeMarker::new).limit(threadCount).toList();
    ParallelRanges.runWorkers(markers, directoryLimit);
    for (NodeMarker marker : markers) {
      marker.finishRun();
      image.raiseLimits(directoryLimit, marker.endGranule);
    }
    return image.buildLatestVersion(threadCount);
  }

  private void clearHistory(int directory) {
    if (directories.getField(directory, DirectoryRow.HISTORY) != 0) {
      directories.setField(directory, DirectoryRow.HISTORY, 0);
    }
  }

  /** Marks one thread's share of the nodes as allocated, a run of adjacent ones at a time. */
  private final class NodeMarker implements ParallelRanges.Worker {
    private static final int MAX_RUN_GRANULES = 1 << 20;

    private final NodeHeap.Addresses heap = tables.heap.newAddresses();
    private final TreeWalker walker = new TreeWalker(tables.heap, topGranule, this::markNode);
    private long runStart;
    private int runGranules;
    private long endGranule;

    @Override
    public void processDirectory(int directory) throws IOException {
      image.countRow(directory);
      walker.walkTree(directories.getRoot(directory));
    }

    private void markNode(int node) {
      long address = heap.getAddress(node);
      long start = NodeReferences.toGranule(node);
      int granules = NodeReferences.getAllocatedGranules(start, NodeHeader.getSizeBytes(address));
      if (granules <= 0 || start + granules > topGranule) {
        throw new StoreFormatException("Invalid node size: granules=" + granules);
      }
      NodeHeader.clearBirthVersion(address);
      if (start != runStart + runGranules || runGranules > MAX_RUN_GRANULES) {
        finishRun();
        runStart = start;
      }
      runGranules += granules;
    }

    void finishRun() {
      if (runGranules > 0) {
        endGranule =
            Math.max(
                endGranule,
                tables.heap.markNodes(
                    NodeReferences.toNode(runStart), NodeReferences.toBytes(runGranules)));
        runGranules = 0;
      }
    }
  }
}
