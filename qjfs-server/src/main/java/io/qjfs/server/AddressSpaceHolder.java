package io.qjfs.server;

import static io.qjfs.server.NativeCallSequence.callFunction;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import io.qjfs.common.net.Transport;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.locks.LockSupport;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Makes the sockets of a killed server close at once, whatever its size.
 *
 * <p>Linux frees a dying process's memory and then closes its sockets one by one, and until then
 * neither clients nor journal servers can tell that the active is dead. A holder is a child process
 * that shares this address space and descriptor table, and waits for the server's exit. The holders
 * then close the descriptors in parallel, and the last one to exit frees the memory. See
 * journal/kill-detection.md.
 */
public final class AddressSpaceHolder {
  private static final Logger LOG = LoggerFactory.getLogger(AddressSpaceHolder.class);

  private static final int HOLDER_COUNT =
      Math.clamp(Runtime.getRuntime().availableProcessors() / 4, 1, 8);

  /** The holders take turns in ranges of this many descriptors. */
  private static final int RANGE_SIZE = 256;

  /** The first holder to finish its ranges closes all higher descriptors. */
  private static final int MAX_DESCRIPTOR = 1 << 16;

  private static final int CLONE_VM = 0x100;
  private static final int CLONE_FILES = 0x400;
  private static final int SIG_BLOCK = 0;
  private static final int POLLIN = 1;
  private static final int SHUT_RDWR = 2;
  private static final int SYS_PIDFD_OPEN = 434;
  private static final int SYS_CLOSE_RANGE = 436;
  private static final int SIGNAL_SET_BYTES = 128;

  /** SIGILL, SIGTRAP, SIGBUS, SIGFPE and SIGSEGV, which compiled Java code raises on purpose. */
  private static final long SYNCHRONOUS_SIGNALS = 0b100_1101_1000;

  private AddressSpaceHolder() {}

  /** Starts the holders in the background, or logs a warning on a kernel before Linux 5.9. */
  public static void start() {
    Thread.ofPlatform()
        .name("address-space-holder")
        .daemon()
        .start(AddressSpaceHolder::runParentThread);
  }

  /** Never returns, because the holders use this thread's thread-local storage. */
  private static void runParentThread() {
    try {
      LOG.info("Started the address space holders: pids={}", startHolders());
    } catch (RuntimeException e) {
      LOG.warn("A kill of this server will be detected only after its memory is freed", e);
    }
    while (true) {
      LockSupport.park();
    }
  }

  private static List<Integer> startHolders() {
    // Closes nothing, but fails if the kernel lacks the system call.
    callFunction("syscall", SYS_CLOSE_RANGE, Integer.MAX_VALUE, Integer.MAX_VALUE);
    // The holders inherit the blocked signals, so no signal ends their wait or runs a JVM handler.
    MemorySegment signals = Arena.global().allocate(SIGNAL_SET_BYTES, Long.BYTES);
    signals.set(JAVA_LONG, 0, ~SYNCHRONOUS_SIGNALS);
    callFunction("sigprocmask", SIG_BLOCK, signals.address());
    // A PID descriptor becomes readable once every thread of its process has exited.
    int serverDescriptor = callFunction("syscall", SYS_PIDFD_OPEN, ProcessHandle.current().pid());
    long pollRequest = Arena.global().allocateFrom(JAVA_INT, serverDescriptor, POLLIN).address();

    List<Integer> pids = new ArrayList<>();
    for (int holderIndex = 0; holderIndex < HOLDER_COUNT; holderIndex++) {
      NativeCallSequence calls = new NativeCallSequence();
      calls.addCall("poll", pollRequest, 1, -1);
      addCloseCalls(calls, holderIndex);
      pids.add(calls.startProcess(CLONE_VM | CLONE_FILES));
    }
    return pids;
  }

  /** Ends the journal connections and the listeners first; see Transport.closeFirstAtExit. */
  private static void addCloseCalls(NativeCallSequence calls, int holderIndex) {
    int firstHighDescriptor = Transport.getFirstHighDescriptor();
    for (int offset = holderIndex;
        offset < Transport.HIGH_DESCRIPTOR_COUNT;
        offset += HOLDER_COUNT) {
      calls.addCall("shutdown", firstHighDescriptor + offset, SHUT_RDWR);
    }
    int endDescriptor = Math.min(MAX_DESCRIPTOR, firstHighDescriptor);
    for (int first = holderIndex * RANGE_SIZE;
        first < endDescriptor;
        first += HOLDER_COUNT * RANGE_SIZE) {
      calls.addCall("syscall", SYS_CLOSE_RANGE, first, first + RANGE_SIZE - 1);
    }
    calls.addCall("syscall", SYS_CLOSE_RANGE, endDescriptor, Integer.MAX_VALUE);
  }
}
