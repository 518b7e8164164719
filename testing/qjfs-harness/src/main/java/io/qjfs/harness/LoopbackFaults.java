package io.qjfs.harness;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.io.Writer;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Drops or delays packets on the loopback device of a private network namespace. Without a fault,
 * no filter exists, so packets take their usual path. Needs iproute2.
 */
public final class LoopbackFaults {
  public static final String ALL_PEERS = "127.0.0.0/8";

  private static final String DROP_DEVICE = "qjfs-drop";
  private static final String DELAY_DEVICE = "qjfs-delay";

  /** Accepts every packet before the other filters see it. Its removal starts a fault at once. */
  private static final String BYPASS_FILTER = "dev lo ingress protocol ip priority 1";

  /**
   * A local port. Connections to other peers can use the same ephemeral port.
   *
   * @param peerPort 0 for any
   */
  public record Port(int number, int peerPort) {
    public Port(int number) {
      this(number, 0);
    }
  }

  private boolean hasFilters;
  private boolean hasDropDevice;
  private @Nullable DelayDevice delayDevice;

  /** Adds the qdisc in advance, because the device drops every packet while its qdiscs change. */
  public LoopbackFaults() {
    if (isSupported()) {
      runCommand("tc qdisc replace dev lo ingress");
    }
  }

  /** Returns whether bin/qjfs has given this process a network namespace of its own. */
  public static boolean isSupported() {
    return Boolean.getBoolean("qjfs.private-network");
  }

  /** Returns the ports of {@code pids} that can send to {@code remotePorts}, by TCP or UDP. */
  public static Stream<Port> findLocalPorts(List<Long> pids, List<Integer> remotePorts) {
    return remotePorts.stream()
        .flatMap(
            remotePort ->
                Stream.of("ss -Htnp state connected dport = :" + remotePort, "ss -Huanp")
                    .flatMap(command -> runCommand(command).lines())
                    .filter(
                        line -> pids.stream().anyMatch(pid -> line.contains("pid=" + pid + ",")))
                    // The columns are state, Recv-Q, Send-Q, local address, peer address, process.
                    .map(line -> Integer.valueOf(line.split("\\s+", -1)[3].replaceFirst(".*:", "")))
                    .map(localPort -> new Port(localPort, remotePort)));
  }

  /**
   * Returns a step that starts to drop the packets between {@code ports} and {@code peerNetworks}.
   */
  public Runnable prepareDrop(Collection<Port> ports, List<String> peerNetworks) {
    checkSupport();
    if (!hasDropDevice) {
      // The peer discards frames that are not addressed to it. Some kernels lack tc's drop action.
      runCommand("ip link add %1$s up type veth peer name %1$s2".formatted(DROP_DEVICE));
      runCommand("ip link set %s2 up".formatted(DROP_DEVICE));
      hasDropDevice = true;
    }
    redirectPackets("dport", "src", ports, peerNetworks, DROP_DEVICE);
    redirectPackets("sport", "dst", ports, peerNetworks, DROP_DEVICE);
    return prepareActivation();
  }

  /** Returns a step that starts to delay every packet from one of {@code ports}. */
  public Runnable prepareDelay(Collection<Port> ports, Duration delay) {
    addDelay(ports, delay);
    return prepareActivation();
  }

  /** Like {@link #prepareDelay}, but the delay starts with the next prepared fault. */
  public void addDelay(Collection<Port> ports, Duration delay) {
    checkSupport();
    delayDevice = new DelayDevice(DELAY_DEVICE, delay);
    runCommand("ip link set %s up mtu 65535 txqueuelen 30000".formatted(DELAY_DEVICE));
    redirectPackets("sport", "dst", ports, List.of(ALL_PEERS), DELAY_DEVICE);
  }

  /** Ends every fault. Packets that are being delayed are still delivered. */
  public void removeFaults() {
    if (hasFilters) {
      runCommand("tc filter delete dev lo ingress");
      hasFilters = false;
    }
    if (delayDevice != null) {
      delayDevice.close();
      delayDevice = null;
    }
  }

  /** Filters on ingress, because the kernel would report a drop on egress to the sender. */
  private void redirectPackets(
      String portField,
      String peerField,
      Collection<Port> ports,
      List<String> peerNetworks,
      String device) {
    var batch = new StringBuilder();
    if (!hasFilters) {
      batch.append("filter add " + BYPASS_FILTER + " u32 match u32 0 0 classid 1:1\n");
    }
    String peerPortField = portField.equals("sport") ? "dport" : "sport";
    for (Port port : ports) {
      for (String network : peerNetworks) {
        batch
            .append("filter add dev lo ingress protocol ip priority 2 u32")
            .append(" match ip %s %d 0xffff".formatted(portField, port.number()))
            .append(
                port.peerPort() == 0
                    ? ""
                    : " match ip %s %d 0xffff".formatted(peerPortField, port.peerPort()))
            .append(" match ip %s %s".formatted(peerField, network))
            .append(" action mirred egress redirect dev %s%n".formatted(device));
      }
    }
    hasFilters = true;
    Commands.runCommand(
            List.of("sh", "-c", "printf %s \"$BATCH\" | tc -batch -"),
            Map.of("BATCH", batch.toString()))
        .getOutputOrThrow();
  }

  /** Starts tc in advance, because a loaded machine can take 100 ms to start a process. */
  private static Runnable prepareActivation() {
    Process process;
    try {
      process = new ProcessBuilder("tc", "-batch", "-").start();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return () -> {
      try (Writer input = process.outputWriter(StandardCharsets.UTF_8)) {
        input.write("filter delete " + BYPASS_FILTER + "\n");
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
      if (process.onExit().join().exitValue() != 0) {
        throw new IllegalStateException("tc cannot delete the filter " + BYPASS_FILTER);
      }
    };
  }

  static void checkSupport() {
    if (!isSupported()) {
      throw new IllegalStateException("Packet faults need a private network namespace");
    }
  }

  private static String runCommand(String command) {
    return Commands.runCommand(List.of(command.split(" ")), Map.of()).getOutputOrThrow();
  }
}
