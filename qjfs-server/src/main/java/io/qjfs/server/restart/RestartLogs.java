package io.qjfs.server.restart;

import io.qjfs.common.memory.RecordLog;
import io.qjfs.common.memory.RegionSource;
import java.util.List;

/**
 * The regions of one restart point.
 *
 * @param state the headers, and the chunks of everything that is on the heap
 * @param rows directory rows, before their first change
 * @param blocks blocks, before each change by an edit
 * @param nodeEvents what storage nodes have reported since
 */
record RestartLogs(
    long groupId, RecordLog state, RecordLog rows, RecordLog blocks, RecordLog nodeEvents)
    implements AutoCloseable {
  private static final long MAX_STATE_BYTES = 1L << 36;

  /** Far above the size at which a point is renewed. */
  private static final long MAX_LOG_BYTES = 1L << 30;

  static RestartLogs open(RegionSource regions) {
    return new RestartLogs(
        regions.getGroupId(),
        new RecordLog(regions, "state", MAX_STATE_BYTES),
        new RecordLog(regions, "rows", MAX_LOG_BYTES),
        new RecordLog(regions, "blocks", MAX_LOG_BYTES),
        new RecordLog(regions, "node-events", MAX_LOG_BYTES));
  }

  /** Returns the size of the logs that grow. */
  long getChangeBytes() {
    return rows.getSizeBytes() + blocks.getSizeBytes() + nodeEvents.getSizeBytes();
  }

  @Override
  public void close() {
    List.of(state, rows, blocks, nodeEvents).forEach(RecordLog::close);
  }
}
