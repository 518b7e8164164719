package io.qjfs.bench.scenario;

import io.qjfs.bench.driver.LatencyTimeline;
import io.qjfs.bench.driver.Measurement;
import io.qjfs.bench.report.ScenarioResult;
import io.qjfs.bench.workload.LoadSample;

/** Measures one failover, from the healthy period before it until a standby is warm again. */
final class FailoverMeter {
  /** The healthy period at the start of a latency timeline. */
  private static final double SECONDS_BEFORE_FAULT = 1;

  /** Fixed, because the end of the stall is known only afterwards. */
  private static final double TAKEOVER_PHASE_SECONDS = 0.5;

  private final ScenarioRun run;
  private final String formerActiveId;
  private final PhaseMeter phases;
  private volatile long rejoinNanos;
  private volatile boolean hasFaultEnded;

  FailoverMeter(ScenarioRun run, String formerActiveId) {
    this.run = run;
    this.formerActiveId = formerActiveId;
    run.getResult().putValue("formerActive", formerActiveId);
    run.getLoad().trackSlowestCalls(due -> !hasFaultEnded || due - rejoinNanos < 0);
    phases = new PhaseMeter(run, "before");
  }

  static FailoverMeter measureHealthyPeriod(ScenarioRun run, String activeId) {
    var meter = new FailoverMeter(run, activeId);
    ScenarioRun.sleepSeconds(SECONDS_BEFORE_FAULT);
    return meter;
  }

  /** Runs {@code injection}, and returns after the scenario's main phase. */
  void injectFault(Runnable injection) {
    startTakeover();
    injection.run();
    measureFault(run.getSeconds());
  }

  /** Call it directly before the fault. */
  void startTakeover() {
    phases.startPhase("takeover");
  }

  /** Ends the takeover phase, and returns after {@code seconds}. */
  void measureFault(double seconds) {
    double takeoverSeconds = Math.min(seconds, TAKEOVER_PHASE_SECONDS);
    ScenarioRun.sleepSeconds(takeoverSeconds);
    phases.startPhase("fault");
    ScenarioRun.sleepSeconds(seconds - takeoverSeconds);
  }

  /** Ends the fault phase once another server is seen as the active. */
  void waitForSuccessor() {
    String activeId = run.findSuccessor(formerActiveId);
    endFaultPhase();
    Measurement calls = phases.getTotal().site();
    run.printEvent(
        "%s is the active. The slowest of %,d calls took %.0f ms"
            .formatted(activeId, calls.getCallCount(), calls.getMaximumMillis()));
  }

  /** Call it directly before the former active returns. */
  void endFaultPhase() {
    phases.startPhase("return");
    rejoinNanos = System.nanoTime();
    hasFaultEnded = true;
  }

  /** Waits for a warm standby, stops the load, and returns all calls. */
  LoadSample finishFailover() {
    run.printEvent("Waiting for a standby to catch up and warm up");
    phases.waitUntilHealthy();
    run.printEvent(run.findStandby() + " is a warm standby");
    ScenarioResult result = run.getResult();
    result.putFigure("rejoinSeconds", ScenarioRun.getSecondsSince(rejoinNanos));
    LoadSample total = phases.getTotal().appendSample(run.finishLoad());
    ClientRecovery.putFigures(run.getLoad().takeSlowestCalls(), run.getFaultNanos(), result);
    result.putFigure("stallMs", total.site().getMaximumMillis());
    LatencyTimeline timeline = total.site().getTimeline();
    result.putFigure("takeoverStallMs", timeline.getMaximumMillis(due -> due - rejoinNanos < 0));
    result.putFigure("rejoinStallMs", timeline.getMaximumMillis(due -> due - rejoinNanos >= 0));
    return total;
  }
}
