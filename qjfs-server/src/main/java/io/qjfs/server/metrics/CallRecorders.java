package io.qjfs.server.metrics;

import io.qjfs.common.config.ClusterConfig;
import io.qjfs.server.audit.AuditLog;
import io.qjfs.server.dispatch.CallObserver;
import io.qjfs.server.status.NamespaceServerStatus.Calls;
import java.io.IOException;

/** The metrics and the audit log, which receive every executed call. */
public record CallRecorders(
    CallMetrics reads,
    CallMetrics changes,
    CallSampler sampler,
    LoadMeter loadMeter,
    AuditLog auditLog)
    implements AutoCloseable {
  public CallRecorders(CallMetrics reads, CallMetrics changes, AuditLog auditLog) {
    this(reads, changes, new CallSampler(), new LoadMeter(), auditLog);
  }

  public static CallRecorders open(ClusterConfig config, String serverId) throws IOException {
    return new CallRecorders(new CallMetrics(), new CallMetrics(), AuditLog.open(config, serverId));
  }

  /** Returns the observer for one event loop. */
  public CallObserver createObserver(TakeoverHistory takeovers) {
    CallMetrics.Recorder readRecorder = reads.createRecorder();
    CallMetrics.Recorder changeRecorder = changes.createRecorder();
    LoadMeter.Recorder loadRecorder = loadMeter.createRecorder();
    return auditLog.extendObserver(
        (call, change, error, latencyNanos) -> {
          (change == null ? readRecorder : changeRecorder).recordCall(latencyNanos, error != null);
          if (call.getRetryCount() > 0) {
            takeovers.recordRetriedCall(latencyNanos);
          }
          loadRecorder.recordCall(call, error != null, latencyNanos);
          sampler.recordCall(call, error != null, latencyNanos);
        });
  }

  public long getCallsPerSecond() {
    return reads.getCalls().perSecond() + changes.getCalls().perSecond();
  }

  /** Returns the last second's latency of the more frequent kind of call. */
  public long getP99Micros() {
    Calls readCalls = reads.getCalls();
    Calls changeCalls = changes.getCalls();
    return (readCalls.perSecond() >= changeCalls.perSecond() ? readCalls : changeCalls).p99Micros();
  }

  /** Ends the latency interval. One thread calls it every second. */
  public void closeInterval() {
    reads.closeInterval();
    changes.closeInterval();
    loadMeter.closeInterval();
  }

  @Override
  public void close() {
    auditLog.close();
  }
}
