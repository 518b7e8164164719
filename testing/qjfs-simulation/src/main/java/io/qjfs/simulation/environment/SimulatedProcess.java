package io.qjfs.simulation.environment;

import static io.qjfs.simulation.environment.SimulationEnvironment.MICROSECOND;
import static io.qjfs.simulation.environment.SimulationEnvironment.MILLISECOND;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.LongSupplier;

/** One run of a server, with a clock of its own. It can be paused and killed. */
public final class SimulatedProcess {
  private final SimulationEnvironment environment;
  private final List<Consumer<Boolean>> exitHandlers = new ArrayList<>();
  private final List<Runnable> resetHandlers = new ArrayList<>();
  private long refusingUntilNanos;
  private boolean alive = true;
  private long pausedUntilNanos;
  private double clockRate = 1;
  private long clockBaseNanos;
  private long simulationBaseNanos;

  public SimulatedProcess(SimulationEnvironment environment) {
    this.environment = environment;
    // Like System.nanoTime, the clock has an arbitrary origin, which may be negative.
    this.clockBaseNanos = environment.getRandom().nextLong(-(1L << 50), 1L << 50);
  }

  /** Creates a thread whose tasks start after a latency that {@code latencyNanos} draws. */
  public SimulatedThread createThread(LongSupplier latencyNanos) {
    return new SimulatedThread(environment, this, latencyNanos);
  }

  /** Creates a thread that takes up to 20 microseconds to start a task. */
  public SimulatedThread createThread() {
    return createThread(() -> environment.getRandom().nextLong(20 * MICROSECOND));
  }

  public boolean isAlive() {
    return alive;
  }

  /** Stops all threads. Peers notice only if {@code closeSockets}, which a power loss does not. */
  public void kill(boolean closeSockets) {
    alive = false;
    exitHandlers.forEach(handler -> handler.accept(closeSockets));
    exitHandlers.clear();
  }

  /** Registers a handler for {@link #kill}, which passes {@code closeSockets}. */
  public void addExitHandler(Consumer<Boolean> handler) {
    exitHandlers.add(handler);
  }

  /** Registers a connection's handler for {@link #resetConnections}. */
  public void addResetHandler(Runnable handler) {
    resetHandlers.add(handler);
  }

  /** Resets the connections in random order, and refuses new ones until the pause ends. */
  public void resetConnections() {
    refusingUntilNanos = pausedUntilNanos;
    long passNanos = environment.drawLogUniform(100 * MICROSECOND, 100 * MILLISECOND);
    resetHandlers.forEach(
        handler -> environment.schedule(environment.getRandom().nextLong(passNanos), handler));
    resetHandlers.clear();
  }

  public boolean isRefusingConnections() {
    return environment.getTimeNanos() < refusingUntilNanos;
  }

  /** Suspends all threads until {@code simulationNanos}. */
  public void pauseUntil(long simulationNanos) {
    pausedUntilNanos = Math.max(pausedUntilNanos, simulationNanos);
  }

  long getPausedUntilNanos() {
    return pausedUntilNanos;
  }

  /** Makes the clock run at {@code rate} times the true rate; 0 stops it. */
  public void setClockRate(double rate) {
    clockBaseNanos = getClockNanos();
    simulationBaseNanos = environment.getTimeNanos();
    clockRate = rate;
  }

  /** Returns this process's monotonic time. */
  public long getClockNanos() {
    return clockBaseNanos + (long) ((environment.getTimeNanos() - simulationBaseNanos) * clockRate);
  }

  /** Converts a timer's delay. Timers fire early on a fast clock, and on time on a stopped one. */
  long toSimulationNanos(long delayNanos) {
    // Code that waits for a deadline sets its timer again and again while the clock is stopped.
    return clockRate == 0
        ? Math.max(delayNanos, MILLISECOND)
        : (long) Math.ceil(delayNanos / clockRate);
  }
}
