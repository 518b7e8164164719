package io.qjfs.store.snapshot;

import io.qjfs.common.memory.RegionSource;
import io.qjfs.store.encoding.ParallelRanges;
import io.qjfs.store.heap.NodeHasher;
import io.qjfs.store.table.DirectoryTable;
import io.qjfs.store.table.Tables;
import io.qjfs.store.version.LatestVersion;
import java.io.IOException;
import java.util.List;
import java.util.stream.Stream;

/**
 * Computes the {@code Version.memoryChecksum} of tables that no thread changes. An instance is the
 * state of one scanning thread.
 */
final class ChecksumScan implements ParallelRanges.Worker {
  private final DirectoryTable directories;
  private final TreeWalker walker;
  private long sum;

  private ChecksumScan(Tables tables, long topGranule) {
    directories = tables.directories;
    var hasher = new NodeHasher(tables.heap);
    walker = new TreeWalker(tables.heap, topGranule, node -> sum += hasher.hashNode(node));
  }

  /** Sets the checksum of newly loaded tables, if a later process can take them over. */
  static LatestVersion initializeChecksum(LatestVersion latest, int threadCount)
      throws IOException {
    Tables tables = latest.tables;
    if (!tables.regions.equals(RegionSource.PRIVATE)) {
      int directoryLimit = latest.directoryNumbers.getDirectoryLimit();
      latest.setMemoryChecksum(
          computeChecksum(tables, directoryLimit, tables.heap.getTopGranule(), threadCount));
    }
    return latest;
  }

  /** Accepts any bytes in the tables. Every valid node is below {@code topGranule}. */
  static long computeChecksum(Tables tables, int directoryLimit, long topGranule, int threadCount)
      throws IOException {
    List<ChecksumScan> scans =
        Stream.generate(() -> new ChecksumScan(tables, topGranule)).limit(threadCount).toList();
    ParallelRanges.runWorkers(scans, directoryLimit);
    return scans.stream().mapToLong(scan -> scan.sum).sum();
  }

  @Override
  public void processDirectory(int directory) throws IOException {
    directories.checkHistory(directory);
    sum += directories.hashRow(directory);
    walker.walkTree(directories.getRoot(directory));
  }
}
