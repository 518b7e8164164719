package io.qjfs.server;

import io.qjfs.common.Failures;
import io.qjfs.common.admin.AdminClient;
import io.qjfs.common.admin.AdminException;
import io.qjfs.common.config.ClusterConfig;
import io.qjfs.common.config.NamespaceServerConfig;
import io.qjfs.common.placement.CpuPlacement;
import io.qjfs.journal.JournalClient;
import io.qjfs.journal.JournalServerStatus;
import io.qjfs.server.failover.FailoverMonitor;
import io.qjfs.server.status.AdminApi;
import io.qjfs.server.status.AdminApi.FailoverReply;
import io.qjfs.server.status.AdminApi.FailoverRequest;
import io.qjfs.server.status.NamespaceServerStatus;
import java.io.IOException;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Planned failover. The methods block until the successor is active. */
record FailoverControl(ClusterConfig config, String localId, AdminClient adminClient) {
  private static final Logger LOG = LoggerFactory.getLogger(FailoverControl.class);
  private static final Duration HANDOVER_TIMEOUT = Duration.ofSeconds(15);
  private static final Duration READINESS_TIMEOUT = Duration.ofSeconds(5);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(10);

  /** Well below the 10 s after which a stock client closes an idle connection. */
  private static final Duration PRECONNECT_DURATION = Duration.ofMillis(1600);

  /** Covers the preconnect phase and the handover that follows it. */
  static final Duration REJECTION_DURATION = PRECONNECT_DURATION.plusSeconds(1);

  /** Fewer clients than this reconnect within milliseconds. */
  private static final int MIN_PRECONNECT_CONNECTIONS = 500;

  /**
   * Time in which busy clients leave a former active. A stopping server stays up for it, because a
   * StandbyException costs them less than a closed port.
   */
  private static final Duration REDIRECTION_DURATION = Duration.ofMillis(400);

  /**
   * Passes the active role from this server to targetId, or to any standby if it is null. Refuses a
   * successor that is not ready, because clients would wait for its replay and block reports.
   */
  FailoverReply handOver(NamespaceService service, @Nullable String targetId) throws IOException {
    if (!service.isActive()) {
      throw new AdminException(AdminException.CONFLICT, localId + " is not the active");
    }
    if (localId.equals(targetId)) {
      return new FailoverReply(localId);
    }
    return transferLease(service, prepareSuccessor(service, targetId));
  }

  /** For a server that stops: prefers a ready standby, but accepts one that is catching up. */
  FailoverReply handOverBeforeStop(NamespaceService service) throws IOException {
    String successorId;
    try {
      successorId = prepareSuccessor(service, null);
    } catch (AdminException e) {
      successorId = null;
    }
    FailoverReply reply = transferLease(service, successorId);
    if (hasManyClients(service)) {
      LockSupport.parkNanos(REDIRECTION_DURATION.toNanos());
    }
    return reply;
  }

  private String prepareSuccessor(NamespaceService service, @Nullable String targetId)
      throws AdminException {
    String successorId = selectSuccessor(service, targetId);
    CpuPlacement.announceBurst();
    if (config.namespace().handoverPreconnect() && hasManyClients(service)) {
      preconnectClients(service);
    }
    return successorId;
  }

  private static boolean hasManyClients(NamespaceService service) {
    return service.getClientServer().getStatistics().openConnections()
        >= MIN_PRECONNECT_CONNECTIONS;
  }

  /**
   * Sends each client once to the standbys and back while this server still serves, so that the
   * clients need not all connect and authenticate at the instant of the handover.
   */
  private void preconnectClients(NamespaceService service) {
    try {
      for (NamespaceServerConfig server : config.namespaceServers()) {
        if (!server.id().equals(localId)) {
          adminClient.call(
              server.getAdminAddress(),
              AdminApi.PRECONNECT_PATH,
              NamespaceServerStatus.class,
              READINESS_TIMEOUT);
        }
      }
      LOG.info("Preconnecting the clients: durationMillis={}", PRECONNECT_DURATION.toMillis());
      service.getClientServer().redirectClients(PRECONNECT_DURATION);
      // Lets the last redirected calls return.
      Thread.sleep(POLL_INTERVAL.multipliedBy(2));
    } catch (IOException e) {
      // A client that is sent to a silent server would wait for its RPC timeout.
      LOG.warn("Handing over without preconnecting the clients: {}", Failures.describeFailure(e));
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }

  /** Waits briefly, because a node that starts or stops affects each server at another time. */
  private String selectSuccessor(NamespaceService service, @Nullable String targetId)
      throws AdminException {
    long deadlineNanos = System.nanoTime() + READINESS_TIMEOUT.toNanos();
    while (true) {
      StringBuilder reasons = new StringBuilder();
      for (String id :
          listCandidates(service.callJournal(JournalClient::getStatus).standbys(), targetId)) {
        String reason = findNotReadyReason(id);
        if (reason == null) {
          return id;
        }
        reasons.append("; ").append(id).append(": ").append(reason);
      }
      if (reasons.isEmpty() || System.nanoTime() - deadlineNanos > 0) {
        throw new AdminException(AdminException.CONFLICT, describeRefusal(targetId) + reasons);
      }
      LockSupport.parkNanos(FailoverMonitor.PERIOD_NANOS);
    }
  }

  /** Returns the IDs of the permitted successors, the most caught-up first. */
  static List<String> listCandidates(
      List<JournalServerStatus.Standby> standbys, @Nullable String targetId) {
    return standbys.stream()
        .sorted(Comparator.comparingLong(JournalServerStatus.Standby::appliedTxid).reversed())
        .map(JournalServerStatus.Standby::id)
        .filter(id -> targetId == null || targetId.equals(id))
        .toList();
  }

  private @Nullable String findNotReadyReason(String serverId) {
    try {
      return fetchStatus(serverId, READINESS_TIMEOUT).takeoverObstacle();
    } catch (IOException | IllegalArgumentException e) {
      return Failures.describeFailure(e);
    }
  }

  private static String describeRefusal(@Nullable String targetId) {
    return targetId == null
        ? "No standby is ready to take over"
        : targetId + " is not ready to take over";
  }

  private FailoverReply transferLease(NamespaceService service, @Nullable String targetId)
      throws IOException {
    service.rejectRetriesFor(REDIRECTION_DURATION);
    if (!service.callJournal(client -> client.handOver(targetId))) {
      throw new AdminException(AdminException.CONFLICT, describeRefusal(targetId));
    }
    long deadlineNanos = System.nanoTime() + HANDOVER_TIMEOUT.toNanos();
    while (System.nanoTime() - deadlineNanos < 0) {
      LockSupport.parkNanos(POLL_INTERVAL.toNanos());
      String holderId = service.getJournalStatus().leaseHolderId();
      if (holderId != null && !holderId.equals(localId) && isActive(holderId)) {
        return new FailoverReply(holderId);
      }
    }
    throw new AdminException(
        AdminException.UNAVAILABLE, "No other server became active: timeout=" + HANDOVER_TIMEOUT);
  }

  /** Asks the active to pass its role to this server. */
  void requestHandover(NamespaceService service) throws IOException {
    String holderId = service.getJournalStatus().leaseHolderId();
    if (holderId == null) {
      throw new IOException(
          "No server holds the lease: " + service.getReadiness().getNotReadyReason());
    }
    adminClient.call(
        config.getNamespaceServer(holderId).getAdminAddress(),
        AdminApi.FAILOVER_PATH,
        new FailoverRequest(localId),
        FailoverReply.class,
        HANDOVER_TIMEOUT.multipliedBy(2));
  }

  private boolean isActive(String serverId) throws IOException {
    return fetchStatus(serverId, HANDOVER_TIMEOUT).state() == NamespaceServerStatus.State.ACTIVE;
  }

  private NamespaceServerStatus fetchStatus(String serverId, Duration timeout) throws IOException {
    return adminClient.call(
        config.getNamespaceServer(serverId).getAdminAddress(),
        AdminApi.STATUS_PATH,
        NamespaceServerStatus.class,
        timeout);
  }
}
