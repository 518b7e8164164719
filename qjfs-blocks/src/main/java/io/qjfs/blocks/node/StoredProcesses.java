package io.qjfs.blocks.node;

import java.util.UUID;

/** What the replicated state records about the start of storage node processes. */
@FunctionalInterface
public interface StoredProcesses {
  StoredProcesses NONE = (_, _, _, _) -> false;

  /**
   * Returns whether a process was running when the pipeline of an incomplete block was opened.
   *
   * @param processId a result of {@link NodeReportState#findProcessId}
   */
  boolean predatesOpening(long nodeKey, UUID processId, long blockId, long generationStamp);
}
