package io.qjfs.hdfsimport;

import java.nio.file.Path;
import java.util.List;

/**
 * What an image holds. The chunks are a valid checkpoint only if there are no refusals.
 *
 * @param tableBytes the estimated memory of a namespace server's inode tables and block index
 */
public record ImportReport(
    Path image,
    long fileCount,
    long directoryCount,
    long blockCount,
    long openFileCount,
    long tokenCount,
    long checkpointBytes,
    long tableBytes,
    long digest,
    List<Refusal> refusals) {
  /** One kind of content that qjfs cannot hold, with the first few of its occurrences. */
  public record Refusal(String reason, long count, List<String> examples) {}
}
