package io.qjfs.storagesim;

import io.netty.channel.EventLoop;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** One node's deletions, copies and recoveries, in sequence. Confined to its event loop. */
final class CommandQueue {
  private record Command(Runnable action, long extraNanos) {}

  private final EventLoop eventLoop;
  private final Runnable batchListener;
  private final Queue<Command> commands = new ArrayDeque<>();
  private Duration commandTime = Duration.ZERO;
  private @Nullable Future<?> timer;

  /** {@code batchListener} runs after one or more commands have been executed. */
  CommandQueue(EventLoop eventLoop, Runnable batchListener) {
    this.eventLoop = eventLoop;
    this.batchListener = batchListener;
  }

  int getSize() {
    return commands.size();
  }

  void setCommandTime(Duration commandTime) {
    this.commandTime = commandTime;
    cancelTimer();
    startCommands();
  }

  /** The caller then calls {@link #startCommands}. */
  void addCommand(Runnable command) {
    addCommand(command, 0);
  }

  /** Adds a command that takes {@code extraNanos} longer than the command time. */
  void addCommand(Runnable command, long extraNanos) {
    commands.add(new Command(command, extraNanos));
  }

  void startCommands() {
    if (commands.isEmpty() || timer != null) {
      return;
    }
    long delayNanos = commandTime.toNanos() + commands.element().extraNanos();
    if (delayNanos == 0) {
      executeCommands(commands.size());
    } else {
      timer =
          eventLoop.schedule(
              () -> {
                timer = null;
                executeCommands(1);
                startCommands();
              },
              delayNanos,
              TimeUnit.NANOSECONDS);
    }
  }

  /** A DataNode keeps its commands only in memory. */
  void dropCommands() {
    cancelTimer();
    commands.clear();
  }

  private void executeCommands(int count) {
    for (int index = 0; index < count; index++) {
      commands.remove().action().run();
    }
    batchListener.run();
  }

  private void cancelTimer() {
    if (timer != null) {
      timer.cancel(false);
      timer = null;
    }
  }
}
