package io.qjfs.server;

import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemoryLayout;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.util.Arrays;
import java.util.Collections;

/**
 * C library calls that a child process executes in order, without a JVM. Each call is a context of
 * makecontext(3) whose successor is the next call. The memory is never freed.
 */
final class NativeCallSequence {
  private static final int ARGUMENT_COUNT = 7;
  private static final int CALL_ARGUMENT_COUNT = 4;

  // The layout of ucontext_t on x86-64 and AArch64; the latter has the larger size.
  private static final int CONTEXT_BYTES = 4608;
  private static final int LINK_OFFSET = 8;
  private static final int STACK_POINTER_OFFSET = 16;
  private static final int STACK_SIZE_OFFSET = 32;

  /** Enough for a system call wrapper. The child never runs a signal handler. */
  private static final int STACK_BYTES = 2048;

  private static final int ALIGNMENT_BYTES = 16;

  @SuppressWarnings("restricted")
  private static final MethodHandle C_FUNCTION =
      Linker.nativeLinker()
          .downcallHandle(
              FunctionDescriptor.of(
                  JAVA_INT,
                  Collections.nCopies(ARGUMENT_COUNT, JAVA_LONG).toArray(MemoryLayout[]::new)))
          .asSpreader(long[].class, ARGUMENT_COUNT);

  private final MemorySegment firstContext = allocateBytes(CONTEXT_BYTES);
  private MemorySegment nextContext = firstContext;

  /** Calls a function with integer or pointer arguments now. Throws on a negative result. */
  static int callFunction(String name, long... arguments) {
    int result = invokeFunction(name, arguments);
    if (result < 0) {
      throw new UnsupportedOperationException(
          "%s failed: arguments=%s".formatted(name, Arrays.toString(arguments)));
    }
    return result;
  }

  /** Appends a call with at most four arguments, under the signal mask of the current thread. */
  void addCall(String name, long... arguments) {
    MemorySegment context = nextContext;
    nextContext = allocateBytes(CONTEXT_BYTES);
    callFunction("getcontext", context.address());
    context.set(JAVA_LONG, LINK_OFFSET, nextContext.address());
    context.set(JAVA_LONG, STACK_POINTER_OFFSET, allocateBytes(STACK_BYTES).address());
    context.set(JAVA_LONG, STACK_SIZE_OFFSET, STACK_BYTES);
    long[] prefix = {context.address(), findFunction(name).address(), CALL_ARGUMENT_COUNT};
    long[] allArguments = Arrays.copyOf(prefix, ARGUMENT_COUNT);
    System.arraycopy(arguments, 0, allArguments, prefix.length, arguments.length);
    invokeFunction("makecontext", allArguments);
  }

  /** Starts a process that executes the calls and exits. Returns its PID. */
  int startProcess(int cloneFlags) {
    // Unlike the end of the last context, _exit runs none of the JVM's exit handlers.
    addCall("_exit", 0);
    return callFunction(
        "clone",
        findFunction("setcontext").address(),
        allocateBytes(STACK_BYTES).address() + STACK_BYTES,
        cloneFlags,
        firstContext.address());
  }

  private static MemorySegment allocateBytes(int byteCount) {
    return Arena.global().allocate(byteCount, ALIGNMENT_BYTES);
  }

  private static int invokeFunction(String name, long[] arguments) {
    MemorySegment function = findFunction(name);
    try {
      return (int) C_FUNCTION.invokeExact(function, Arrays.copyOf(arguments, ARGUMENT_COUNT));
    } catch (Throwable e) {
      throw new IllegalStateException("Cannot call the C function " + name, e);
    }
  }

  private static MemorySegment findFunction(String name) {
    return Linker.nativeLinker().defaultLookup().findOrThrow(name);
  }
}
