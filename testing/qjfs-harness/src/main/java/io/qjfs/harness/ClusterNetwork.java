package io.qjfs.harness;

import static java.nio.file.StandardOpenOption.APPEND;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.util.Objects.requireNonNull;

import io.qjfs.common.config.ClusterConfig;
import io.qjfs.common.config.ServerConfig;
import io.qjfs.harness.TcpProxy.Direction;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import org.apache.hadoop.conf.Configuration;

/** Routes each link of a local cluster through its own {@link TcpProxy}. */
public final class ClusterNetwork implements AutoCloseable {
  /** The endpoint name of all clients. */
  public static final String CLIENTS = "clients";

  /** The node ID of the storage simulator. */
  public static final String STORAGE = "storage";

  private record Link(String source, String target, TcpProxy proxy) {}

  private final Path clusterDirectory;
  private final Supplier<ClusterConfig> config;
  private final List<Link> links = new ArrayList<>();
  private final List<Link> delayedLinks = new ArrayList<>();

  /** {@code config} is first evaluated when a connection arrives. */
  public ClusterNetwork(Path clusterDirectory, Supplier<ClusterConfig> config) {
    this.clusterDirectory = clusterDirectory;
    this.config = config;
  }

  /** Adds the links of a cluster that has not started, through the nodes' override files. */
  public void addLinks(List<String> namespaceIds, List<String> journalIds) throws IOException {
    for (String namespaceId : namespaceIds) {
      addLink(CLIENTS, namespaceId, "client-port");
      overridePort(STORAGE, "namespace-servers", namespaceId, "storage-port");
      for (String journalId : journalIds) {
        overridePort(namespaceId, "journal-servers", journalId, "journal-port");
        overridePort(namespaceId, "journal-servers", journalId, "admin-port");
      }
    }
    addPeerLinks(namespaceIds);
  }

  /** Like {@link #addLinks}, but only between the namespace servers. */
  public void addPeerLinks(List<String> namespaceIds) throws IOException {
    for (String namespaceId : namespaceIds) {
      for (String peerId : namespaceIds) {
        if (!peerId.equals(namespaceId)) {
          overridePort(namespaceId, "namespace-servers", peerId, "admin-port");
        }
      }
    }
  }

  /** Like {@link #addLinks}, but only for edits and with support for {@link #setRoundTripTime}. */
  public void addDelayedJournalLinks(List<String> namespaceIds, List<String> journalIds)
      throws IOException {
    for (String namespaceId : namespaceIds) {
      for (String journalId : journalIds) {
        overridePort(namespaceId, "journal-servers", journalId, "journal-port");
      }
    }
    setRoundTripTime(Duration.ZERO);
  }

  /** Adds half of {@code roundTripTime} to each direction of every link. */
  public void setRoundTripTime(Duration roundTripTime) {
    links.forEach(link -> link.proxy().setDelay(roundTripTime.dividedBy(2)));
  }

  /** Limits the rate of each link. */
  public void setBytesPerSecond(long bytesPerSecond) {
    links.forEach(link -> link.proxy().setBytesPerSecond(bytesPerSecond));
  }

  /** Replaces the server addresses in a client configuration with those of the proxies. */
  public void routeClients(Configuration configuration) {
    for (Link link : links) {
      if (link.source().equals(CLIENTS)) {
        configuration.set(
            "dfs.namenode.rpc-address." + config.get().nameservice() + "." + link.target(),
            "127.0.0.1:" + link.proxy().getPort());
      }
    }
  }

  /** Blocks what {@code sender} sends to {@code receiver}, whichever opened the connection. */
  public void blockTraffic(String sender, String receiver) {
    for (Link link : links) {
      if (link.source().equals(sender) && link.target().equals(receiver)) {
        link.proxy().blockDirection(Direction.TO_TARGET);
      } else if (link.source().equals(receiver) && link.target().equals(sender)) {
        link.proxy().blockDirection(Direction.FROM_TARGET);
      }
    }
  }

  /** Blocks both directions between {@code id} and each of {@code peers}. */
  public void partitionNode(String id, List<String> peers) {
    for (String peer : peers) {
      blockTraffic(id, peer);
      blockTraffic(peer, id);
    }
  }

  /** Delays both directions of every link of {@code id}, until {@link #unblockTraffic}. */
  public void delayTraffic(String id, Duration delay) {
    delayedLinks.addAll(getLinks(id));
    getLinks(id).forEach(link -> link.proxy().setDelay(delay));
  }

  /** Closes every connection from or to {@code id}. */
  public void resetConnections(String id) {
    getLinks(id).forEach(link -> link.proxy().resetConnections());
  }

  public void unblockTraffic() {
    links.forEach(link -> link.proxy().unblockDirections());
    delayedLinks.forEach(link -> link.proxy().setDelay(Duration.ZERO));
    delayedLinks.clear();
  }

  @Override
  public void close() {
    links.forEach(link -> link.proxy().close());
  }

  private List<Link> getLinks(String id) {
    return links.stream()
        .filter(link -> link.source().equals(id) || link.target().equals(id))
        .toList();
  }

  private void overridePort(String source, String listKey, String target, String portKey)
      throws IOException {
    String override =
        "%s.%s.%s=%s%n".formatted(listKey, target, portKey, addLink(source, target, portKey));
    Path nodeDirectory = Files.createDirectories(clusterDirectory.resolve(source));
    Files.writeString(nodeDirectory.resolve("overrides"), override, CREATE, APPEND);
  }

  /** Returns the port that {@code source} must use instead of the target's {@code portKey}. */
  private int addLink(String source, String target, String portKey) throws IOException {
    var proxy =
        new TcpProxy(
            () -> {
              ServerConfig server = config.get().getServer(target);
              return new InetSocketAddress(
                  server.host(), requireNonNull(server.getPorts().get(portKey)));
            });
    links.add(new Link(source, target, proxy));
    return proxy.getPort();
  }
}
