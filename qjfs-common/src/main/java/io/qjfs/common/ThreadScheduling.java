package io.qjfs.common;

import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.util.concurrent.ThreadFactory;

/**
 * Sets the Linux scheduling attributes of threads. No privilege is needed. The attributes affect
 * speed only, so a kernel that rejects them is ignored. See journal/tail-latency.md.
 */
public final class ThreadScheduling {
  private static final boolean IS_AMD64 = "amd64".equals(System.getProperty("os.arch"));
  private static final long SYS_SCHED_SETATTR = IS_AMD64 ? 314 : 274;
  private static final long SYS_SCHED_GETATTR = SYS_SCHED_SETATTR + 1;
  private static final boolean IS_SUPPORTED =
      "Linux".equals(System.getProperty("os.name"))
          && (IS_AMD64 || "aarch64".equals(System.getProperty("os.arch")));

  // The layout of struct sched_attr.
  private static final int ATTRIBUTES_BYTES = 48;
  private static final long POLICY_OFFSET = 4;
  private static final long NICE_OFFSET = 16;
  private static final long SLICE_OFFSET = 24;

  private static final int SCHED_BATCH = 3;
  private static final int MAX_NICE = 19;
  private static final long LOW_LATENCY_SLICE_NANOS = 300_000;

  /**
   * A tenth of the normal weight. A safepoint waits for every running thread, so a lower weight,
   * such as that of SCHED_IDLE, could stop a server on a busy machine for longer than its lease. A
   * few cores have longer run queues, so there it is a third.
   */
  private static final int BACKGROUND_NICE_INCREMENT =
      Runtime.getRuntime().availableProcessors() > 8 ? 10 : 5;

  /** Only background threads have one. */
  private static final ThreadLocal<YieldTimer> YIELD_TIMERS = new ThreadLocal<>();

  private static final MethodHandle SYSCALL =
      Libc.linkFunction(
          "syscall",
          FunctionDescriptor.of(JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_LONG),
          Linker.Option.firstVariadicArg(1));

  private ThreadScheduling() {}

  /** Returns a factory of daemon threads with the default priority and time slice. */
  public static ThreadFactory newAuxiliaryFactory(String name) {
    return Thread.ofPlatform().name(name).daemon().factory();
  }

  /**
   * Returns a factory of daemon threads named {@code name-0}, {@code name-1} and so on, which run
   * with {@link #setBackgroundPolicy}.
   */
  public static ThreadFactory newBackgroundFactory(String name) {
    ThreadFactory factory = Thread.ofPlatform().name(name + "-", 0).daemon().factory();
    return task ->
        factory.newThread(
            () -> {
              setBackgroundPolicy();
              task.run();
            });
  }

  /**
   * Lowers the priority of the current platform thread permanently. Threads and processes that it
   * starts inherit the priority. A lock that a request needs may be held only briefly.
   */
  @SuppressWarnings("ThreadPriorityCheck") // Only latency depends on the yield.
  public static void setBackgroundPolicy() {
    YIELD_TIMERS.set(new YieldTimer(System::nanoTime, Thread::yield));
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment attributes = arena.allocate(ATTRIBUTES_BYTES, Long.BYTES);
      if (readAttributes(ProcessHandle.current().pid(), attributes)) {
        int nice = attributes.get(JAVA_INT, NICE_OFFSET) + BACKGROUND_NICE_INCREMENT;
        attributes.set(JAVA_INT, POLICY_OFFSET, SCHED_BATCH);
        attributes.set(JAVA_INT, NICE_OFFSET, Math.min(MAX_NICE, nice));
        attributes.set(JAVA_LONG, SLICE_OFFSET, 0);
        invokeSystemCall(SYS_SCHED_SETATTR, 0, attributes.address(), 0);
      }
    }
  }

  /**
   * Lets the threads that wait for this CPU run, if the current one is a background thread. Without
   * it, they wait for the next timer tick. Call it every few microseconds, holding no lock that a
   * request needs. See journal/report-storm.md.
   */
  public static void yieldPeriodically() {
    YieldTimer timer = YIELD_TIMERS.get();
    if (timer != null) {
      timer.yieldIfDue();
    }
  }

  /**
   * Gives the current thread a short time slice. From Linux 6.12 on, it can then preempt a thread
   * with the default slice when it wakes. Its share of CPU time does not change.
   */
  public static void setLowLatencyPolicy() {
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment attributes = arena.allocate(ATTRIBUTES_BYTES, Long.BYTES);
      if (readAttributes(0, attributes)) {
        attributes.set(JAVA_LONG, SLICE_OFFSET, LOW_LATENCY_SLICE_NANOS);
        invokeSystemCall(SYS_SCHED_SETATTR, 0, attributes.address(), 0);
      }
    }
  }

  private static boolean readAttributes(long threadId, MemorySegment attributes) {
    return invokeSystemCall(SYS_SCHED_GETATTR, threadId, attributes.address(), ATTRIBUTES_BYTES)
        == 0;
  }

  /** Returns -1 on failure. A {@code threadId} of 0 is the current thread. */
  private static long invokeSystemCall(
      long number, long threadId, long secondArgument, long thirdArgument) {
    if (!IS_SUPPORTED) {
      return -1;
    }
    try {
      return (long) SYSCALL.invokeExact(number, threadId, secondArgument, thirdArgument, 0L);
    } catch (Throwable e) {
      throw new IllegalStateException("System call failed: number=" + number, e);
    }
  }
}
