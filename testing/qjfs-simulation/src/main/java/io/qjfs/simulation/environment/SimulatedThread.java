package io.qjfs.simulation.environment;

import io.qjfs.journal.io.Scheduler;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.function.LongSupplier;

/** Runs tasks in submission order, each atomically, unless its process is paused or dead. */
public final class SimulatedThread implements Scheduler {
  private final SimulationEnvironment environment;
  private final SimulatedProcess process;
  private final LongSupplier latencyNanos;
  private final Deque<Runnable> tasks = new ArrayDeque<>();
  private boolean scheduled;
  private long stalledUntilNanos;

  SimulatedThread(
      SimulationEnvironment environment, SimulatedProcess process, LongSupplier latencyNanos) {
    this.environment = environment;
    this.process = process;
    this.latencyNanos = latencyNanos;
    process.addExitHandler(_ -> tasks.clear());
  }

  public SimulatedProcess getProcess() {
    return process;
  }

  /** Suspends only this thread until {@code simulationNanos}. */
  public void stallUntil(long simulationNanos) {
    stalledUntilNanos = Math.max(stalledUntilNanos, simulationNanos);
  }

  @Override
  public long getTimeNanos() {
    return process.getClockNanos();
  }

  @Override
  public void execute(Runnable task) {
    if (process.isAlive()) {
      tasks.add(task);
      scheduleNextTask();
    }
  }

  @Override
  public void schedule(long delayNanos, Runnable task) {
    environment.schedule(process.toSimulationNanos(delayNanos), () -> dispatchEvent(task));
  }

  /** Like {@link #execute}, but runs the task at once if possible. Not callable from a task. */
  void dispatchEvent(Runnable task) {
    if (tasks.isEmpty() && process.isAlive() && getRemainingPauseNanos() <= 0) {
      runTask(task);
    } else {
      execute(task);
    }
  }

  private void scheduleNextTask() {
    if (!scheduled && !tasks.isEmpty()) {
      scheduled = true;
      environment.schedule(
          Math.max(0, getRemainingPauseNanos()) + latencyNanos.getAsLong(), this::runNextTask);
    }
  }

  private void runNextTask() {
    scheduled = false;
    if (process.isAlive()) {
      if (getRemainingPauseNanos() <= 0) {
        runTask(tasks.remove());
      }
      scheduleNextTask();
    }
  }

  private void runTask(Runnable task) {
    try {
      task.run();
    } catch (ProcessKilledError _) {
      tasks.clear();
    }
  }

  private long getRemainingPauseNanos() {
    return Math.max(stalledUntilNanos, process.getPausedUntilNanos()) - environment.getTimeNanos();
  }
}
