package io.qjfs.blocks;

import io.qjfs.blocks.policy.ExclusionTable;
import io.qjfs.blocks.policy.ReplicaExclusion;
import java.util.LinkedHashSet;
import java.util.Set;

/** The committed exclusions that the servers of one test share. */
public final class TestJournal {
  public final Set<ReplicaExclusion> records = new LinkedHashSet<>();
  public boolean isStalled;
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
