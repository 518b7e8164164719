package io.qjfs.server.watchdog;

import static io.qjfs.server.watchdog.CFunctions.callChecked;
import static io.qjfs.server.watchdog.CFunctions.callFunction;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import io.qjfs.common.config.ClusterConfig;
import io.qjfs.common.config.LiveConfig;
import io.qjfs.server.failover.Replacement;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs the child processes that end this server's connections when it cannot: {@link
 * AddressSpaceHolders} after a kill, and a {@link PauseMonitor} with the sender of its {@link
 * DescriptorChannel} during a pause. They affect availability, never safety. See
 * journal/pause-detection.md.
 */
@SuppressWarnings("EnumOrdinal") // Both processes run the same build.
public final class Watchdog {
  /** Receives the heartbeats of the thread that renews the lease. */
  @FunctionalInterface
  public interface HeartbeatListener {
    HeartbeatListener NONE = _ -> {};

    /** {@code replacement} determines when a pause that begins now resets the connections. */
    void recordHeartbeat(Replacement replacement);
  }

  private static final Logger LOG = LoggerFactory.getLogger(Watchdog.class);
  private static final Duration MONITOR_START_TIMEOUT = Duration.ofMinutes(1);
  private static final Duration MONITOR_TIMEOUT = Duration.ofSeconds(2);
  private static final long MAX_RESTART_DELAY_SECONDS = 60;

  /** __WALL, which a child without an exit signal requires. */
  private static final int WAIT_ALL = 0x4000_0000;

  private static final int WNOHANG = 1;
  private static final int AF_UNIX = 1;
  private static final int SOCK_SEQPACKET = 5;
  private static final int SOCK_CLOEXEC = 0x80000;

  private volatile List<String> monitorCommand;
  private final int[] heartbeatSockets = createSocketPair();
  private final HeartbeatChannel leaseHeartbeats = new HeartbeatChannel(heartbeatSockets[0]);
  private volatile Replacement replacement = Replacement.NONE;

  private Watchdog(List<String> monitorCommand) {
    this.monitorCommand = monitorCommand;
  }

  /** Starts the processes in the background. A failure only causes a warning. */
  public static HeartbeatListener start(LiveConfig liveConfig, String id) {
    ClusterConfig config = liveConfig.get();
    if (!config.resources().watchdog()) {
      return HeartbeatListener.NONE;
    }
    var watchdog = new Watchdog(PauseMonitor.createCommand(config, config.getNamespaceServer(id)));
    liveConfig.addListener(
        next ->
            () ->
                watchdog.monitorCommand =
                    PauseMonitor.createCommand(next, next.getNamespaceServer(id)));
    Thread.ofPlatform().name("watchdog").daemon().start(watchdog::runParentThread);
    return watchdog::recordHeartbeat;
  }

  /** The second source of heartbeats: a delay of the parent thread alone resets nothing. */
  private synchronized void recordHeartbeat(Replacement replacement) {
    this.replacement = replacement;
    leaseHeartbeats.sendHeartbeat(replacement.ordinal());
  }

  /** Never returns, because the children use this thread's thread-local storage. */
  private void runParentThread() {
    try {
      LOG.info("Started the address space holders: pids={}", AddressSpaceHolders.startHolders());
      restartMonitorForever();
    } catch (RuntimeException e) {
      LOG.warn("No watchdog: clients will detect a kill or a pause of this server late", e);
    }
    while (true) {
      LockSupport.park();
    }
  }

  private void restartMonitorForever() {
    for (long failureCount = 1; ; failureCount++) {
      String failure = runMonitor(monitorCommand);
      while (failure == null) {
        LOG.info("Restarting the pause monitor, because the journal servers have changed");
        failure = runMonitor(monitorCommand);
      }
      long delaySeconds = Math.min(failureCount, MAX_RESTART_DELAY_SECONDS);
      LOG.warn("The pause monitor {}. Restarting it: delaySeconds={}", failure, delaySeconds);
      LockSupport.parkNanos(Duration.ofSeconds(delaySeconds).toNanos());
    }
  }

  /**
   * Runs a monitor and a sender until either fails, and describes the failure. Returns null if a
   * reload has replaced {@code command}.
   */
  private @Nullable String runMonitor(List<String> command) {
    try (Arena arena = Arena.ofConfined()) {
      int[] senderSockets = createSocketPair();
      List<Integer> pids = new ArrayList<>();
      try {
        pids.add(new DescriptorChannel(arena, senderSockets[0]).startSender(arena));
        pids.add(startMonitor(arena, command, senderSockets[1]));
        return exchangeHeartbeats(command, pids);
      } finally {
        pids.forEach(Watchdog::killProcess);
        Arrays.stream(senderSockets).forEach(socket -> callFunction("close", socket));
      }
    } catch (IllegalStateException e) {
      return "cannot start: " + e.getMessage();
    }
  }

  /** ProcessBuilder cannot pass a socket to its child. */
  private int startMonitor(Arena arena, List<String> command, int senderSocket) {
    // Options for the server's JVM, such as JAVA_TOOL_OPTIONS, must not reach the monitor.
    List<String> environment =
        System.getenv().entrySet().stream()
            .filter(variable -> variable.getKey().matches("LANG|LC_.*|TZ|LD_LIBRARY_PATH"))
            .map(variable -> variable.getKey() + "=" + variable.getValue())
            .toList();
    var calls = new NativeCallSequence(arena);
    calls.addParentDeathSignal(CFunctions.SIGKILL);
    calls.addCall("dup2", senderSocket, PauseMonitor.SENDER_SOCKET);
    calls.addCall("dup2", heartbeatSockets[1], PauseMonitor.HEARTBEAT_SOCKET);
    calls.addCall(
        "syscall",
        CFunctions.SYS_CLOSE_RANGE,
        PauseMonitor.HEARTBEAT_SOCKET + 1,
        Integer.MAX_VALUE);
    calls.addCall(
        "execve",
        arena.allocateFrom(command.getFirst()).address(),
        allocateStrings(arena, command),
        allocateStrings(arena, environment));
    return calls.startProcess(0);
  }

  /** Describes the first failure. Removes a process that has exited from {@code pids}. */
  private @Nullable String exchangeHeartbeats(List<String> command, List<Integer> pids) {
    var heartbeats = new HeartbeatChannel(heartbeatSockets[0]);
    // Discards those of the previous monitor.
    heartbeats.receiveHeartbeats();
    Duration remaining = MONITOR_START_TIMEOUT;
    while (remaining.isPositive()) {
      if (!command.equals(monitorCommand)) {
        return null;
      }
      if (pids.removeIf(Watchdog::reapProcess)) {
        return "or its descriptor sender has exited";
      }
      heartbeats.sendHeartbeat(replacement.ordinal());
      LockSupport.parkNanos(HeartbeatChannel.TICK.toNanos());
      remaining =
          heartbeats.receiveHeartbeats().isPresent()
              ? MONITOR_TIMEOUT
              : remaining.minus(HeartbeatChannel.TICK);
    }
    return "sends no heartbeats";
  }

  /** Kills a child and waits for its exit. */
  static void killProcess(int pid) {
    callFunction("kill", pid, CFunctions.SIGKILL);
    while (!reapProcess(pid)) {
      LockSupport.parkNanos(HeartbeatChannel.TICK.toNanos());
    }
  }

  /** Returns whether the child has exited. */
  private static boolean reapProcess(int pid) {
    return callFunction("waitpid", pid, 0, WNOHANG | WAIT_ALL) != 0;
  }

  /** Returns the address of a null-terminated array of C strings. */
  private static long allocateStrings(Arena arena, List<String> strings) {
    long[] addresses =
        strings.stream().mapToLong(string -> arena.allocateFrom(string).address()).toArray();
    return arena.allocateFrom(JAVA_LONG, Arrays.copyOf(addresses, addresses.length + 1)).address();
  }

  static int[] createSocketPair() {
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment sockets = arena.allocate(JAVA_INT, 2);
      callChecked("socketpair", AF_UNIX, SOCK_SEQPACKET | SOCK_CLOEXEC, 0, sockets.address());
      return sockets.toArray(JAVA_INT);
    }
  }
}
