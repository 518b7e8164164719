package io.qjfs.server.state;

/** Selects the {@link ReplayGroup}s to compact. The others are applied with the active's code. */
@FunctionalInterface
public interface CompactionPolicy {
  /** A group grows to this size only while the sequencer is behind the journal. */
  int MIN_LAGGING_EDITS = 1024;

  CompactionPolicy WHEN_LAGGING = editCount -> editCount >= MIN_LAGGING_EDITS;

  /** Called once per group, on any thread. */
  boolean shouldCompact(long editCount);

  /** Called before an exception from the replay terminates the process. */
  default void reportReplayFailure() {}
}
