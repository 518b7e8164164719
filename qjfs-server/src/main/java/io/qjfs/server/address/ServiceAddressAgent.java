package io.qjfs.server.address;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.qjfs.common.config.ClusterConfig;
import io.qjfs.common.config.ConfigException;
import io.qjfs.common.config.NamespaceServerConfig;
import java.io.IOException;
import java.io.InputStream;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.NetworkInterface;
import java.net.Proxy;
import java.net.SocketAddress;
import java.net.StandardSocketOptions;
import java.net.URI;
import java.net.URLConnection;
import java.nio.ByteBuffer;
import java.nio.channels.DatagramChannel;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs beside a namespace server, and tells the other agents its client connections in UDP
 * datagrams to their client port. It affects availability, never safety. See
 * journal/service-address.md.
 */
public final class ServiceAddressAgent {
  private static final Logger LOG = LoggerFactory.getLogger(ServiceAddressAgent.class);
  private static final Duration TICK = Duration.ofMillis(20);
  private static final Duration LISTING_PERIOD = Duration.ofSeconds(2);
  private static final Duration ERROR_DELAY = Duration.ofSeconds(1);
  private static final Duration DATAGRAM_INTERVAL = Duration.ofMillis(1);
  private static final int CONNECTIONS_PER_DATAGRAM = 100;
  private static final int DATAGRAM_BYTES = CONNECTIONS_PER_DATAGRAM * TcpConnection.ENCODED_BYTES;
  private static final int HTTP_TIMEOUT_MILLIS = 1000;

  private interface Task {
    void run() throws IOException;
  }

  private final NamespaceServerConfig server;
  private final Set<Integer> serviceAddresses;
  private final LinuxAddressDevice device;
  private final DatagramChannel channel = DatagramChannel.open();
  private final Map<SocketAddress, AddressPolicy> policiesByPeer = new HashMap<>();

  private ServiceAddressAgent(ClusterConfig config, NamespaceServerConfig server)
      throws IOException {
    this.server = server;
    serviceAddresses =
        config.namespaceServers().stream()
            .map(other -> TcpConnection.parseAddress(getServiceAddress(other)))
            .collect(Collectors.toSet());
    InetSocketAddress agentAddress = resolveAgent(server);
    NetworkInterface hostDevice = NetworkInterface.getByInetAddress(agentAddress.getAddress());
    if (hostDevice == null) {
      throw new IOException("No device of this machine has the address of " + server.host());
    }
    device = new LinuxAddressDevice(hostDevice, server.clientPort(), serviceAddresses);
    channel.setOption(StandardSocketOptions.SO_RCVBUF, 4 << 20).bind(agentAddress);
    device.addPermanentAddress(getServiceAddress(server));
    // Before the first datagram, at which a peer releases the address and tickles its clients.
    device.announceAddress(getServiceAddress(server));
    // Loads the code that a takeover needs.
    isServerActive();
    for (NamespaceServerConfig peer : config.namespaceServers()) {
      if (!peer.equals(server)) {
        policiesByPeer.put(
            resolveAgent(peer),
            new AddressPolicy(
                getServiceAddress(server),
                getServiceAddress(peer),
                device,
                this::isServerActive,
                System.nanoTime()));
      }
    }
  }

  /** Starts daemon threads that run until the process exits. */
  public static void start(ClusterConfig config, String id) throws IOException {
    var agent = new ServiceAddressAgent(config, config.getNamespaceServer(id));
    repeatTask("receiver", Duration.ZERO, agent::receiveDatagram);
    repeatTask("heartbeat", TICK, () -> agent.sendDatagram(List.of()));
    repeatTask(
        "capture",
        Duration.ZERO,
        () -> agent.sendDatagram(List.of(agent.device.captureConnection())));
    repeatTask("listing", LISTING_PERIOD, agent::sendAllConnections);
    for (AddressPolicy policy : agent.policiesByPeer.values()) {
      repeatTask("policy", TICK, () -> policy.update(System.nanoTime()));
    }
    LOG.info("Started: id={}, serviceAddress={}", id, getServiceAddress(agent.server));
  }

  private static String getServiceAddress(NamespaceServerConfig server) {
    return server
        .serviceAddress()
        .orElseThrow(
            () ->
                new ConfigException(
                    "namespace-servers.%s.service-address is not set".formatted(server.id())));
  }

  private static InetSocketAddress resolveAgent(NamespaceServerConfig server) throws IOException {
    return new InetSocketAddress(InetAddress.getByName(server.host()), server.clientPort());
  }

  private static void repeatTask(String name, Duration delay, Task task) {
    Runnable loop =
        () -> {
          while (true) {
            try {
              task.run();
              LockSupport.parkNanos(delay.toNanos());
            } catch (IOException e) {
              LOG.warn("The task {} failed: {}", name, e.getMessage());
              LockSupport.parkNanos(ERROR_DELAY.toNanos());
            }
          }
        };
    Thread.ofPlatform().name(name).daemon().start(loop);
  }

  private void receiveDatagram() throws IOException {
    ByteBuffer datagram = ByteBuffer.allocate(DATAGRAM_BYTES);
    AddressPolicy policy = policiesByPeer.get(channel.receive(datagram));
    List<TcpConnection> connections = new ArrayList<>();
    for (datagram.flip(); datagram.remaining() >= TcpConnection.ENCODED_BYTES; ) {
      connections.add(TcpConnection.readFrom(datagram));
    }
    connections.removeIf(connection -> !serviceAddresses.contains(connection.serverAddress()));
    if (policy != null) {
      policy.recordContact(connections, System.nanoTime());
    }
  }

  private void sendAllConnections() throws IOException {
    for (List<TcpConnection> part :
        device.listConnections().stream()
            .gather(Gatherers.windowFixed(CONNECTIONS_PER_DATAGRAM))
            .toList()) {
      sendDatagram(part);
      LockSupport.parkNanos(DATAGRAM_INTERVAL.toNanos());
    }
  }

  private void sendDatagram(List<TcpConnection> connections) throws IOException {
    ByteBuffer datagram = ByteBuffer.allocate(connections.size() * TcpConnection.ENCODED_BYTES);
    connections.forEach(connection -> connection.writeTo(datagram));
    for (SocketAddress peer : policiesByPeer.keySet()) {
      channel.send(datagram.rewind(), peer);
    }
  }

  private boolean isServerActive() {
    try {
      URLConnection connection =
          URI.create("http://127.0.0.1:%d/ready".formatted(server.httpPort()))
              .toURL()
              .openConnection(Proxy.NO_PROXY);
      connection.setConnectTimeout(HTTP_TIMEOUT_MILLIS);
      connection.setReadTimeout(HTTP_TIMEOUT_MILLIS);
      try (InputStream body = connection.getInputStream()) {
        return new String(body.readAllBytes(), UTF_8).startsWith("active");
      }
    } catch (IOException _) {
      return false;
    }
  }
}
