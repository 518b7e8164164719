package io.qjfs.server.checkpoint;

import io.qjfs.server.state.CompactionPolicy;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Disables edit compaction after a digest mismatch, and in the process that follows a failed
 * replay, so that a defect in the compactor does not recur in the rebuild or restart. Thread-safe.
 */
public final class CompactionFallback implements CompactionPolicy {
  private static final Logger LOG = LoggerFactory.getLogger(CompactionFallback.class);

  private final Path markerFile;
  private final RebuildRequests rebuildRequests;
  private final boolean isDisabledByMarker;

  public CompactionFallback(Path dataDirectory, RebuildRequests rebuildRequests)
      throws IOException {
    this.rebuildRequests = rebuildRequests;
    markerFile = dataDirectory.resolve("plain-replay");
    isDisabledByMarker = Files.deleteIfExists(markerFile);
    if (isDisabledByMarker) {
      LOG.warn("Edit compaction is disabled until the next start: markerFile={}", markerFile);
    }
  }

  @Override
  public boolean shouldCompact(long editCount) {
    return !isDisabledByMarker
        && rebuildRequests.getDigestMismatchCount() == 0
        && WHEN_LAGGING.shouldCompact(editCount);
  }

  @Override
  public void reportReplayFailure() {
    try {
      Files.write(markerFile, new byte[0]);
    } catch (IOException e) {
      LOG.error("Cannot disable edit compaction for the next start: markerFile={}", markerFile, e);
    }
  }
}
