package io.qjfs.journal.log;

import io.qjfs.journal.JournalCounters;
import io.qjfs.journal.JournalOptions;
import io.qjfs.journal.io.Disk;
import io.qjfs.journal.io.DiskExecutors;
import io.qjfs.journal.io.Scheduler;
import java.io.IOException;

/**
 * Everything that a journal server's log receives from a runtime or a simulation.
 *
 * @param checkpointArchiver runs on the writer executor, before a log that may be from another
 *     format is set aside
 */
public record LogEnvironment(
    Scheduler scheduler,
    Disk disk,
    DiskExecutors executors,
    JournalOptions options,
    JournalCounters counters,
    CheckpointArchiver checkpointArchiver) {
  /** Sets aside the checkpoints that are stored with the log. */
  public interface CheckpointArchiver {
    void archiveCheckpoints(long epoch) throws IOException;
  }
}
