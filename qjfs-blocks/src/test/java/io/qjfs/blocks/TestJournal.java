package io.qjfs.blocks;

import java.util.LinkedHashSet;
import java.util.Set;

/** The committed exclusions that the servers of one test share. */
final class TestJournal {
  final Set<ReplicaExclusion> records = new LinkedHashSet<>();
  boolean isStalled;
  private BlockManager writer;

  void changeWriter(BlockManager newWriter) {
    writer = newWriter;
    writer.loadExclusions(records);
  }

  /** Like the background task: one call commits the changes, and the next finds them committed. */
  void commitChanges(BlockManager manager) {
    if (manager != writer) {
      return;
    }
    ExclusionTable table = manager.getExclusions();
    for (ReplicaExclusion exclusion :
        table.collectUncommitted(records::contains, Integer.MAX_VALUE)) {
      if (isStalled) {
        return;
      }
      if (table.isRecordRequired(exclusion)) {
        records.add(exclusion);
      } else {
        records.remove(exclusion);
      }
    }
  }
}
