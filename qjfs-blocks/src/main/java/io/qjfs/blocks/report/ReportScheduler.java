package io.qjfs.blocks.report;

import io.qjfs.blocks.config.BlockPool;
import io.qjfs.blocks.config.ServiceClock;
import io.qjfs.blocks.event.CurrentIndex;
import io.qjfs.blocks.index.IndexLifecycle;
import io.qjfs.blocks.node.DeferredReplicas;
import io.qjfs.blocks.node.NodeEventLog;
import io.qjfs.blocks.node.NodeRegistry;
import io.qjfs.blocks.node.ReportQueue;
import io.qjfs.blocks.node.StorageNode;
import io.qjfs.blocks.wire.ReportHeader;
import io.qjfs.protocol.RpcCall;
import io.qjfs.protocol.wire.ErrorType;
import io.qjfs.protocol.wire.MalformedMessageException;
import io.qjfs.protocol.wire.RemoteError;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Schedules block reports. Those of one node run in arrival order, those of different nodes in
 * parallel. Small incremental reports run on the event loop, everything else on the workers.
 */
public final class ReportScheduler {
  private static final int MAX_INLINE_REQUEST_BYTES = 16 * 1024;

  /** Added to the size of a queued request, so that the byte limit also bounds their number. */
  private static final int CALL_OVERHEAD_BYTES = 512;

  private final long maxQueuedBytes;
  private final ServiceClock clock;
  private final BlockPool pool;
  private final NodeRegistry registry;
  private final CurrentIndex index;
  private final IndexLifecycle lifecycle;
  private final ReportApplier applier;
  private final ReportPacer pacer;
  private final Executor workers;
  private final AtomicLong queuedBytes = new AtomicLong();

  public ReportScheduler(
      long maxQueuedBytes,
      ServiceClock clock,
      BlockPool pool,
      NodeRegistry registry,
      CurrentIndex index,
      IndexLifecycle lifecycle,
      ReportApplier applier,
      ReportPacer pacer,
      Executor workers) {
    this.maxQueuedBytes = maxQueuedBytes;
    this.clock = clock;
    this.pool = pool;
    this.registry = registry;
    this.index = index;
    this.lifecycle = lifecycle;
    this.applier = applier;
    this.pacer = pacer;
    this.workers = workers;
  }

  public void submitReport(RpcCall call, Executor eventLoop, boolean isFullReport)
      throws RemoteError {
    ByteBuffer request = call.borrowRequest();
    ReportHeader header = ReportHeader.parseHeader(request);
    StorageNode node = findReportingNode(call, header);
    if (node == null) {
      if (isFullReport || !registry.expectFullReport(header.nodeUuid())) {
        // UnregisteredNodeException would make a DataNode abandon this server until it restarts.
        throw new RemoteError(ErrorType.IO, "The storage node must register before it reports");
      }
      // A DataNode that requeues refused entries races with its own register command.
      call.sendEmptyReply();
      return;
    }
    ReportQueue queue = node.getReportQueue();
    if (!isFullReport
        && request.remaining() <= MAX_INLINE_REQUEST_BYTES
        && !applier.hasCollectedEntries(node)
        && queue.tryLock()) {
      int requestBytes = request.remaining();
      try {
        applier.applyIncrementalReport(node, request, true);
      } finally {
        startNextTask(queue);
      }
      pacer.answerReport(call, node.getIndex(), requestBytes, eventLoop);
      return;
    }
    // Not on a worker, whose low priority would delay the other users of the queue.
    index.applyQueuedChanges();
    long sizeBytes = (long) request.remaining() + CALL_OVERHEAD_BYTES;
    if (queuedBytes.getAndAdd(sizeBytes) >= maxQueuedBytes) {
      throw new RemoteError(
          ErrorType.RETRIABLE,
          "Too many block reports are queued: queuedBytes=" + queuedBytes.addAndGet(-sizeBytes));
    }
    Runnable task =
        () -> {
          try {
            // After a disconnection the node sends a newer report, which this one must not follow.
            if (!call.isConnectionOpen()) {
              return;
            }
            if (isFullReport) {
              applier.applyFullReport(node, header, request);
            } else {
              applier.applyIncrementalReport(node, request, false);
            }
            eventLoop.execute(() -> call.sendEmptyReply());
          } catch (MalformedMessageException e) {
            eventLoop.execute(() -> call.sendError(e.toRemoteError()));
          } finally {
            queuedBytes.addAndGet(-sizeBytes);
            node.getHeartbeats().recordFinishedReport(clock.getTimeMillis());
          }
        };
    node.getHeartbeats().recordQueuedReport();
    if (queue.enqueueTask(task)) {
      startNextTask(queue);
    }
  }

  private @Nullable StorageNode findReportingNode(RpcCall call, ReportHeader header)
      throws RemoteError {
    if (!header.blockPoolId().equals(pool.getId())) {
      throw new RemoteError(ErrorType.IO, "The report is not for blockPoolId=" + pool.getId());
    }
    return registry.findLiveNode(header.nodeUuid(), call);
  }

  private void startNextTask(ReportQueue queue) {
    Runnable task = queue.pollTaskOrUnlock();
    if (task != null) {
      workers.execute(
          () ->
              lifecycle.runIfOpen(
                  () -> {
                    try {
                      task.run();
                    } finally {
                      startNextTask(queue);
                    }
                  }));
    }
  }

  /** Obtains the report of a block for which a client call has begun to wait. */
  public void requestReport(long blockId, Supplier<List<StorageNode>> holderFinder) {
    boolean hasDeferredReplicas = applier.hasDeferredReplicas();
    if (hasDeferredReplicas || pacer.isPacing()) {
      List<StorageNode> holders = holderFinder.get();
      if (hasDeferredReplicas) {
        // The report may have preceded its edit while this server was a standby.
        holders.forEach(this::processBacklog);
      }
      pacer.requestReport(blockId, holders);
    }
  }

  /** Applies the node's deferred replicas, and lets it send its next report. */
  public void prioritizeNode(StorageNode node) {
    pacer.releaseReply(node.getIndex());
    processBacklog(node);
  }

  /** Applies deferred replicas whose edits have arrived, sends due replies and frees memory. */
  public void processBacklog() {
    pacer.runStep();
    applier.releaseIdleMemory();
    if (!applier.hasDeferredReplicas()) {
      return;
    }
    for (StorageNode node : registry.getNodes()) {
      processBacklog(node);
    }
  }

  /** Applies one node's deferred replicas whose edits have arrived, unless the node is busy. */
  public void processBacklog(StorageNode node) {
    long lastBlockId = index.getPossiblyStaleIndex().getLastBlockId();
    if (node.getReports().deferredReplicas.getMinBlockId() <= lastBlockId) {
      runIfIdle(node, () -> applier.applyDeferredReplicas(node, lastBlockId));
    }
  }

  /** Frees the queues of a dead node. */
  public void discardQueuedState(StorageNode node) {
    runIfIdle(
        node,
        () -> {
          if (node.isDead()) {
            applier.discardQueuedState(node);
          }
        });
  }

  /**
   * Repeats the deferred replicas in the event log, for a restart point that has just joined it.
   */
  public void logDeferredReplicas() {
    NodeEventLog log = registry.getEventLog();
    for (StorageNode node : registry.getNodes()) {
      DeferredReplicas deferred = node.getReports().deferredReplicas;
      Runnable task = () -> deferred.forEachBatch(batch -> log.logReplicas(node.getIndex(), batch));
      if (deferred.getMinBlockId() != Long.MAX_VALUE && !runIfIdle(node, task)) {
        log.logInvalidation(node.getIndex());
      }
    }
  }

  private boolean runIfIdle(StorageNode node, Runnable task) {
    boolean isIdle = node.getReportQueue().tryLock();
    if (isIdle) {
      task.run();
      startNextTask(node.getReportQueue());
    }
    return isIdle;
  }
}
