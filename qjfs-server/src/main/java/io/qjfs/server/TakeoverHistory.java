package io.qjfs.server;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.qjfs.journal.JournalStatus;
import io.qjfs.server.failover.HandoverPolicy;
import io.qjfs.server.pipeline.ServerRole;
import io.qjfs.server.pipeline.TaskScheduler;
import io.qjfs.server.status.NamespaceServerStatus.ClientPhases;
import io.qjfs.server.status.NamespaceServerStatus.Takeover;
import java.lang.management.CompilationMXBean;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.util.List;
import java.util.TreeMap;
import java.util.function.IntSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;

/** Logs the phases of every takeover and retains the recent ones. Thread-safe. */
final class TakeoverHistory implements AutoCloseable {
  private static final int RETAINED_COUNT = 16;

  /** Long enough for clients to leave a frozen server after their timeout of 1 s. */
  private static final long OBSERVATION_NANOS = SECONDS.toNanos(2);

  private static final long SAMPLE_INTERVAL_NANOS = MILLISECONDS.toNanos(5);
  private static final @Nullable CompilationMXBean COMPILER =
      ManagementFactory.getCompilationMXBean();

  private final Logger log;
  private final TakeoverFile file;
  private final TreeMap<Long, Takeover> takeoversByEpoch = new TreeMap<>();
  private volatile ClientPhaseMeter meter = new ClientPhaseMeter(System.nanoTime());

  TakeoverHistory(Path dataDirectory, Logger log) {
    this.log = log;
    file = new TakeoverFile(dataDirectory, log);
    file.readTakeovers()
        .forEach(takeover -> takeoversByEpoch.put(takeover.phases().epoch(), takeover));
  }

  /** Call it at the promotion, before any call is served. */
  void startClientPhases() {
    meter = new ClientPhaseMeter(System.nanoTime());
  }

  void recordRetriedCall(long latencyNanos) {
    long nowNanos = System.nanoTime();
    meter.recordRetriedCall(nowNanos - latencyNanos, nowNanos);
  }

  void logHandover(HandoverPolicy.Handover handover) {
    log.warn(
        "Handing over: successorId={}, cause={}, {}",
        handover.successorId(),
        handover.cause(),
        handover.details());
  }

  void logRoleChange(ServerRole newRole) {
    log.info("Changed the role to {}", newRole);
  }

  /** Records the journal's phases now, and the clients' after observing them on scheduler. */
  void addTakeover(
      long timeMillis,
      JournalStatus.Takeover phases,
      TaskScheduler scheduler,
      IntSupplier connectionCount) {
    ClientPhaseMeter current = meter;
    long startCompilationMicros = getCompilationMicros();
    sampleConnections(
        current,
        scheduler,
        connectionCount,
        scheduler.getTimeNanos() + OBSERVATION_NANOS,
        () -> {
          ClientPhases clientPhases =
              current.getPhases(getCompilationMicros() - startCompilationMicros);
          log.info(
              "Observed the clients after the takeover: epoch={}, {}",
              phases.epoch(),
              clientPhases);
          putTakeover(new Takeover(timeMillis, phases, clientPhases));
        });
    log.info("Completed {}", phases);
    putTakeover(new Takeover(timeMillis, phases, null));
  }

  synchronized List<Takeover> getTakeovers() {
    return List.copyOf(takeoversByEpoch.values());
  }

  synchronized void putTakeover(Takeover takeover) {
    takeoversByEpoch.put(takeover.phases().epoch(), takeover);
    if (takeoversByEpoch.size() > RETAINED_COUNT) {
      takeoversByEpoch.pollFirstEntry();
    }
    file.submitTakeovers(getTakeovers());
  }

  @Override
  public void close() {
    file.close();
  }

  private static void sampleConnections(
      ClientPhaseMeter meter,
      TaskScheduler scheduler,
      IntSupplier connectionCount,
      long endNanos,
      Runnable endAction) {
    long nowNanos = scheduler.getTimeNanos();
    meter.recordConnectionCount(connectionCount.getAsInt(), nowNanos);
    scheduler.scheduleTask(
        nowNanos - endNanos >= 0
            ? endAction
            : () -> sampleConnections(meter, scheduler, connectionCount, endNanos, endAction),
        SAMPLE_INTERVAL_NANOS);
  }

  private static long getCompilationMicros() {
    return COMPILER != null && COMPILER.isCompilationTimeMonitoringSupported()
        ? MILLISECONDS.toMicros(COMPILER.getTotalCompilationTime())
        : 0;
  }
}
