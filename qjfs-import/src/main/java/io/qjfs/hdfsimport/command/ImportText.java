package io.qjfs.hdfsimport.command;

import io.qjfs.cli.support.Units;
import io.qjfs.common.StorageIdentity;
import io.qjfs.hdfsimport.ImportReport;

/** Formats an {@link ImportReport} for the terminal. */
final class ImportText {
  /** The heap, the retry table and the JVM: see docs/manual/sizing.md. */
  private static final long OTHER_MEMORY_BYTES = 8L << 30;

  private ImportText() {}

  static String formatContent(ImportReport report, StorageIdentity identity) {
    return """
    Image:         %s
    Block pool:    %s of cluster %s
    Content:       %,d files (%,d open), %,d directories, %,d blocks, %,d delegation tokens
    Checkpoint:    %s
    Memory needed: about %s for the tables, and up to %s more, on each namespace server
    """
        .formatted(
            report.image(),
            identity.blockPoolId(),
            identity.clusterId(),
            report.fileCount(),
            report.openFileCount(),
            report.directoryCount(),
            report.blockCount(),
            report.tokenCount(),
            Units.formatBytes(report.checkpointBytes()),
            Units.formatBytes(report.tableBytes()),
            Units.formatBytes(OTHER_MEMORY_BYTES));
  }

  static String formatRefusals(ImportReport report) {
    if (report.refusals().isEmpty()) {
      return "qjfs can hold everything in this image.\n";
    }
    StringBuilder text = new StringBuilder("These prevent the import:\n");
    for (ImportReport.Refusal refusal : report.refusals()) {
      text.append("- %s: %,d%n".formatted(refusal.reason(), refusal.count()));
      for (String example : refusal.examples()) {
        text.append("    ").append(example.replaceAll("\\p{Cc}", "?")).append('\n');
      }
      if (refusal.count() > refusal.examples().size()) {
        text.append("    and %,d more%n".formatted(refusal.count() - refusal.examples().size()));
      }
    }
    return text.toString();
  }
}
