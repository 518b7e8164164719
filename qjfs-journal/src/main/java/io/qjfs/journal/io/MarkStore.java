package io.qjfs.journal.io;

import io.qjfs.journal.protocol.LogPosition;
import org.jspecify.annotations.Nullable;

/** Storage that survives a process restart but not a reboot, and is independent of the disk. */
public interface MarkStore {
  /** The durable state that a voter had when it last replied. */
  record Mark(long journalNonce, long promisedEpoch, LogPosition position) {}

  /** Returns the mark, or null if there is none. */
  @Nullable Mark readMark();

  /** Replaces the mark atomically, without blocking. */
  void writeMark(Mark mark);

  /** Removes the mark. */
  void deleteMark();
}
