package io.qjfs.server.watchdog;

import static io.qjfs.server.watchdog.CFunctions.callChecked;
import static io.qjfs.server.watchdog.CFunctions.callFunction;
import static io.qjfs.server.watchdog.CFunctions.findFunction;
import static java.lang.foreign.MemoryLayout.PathElement.groupElement;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.Arena;
import java.lang.foreign.MemoryLayout;
import java.lang.foreign.MemorySegment;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Set;

/**
 * C library calls that a child process executes in order, in this address space but without a JVM.
 * Each call is a context of makecontext(3) whose successor is the next call. The arena and the
 * starting thread, whose thread-local storage the child uses, must outlive the child.
 */
final class NativeCallSequence {
  /** The clone(2) flag with which the child shares the descriptor table. */
  static final int CLONE_FILES = 0x400;

  private static final int CLONE_VM = 0x100;
  private static final int CALL_ARGUMENT_COUNT = 4;
  private static final int PR_SET_PDEATHSIG = 1;

  /** The values of os.arch for which CONTEXT is right. */
  private static final Set<String> ARCHITECTURES = Set.of("amd64", "aarch64");

  /** The start of ucontext_t, padded beyond its size on either architecture. */
  private static final MemoryLayout CONTEXT =
      MemoryLayout.structLayout(
          JAVA_LONG.withName("uc_flags"),
          JAVA_LONG.withName("uc_link"),
          JAVA_LONG.withName("ss_sp"),
          JAVA_LONG.withName("ss_flags"),
          JAVA_LONG.withName("ss_size"),
          MemoryLayout.paddingLayout(4568));

  /** Enough for a system call wrapper. The child never runs a signal handler. */
  private static final long STACK_BYTES = 2048;

  private static final int ALIGNMENT_BYTES = 16;
  private static final int SIG_SETMASK = 2;
  private static final int SIGNAL_SET_BYTES = 128;

  /** SIGILL, SIGTRAP, SIGBUS, SIGFPE and SIGSEGV, which compiled Java code raises on purpose. */
  private static final long SYNCHRONOUS_SIGNALS = 0b100_1101_1000;

  private record Call(String name, List<Long> arguments) {}

  private final Arena arena;
  private final List<Call> calls = new ArrayList<>();

  NativeCallSequence(Arena arena) {
    String architecture = System.getProperty("os.arch");
    if (!ARCHITECTURES.contains(architecture)) {
      throw new UnsupportedOperationException("Unknown ucontext_t: os.arch=" + architecture);
    }
    this.arena = arena;
  }

  /** Appends a call with at most four arguments. The child ignores its result. */
  void addCall(String name, long... arguments) {
    calls.add(new Call(name, Arrays.stream(arguments).boxed().toList()));
  }

  /** Appends a call after which the child receives {@code signal} when the starting thread ends. */
  void addParentDeathSignal(int signal) {
    addCall("prctl", PR_SET_PDEATHSIG, signal);
  }

  /** Starts a process that executes the calls and exits. Returns its PID. */
  int startProcess(int cloneFlags) {
    // Unlike the end of the last context, _exit runs none of the JVM's exit handlers.
    addCall("_exit", 0);
    return cloneProcess(cloneFlags, allocateStacks(calls.size()), () -> {});
  }

  /** Starts a process that repeats the calls until it is killed. Returns its PID. */
  int startLoop(int cloneFlags) {
    // Leaving a context overwrites the return address on its stack, so each iteration ends by
    // restoring all stacks. memcpy keeps nothing else on its own.
    MemorySegment stacks = allocateStacks(calls.size() + 1);
    MemorySegment initialStacks = allocateStacks(calls.size() + 1);
    addCall("memcpy", stacks.address(), initialStacks.address(), stacks.byteSize());
    return cloneProcess(cloneFlags, stacks, () -> initialStacks.copyFrom(stacks));
  }

  private int cloneProcess(int cloneFlags, MemorySegment stacks, Runnable beforeClone) {
    // The child and its contexts inherit the mask, so no signal ends a wait or runs a JVM handler.
    MemorySegment mask = arena.allocate(SIGNAL_SET_BYTES, Long.BYTES);
    MemorySegment previousMask = arena.allocate(SIGNAL_SET_BYTES, Long.BYTES);
    mask.set(JAVA_LONG, 0, ~SYNCHRONOUS_SIGNALS);
    callChecked("sigprocmask", SIG_SETMASK, mask.address(), previousMask.address());
    try {
      long firstContext = createContexts(stacks);
      beforeClone.run();
      return callChecked(
          "clone",
          findFunction("setcontext").address(),
          allocateStacks(1).address() + STACK_BYTES,
          CLONE_VM | cloneFlags,
          firstContext);
    } finally {
      callChecked("sigprocmask", SIG_SETMASK, previousMask.address());
    }
  }

  /** Links one context per call into a ring, and returns the address of the first. */
  private long createContexts(MemorySegment stacks) {
    List<MemorySegment> contexts =
        calls.stream().map(_ -> arena.allocate(CONTEXT.byteSize(), ALIGNMENT_BYTES)).toList();
    for (int index = 0; index < calls.size(); index++) {
      MemorySegment context = contexts.get(index);
      callChecked("getcontext", context.address());
      setField(context, "uc_link", contexts.get((index + 1) % calls.size()).address());
      setField(context, "ss_sp", stacks.address() + index * STACK_BYTES);
      setField(context, "ss_size", STACK_BYTES);
      Call call = calls.get(index);
      long[] prefix = {context.address(), findFunction(call.name()).address(), CALL_ARGUMENT_COUNT};
      long[] arguments = Arrays.copyOf(prefix, CFunctions.ARGUMENT_COUNT);
      for (int offset = 0; offset < call.arguments().size(); offset++) {
        arguments[prefix.length + offset] = call.arguments().get(offset);
      }
      callFunction("makecontext", arguments);
    }
    return contexts.getFirst().address();
  }

  private static void setField(MemorySegment context, String name, long value) {
    context.set(JAVA_LONG, CONTEXT.byteOffset(groupElement(name)), value);
  }

  private MemorySegment allocateStacks(int stackCount) {
    return arena.allocate(stackCount * STACK_BYTES, ALIGNMENT_BYTES);
  }
}
