package io.qjfs.harness;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.DatagramSocket;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.SocketException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.IntStream;

/**
 * A reservation of 100 consecutive free TCP ports on loopback, outside the ephemeral range.
 *
 * <p>A UDP socket on the first port excludes other reservations, also while the cluster is stopped.
 */
public final class PortRange implements AutoCloseable {
  public static final int PORT_COUNT = 100;
  private static final int RANGE_COUNT = 80;
  private static final int DEFAULT_FIRST_PORT = 20_000;
  private static final int FIRST_PORT = chooseFirstPort();

  /** Not 127.0.0.1, on which journal servers receive datagrams. */
  private static final InetAddress RESERVATION_ADDRESS = InetAddress.ofLiteral("127.255.255.254");

  private final List<DatagramSocket> reservations = new ArrayList<>();
  private final int basePort;

  private PortRange(int basePort) {
    this.basePort = basePort;
  }

  public static PortRange reserveFreeRange() {
    return reserveFreeRanges(1);
  }

  /** Reserves {@code count} times 100 consecutive ports. */
  public static PortRange reserveFreeRanges(int count) {
    int firstIndex = ThreadLocalRandom.current().nextInt(RANGE_COUNT);
    IOException failure = new IOException("No range of 100 free ports from " + FIRST_PORT);
    for (int i = 0; i < RANGE_COUNT; i++) {
      int basePort = FIRST_PORT + (firstIndex + i) % (RANGE_COUNT - count + 1) * PORT_COUNT;
      int endPort = basePort + count * PORT_COUNT;
      PortRange range = new PortRange(basePort);
      try {
        for (int port = basePort; port < endPort; port += PORT_COUNT) {
          range.reservations.add(new DatagramSocket(port, RESERVATION_ADDRESS));
        }
        if (IntStream.range(basePort, endPort).allMatch(PortRange::isPortFree)) {
          return range;
        }
      } catch (SocketException e) {
        failure.addSuppressed(e);
      }
      range.close();
    }
    throw new UncheckedIOException(failure);
  }

  /** An outgoing connection could take an ephemeral port while the node that owns it restarts. */
  private static int chooseFirstPort() {
    try {
      String[] bounds =
          Files.readAllLines(Path.of("/proc/sys/net/ipv4/ip_local_port_range"))
              .getFirst()
              .split("\t", -1);
      int totalCount = RANGE_COUNT * PORT_COUNT;
      int firstPortAbove = Integer.parseInt(bounds[1]) + 1;
      boolean mayOverlap = Integer.parseInt(bounds[0]) < DEFAULT_FIRST_PORT + totalCount;
      return mayOverlap && firstPortAbove + totalCount <= 1 << 16
          ? firstPortAbove
          : DEFAULT_FIRST_PORT;
    } catch (IOException e) {
      return DEFAULT_FIRST_PORT;
    }
  }

  private static boolean isPortFree(int port) {
    try {
      new ServerSocket(port, 1, InetAddress.getLoopbackAddress()).close();
      return true;
    } catch (IOException e) {
      return false;
    }
  }

  public int getBasePort() {
    return basePort;
  }

  @Override
  public void close() {
    reservations.forEach(DatagramSocket::close);
  }
}
