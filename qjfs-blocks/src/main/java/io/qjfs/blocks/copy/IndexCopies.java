package io.qjfs.blocks.copy;

import io.qjfs.blocks.event.BlockEventApplier;
import io.qjfs.blocks.health.FailedAppends;
import io.qjfs.blocks.report.ReplicaUpdater;
import io.qjfs.blocks.report.ReportScheduler;
import io.qjfs.common.memory.RecordLog;
import io.qjfs.common.memory.RegionSource;
import java.io.IOException;
import java.net.InetAddress;
import java.nio.ByteBuffer;
import java.util.function.Predicate;

/**
 * Passes a block index to another server or to the next process, or fills it from one.
 *
 * @param regions where the index is
 */
public record IndexCopies(
    IndexPin.Source source,
    Predicate<InetAddress> allowedHosts,
    BlockEventApplier eventApplier,
    ReportScheduler reports,
    ReplicaUpdater updater,
    RegionSource regions) {
  public IndexExport newExport() {
    return newExport(BlockUndoLog.MAX_SIZE_BYTES);
  }

  public IndexExport newExport(long maxUndoBytes) {
    return new IndexExport(source, maxUndoBytes);
  }

  /** Starts to fill the index from another server, instead of through the listener. */
  public IndexImport beginImport(ByteBuffer header) throws IOException {
    return createImport(header, source.failedAppends());
  }

  /** The same for an export that was stored. Every node then registers and reports again. */
  public IndexImport beginStoredImport(ByteBuffer header) throws IOException {
    IndexImport indexImport = createImport(header, new FailedAppends());
    source.coverage().assumeStoredLocations();
    return indexImport;
  }

  /** Returns how many nodes have yet to report locations that a copy or a restart has dropped. */
  public int getOmittedNodeCount() {
    return source.coverage().getOmittedNodes().getNodeCount();
  }

  public ReplicaMoves newReplicaMoves() {
    return new ReplicaMoves(source);
  }

  private IndexImport createImport(ByteBuffer header, FailedAppends failedAppends)
      throws IOException {
    return new IndexImport(
        allowedHosts,
        source.registry(),
        source.index(),
        eventApplier,
        source.updates(),
        source.coverage(),
        failedAppends,
        header);
  }

  public IndexRestartPoint newRestartPoint(RecordLog undoLog, RecordLog eventLog) {
    return new IndexRestartPoint(this, undoLog, eventLog);
  }

  /** Starts to take over the index of the previous process, instead of filling it. */
  public IndexAdoption beginAdoption(ByteBuffer header, RecordLog undoLog, RecordLog eventLog)
      throws IOException {
    return new IndexAdoption(this, header, undoLog, eventLog);
  }
}
