package io.qjfs.server.pipeline;

import io.qjfs.namespace.ClientMethods;
import io.qjfs.namespace.call.CallContext;
import io.qjfs.namespace.call.Change;
import io.qjfs.server.dispatch.TaskScheduler;
import io.qjfs.store.version.NamespaceReader;
import java.util.List;
import java.util.concurrent.TimeUnit;

/** Periodically submits the active's own changes: lease expiry and freeing of deleted subtrees. */
public final class BackgroundChanges {
  private static final long IDLE_PERIOD_MILLIS = 100;
  private static final long BUSY_PERIOD_MILLIS = 5;

  private final TaskScheduler thread;
  private final RequestPipeline pipeline;
  private final ClientMethods methods;
  private final NamespaceReader reader;

  private final CallContext context;
  private long submissionTxid = -1;
  private long collectionTxid;

  /** Time as the active since the last collection. */
  private long elapsedMillis;

  /** The thread must be neither the sequencer nor an event loop: it scans the open files. */
  public BackgroundChanges(
      TaskScheduler thread,
      RequestPipeline pipeline,
      ClientMethods methods,
      NamespaceReader reader) {
    this.thread = thread;
    this.pipeline = pipeline;
    this.methods = methods;
    this.reader = reader;
    context = methods.newContext();
  }

  public void start() {
    scheduleRun(IDLE_PERIOD_MILLIS);
  }

  /** Leases age by the nominal period, so a pause of this server does not expire them. */
  private void scheduleRun(long periodMillis) {
    methods.announceElapsedTime(elapsedMillis + periodMillis);
    thread.scheduleTask(
        () -> {
          boolean wasActive = pipeline.isActive();
          elapsedMillis = wasActive ? elapsedMillis + periodMillis : 0;
          boolean isBusy = wasActive && submitChanges();
          scheduleRun(isBusy ? BUSY_PERIOD_MILLIS : IDLE_PERIOD_MILLIS);
        },
        TimeUnit.MILLISECONDS.toNanos(periodMillis));
  }

  /** Returns whether changes are outstanding. Submits none until the commit txid has advanced. */
  private boolean submitChanges() {
    context.reset(reader.beginRead(), false);
    try {
      if (reader.getTxid() != submissionTxid) {
        List<Change> changes =
            methods.collectBackgroundChanges(
                context, elapsedMillis, reader.getTxid() - collectionTxid);
        collectionTxid = reader.getTxid();
        elapsedMillis = 0;
        if (changes.isEmpty()) {
          return false;
        }
        submissionTxid = reader.getTxid();
        pipeline.submitBackgroundChanges(changes);
      }
      return true;
    } finally {
      reader.end();
    }
  }
}
