package io.qjfs.namespace.fsck;

import io.qjfs.blocks.health.BlockHealth;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.apache.hadoop.hdfs.protocol.proto.HdfsProtos.DatanodeInfoProto;
import org.apache.hadoop.hdfs.protocol.proto.HdfsProtos.DatanodeInfoProto.AdminState;

/** The totals and the text of a {@link FileSystemCheck}, with the labels that scripts parse. */
final class FsckReport {
  private static final int MAX_BUFFERED_CHARACTERS = 1 << 17;
  private static final Pattern CONTROL_CHARACTER = Pattern.compile("\\p{Cc}");

  /** Hadoop's client ends the list of corrupt blocks at a line that ends like this. */
  private static final Pattern END_MARKER = Pattern.compile("(CORRUPT files|does not exist)$");

  private final Set<FsckOption> options;
  private final boolean listsLostBlocks;
  private final boolean listsFiles;
  private final StringBuilder text = new StringBuilder();

  /** The lines of the current file's blocks, which follow its status. */
  private final StringBuilder blockLines = new StringBuilder();

  private boolean isFileHealthy;
  private long fileLostCount;
  private long fileLostBytes;
  private long directoryCount;
  private long fileCount;
  private long skippedFileCount;
  private long totalBytes;
  private long blockCount;
  private long underReplicatedCount;
  private long overReplicatedCount;
  private long misreplicatedCount;
  private long missingCount;
  private long corruptCount;
  private long corruptFileCount;

  FsckReport(Set<FsckOption> options) {
    this.options = options;
    listsLostBlocks = options.contains(FsckOption.LIST_CORRUPT_FILE_BLOCKS);
    listsFiles = options.contains(FsckOption.FILES) && !listsLostBlocks;
  }

  static boolean isLost(FsckEntry file, int index, BlockHealth health) {
    return health.isComplete()
        && countUsefulReplicas(health, AdminState.values())
            < file.getRequiredCount(file.blocks().get(index));
  }

  /** Counts the holders in one of {@code states}, and of a group each internal block once. */
  private static int countUsefulReplicas(BlockHealth health, AdminState... states) {
    if (health.indices().isEmpty()) {
      return health.countHolders(states);
    }
    return (int)
        IntStream.range(0, health.holders().size())
            .filter(
                position ->
                    List.of(states).contains(health.holders().get(position).getAdminState()))
            .map(health.indices()::get)
            .distinct()
            .count();
  }

  /** Escapes control characters, so that a name cannot forge a line. */
  static String escapeText(String value) {
    return CONTROL_CHARACTER
        .matcher(value)
        .replaceAll(match -> "\\\\x%02x".formatted((int) match.group().charAt(0)));
  }

  boolean listsHealthyBlocks() {
    return listsFiles && options.contains(FsckOption.BLOCKS);
  }

  /** Returns whether a line may span slices, or the order of the lines matters. */
  boolean isOrdered() {
    return !listsLostBlocks && (listsFiles || options.contains(FsckOption.OPEN_FOR_WRITE));
  }

  void addText(String partText) {
    text.append(partText);
  }

  void addTotals(FsckReport part) {
    directoryCount += part.directoryCount;
    fileCount += part.fileCount;
    skippedFileCount += part.skippedFileCount;
    totalBytes += part.totalBytes;
    blockCount += part.blockCount;
    underReplicatedCount += part.underReplicatedCount;
    overReplicatedCount += part.overReplicatedCount;
    misreplicatedCount += part.misreplicatedCount;
    missingCount += part.missingCount;
    corruptCount += part.corruptCount;
    corruptFileCount += part.corruptFileCount;
  }

  boolean listsOnlyLostBlocks() {
    return listsLostBlocks;
  }

  void countDirectory() {
    directoryCount++;
  }

  void countHealthyFile(long length, int fileBlockCount) {
    fileCount++;
    totalBytes += length;
    blockCount += fileBlockCount;
  }

  void countHealthyBlock() {
    blockCount++;
  }

  boolean isBufferFull() {
    return Math.max(text.length(), blockLines.length()) >= MAX_BUFFERED_CHARACTERS;
  }

  /** Block lines that exceed the limit precede their file's status. */
  String takeText() {
    if (blockLines.length() >= MAX_BUFFERED_CHARACTERS) {
      text.append('\n').append(blockLines);
      blockLines.setLength(0);
    }
    String result = text.toString();
    text.setLength(0);
    return result;
  }

  /** Returns whether the entry is a file to check. */
  boolean beginEntry(FsckEntry entry) {
    if (entry.isDirectory()) {
      directoryCount++;
      if (listsFiles) {
        text.append(formatPath(entry)).append(" <dir>\n");
      }
      return false;
    }
    if (entry.isOpen() && !options.contains(FsckOption.OPEN_FOR_WRITE) && !listsLostBlocks) {
      skippedFileCount++;
      return false;
    }
    fileCount++;
    totalBytes += entry.length();
    isFileHealthy = true;
    fileLostCount = 0;
    fileLostBytes = 0;
    if (hasHeading(entry)) {
      text.append(
          "%s %d bytes, %s, %d block(s)%s: "
              .formatted(
                  formatPath(entry),
                  entry.length(),
                  entry.describeRedundancy(),
                  entry.blocks().size(),
                  entry.isOpen() ? ", OPENFORWRITE" : ""));
    }
    return true;
  }

  private boolean hasHeading(FsckEntry file) {
    return listsFiles || (file.isOpen() && !listsLostBlocks);
  }

  void addBlock(FsckEntry file, int index, String poolId, BlockHealth health) {
    FsckEntry.Block block = file.blocks().get(index);
    int liveCount = countUsefulReplicas(health, AdminState.NORMAL);
    boolean isLost = isLost(file, index, health);
    blockCount++;
    if (isLost) {
      addLostBlock(file, block, poolId, health);
    } else if (health.isComplete() && !listsLostBlocks) {
      checkReplication(file, block, poolId, health);
    }
    if (listsHealthyBlocks()) {
      blockLines
          .append(index + ". " + formatBlock(poolId, file, block) + " len=" + block.length() + " ")
          .append(isLost ? "MISSING!" : "Live_repl=" + liveCount);
      if (!isLost
          && (options.contains(FsckOption.LOCATIONS) || options.contains(FsckOption.RACKS))) {
        blockLines.append("  ").append(formatHolders(file, block, health));
      }
      blockLines.append('\n');
    }
  }

  private void addLostBlock(
      FsckEntry file, FsckEntry.Block block, String poolId, BlockHealth health) {
    fileLostCount++;
    fileLostBytes += block.length();
    if (listsLostBlocks) {
      text.append("blk_")
          .append(file.getWireId(block, 0))
          .append('\t')
          .append(END_MARKER.matcher(formatPath(file)).replaceFirst("$1 "))
          .append('\n');
    } else if (health.invalidCount() > 0) {
      corruptCount++;
      addProblem(
          file, "CORRUPT blockpool %s block blk_%d".formatted(poolId, file.getWireId(block, 0)));
    } else {
      missingCount++;
    }
  }

  private void checkReplication(
      FsckEntry file, FsckEntry.Block block, String poolId, BlockHealth health) {
    int liveCount = countUsefulReplicas(health, AdminState.NORMAL);
    int expectedCount = file.getExpectedCount(block);
    overReplicatedCount += health.countHolders(AdminState.NORMAL) > expectedCount ? 1 : 0;
    if (countUsefulReplicas(
            health, AdminState.NORMAL, AdminState.ENTERING_MAINTENANCE, AdminState.IN_MAINTENANCE)
        < expectedCount) {
      underReplicatedCount++;
      addProblem(
          file,
          "Under replicated %s. Target Replicas is %d but found %d live replica(s)."
              .formatted(formatBlock(poolId, file, block), expectedCount, liveCount));
    } else if (health.needsSecondRack()) {
      misreplicatedCount++;
      addProblem(
          file,
          "Replica placement policy is violated for %s. %s"
              .formatted(
                  formatBlock(poolId, file, block),
                  health.indices().isEmpty()
                      ? "Its replicas share one rack."
                      : "One rack or zone has too many of its internal blocks."));
    }
  }

  private void addProblem(FsckEntry file, String problem) {
    if (isFileHealthy) {
      text.append('\n');
    }
    isFileHealthy = false;
    text.append(formatPath(file)).append(": ").append(problem).append('\n');
  }

  void finishFile(FsckEntry file) {
    corruptFileCount += fileLostCount > 0 ? 1 : 0;
    if (fileLostCount > 0 && !listsLostBlocks) {
      addProblem(
          file, "MISSING %d blocks of total size %d B.".formatted(fileLostCount, fileLostBytes));
    }
    if (isFileHealthy && hasHeading(file)) {
      text.append(" OK\n");
    }
    if (!blockLines.isEmpty()) {
      text.append(blockLines).append('\n');
      blockLines.setLength(0);
    }
  }

  /** Hadoop's client derives its exit code from the last line. */
  void addSummary(String path, int liveNodeCount) {
    String status = corruptFileCount == 0 ? "HEALTHY" : "CORRUPT";
    if (!listsLostBlocks) {
      text.append("\nStatus: ").append(status).append('\n');
      addTotal("Number of data-nodes", liveNodeCount);
      addTotal("Total dirs", directoryCount);
      addTotal("Total size", totalBytes + " B");
      addTotal("Total files", fileCount);
      addTotal("Open files (not validated)", skippedFileCount);
      addTotal("Total blocks (validated)", blockCount);
      addTotal("Over-replicated blocks", overReplicatedCount);
      addTotal("Under-replicated blocks", underReplicatedCount);
      addTotal("Mis-replicated blocks", misreplicatedCount);
      addTotal("Missing blocks", missingCount);
      addTotal("Corrupt blocks", corruptCount);
      addTotal("Corrupt files", corruptFileCount);
    }
    text.append("\nThe filesystem under path '")
        .append(escapeText(path))
        .append(listsLostBlocks ? "' has no more CORRUPT files" : "' is " + status)
        .append('\n');
  }

  private void addTotal(String label, Object value) {
    text.append(' ').append(label).append(":\t").append(value).append('\n');
  }

  private static String formatPath(FsckEntry entry) {
    return escapeText(entry.path().get());
  }

  private static String formatBlock(String poolId, FsckEntry file, FsckEntry.Block block) {
    return poolId + ":blk_" + file.getWireId(block, 0) + "_" + block.generationStamp();
  }

  private List<String> formatHolders(FsckEntry file, FsckEntry.Block block, BlockHealth health) {
    return IntStream.range(0, health.holders().size())
        .mapToObj(
            position ->
                (health.indices().isEmpty()
                        ? ""
                        : "blk_" + file.getWireId(block, health.indices().get(position)) + ":")
                    + formatNode(health.holders().get(position)))
        .toList();
  }

  /** The storage ID is empty, because the index does not record a replica's disk. */
  private String formatNode(DatanodeInfoProto node) {
    String address = node.getId().getIpAddr() + ":" + node.getId().getXferPort();
    return escapeText(
            options.contains(FsckOption.RACKS)
                ? node.getLocation() + "/" + address
                : "DatanodeInfoWithStorage[" + address + ",,DISK]")
        + (node.getAdminState() == AdminState.NORMAL ? "" : " (" + node.getAdminState() + ")");
  }
}
