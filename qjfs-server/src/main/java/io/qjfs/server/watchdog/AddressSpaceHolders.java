package io.qjfs.server.watchdog;

import static io.qjfs.server.watchdog.CFunctions.SHUT_RDWR;
import static io.qjfs.server.watchdog.CFunctions.SIGKILL;
import static io.qjfs.server.watchdog.CFunctions.SYS_CLOSE_RANGE;
import static io.qjfs.server.watchdog.CFunctions.SYS_PIDFD_OPEN;
import static io.qjfs.server.watchdog.CFunctions.SYS_PIDFD_SEND_SIGNAL;
import static io.qjfs.server.watchdog.CFunctions.callChecked;
import static java.lang.foreign.ValueLayout.JAVA_INT;

import io.qjfs.common.net.Transport;
import java.lang.foreign.Arena;
import java.util.ArrayList;
import java.util.List;

/**
 * Makes the sockets of a killed server close at once, whatever its size.
 *
 * <p>Linux frees a dying process's memory and then closes its sockets one by one, and until then
 * neither clients nor journal servers can tell that the active is dead. A holder is a child process
 * that shares this address space and descriptor table, and waits for the server's exit. The holders
 * then close the descriptors in parallel, and the last one to exit frees the memory. See
 * journal/kill-detection.md.
 */
final class AddressSpaceHolders {
  private static final int HOLDER_COUNT = Math.min(Runtime.getRuntime().availableProcessors(), 16);

  /** The holders take turns in ranges of this many descriptors. */
  private static final int RANGE_SIZE = 128;

  /**
   * Above the connections that the default heap admits. The first holder to finish its ranges
   * closes all higher descriptors.
   */
  private static final int MAX_DESCRIPTOR = 132 << 10;

  private static final int POLLIN = 1;
  private static final int SIGCONT = 18;

  private AddressSpaceHolders() {}

  /** Returns the PIDs. Throws on a kernel before Linux 5.9. The calling thread must never end. */
  static List<Integer> startHolders() {
    // Closes nothing, but fails if the kernel lacks the system call.
    callChecked("syscall", SYS_CLOSE_RANGE, Integer.MAX_VALUE, Integer.MAX_VALUE);
    // A PID descriptor becomes readable once every thread of its process has exited.
    int serverDescriptor = callChecked("syscall", SYS_PIDFD_OPEN, ProcessHandle.current().pid());
    long pollRequest = Arena.global().allocateFrom(JAVA_INT, serverDescriptor, POLLIN).address();

    List<Integer> pids = new ArrayList<>();
    for (int holderIndex = 0; holderIndex < HOLDER_COUNT; holderIndex++) {
      var calls = new NativeCallSequence(Arena.global());
      // A stopped holder would keep the ports and the locks of a dead server.
      calls.addParentDeathSignal(SIGCONT);
      calls.addCall("poll", pollRequest, 1, -1);
      // A sequence cannot test the result of poll. After a failed poll, the server must not run
      // with closed descriptors, so it is killed; after a successful one this has no effect.
      calls.addCall("syscall", SYS_PIDFD_SEND_SIGNAL, serverDescriptor, SIGKILL);
      calls.addCall("poll", pollRequest, 1, -1);
      addCloseCalls(calls, holderIndex);
      pids.add(calls.startProcess(NativeCallSequence.CLONE_FILES));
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
    // From the highest down: storage nodes have connected to a standby before its clients did.
    for (int last = endDescriptor - 1 - holderIndex * RANGE_SIZE;
        last >= 0;
        last -= HOLDER_COUNT * RANGE_SIZE) {
      calls.addCall("syscall", SYS_CLOSE_RANGE, Math.max(0, last - RANGE_SIZE + 1), last);
    }
    calls.addCall("syscall", SYS_CLOSE_RANGE, endDescriptor, Integer.MAX_VALUE);
  }
}
