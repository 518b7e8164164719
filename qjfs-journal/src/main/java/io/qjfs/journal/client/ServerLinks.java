package io.qjfs.journal.client;

import io.qjfs.common.JournalId;
import io.qjfs.common.Majority;
import io.qjfs.journal.JournalBinding;
import io.qjfs.journal.JournalOptions;
import io.qjfs.journal.JournalStatus;
import io.qjfs.journal.io.Connection;
import io.qjfs.journal.io.ConnectionHandler;
import io.qjfs.journal.io.Connector;
import io.qjfs.journal.io.TickClock;
import io.qjfs.journal.protocol.JournalIdentity;
import io.qjfs.journal.protocol.JournalServerStatus;
import io.qjfs.journal.protocol.Message;
import io.qjfs.journal.protocol.MessageCodec;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps a connection open to every journal server. A link exists from its first status on, and only
 * to a server that has this client's journal ID or none yet.
 */
final class ServerLinks {
  private static final Logger LOG = LoggerFactory.getLogger(ServerLinks.class);

  /** Receives the events of established links. */
  interface Listener {
    void handleMessage(ServerLink link, Message message);

    void handleLinkClosed(ServerLink link);

    /** Returns the heartbeat to send now. */
    Message.Probe createProbe(long probeId);

    /** Returns whether this client has won an epoch and not yet left it. */
    boolean isWriting();
  }

  private final String clusterId;
  private final String clientId;
  private final JournalIdSelector selector;
  private final RandomGenerator random;
  private final Connector connector;
  private final JournalOptions options;
  private final TickClock clock;
  private final Listener listener;
  private final HolderContacts holderContacts;
  private final List<Endpoint> endpoints = new ArrayList<>();
  private List<ServerLink> openLinks = List.of();
  private long probeId;
  private long probeNanos;

  /** The first probe that was sent after a server last named a new journal ID. */
  private long identityProbeId;

  ServerLinks(
      JournalBinding binding,
      String clientId,
      List<String> serverIds,
      ClientEnvironment environment,
      TickClock clock,
      Listener listener) {
    this.clusterId = binding.clusterId();
    this.selector = new JournalIdSelector(binding, serverIds);
    this.random = environment.random();
    this.clientId = clientId;
    this.connector = environment.connector();
    this.options = environment.options();
    this.clock = clock;
    this.listener = listener;
    this.holderContacts = new HolderContacts(serverIds.size());
    for (String serverId : serverIds) {
      endpoints.add(new Endpoint(serverId));
    }
  }

  /** Returns an immutable list of the established links. */
  List<ServerLink> getOpenLinks() {
    return openLinks;
  }

  /** Returns the latest status of each link that has answered {@code minProbeId}. */
  Map<ServerLink, JournalServerStatus> getLinkStatuses(long minProbeId) {
    Map<ServerLink, JournalServerStatus> statuses = new LinkedHashMap<>();
    for (ServerLink link : openLinks) {
      if (link.getAnsweredProbeId() >= minProbeId) {
        statuses.put(link, link.getStatus());
      }
    }
    return statuses;
  }

  HolderContacts getHolderContacts() {
    return holderContacts;
  }

  boolean isJournalIdFinal() {
    return selector.isFinal();
  }

  JournalId getJournalId() {
    return selector.getIdentity().journalId();
  }

  List<JournalStatus.Server> getServerStatuses() {
    List<JournalStatus.Server> servers = new ArrayList<>();
    for (Endpoint endpoint : endpoints) {
      ServerLink link = endpoint.link;
      servers.add(
          new JournalStatus.Server(
              endpoint.serverId,
              link == null ? null : link.getStatus(),
              endpoint.describeConflict()));
    }
    return List.copyOf(servers);
  }

  long getLastProbeId() {
    return probeId;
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

  /**
   * Draws the journal's ID if it has none. The caller has won a claim without one, so no member of
   * its quorum has an ID, and their promises keep every earlier writer from storing one.
   */
  void assignJournalId() {
    if (!selector.hasNonce()) {
      selector.assignNonce(random);
      announceIdentity();
    }
  }

  private boolean isIdAgreed() {
    long serverCount =
        endpoints.stream()
            .filter(
                endpoint ->
                    endpoint.hasAnswered && selector.getIdentity().equals(endpoint.identity))
            .count();
    return selector.hasNonce() && serverCount >= Majority.computeSize(endpoints.size());
  }

  private void announceIdentity() {
    for (Endpoint endpoint : endpoints) {
      if (endpoint.connection != null) {
        endpoint.connection.send(new Message.Identity(selector.getIdentity()));
      }
    }
  }

  private void adoptAgreedId() {
    List<JournalId> answers =
        endpoints.stream().flatMap(endpoint -> endpoint.findCurrentId().stream()).toList();
    boolean hadNonce = selector.hasNonce();
    if (listener.isWriting() || !selector.adoptAgreedId(answers)) {
      return;
    }
    announceIdentity();
    if (hadNonce) {
      reconnectAll();
    }
    sendProbes();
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

    /**
     * The server's answer on this connection or, until there is one, on the previous connection.
     */
    @Nullable JournalIdentity identity;

    boolean hasAnswered;
    int protocolVersion;

    /** The server had {@link #identity} at some time after this probe was created. */
    long confirmedProbeId;

    @Nullable String loggedConflict;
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
      confirmedProbeId = probeId;
      protocolVersion = MessageCodec.MIN_VERSION;
      connection = connector.connect(serverId, this);
      connection.send(
          new Message.Hello(
              clusterId,
              serverId,
              clientId,
              selector.getIdentity(),
              isIdAgreed(),
              options.leaseTimeout().toNanos()));
      connection.send(listener.createProbe(probeId));
    }

    void closeConnection() {
      Objects.requireNonNull(connection).close();
      ServerLink closed = link;
      connection = null;
      link = null;
      identity = hasAnswered ? identity : null;
      hasAnswered = false;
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

    /**
     * A server without an ID can get one at any time, and its connection may close unnoticed. So
     * "no ID" counts only if it was requested after the other servers had named their IDs.
     */
    Optional<JournalId> findCurrentId() {
      return Optional.ofNullable(identity)
          .map(JournalIdentity::journalId)
          .filter(id -> id.hasNonce() || (hasAnswered && confirmedProbeId >= identityProbeId));
    }

    @Nullable String describeConflict() {
      return identity == null
          ? null
          : identity.describeConflict(serverId, clientId, selector.getIdentity());
    }

    private void handleIdentity(JournalIdentity answer) {
      if (!selector.isFinal() && answer.journalId().hasNonce() && !answer.equals(identity)) {
        identityProbeId = sendProbes();
      }
      identity = answer;
      hasAnswered = true;
      adoptAgreedId();
      String conflict = describeConflict();
      if (conflict != null && !conflict.equals(loggedConflict)) {
        LOG.error("{}", conflict);
      }
      loggedConflict = conflict;
    }

    /** A server accepts a client without an ID, which must not use it before it adopts that ID. */
    private boolean isUsable() {
      return hasAnswered
          && identity != null
          && (!identity.journalId().hasNonce()
              || identity.journalId().equals(selector.getIdentity().journalId()));
    }

    @Override
    public void handleMessage(Connection source, Message message) {
      if (!source.equals(connection)) {
        return;
      }
      lastEventNanos = clock.getNanos();
      if (message instanceof Message.Version offer) {
        protocolVersion = Math.min(offer.version(), MessageCodec.VERSION);
        source.send(new Message.Version(protocolVersion));
        return;
      }
      if (message instanceof Message.Identity answer) {
        handleIdentity(answer.identity());
        return;
      }
      if (message instanceof Message.Status status && !selector.isFinal()) {
        confirmedProbeId = Math.max(confirmedProbeId, status.probeId());
        adoptAgreedId();
        if (!source.equals(connection)) {
          return;
        }
      }
      if (message instanceof Message.Status status) {
        if (link != null) {
          link.updateStatus(status, lastEventNanos);
        } else if (isUsable()) {
          link = new ServerLink(serverId, source, protocolVersion, status, lastEventNanos);
          updateOpenLinks();
        }
        if (link != null) {
          holderContacts.recordStatus(link);
        }
      } else if (link != null
          && message instanceof Message.Edits edits
          && !edits.batches().isEmpty()) {
        selector.finalizeId();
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
