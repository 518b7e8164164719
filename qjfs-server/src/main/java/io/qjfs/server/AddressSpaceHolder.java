package io.qjfs.server;

import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.locks.LockSupport;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Makes the sockets of a killed server close at once, whatever its size.
 *
 * <p>Linux frees a dying process's memory before it closes its sockets, and until then neither
 * clients nor journal servers can tell that the active is dead. The holder is a child process that
 * shares this address space and does nothing but wait for the end of a pipe. The memory is then
 * freed when the holder exits, after the sockets have closed. See journal/kill-detection.md.
 */
public final class AddressSpaceHolder {
  private static final Logger LOG = LoggerFactory.getLogger(AddressSpaceHolder.class);
  private static final int CLONE_VM = 0x100;
  private static final int CLONE_FILES = 0x400;
  private static final int O_CLOEXEC = 0x80000;
  private static final int SIG_BLOCK = 0;
  private static final int UNBUFFERED_MODE = 2;
  private static final int SYS_CLOSE_RANGE = 436;
  private static final int CLOSE_RANGE_UNSHARE = 2;
  private static final int SIGNAL_SET_BYTES = 128;
  private static final int STACK_BYTES = 64 << 10;

  /** Calls a C function with up to four integer or pointer arguments. */
  @SuppressWarnings("restricted")
  private static final MethodHandle C_FUNCTION =
      Linker.nativeLinker()
          .downcallHandle(
              FunctionDescriptor.of(JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_LONG));

  private AddressSpaceHolder() {}

  /** Starts the holder, or logs a warning on a kernel before Linux 5.9. */
  public static void start() {
    CompletableFuture<Integer> holderPid = new CompletableFuture<>();
    Thread.ofPlatform()
        .name("address-space-holder")
        .daemon()
        .start(() -> runParentThread(holderPid));
    // The parent thread closes its descriptors, so it cannot log.
    try {
      LOG.info("Started the address space holder: pid={}", holderPid.join());
    } catch (CompletionException e) {
      LOG.warn("A kill of this server will be detected only after its memory is freed", e);
    }
  }

  /** Never returns, because the holder uses this thread's thread-local storage. */
  private static void runParentThread(CompletableFuture<Integer> holderPid) {
    try {
      holderPid.complete(cloneHolder());
    } catch (Throwable e) {
      holderPid.completeExceptionally(e);
    }
    while (true) {
      LockSupport.park();
    }
  }

  private static int cloneHolder() throws Throwable {
    Arena arena = Arena.global();
    MemorySegment pipe = arena.allocate(JAVA_INT, 2);
    checkResult("pipe2", callFunction("pipe2", pipe.address(), O_CLOEXEC, 0, 0));
    int readDescriptor = pipe.get(JAVA_INT, 0);
    long stream = callFunction("fdopen", readDescriptor, arena.allocateFrom("r").address(), 0, 0);
    checkResult("fdopen", stream == 0 ? -1 : 0);
    checkResult("setvbuf", callFunction("setvbuf", stream, 0, UNBUFFERED_MODE, 0));

    // The holder inherits the blocked signals, so it never runs one of the JVM's handlers.
    long allSignals = arena.allocate(SIGNAL_SET_BYTES).fill((byte) -1).address();
    checkResult("sigprocmask", callFunction("sigprocmask", SIG_BLOCK, allSignals, 0, 0));

    // This thread gets a private descriptor table that holds the pipe's read end only.
    checkResult(
        "close_range",
        callFunction(
            "syscall",
            SYS_CLOSE_RANGE,
            readDescriptor + 1L,
            Integer.MAX_VALUE,
            CLOSE_RANGE_UNSHARE));
    checkResult("close_range", callFunction("syscall", SYS_CLOSE_RANGE, 0, readDescriptor - 1L, 0));

    long stackTop = arena.allocate(STACK_BYTES, 16).address() + STACK_BYTES;
    long entryPoint = findFunction("fgetc_unlocked").address();
    return checkResult(
        "clone", callFunction("clone", entryPoint, stackTop, CLONE_VM | CLONE_FILES, stream));
  }

  private static long callFunction(String name, long first, long second, long third, long fourth)
      throws Throwable {
    return (long) C_FUNCTION.invokeExact(findFunction(name), first, second, third, fourth);
  }

  private static MemorySegment findFunction(String name) {
    return Linker.nativeLinker().defaultLookup().findOrThrow(name);
  }

  private static int checkResult(String functionName, long result) {
    if ((int) result < 0) {
      throw new UnsupportedOperationException(functionName + " failed");
    }
    return (int) result;
  }
}
