package io.qjfs.server;

import io.qjfs.common.config.ClusterConfig;
import io.qjfs.server.monitor.AuditLog;
import io.qjfs.server.pipeline.CallObserver;
import java.io.IOException;

/** The metrics and the audit log, which receive every executed call. */
record CallRecorders(CallMetrics reads, CallMetrics changes, AuditLog auditLog)
    implements AutoCloseable {
  static CallRecorders open(ClusterConfig config, String serverId) throws IOException {
    return new CallRecorders(new CallMetrics(), new CallMetrics(), AuditLog.open(config, serverId));
  }

  /** Returns the observer for one event loop. */
  CallObserver createObserver(TakeoverHistory takeovers) {
    CallMetrics.Recorder readRecorder = reads.createRecorder();
    CallMetrics.Recorder changeRecorder = changes.createRecorder();
    return (call, change, error, latencyNanos) -> {
      (change == null ? readRecorder : changeRecorder).recordCall(latencyNanos, error != null);
      if (call.getRetryCount() > 0) {
        takeovers.recordRetriedCall(latencyNanos);
      }
      auditLog.observeCall(call, change, error);
    };
  }

  /** Ends the latency interval. One thread calls it every second. */
  void closeInterval() {
    reads.closeInterval();
    changes.closeInterval();
  }

  @Override
  public void close() {
    auditLog.close();
  }
}
