package io.qjfs.common;

import static java.lang.foreign.ValueLayout.ADDRESS;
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

  /**
   * A tenth of the normal weight. A safepoint waits for every running thread, so a lower weight,
   * such as that of SCHED_IDLE, could stop a server on a busy machine for longer than its lease.
   */
  private static final int BACKGROUND_NICE_INCREMENT = 10;

  private static final MethodHandle SYSCALL =
      Libc.linkFunction(
          "syscall",
          FunctionDescriptor.of(JAVA_LONG, JAVA_LONG, JAVA_LONG, ADDRESS, JAVA_LONG, JAVA_LONG),
          Linker.Option.firstVariadicArg(1));

  private ThreadScheduling() {}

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
   * starts inherit the priority. It must not hold a lock for which a request waits.
   */
  public static void setBackgroundPolicy() {
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment attributes = arena.allocate(ATTRIBUTES_BYTES, Long.BYTES);
      if (readProcessAttributes(attributes)) {
        int nice = attributes.get(JAVA_INT, NICE_OFFSET) + BACKGROUND_NICE_INCREMENT;
        attributes.set(JAVA_INT, POLICY_OFFSET, SCHED_BATCH);
        attributes.set(JAVA_INT, NICE_OFFSET, Math.min(MAX_NICE, nice));
        attributes.set(JAVA_LONG, SLICE_OFFSET, 0);
        invokeSystemCall(SYS_SCHED_SETATTR, 0, attributes, 0);
      }
    }
  }

  private static boolean readProcessAttributes(MemorySegment attributes) {
    return IS_SUPPORTED
        && invokeSystemCall(
            SYS_SCHED_GETATTR, ProcessHandle.current().pid(), attributes, ATTRIBUTES_BYTES);
  }

  /** Returns whether the call succeeded. A {@code threadId} of 0 is the current thread. */
  private static boolean invokeSystemCall(
      long number, long threadId, MemorySegment attributes, long thirdArgument) {
    try {
      return (long) SYSCALL.invokeExact(number, threadId, attributes, thirdArgument, 0L) == 0;
    } catch (Throwable e) {
      throw new IllegalStateException("System call failed: number=" + number, e);
    }
  }
}
