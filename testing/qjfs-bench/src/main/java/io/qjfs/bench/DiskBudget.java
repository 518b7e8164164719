package io.qjfs.bench;

import io.qjfs.bench.scenario.Scenario;
import io.qjfs.common.config.CheckpointConfig;
import io.qjfs.common.config.ClusterConfig;
import io.qjfs.harness.TopologyOptions;
import io.qjfs.storagesim.site.SiteModel;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/**
 * The least disk space that a run on a generated local cluster needs. Scenarios that raise the load
 * write more edits than it assumes.
 *
 * @param checkpointCount distinct files; all servers share the generated one through hard links
 * @param minCheckpointCount includes the room for one more checkpoint, without which the servers
 *     force a purge. A single server may do without it.
 * @param logBytes the journals, the audit logs and the simulator's replica logs
 */
record DiskBudget(
    long checkpointBytes, int checkpointCount, int minCheckpointCount, long logBytes) {
  private static final CheckpointConfig DEFAULTS =
      ClusterConfig.createDefaultSection(CheckpointConfig.class);

  // journal/benchmark-phases.md has the measurements.
  private static final int FRESH_BYTES_PER_INODE = 35;
  private static final int AGED_BYTES_PER_INODE = 50;
  private static final int JOURNAL_BYTES_PER_EDIT = 130;
  private static final int OTHER_BYTES_PER_EDIT = 340;
  private static final long FIXED_BYTES = 1L << 30;

  /** {@code editCount} is the number of edits that {@code scenarios} write. */
  static DiskBudget estimateBudget(
      SiteModel model, TopologyOptions topology, List<Scenario> scenarios, long editCount) {
    int checkpointCount = 1;
    boolean isCheckpointDue =
        editCount >= DEFAULTS.intervalEdits()
            && topology.overrides.stream().noneMatch(text -> text.startsWith("checkpoint."));
    if (isCheckpointDue || scenarios.stream().anyMatch(Scenario::writesCheckpoint)) {
      checkpointCount += topology.namespaceServerCount + topology.journalServerCount / 2 + 1;
    } else if (scenarios.contains(Scenario.REBUILD_STANDBY)) {
      checkpointCount++;
    }
    if (scenarios.stream().anyMatch(Scenario::storesImage)) {
      // An image has nearly twice the size, and no purge needs room beside it.
      checkpointCount++;
    }
    int bytesPerInode =
        model.getParameters().isAged() ? AGED_BYTES_PER_INODE : FRESH_BYTES_PER_INODE;
    int bytesPerEdit = topology.journalServerCount * JOURNAL_BYTES_PER_EDIT + OTHER_BYTES_PER_EDIT;
    return new DiskBudget(
        model.getInodeCount() * bytesPerInode,
        checkpointCount,
        Math.min(2, topology.namespaceServerCount),
        FIXED_BYTES + Math.min(editCount, DEFAULTS.intervalEdits()) * bytesPerEdit);
  }

  /** Returns the free space on the file system that has or will have {@code directory}. */
  static long getUsableBytes(Path directory) throws IOException {
    Path path = directory.toAbsolutePath();
    while (Files.notExists(path) && path.getParent() != null) {
      path = path.getParent();
    }
    return Files.getFileStore(path).getUsableSpace();
  }

  DiskBudget addCheckpoints(int count) {
    return new DiskBudget(checkpointBytes, checkpointCount + count, minCheckpointCount, logBytes);
  }

  long getRequiredBytes() {
    return Math.max(minCheckpointCount, checkpointCount) * checkpointBytes + logBytes;
  }

  /**
   * Returns the settings with which the run fits in {@code usableBytes}, or throws if there are
   * none. Servers that see room for fewer than two checkpoints write one early, in order to purge.
   * Its copies would fill a disk that they share, so they must find no edits to purge.
   */
  List<String> selectOverrides(long usableBytes, Path directory) throws IOException {
    if (usableBytes < getRequiredBytes()) {
      throw new IOException(
          ("The run needs at least %.1f GB for checkpoints of %.1f GB and logs, but %s has %.1f GB"
                  + " free. Free disk space, use --dir on another disk, or lower --scale.")
              .formatted(
                  getRequiredBytes() / 1e9, checkpointBytes / 1e9, directory, usableBytes / 1e9));
    }
    return usableBytes < getRequiredBytes() + 2 * checkpointBytes
        ? List.of("checkpoint.retained-edits=" + DEFAULTS.intervalEdits())
        : List.of();
  }
}
