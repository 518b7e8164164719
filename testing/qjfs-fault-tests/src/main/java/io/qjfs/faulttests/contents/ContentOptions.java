package io.qjfs.faulttests.contents;

import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The command-line options of a {@link ContentWorkload}. */
public final class ContentOptions {
  @Option(
      names = "--writers",
      paramLabel = "N",
      description =
          "With --client-config: stock clients that write file data to DataNodes, each with two"
              + " readers (default: 0).")
  public int writerCount;

  @Option(
      names = "--sync-all-writes",
      description =
          "Writers use hsync and SYNC_BLOCK, never hflush. Needed if all holders of a block lose"
              + " power.")
  boolean syncAllWrites;

  @Option(names = "--no-truncation", description = "Writers truncate no file.")
  boolean noTruncation;

  @Option(
      names = "--snapshots",
      description = "Clients also take snapshots, and check that they never change.")
  public boolean usesSnapshots;

  @Option(
      names = "--ec-policy",
      paramLabel = "NAME",
      description =
          "Writers give half of their new files this erasure coding policy, which must be enabled.")
  @Nullable String erasureCodingPolicy;

  @Option(
      names = "--manifest",
      paramLabel = "FILE",
      description =
          "Writers verify and continue the files that FILE lists, if it exists. At the end it"
              + " lists their files and contents.")
  @Nullable Path manifestFile;
}
