package io.qjfs.server.watchdog;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.qjfs.common.config.ClusterConfig;
import io.qjfs.common.config.NamespaceServerConfig;
import io.qjfs.common.net.Transport;
import io.qjfs.journal.JournalOptions;
import io.qjfs.server.failover.Replacement;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.foreign.Arena;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The main class of the small JVM that watches a server's heartbeats. See {@link Watchdog}. */
final class PauseMonitor {
  // The descriptors that the monitor inherits, besides the standard output and error.
  static final int SENDER_SOCKET = 0;
  static final int HEARTBEAT_SOCKET = 3;

  private static final Logger LOG = LoggerFactory.getLogger(PauseMonitor.class);

  /** Enough for the compiler to reach the code that runs once per connection. */
  private static final int SELF_TEST_COUNT = 20;

  private final HeartbeatChannel heartbeats = new HeartbeatChannel(HEARTBEAT_SOCKET);
  private final Path processDirectory;
  private final PauseDetector detector;
  private final ConnectionResetter resetter;

  /** Listed while the stop timeout runs, because a stopped server opens no descriptor. */
  private @Nullable CompletableFuture<int[]> stoppedDescriptors;

  private PauseMonitor(Path processDirectory, PauseDetector detector, ConnectionResetter resetter) {
    this.processDirectory = processDirectory;
    this.detector = detector;
    this.resetter = resetter;
  }

  /** Returns the command line of a monitor for the current process. */
  static List<String> createCommand(ClusterConfig config, NamespaceServerConfig server) {
    return List.of(
        Path.of(System.getProperty("java.home"), "bin", "java").toString(),
        "--enable-native-access=ALL-UNNAMED",
        "-Xrs",
        "-Xms8m",
        "-Xmx64m",
        "-XX:+AlwaysPreTouch",
        "-XX:+UseSerialGC",
        "-XX:TieredStopAtLevel=1",
        "-XX:-UsePerfData",
        "-XX:+ExitOnOutOfMemoryError",
        "-Dqjfs.log.level=INFO",
        "-cp",
        System.getProperty("java.class.path"),
        PauseMonitor.class.getName(),
        "/proc/" + ProcessHandle.current().pid(),
        config.journal().leaseTimeout().plus(JournalOptions.LEASE_EXTENSION).toString(),
        Integer.toString(Transport.getFirstHighDescriptor()),
        formatPorts(List.of(server.clientPort(), server.storagePort())),
        config.journalServers().stream()
            .map(journalServer -> journalServer.host() + ":" + journalServer.journalPort())
            .collect(Collectors.joining(",")),
        config.clusterId(),
        server.id());
  }

  /** Takes the arguments of {@link #createCommand}. The kernel kills it when the server exits. */
  static void main(String[] arguments) throws InterruptedException, IOException {
    Path processDirectory = Path.of(arguments[0]);
    List<InetSocketAddress> journalServers = parseAddresses(arguments[4]);
    MachineHeartbeatSender.start(arguments[5], arguments[6], journalServers);
    new PauseMonitor(
            processDirectory,
            new PauseDetector(Duration.parse(arguments[1]), () -> isStopped(processDirectory)),
            new ConnectionResetter(
                new DescriptorChannel(Arena.global(), SENDER_SOCKET),
                processDirectory.resolve("fd"),
                Integer.parseInt(arguments[2]),
                parsePorts(arguments[3]),
                journalServers.stream()
                    .map(InetSocketAddress::getPort)
                    .collect(Collectors.toSet())))
        .watchServer();
  }

  private void watchServer() throws InterruptedException {
    ConnectionResetter.reserveDescriptors();
    for (int count = 0; count < SELF_TEST_COUNT; count++) {
      resetter.runSelfTest();
    }
    LOG.info("Watching the server for pauses: monitorPid={}", ProcessHandle.current().pid());
    while (true) {
      heartbeats.sendHeartbeat(0);
      Thread.sleep(HeartbeatChannel.TICK);
      if (!receiveHeartbeats()) {
        handleSilentTick();
      }
    }
  }

  private void handleSilentTick() {
    if (stoppedDescriptors == null && isStopped(processDirectory)) {
      stoppedDescriptors = CompletableFuture.supplyAsync(resetter::listDescriptors);
    }
    if (detector.recordSilentTick()) {
      long silenceMillis = detector.getSilence().toMillis();
      long startNanos = System.nanoTime();
      int[] descriptors =
          stoppedDescriptors == null ? resetter.listDescriptors() : stoppedDescriptors.join();
      int resetCount = resetter.resetConnections(descriptors, this::isStillPaused);
      LOG.warn(
          "Reset the connections of the paused server: silenceMillis={}, resetCount={},"
              + " resetMillis={}",
          silenceMillis,
          resetCount,
          Duration.ofNanos(System.nanoTime() - startNanos).toMillis());
    }
  }

  @SuppressWarnings("EnumOrdinal") // Both processes run the same build.
  private boolean receiveHeartbeats() {
    Optional<Replacement> replacement =
        heartbeats.receiveHeartbeats().map(ordinal -> Replacement.values()[ordinal]);
    if (replacement.isPresent()) {
      detector.recordHeartbeat(replacement.get());
      stoppedDescriptors = null;
    }
    return replacement.isPresent();
  }

  /** The threads of a pass call this concurrently. */
  private synchronized boolean isStillPaused() {
    return !receiveHeartbeats() && !detector.getSilence().isZero();
  }

  /** Returns whether a signal or a tracer has stopped the process; see proc_pid_stat(5). */
  private static boolean isStopped(Path processDirectory) {
    try {
      String status = Files.readString(processDirectory.resolve("stat"), ISO_8859_1);
      return Character.toUpperCase(status.charAt(status.lastIndexOf(')') + 2)) == 'T';
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static String formatPorts(List<Integer> ports) {
    return ports.stream().map(String::valueOf).collect(Collectors.joining(","));
  }

  private static List<InetSocketAddress> parseAddresses(String text) {
    return Arrays.stream(text.split(","))
        .map(
            address -> {
              int colonIndex = address.lastIndexOf(':');
              return InetSocketAddress.createUnresolved(
                  address.substring(0, colonIndex),
                  Integer.parseInt(address.substring(colonIndex + 1)));
            })
        .toList();
  }

  private static Set<Integer> parsePorts(String text) {
    return Arrays.stream(text.split(",")).map(Integer::valueOf).collect(Collectors.toSet());
  }
}
