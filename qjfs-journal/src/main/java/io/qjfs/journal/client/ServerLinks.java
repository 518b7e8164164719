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
import io.qjfs.journal.protocol.Membership;
import io.qjfs.journal.protocol.Message;
import io.qjfs.journal.protocol.MessageCodec;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps a connection open to every configured journal server, and knows which are members. A link
 * exists from its first status on, and only to a server that has this client's journal ID or none
 * yet.
 */
final class ServerLinks {
  private static final Logger LOG = LoggerFactory.getLogger(ServerLinks.class);

  /** Receives the events of established links. */
  interface Listener {
    void handleMessage(ServerLink link, Message message);

    void handleLinkClosed(ServerLink link);

    /** Returns the heartbeat to send now. */
    Message.Probe createProbe(long probeId);

    /** Called when the members change, before any server learns that this client knows them. */
    void handleMembersChanged();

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
  private final Quorums quorums = new Quorums(this::getMembership);
  private Membership membership;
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
    this.membership = Membership.createConfigured(serverIds);
    this.holderContacts = new HolderContacts(quorums);
    for (String serverId : serverIds) {
      endpoints.add(new Endpoint(serverId));
    }
  }

  Quorums getQuorums() {
    return quorums;
  }

  Membership getMembership() {
    return membership;
  }

  /** Replaces the list. The link of a former member closes, which ends all state about it. */
  void setMembership(Membership next) {
    if (!next.memberIds().equals(membership.memberIds())) {
      listener.handleMembersChanged();
    }
    membership = next;
    List<ServerLink> previousLinks = openLinks;
    updateOpenLinks();
    endpoints.forEach(Endpoint::announceMembership);
    previousLinks.stream()
        .filter(link -> !link.isMember() && link.equals(findLink(link.serverId)))
        .forEach(link -> reconnectServer(link.serverId));
  }

  /** Follows the configuration, which gives addresses and does not change the members. */
  void setServerIds(List<String> serverIds) {
    for (Endpoint endpoint : List.copyOf(endpoints)) {
      if (!serverIds.contains(endpoint.serverId)) {
        endpoints.remove(endpoint);
        endpoint.discardConnection();
      }
    }
    serverIds.stream()
        .filter(id -> findEndpoint(id).isEmpty())
        .forEach(id -> endpoints.add(new Endpoint(id)));
  }

  private Optional<Endpoint> findEndpoint(String serverId) {
    return endpoints.stream().filter(endpoint -> endpoint.serverId.equals(serverId)).findAny();
  }

  /** Also finds the link of a server that is no member. */
  @Nullable ServerLink findLink(String serverId) {
    return findEndpoint(serverId).map(endpoint -> endpoint.link).orElse(null);
  }

  /** Returns why {@link #findLink} finds nothing. */
  String describeAbsence(String serverId) {
    return findEndpoint(serverId)
        .map(
            endpoint ->
                Objects.requireNonNullElse(
                    endpoint.describeConflict(), serverId + " is unreachable"))
        .orElse("journal-servers of %s lacks %s".formatted(clientId, serverId));
  }

  void reconnectServer(String serverId) {
    findEndpoint(serverId)
        .filter(endpoint -> endpoint.link != null)
        .ifPresent(Endpoint::closeConnection);
  }

  private JournalIdentity getIdentity() {
    return selector.getIdentity().omitMembersIfJournaled(membership);
  }

  /** Returns an immutable list of the members' established links. */
  List<ServerLink> getOpenLinks() {
    return openLinks;
  }

  /**
   * Returns the latest status of each member that has answered {@code minProbeId}, unless it has a
   * newer list, which a writer does not adopt.
   */
  Map<ServerLink, JournalServerStatus> getLinkStatuses(long minProbeId) {
    Map<ServerLink, JournalServerStatus> statuses = new LinkedHashMap<>();
    for (ServerLink link : openLinks) {
      if (link.getAnsweredProbeId() >= minProbeId
          && !link.getMembership().isNewerThan(membership)) {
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

  /** Returns the members in configuration order, followed by those without an address. */
  List<JournalStatus.Server> getServerStatuses() {
    return Stream.concat(
            streamStatuses(true),
            membership.memberIds().stream()
                .filter(id -> findEndpoint(id).isEmpty())
                .map(
                    id ->
                        new JournalStatus.Server(
                            id, null, describeAbsence(id) + ", which is a member")))
        .toList();
  }

  /** Returns the configured servers that are no members. */
  List<JournalStatus.Server> getOtherStatuses() {
    return streamStatuses(false).toList();
  }

  private Stream<JournalStatus.Server> streamStatuses(boolean areMembers) {
    return endpoints.stream()
        .filter(endpoint -> membership.containsServer(endpoint.serverId) == areMembers)
        .map(
            endpoint ->
                new JournalStatus.Server(
                    endpoint.serverId,
                    endpoint.link == null ? null : endpoint.link.getStatus(),
                    endpoint.describeConflict()));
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
            .filter(endpoint -> endpoint.hasAnswered && endpoint.hasClientIdentity())
            .count();
    return selector.hasNonce() && serverCount >= Majority.computeSize(endpoints.size());
  }

  private void announceIdentity() {
    for (Endpoint endpoint : endpoints) {
      if (endpoint.connection != null) {
        endpoint.connection.send(new Message.Identity(getIdentity()));
      }
    }
  }

  private void adoptAgreedId() {
    List<JournalId> answers =
        endpoints.stream().flatMap(endpoint -> endpoint.findCurrentId().stream()).toList();
    boolean hadNonce = selector.hasNonce();
    if (listener.isWriting() || !selector.adoptAgreedId(answers, endpoints.size())) {
      return;
    }
    // The list of another journal says nothing about this one.
    setMembership(Membership.createConfigured(selector.getIdentity().memberIds()));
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
      ServerLink link = endpoint.link;
      if (link != null) {
        link.setMember(membership.containsServer(link.serverId));
        if (link.isMember()) {
          links.add(link);
        }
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
              getIdentity(),
              isIdAgreed(),
              options.leaseTimeout().toNanos()));
      connection.send(listener.createProbe(probeId));
    }

    /** Closes the connection of a server that has left the configuration. */
    void discardConnection() {
      ServerLink closed = link;
      if (connection != null) {
        connection.close();
      }
      connection = null;
      link = null;
      if (closed != null) {
        updateOpenLinks();
        listener.handleLinkClosed(closed);
      }
    }

    void announceMembership() {
      if (connection != null
          && membership.isJournaled()
          && protocolVersion > MessageCodec.MIN_VERSION) {
        connection.send(new Message.KnownMembership(membership.version()));
      }
    }

    boolean hasClientIdentity() {
      return identity != null
          && identity.journalId().equals(getJournalId())
          && identity.hasSameMembers(getIdentity());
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
      return identity == null ? null : identity.describeConflict(serverId, clientId, getIdentity());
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
          && (protocolVersion > MessageCodec.MIN_VERSION || !membership.isJournaled())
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
        announceMembership();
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
        if (link != null && link.isMember()) {
          holderContacts.recordStatus(link);
        }
        adoptNewerList(status.server());
      } else if (message instanceof Message.Promise promise) {
        adoptNewerList(promise.server());
      } else if (link != null
          && message instanceof Message.Edits edits
          && !edits.batches().isEmpty()) {
        selector.finalizeId();
      }
      if (link != null) {
        listener.handleMessage(link, message);
      }
    }

    /** A writer keeps the list of its claim, and its own changes. */
    private void adoptNewerList(JournalServerStatus server) {
      Membership reported = server.supersessions().membership();
      if (link != null && reported.isNewerThan(membership) && !listener.isWriting()) {
        setMembership(reported);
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
