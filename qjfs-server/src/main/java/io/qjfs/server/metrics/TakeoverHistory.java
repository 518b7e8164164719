package io.qjfs.server.metrics;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.qjfs.journal.JournalEvent;
import io.qjfs.journal.JournalStatus;
import io.qjfs.server.dispatch.ServerRole;
import io.qjfs.server.dispatch.TaskScheduler;
import io.qjfs.server.failover.HandoverPolicy;
import io.qjfs.server.state.StateVersion;
import io.qjfs.server.status.Failover;
import io.qjfs.server.status.NamespaceServerStatus.ClientPhases;
import io.qjfs.server.status.NamespaceServerStatus.Takeover;
import java.lang.management.CompilationMXBean;
import java.lang.management.ManagementFactory;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.IntSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Logs the phases of every takeover and retains the recent ones. Thread-safe. */
public final class TakeoverHistory {
  private static final Logger LOG = LoggerFactory.getLogger(TakeoverHistory.class);
  private static final int RETAINED_COUNT = 16;

  /** Long enough for clients to leave a frozen server after their timeout of 1 s. */
  private static final long OBSERVATION_NANOS = SECONDS.toNanos(2);

  private static final long SAMPLE_INTERVAL_NANOS = MILLISECONDS.toNanos(5);
  private static final @Nullable CompilationMXBean COMPILER =
      ManagementFactory.getCompilationMXBean();

  private static final Map<JournalEvent, String> STEP_DOWN_REASONS =
      new EnumMap<>(
          Map.of(
              JournalEvent.STEP_DOWN_CONFIRM_TIMEOUT,
                  "got no answer from a majority of the journal servers",
              JournalEvent.STEP_DOWN_COMMIT_TIMEOUT,
                  "could not commit on a majority of the journal servers",
              JournalEvent.STEP_DOWN_REQUEST_PATH_STUCK,
                  "stepped down, because its request path was stuck",
              JournalEvent.HOLDER_RECLAIMED, "claimed a new epoch",
              JournalEvent.HANDOVER_FOR_CLIENT_CONTACT,
                  "handed over, because no client reached it"));

  private final TreeMap<Long, Takeover> takeoversByEpoch = new TreeMap<>();
  private volatile ClientPhaseMeter meter = new ClientPhaseMeter(System.nanoTime());

  private volatile Failover.@Nullable StepDown lastStepDown;
  private volatile long activeEpoch;
  private Map<JournalEvent, Long> eventCountsAtPromotion = Map.of();

  /** Call it at the promotion, before any call is served. */
  public void startClientPhases() {
    meter = new ClientPhaseMeter(System.nanoTime());
  }

  void recordRetriedCall(long latencyNanos) {
    long nowNanos = System.nanoTime();
    meter.recordRetriedCall(nowNanos - latencyNanos, nowNanos);
  }

  public void logHandover(HandoverPolicy.Handover handover) {
    LOG.warn(
        "Handing over: successorId={}, cause={}, {}",
        handover.successorId(),
        handover.cause(),
        handover.details());
    lastStepDown =
        new Failover.StepDown(
            activeEpoch,
            switch (handover.cause()) {
              case STORAGE_NODES -> "handed over, because it reached too few storage nodes";
              case JOURNAL_ROUND_TRIP -> "handed over, because its network was slow";
              case CLIENTS -> "handed over, because many clients reached only the standby";
            });
  }

  public synchronized void recordRoleChange(
      ServerRole newRole, StateVersion version, Map<JournalEvent, Long> eventCounts) {
    LOG.info("Changed the role to {} at {}", newRole, version);
    STEP_DOWN_REASONS.forEach(
        (event, reason) -> {
          if (eventCounts.getOrDefault(event, 0L)
              > eventCountsAtPromotion.getOrDefault(event, Long.MAX_VALUE)) {
            lastStepDown = new Failover.StepDown(activeEpoch, reason);
          }
        });
    eventCountsAtPromotion = Map.of();
    if (newRole instanceof ServerRole.Active(long epoch)) {
      activeEpoch = epoch;
      eventCountsAtPromotion = eventCounts;
    }
  }

  public Failover.@Nullable StepDown getLastStepDown() {
    return lastStepDown;
  }

  /** Records the journal's phases now, and the clients' after observing them on scheduler. */
  public void addTakeover(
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
          LOG.info(
              "Observed the clients after the takeover: epoch={}, {}",
              phases.epoch(),
              clientPhases);
          putTakeover(new Takeover(timeMillis, phases, clientPhases));
        });
    LOG.info("Completed {}", phases);
    putTakeover(new Takeover(timeMillis, phases, null));
  }

  public synchronized List<Takeover> getTakeovers() {
    return List.copyOf(takeoversByEpoch.values());
  }

  private synchronized void putTakeover(Takeover takeover) {
    takeoversByEpoch.put(takeover.phases().epoch(), takeover);
    if (takeoversByEpoch.size() > RETAINED_COUNT) {
      takeoversByEpoch.pollFirstEntry();
    }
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
