package io.qjfs.journal.client;

import io.qjfs.journal.JournalOptions;
import io.qjfs.journal.JournalStatus;
import io.qjfs.journal.io.Connection;
import io.qjfs.journal.io.ConnectionHandler;
import io.qjfs.journal.io.Connector;
import io.qjfs.journal.io.TickClock;
import io.qjfs.journal.protocol.Message;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Keeps a connection open to every journal server. A link exists from its first status on. */
final class ServerLinks {
  /** Receives the events of established links. */
  interface Listener {
    void handleMessage(ServerLink link, Message message);

    void handleLinkClosed(ServerLink link);

    /** Returns the heartbeat to send now. */
    Message.Probe createProbe(long probeId);
  }

  private final String clusterId;
  private final String clientId;
  private final Connector connector;
  private final JournalOptions options;
  private final TickClock clock;
  private final Listener listener;
  private final List<Endpoint> endpoints = new ArrayList<>();
  private List<ServerLink> openLinks = List.of();
  private long probeId;
  private long probeNanos;

  ServerLinks(
      String clusterId,
      String clientId,
      List<String> serverIds,
      ClientEnvironment environment,
      TickClock clock,
      Listener listener) {
    this.clusterId = clusterId;
    this.clientId = clientId;
    this.connector = environment.connector();
    this.options = environment.options();
    this.clock = clock;
    this.listener = listener;
    for (String serverId : serverIds) {
      endpoints.add(new Endpoint(serverId));
    }
  }

  /** Returns an immutable list of the established links. */
  List<ServerLink> getOpenLinks() {
    return openLinks;
  }

  List<JournalStatus.Server> getServerStatuses() {
    List<JournalStatus.Server> servers = new ArrayList<>();
    for (Endpoint endpoint : endpoints) {
      ServerLink link = endpoint.link;
      servers.add(
          new JournalStatus.Server(endpoint.serverId, link == null ? null : link.getStatus()));
    }
    return List.copyOf(servers);
  }

  /** Sends a heartbeat to every server and returns its probe ID. */
  long sendProbes() {
    Message.Probe probe = listener.createProbe(++probeId);
    probeNanos = clock.getNanos();
    for (Endpoint endpoint : endpoints) {
      if (endpoint.connection != null) {
        endpoint.connection.send(probe);
      }
    }
    return probeId;
  }

  /** Closes every link, which ends this client's lease, and connects again. */
  void reconnectAll() {
    for (Endpoint endpoint : endpoints) {
      if (endpoint.link != null) {
        endpoint.closeConnection();
      }
    }
  }

  void handleTick() {
    for (Endpoint endpoint : endpoints) {
      endpoint.checkTimeouts();
    }
    if (clock.hasElapsed(probeNanos, options.getHeartbeatNanos())) {
      sendProbes();
    }
  }

  private void updateOpenLinks() {
    List<ServerLink> links = new ArrayList<>();
    for (Endpoint endpoint : endpoints) {
      if (endpoint.link != null) {
        links.add(endpoint.link);
      }
    }
    openLinks = List.copyOf(links);
  }

  private final class Endpoint implements ConnectionHandler {
    final String serverId;
    @Nullable Connection connection;
    @Nullable ServerLink link;
    long lastEventNanos;
    long retryDelayNanos;

    Endpoint(String serverId) {
      this.serverId = serverId;
    }

    void checkTimeouts() {
      if (connection == null && clock.hasElapsed(lastEventNanos, retryDelayNanos)) {
        openConnection();
      } else if (connection != null && clock.hasElapsed(lastEventNanos, options.confirmTimeout())) {
        closeConnection();
      }
    }

    void openConnection() {
      lastEventNanos = clock.getNanos();
      connection = connector.connect(serverId, this);
      connection.send(new Message.Hello(clusterId, serverId, clientId));
      connection.send(listener.createProbe(probeId));
    }

    void closeConnection() {
      Objects.requireNonNull(connection).close();
      ServerLink closed = link;
      connection = null;
      link = null;
      lastEventNanos = clock.getNanos();
      if (closed == null) {
        retryDelayNanos =
            Math.clamp(
                2 * retryDelayNanos, options.getTickNanos(), 2 * options.getHeartbeatNanos());
      } else {
        retryDelayNanos = 0;
        updateOpenLinks();
        openConnection();
        listener.handleLinkClosed(closed);
      }
    }

    @Override
    public void handleMessage(Connection source, Message message) {
      if (!source.equals(connection)) {
        return;
      }
      lastEventNanos = clock.getNanos();
      if (message instanceof Message.Status status) {
        if (link == null) {
          link = new ServerLink(serverId, source, status, lastEventNanos);
          updateOpenLinks();
        } else {
          link.updateStatus(status, lastEventNanos);
        }
      }
      if (link != null) {
        listener.handleMessage(link, message);
      }
    }

    @Override
    public void handleClose(Connection source) {
      if (source.equals(connection)) {
        closeConnection();
      }
    }
  }
}
